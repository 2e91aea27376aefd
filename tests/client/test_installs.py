"""Installs on a running cluster: what is asked for again, and what is checked every time."""

import asyncio
import random
import subprocess

import pytest
from msgspec.structs import replace

from keelmirror.client.client import Client
from keelmirror.config import Peer
from keelmirror.ecosystems.targets import parse_target
from keelmirror.errors import Cause, KeelError, Refused
from keelmirror.wire import messages
from tests.support.cluster import KEEL
from tests.support.fetching import publish
from tests.support.liar import lying_mirror
from tests.support.packages import sdist, wheel

NOISE = {"noise": random.Random(1).randbytes(3_500_000)}


async def hear(client, version):
    async with asyncio.timeout(60):
        while not client.head or client.head.version < version:
            await asyncio.sleep(0.02)


@pytest.fixture
def counted(shared_cluster):
    """An honest proxy that counts requests, and a configuration that uses only that."""
    with lying_mirror(shared_cluster) as proxy:
        yield proxy, replace(shared_cluster.client_config, mirrors=(Peer(proxy.url),))


async def test_a_revocation_costs_a_warm_client_one_proof(shared_cluster, counted, tmp_path):
    proxy, config = counted
    *kept, revoked = publish(shared_cluster, tmp_path, *(f"warm-{n}" for n in range(5)))
    async with Client(config, tmp_path / "home") as client:
        await client.fetch([*kept, revoked])
    shared_cluster.revoke(str(revoked), reason="steals keys")
    proxy.asks.clear()
    async with Client(config, tmp_path / "home") as client:
        await client.fetch(kept)
        assert proxy.asks
        assert not any(ask.files or ask.prove or ask.blobs for ask in proxy.asks)
        with pytest.raises(Refused, match=r"warm-4@1\.0\.0: revoked \(steals keys\)"):
            await client.fetch([*kept, revoked])
    assert {key for ask in proxy.asks for key in ask.files + ask.prove} == {revoked.prefix}


async def test_a_file_added_to_a_release_reaches_a_warm_client(shared_cluster, tmp_path):
    target = [parse_target("pkg:pypi/growing@1.0")]
    async with Client(shared_cluster.client_config, tmp_path / "home") as client:
        for count, build in enumerate((wheel, sdist), 1):
            shared_cluster.publish(build(tmp_path, "growing", "1.0"))
            assert len((await client.fetch(target)).files[0]) == count


async def test_a_listening_client_hears_of_a_revocation_past_a_paused_mirror(cluster, tmp_path):
    targets = publish(cluster, tmp_path, "pushed")
    async with Client(cluster.client_config, tmp_path / "home") as client:
        watching = asyncio.create_task(client.watch())
        await client.fetch(targets)
        cluster.pause("mirror-0")
        await hear(client, cluster.revoke(str(targets[0]))["version"])
        with pytest.raises(Refused) as refused:
            await client.fetch(targets)
        watching.cancel()
    assert refused.value.cause is Cause.REVOKED


async def test_a_revocation_stops_a_large_file_in_flight(shared_cluster, tmp_path):
    targets = publish(shared_cluster, tmp_path, "in-flight", files=NOISE)
    async with Client(shared_cluster.client_config, tmp_path / "home") as client:
        watching = asyncio.create_task(client.watch())
        ((entry,),) = (await client.fetch(targets)).files
        chunks = client.stream(entry)
        await anext(chunks)
        await hear(client, shared_cluster.revoke(str(targets[0]))["version"])
        with pytest.raises(Refused):
            await anext(chunks)
        watching.cancel()
    assert not list((tmp_path / "home").rglob(entry.digest.hex()))


async def test_fifty_first_requests_share_one_download(shared_cluster, counted, tmp_path):
    proxy, config = counted
    targets = publish(shared_cluster, tmp_path, "popular", files=NOISE)
    async with Client(config, tmp_path / "home") as client:

        async def download():
            ((entry,),) = (await client.fetch(targets, large=False)).files
            return b"".join([chunk async for chunk in client.stream(entry)])

        contents = await asyncio.gather(*(download() for _ in range(50)))
    assert set(contents) == {(tmp_path / "popular-1.0.0.tgz").read_bytes()}
    assert [n for path, n in proxy.requests.items() if path.startswith(messages.BLOB)] == [1]


def test_flipped_bits_anywhere_in_a_home_cost_only_time(shared_cluster, tmp_path):
    targets = publish(shared_cluster, tmp_path, "flip-small")
    targets += publish(shared_cluster, tmp_path, "flip-large", files=NOISE)
    home, rng = tmp_path / "home", random.Random(4)
    for attempt in range(4):
        out = tmp_path / f"out-{attempt}"
        shared_cluster.keel("fetch", *targets, "--to", out, home=home)
        for name in ("flip-small-1.0.0.tgz", "flip-large-1.0.0.tgz"):
            assert (out / name).read_bytes() == (tmp_path / name).read_bytes()
        for path in sorted(home.rglob("*")):
            if path.is_file() and (data := bytearray(path.read_bytes())) and rng.random() < 0.8:
                data[rng.randrange(len(data))] ^= 1 << rng.randrange(8)
                path.write_bytes(data)


def test_many_processes_share_one_home_through_a_revocation(shared_cluster, tmp_path):
    good, bad = publish(shared_cluster, tmp_path, "shared-good", "shared-bad")
    environment = shared_cluster.environment(tmp_path / "home")

    def fetch_at_once(targets):
        commands = (
            [*KEEL, "fetch", str(t), "--to", tmp_path / f"out-{n}"] for n, t in enumerate(targets)
        )
        processes = [subprocess.Popen(command, env=environment) for command in commands]
        return [process.wait() for process in processes]

    assert fetch_at_once([good, bad] * 4) == [0, 0] * 4
    shared_cluster.revoke(str(bad))
    assert fetch_at_once([good, bad] * 4) == [0, 3] * 4


async def test_files_of_one_name_from_two_scopes_are_both_saved(shared_cluster, tmp_path):
    targets = publish(shared_cluster, tmp_path, "twin", "@types/twin")
    async with Client(shared_cluster.client_config, tmp_path / "home") as client:
        delivery = await client.fetch(targets)
        saved = await delivery.save(tmp_path / "out")
        assert [path.name for path in saved] == ["twin-1.0.0.tgz", "types-twin-1.0.0.tgz"]

        delivery.files[0][0] = replace(delivery.files[0][0], filename="../escaped")
        with pytest.raises(KeelError, match="not a plain file name"):
            await delivery.save(tmp_path / "out")
