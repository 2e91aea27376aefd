"""One reachable mirror is enough, whatever the others do."""

import asyncio
import gc
import socket
import time
from contextlib import ExitStack
from itertools import pairwise

import pytest
import uvloop
from aiohttp import web
from msgspec.structs import replace

from keelmirror.client.client import Client
from keelmirror.cluster.ports import free_ports
from keelmirror.config import Peer
from keelmirror.trust import certificates
from keelmirror.wire import messages
from keelmirror.wire.http import Caller
from tests.support.liar import lying_mirror
from tests.support.load import client_of, install, states
from tests.support.mirrors import PATIENCE

M0, M1 = "mirror-0", "mirror-1"


@pytest.fixture
def frozen():
    """Addresses that take connections and say nothing, as a paused mirror's does."""
    with ExitStack() as stack:

        def frozen(count):
            servers = [socket.create_server(("127.0.0.1", 0)) for _ in range(count)]
            return [f"http://127.0.0.1:{stack.enter_context(s).getsockname()[1]}" for s in servers]

        yield frozen


def dead(count):
    return [f"http://127.0.0.1:{port}" for port in free_ports(count)]


@pytest.mark.parametrize("paused", [1, 60, 119])
async def test_the_last_of_120_mirrors_is_found_within_the_default_timeout(
    start, lockfile, frozen, paused
):
    cluster, _ = await start(mirrors=1)
    async with client_of(cluster, *frozen(paused), *dead(119 - paused), cluster.url(M0)) as client:
        await install(client, lockfile)


@pytest.mark.parametrize("seconds", [2, 6])
async def test_an_install_ends_well_when_every_mirror_is_slow(start, lockfile, seconds):
    async def dawdles(liar, request, body):
        await asyncio.sleep(seconds)

    cluster, _ = await start()
    with lying_mirror(cluster, M0) as first, lying_mirror(cluster, M1) as second:
        first.lie = second.lie = dawdles
        async with client_of(cluster, first.url, second.url) as client:
            await install(client, lockfile)


async def test_a_client_waits_out_an_overload_as_it_is_told_to(start, lockfile):
    shed = []

    async def sheds(liar, request, body):
        if request.path == messages.FETCH and len(shed) < 12:
            shed.append((liar, time.monotonic()))
            return web.Response(status=503, headers={"Retry-After": "1"})
        return None

    cluster, _ = await start()
    with lying_mirror(cluster, M0) as first, lying_mirror(cluster, M1) as second:
        first.lie = second.lie = sheds
        async with client_of(cluster, first.url, second.url) as client:
            await install(client, lockfile)
    times = [at for liar, at in shed if liar is first]
    assert len(times) == 6
    assert all(later - earlier >= 0.5 for earlier, later in pairwise(times))


async def test_a_listener_finds_its_way_past_many_frozen_mirrors(
    start, lockfile, frozen, valve, monkeypatch
):
    monkeypatch.setattr("keelmirror.client.freshness.listening.YOUNG_PERIODS", 0)  # two at once
    cluster, probe = await start(mirrors=1)
    usual = [valve(cluster.url(M0)) for _ in range(2)]
    urls = *(each.url for each in usual), *frozen(8), cluster.url(M0)
    async with client_of(cluster, *urls) as client:
        watching = asyncio.create_task(client.watch())
        await install(client, lockfile)
        async with asyncio.timeout(PATIENCE):
            while not all(messages.WATCH.encode() in each.asked for each in usual):
                await asyncio.sleep(0.05)
        for each in usual:
            each.holds = "all"
        outcome = await probe.stop("revoke", lockfile[:1])
        async with asyncio.timeout(90):  # with no request of its own
            while client.head.version < outcome.version:
                await asyncio.sleep(0.05)
        assert await states(client, lockfile) == ["revoked"]
        watching.cancel()
        await asyncio.wait([watching])


async def test_fetches_over_tls_end_without_a_word_on_stderr(start, lockfile, tmp_path):
    cluster, probe = await start(tls=True, mirrors=3)
    await probe.stop("revoke", lockfile[:1], cluster.names("mirror"))
    targets = [file.target for file in lockfile]
    for number in range(6):
        if number == 3:
            cluster.pause(M0)
        home = f"machine-{number}"
        assert not cluster.keel("fetch", *targets[1:], "--to", tmp_path, home=home).stderr
        refused = cluster.keel("fetch", *targets, "--to", tmp_path, home=home + "b", code=3)
        assert "Traceback" not in refused.stderr


def test_tls_connections_given_up_at_any_moment_log_nothing(make_cluster, caplog):
    cluster = make_cluster(tls=True, mirrors=1)
    url, token, ca = cluster.url(M0), cluster.token, cluster.client_config.ca

    async def main():
        for turns in [*range(4, 12)] * 10:
            caller, calls = Caller(token, ca), []
            for _ in range(turns):
                reads = (caller.read(url, messages.STATUS, patience=PATIENCE) for _ in range(3))
                calls += map(asyncio.create_task, reads)
                time.sleep(0.005)  # so that each turn of the loop brings the handshakes a step on
                await asyncio.sleep(0)
            for call in calls:
                call.cancel()
            await caller.close()
            await asyncio.gather(*calls, return_exceptions=True)

    uvloop.run(main())
    assert not caplog.records


def test_tls_connections_that_a_restarting_mirror_resets_log_nothing(caplog):
    ca = certificates.public_part(certificates.new_ca())

    async def main():
        for turns in [*range(1, 10)] * 10:
            with socket.create_server(("127.0.0.1", 0)) as server:
                caller, url = Caller("t", ca), f"https://127.0.0.1:{server.getsockname()[1]}"
                calls = [asyncio.create_task(caller.read(url, "/", patience=PATIENCE))]
                for _ in range(turns):
                    time.sleep(0.002)  # so that each turn brings the connection a step on
                    await asyncio.sleep(0)
            time.sleep(0.002)  # for the reset to arrive
            calls[0].cancel()
            await asyncio.gather(calls.pop(), return_exceptions=True)
            await caller.close()
            await asyncio.sleep(0.01)
        gc.collect()

    uvloop.run(main())
    assert not caplog.records


@pytest.mark.parametrize("hints", [False, True])
async def test_a_silent_region_is_left_without_a_turn_for_each_of_its_mirrors(
    start, lockfile, frozen, valve, tmp_path, monkeypatch, hints
):
    # Silence alone moves it on only late, or on a busy machine the good mirror would be hedged too.
    for name in ("estimates.HEDGE_GROWTH", "estimates.LONGEST_HEDGE"):
        monkeypatch.setattr(f"keelmirror.client.selection.{name}", 600)
    cluster, _ = await start(mirrors=1)
    good = cluster.url(M0) if hints else valve(cluster.url(M0)).url
    with lying_mirror(cluster, M0) as neighbour:
        asked = []

        async def silent(liar, request, body):
            asked.append(request.path)
            await asyncio.sleep(600)

        neighbour.lie = silent
        near = [Peer(url, region="near") for url in (*frozen(2), neighbour.url, *frozen(5))]
        far = [Peer(url, region=url) for url in (*frozen(3), good)]
        config = replace(cluster.client_config, mirrors=(*near, *far))
        async with Client(config, tmp_path / "home") as client:
            await install(client, lockfile)
    assert hints or "/healthz" in asked  # a hint spares even that question
    assert messages.FETCH not in asked


@pytest.mark.parametrize("trouble", ["slow", "shedding"])
async def test_a_client_does_not_add_to_an_overload_by_asking_every_mirror(
    start, lockfile, trouble
):
    cluster, _ = await start(mirrors=1)
    asked, until = set(), time.monotonic() + 7

    async def overloaded(liar, request, body):
        asked.add(request.host)
        if trouble == "slow":
            await asyncio.sleep(until - time.monotonic())
        elif time.monotonic() < until:
            return web.Response(status=503, headers={"Retry-After": "1"})
        return None

    with ExitStack() as stack:
        mirrors = [stack.enter_context(lying_mirror(cluster, M0)) for _ in range(30)]
        for mirror in mirrors:
            mirror.lie = overloaded
        async with client_of(cluster, *(mirror.url for mirror in mirrors)) as client:
            began = time.monotonic()
            await install(client, lockfile)
    assert len(asked) <= 6 + time.monotonic() - began
