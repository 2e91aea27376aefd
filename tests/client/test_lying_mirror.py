"""No lie gives a wrong install, and with an honest mirror in reach each costs only a retry."""

import asyncio
import random
import shutil
import time
from contextlib import closing, suppress
from hashlib import sha256

import pytest
from aiohttp import web
from msgspec.structs import replace

from keelmirror.client.client import Client
from keelmirror.client.freshness.link import Link
from keelmirror.client.selection.race import Race
from keelmirror.client.transfer.batch import Batch
from keelmirror.client.transfer.large import Download
from keelmirror.config import Peer
from keelmirror.ecosystems.targets import parse_target
from keelmirror.errors import Cause, Refused
from keelmirror.verify.state import TrustedState
from keelmirror.wire import messages
from tests.support import liar as lies
from tests.support.fetching import TARGETS, fetch, files_in
from tests.support.liar import lying_mirror
from tests.support.packages import npm_tarball, wheel


def client_of(cluster, home, *urls, **options):
    return Client(replace(cluster.admin_config, mirrors=tuple(map(Peer, urls))), home, **options)


async def test_a_mirror_cannot_hide_the_newest_release(shared_cluster, published, liar, tmp_path):
    liar.lie = lies.hides_a_leaf
    async with client_of(
        shared_cluster, tmp_path, liar.url, shared_cluster.url("mirror-1")
    ) as client:
        (leaves,) = await client.lookup([parse_target("pkg:npm/small")])
    assert {leaf.version for leaf in leaves if hasattr(leaf, "digest")} == {"1.0.0", "1.1.0"}
    assert liar.lies


async def test_an_expired_proof_that_a_digest_is_not_revoked_is_not_used(make_cluster, tmp_path):
    cluster, digest = make_cluster(max_age=10), parse_target("sha256:" + "ab" * 32)
    with lying_mirror(cluster) as liar:
        liar.lie = lies.Replays()
        async with client_of(cluster, tmp_path / "before", liar.url) as client:
            assert await client.verdicts([digest]) == []
        liar.lie.frozen = True
        cluster.revoke(str(digest))
        await asyncio.sleep(10)
        async with client_of(cluster, tmp_path, liar.url, cluster.url("mirror-1")) as client:
            assert [refusal.state for refusal in await client.verdicts([digest])] == ["revoked"]


async def test_no_altered_chunk_of_a_large_file_is_passed_on(
    shared_cluster, published, liar, tmp_path
):
    async def alters_second_chunk(liar, request, body):
        if not request.path.startswith(messages.BLOB):
            return None
        response = await liar.honest(request, body)
        data = bytearray(response.body)
        data[len(data) - len(published["large-1.0.0.tgz"]) + 1_500_000] ^= 1
        return web.Response(status=response.status, body=data)

    # A stream waits only briefly for the chunk hashes, and passes nothing on without them.
    async with client_of(shared_cluster, tmp_path, liar.url, timeout=120) as client:
        ((entry,),) = await client.allowed([parse_target(TARGETS[2])])
        await client.blobs([entry.manifest])

    liar.lie, received = alters_second_chunk, b""
    async with client_of(shared_cluster, tmp_path, liar.url, timeout=8) as client:
        with pytest.raises(Refused):
            async for chunk in client.stream(entry):
                received += chunk
    assert received == published["large-1.0.0.tgz"][: 1 << 20]


@pytest.mark.parametrize("frozen", [{messages.TIME}, {messages.TIME, messages.FETCH}])
async def test_the_timeout_bounds_all_the_waits_of_a_call_together(
    shared_cluster, published, liar, tmp_path, frozen
):
    async def stalls_some(liar, request, body):
        return await lies.stalls(liar, request, body) if request.path in frozen else None

    liar.lie, timeout = stalls_some, 8
    options = {"timeout": timeout}
    async with client_of(shared_cluster, tmp_path, liar.url, **options) as client:
        began = time.monotonic()
        with pytest.raises(Refused) as refused:
            await client.fetch([parse_target(TARGETS[0])])
        # Two waits in a row would take twice the timeout. The rest is room for a busy machine.
        assert timeout <= time.monotonic() - began < 1.75 * timeout
    (refusal,) = refused.value.refusals
    assert refusal.cause is Cause.STALE
    assert liar.url in refusal.reason


async def test_a_call_that_has_timed_out_no_longer_asks_as_a_new_one(
    shared_cluster, published, liar, tmp_path
):
    async def stalls(liar, request, body):
        urgent.extend([request.path] * ("Priority" not in request.headers))
        return await lies.stalls(liar, request, body)

    liar.lie, urgent = stalls, []
    options = {"timeout": 3}
    async with client_of(shared_cluster, tmp_path, liar.url, **options) as client:
        with pytest.raises(Refused):
            await client.fetch([parse_target(TARGETS[0])])
    assert urgent.count(messages.TIME) <= 1 and urgent.count(messages.FETCH) <= 1


async def test_a_wait_for_a_manifest_comes_out_of_the_same_timeout(
    shared_cluster, published, liar, tmp_path, monkeypatch
):
    allowances, run, proved = [], Race.run, asyncio.Event()

    # The waits are added up and then skipped, so that no clock decides the test.
    async def noted(race, *, wasted=0, **options):
        if not (isinstance(race._job, Download) or getattr(race._job, "wanted", None)):
            done = await run(race, wasted=wasted, **options)
            if isinstance(race._job, Batch):
                proved.set()
            return done
        await proved.wait()  # its end is progress, after which the timeout rightly starts again
        allowances.append(race._timeout - wasted)
        return await run(race, wasted=race._timeout, **options)

    monkeypatch.setattr(Race, "run", noted)
    async with client_of(shared_cluster, tmp_path, liar.url, timeout=60) as client:
        with pytest.raises(Refused) as refused:
            await client.fetch([parse_target(TARGETS[2])])
    assert refused.value.cause is Cause.UNAVAILABLE
    assert allowances == [3, 57]


async def test_a_mirror_never_sees_a_token_that_can_write(
    shared_cluster, published, liar, tmp_path
):
    async with client_of(shared_cluster, tmp_path, liar.url) as client:
        await client.fetch([parse_target(TARGETS[0])])
    (seen,) = liar.tokens
    config = tmp_path / "stolen.toml"
    admin = shared_cluster.admin_file.read_text()
    config.write_text(admin.replace(shared_cluster.admin_config.token, seen))
    shared_cluster.revoke(TARGETS[0], config=config, code=1)
    fetch(shared_cluster, [liar.url], TARGETS[:1], tmp_path)


async def test_random_damage_to_the_byte_stream_costs_only_a_retry(
    shared_cluster, published, tmp_path
):
    rng, port = random.Random(6), int(shared_cluster.url("mirror-0").rpartition(":")[2])

    async def pipe(reader, writer, damage):
        with closing(writer), suppress(ConnectionError):
            while data := bytearray(await reader.read(1 << 16)):
                if damage and rng.random() < 0.5:
                    at = rng.randrange(min(len(data), rng.choice((200, 2000, 1 << 16))))
                    data[at : at + rng.choice((0, 1, 1, 50))] = rng.randbytes(rng.choice((0, 1, 9)))
                writer.write(data)
                await writer.drain()

    async def relay(reader, writer):
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(pipe(reader, far_writer, False), pipe(far_reader, writer, True))

    async def install(number):
        urls = (
            f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}",
            shared_cluster.url("mirror-1"),
        )
        async with client_of(shared_cluster, tmp_path / str(number), *urls) as client:
            delivery = await client.fetch([*map(parse_target, TARGETS)])
            paths = await delivery.save(tmp_path / str(number) / "out")
        assert {path.name: path.read_bytes() for path in paths} == published
        shutil.rmtree(tmp_path / str(number))

    server = await asyncio.start_server(relay, "127.0.0.1", 0)
    for first in range(0, 60, 6):
        await asyncio.gather(*map(install, range(first, first + 6)))
    server.close()


async def test_large_files_do_not_wait_for_the_small_ones(
    shared_cluster, published, liar, tmp_path
):
    async def holds_small_files_back(liar, request, body):
        if request.path != messages.FETCH or not liar.asks[-1].files:
            return None
        head, proof, *rest = await liar.ask(request, body)
        await (response := web.StreamResponse()).prepare(request)
        await response.write(lies.join([head, proof]))
        while not any(path.startswith(messages.BLOB) for path in liar.requests):
            await asyncio.sleep(0.01)
        await response.write(lies.join(rest))
        return response

    async def lie(liar, request, body):
        small = {sha256(published[f"small-1.{n}.0.tgz"]).digest() for n in (0, 1)}
        if request.path == messages.FETCH and small & {*liar.asks[-1].blobs}:
            return web.Response(status=503)  # nor can they be had by asking again
        return await holds_small_files_back(liar, request, body)

    liar.lie = lie
    async with client_of(shared_cluster, tmp_path / "home", liar.url) as client:
        await (await client.fetch([parse_target(each) for each in TARGETS])).save(tmp_path / "out")
    assert files_in(tmp_path) == published


async def test_a_hold_that_only_an_expired_beat_shows_is_not_given_as_the_cause(
    make_cluster, tmp_path
):
    cluster, name = make_cluster(signers=1, max_age=10), "pkg:pypi/paused@1.0"
    cluster.publish(wheel(tmp_path, "paused"))
    cluster.keel("hold", name, "--reason", "in review")
    cluster.kill("authority-0")
    await asyncio.sleep(10)
    cluster.keel("fetch", name, "--to", "out", "--timeout", "3", code=4)


async def test_a_refusal_as_unlisted_names_a_version_that_lacks_the_file(
    shared_cluster, tmp_path, monkeypatch
):
    """A publish, and the beat that holds it, come between the proof of absence and the refusal."""
    path, fresh_head = npm_tarball(tmp_path, "overtaking", "1.0.0"), Link.fresh_head
    saved = []

    async def overtaken(link, *arguments):
        if not saved:
            saved.append((await asyncio.to_thread(shared_cluster.publish, path))["version"])
            while link.trusted.head.version < saved[0]:
                await link.catch_up(link.clock.since_boot())
        return await fresh_head(link, *arguments)

    monkeypatch.setattr(Link, "fresh_head", overtaken)
    monkeypatch.setattr(TrustedState, "is_recent", lambda *_: True)  # however long that takes
    async with client_of(shared_cluster, tmp_path, shared_cluster.url("mirror-0")) as client:
        with pytest.raises(Refused) as refused:
            await client.fetch([parse_target("pkg:npm/overtaking@1.0.0")])
    assert refused.value.cause is Cause.UNLISTED
    assert refused.value.version < saved[0]
