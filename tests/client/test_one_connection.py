"""What a cold install asks of a mirror, and how it words what no mirror could give."""

import asyncio
import calendar
import socket
import ssl
import threading

import pytest
from aiohttp import web

from keelmirror.client.freshness import installs
from keelmirror.client.selection.jobs import Attempt
from keelmirror.client.selection.selector import Selector
from keelmirror.cluster.ports import free_ports
from keelmirror.ecosystems.targets import parse_target
from keelmirror.errors import Cause, Refused
from keelmirror.trust import certificates
from keelmirror.trust.clock import SYSTEM
from keelmirror.wire import calls, frames, messages
from keelmirror.wire.messages import Ask, decode
from keelmirror.wire.mirror_pool import MirrorPool
from tests.support import liar as lies
from tests.support.liar import lying_mirror
from tests.support.load import client_of
from tests.support.packages import npm_tarball


def published(cluster, folder, name):
    cluster.publish(npm_tarball(folder, name, "1.0.0"))
    return [parse_target(f"pkg:npm/{name}@1.0.0")]


@pytest.fixture
def liar(cluster):
    with lying_mirror(cluster) as liar:
        liar.passes_nonces = True
        yield liar


async def test_the_time_comes_with_the_files(cluster, liar, tmp_path):
    async def tells_no_time_apart(liar, request, body):
        return web.Response(status=502) if request.path == messages.TIME else None

    liar.lie, targets = tells_no_time_apart, published(cluster, tmp_path, "timed")
    async with client_of(cluster, liar.url) as client:
        assert (await client.fetch(targets)).files
    assert liar.asks[0].nonce and liar.asks[0].files


async def test_a_slow_mirror_that_sends_until_another_has_won_is_not_taken_for_the_winner(
    cluster, liar, tmp_path, monkeypatch
):
    def received(attempt, real=Attempt.received):
        """At every look, both have just sent something."""
        return real(attempt) or bool(attempt.stream)

    async def does_not_end(liar, request, body):
        if request.path != messages.FETCH or not decode(body, Ask).files:
            return None
        await (response := web.StreamResponse()).prepare(request)
        await response.write(lies.join((await liar.ask(request, body))[:-1]))
        return await asyncio.Future()

    monkeypatch.setattr(Attempt, "received", received)
    liar.lie, targets = lies.trickles, published(cluster, tmp_path, "overtaken")
    with lying_mirror(cluster) as other:
        other.lie = does_not_end
        async with client_of(cluster, liar.url, other.url) as client:
            assert (await client.fetch(targets)).files
            slow, quick = client._link.mirrors
    assert quick.delivered and not slow.delivered


def several(cluster, folder, name):
    names = [f"{name}-{number}" for number in range(8)]
    cluster.publish(*(npm_tarball(folder, it, "1.0.0") for it in names))
    return [parse_target(f"pkg:npm/{it}@1.0.0") for it in names]


async def test_a_hedge_begins_with_the_last_file_and_the_mirror_that_brought_more_wins(
    cluster, liar, tmp_path
):
    def sends(count, when):
        async def lie(liar, request, body):
            if request.path != messages.FETCH or not decode(body, Ask).files:
                return None
            parts = await liar.ask(request, body)
            left_out = [it for it in parts if it[0] == frames.BLOB][count:]
            await (response := web.StreamResponse()).prepare(request)
            await asyncio.to_thread(when.wait, 30)
            await response.write(lies.join(it for it in parts[:-1] if it not in left_out))
            return await asyncio.Future()

        return lie

    def note(files, size):
        arrived.extend([size] * files)
        if len(arrived) == 7:
            seven_came.set()

    targets, arrived = several(cluster, tmp_path, "shared"), []
    (at_once := threading.Event()).set()
    liar.lie = sends(1, seven_came := threading.Event())
    with lying_mirror(cluster) as other:
        other.lie = sends(7, at_once)
        async with client_of(cluster, liar.url, other.url) as client:
            assert len((await client.fetch(targets, note)).files) == 8
            slow, quick = client._link.mirrors
    first, second = (next(it.files for it in each.asks if it.files) for each in (liar, other))
    assert second == first[::-1] and quick.delivered and not slow.delivered


async def test_a_far_mirror_that_stands_in_gets_a_part_on_each_of_several_connections(
    cluster, liar, tmp_path, monkeypatch
):
    targets, dead = several(cluster, tmp_path, "wide"), f"http://127.0.0.1:{free_ports(1)[0]}"
    monkeypatch.setattr(Selector, "_round_trip", lambda _, it: 0.03 * (it.url == liar.url))
    async with client_of(cluster, dead, liar.url) as client:
        assert len((await client.fetch(targets, connections=4)).files) == 8
    parts = [it.files for it in liar.asks if it.files]
    assert len(parts) >= 4 and {*map(len, parts)} == {2}


async def test_a_dead_connection_to_the_only_address_is_replaced(cluster, liar, tmp_path):
    """Under a download, and then under the question of an install that has all its files."""

    async def swallows_one(liar, request, body):
        if request.path == messages.FETCH and len(dead) < installed + 1:
            dead.append(request.transport)
        return await asyncio.Future() if request.transport in dead else None

    liar.lie, dead, targets = swallows_one, [], published(cluster, tmp_path, "swallowed")
    async with client_of(cluster, liar.url, timeout=1200) as client, asyncio.timeout(300):
        for installed in range(2):
            with installs.part_of(installs.moment()):
                assert (await client.fetch(targets)).files and len(dead) == installed + 1


async def test_a_beat_counts_from_when_it_was_asked_for_and_not_from_the_dial(
    cluster, tmp_path, monkeypatch
):
    async def connect(pool, url, real=MirrorPool.connect):
        await asyncio.sleep(0.01)
        admitted.append(SYSTEM.since_boot())
        return await real(pool, url)

    monkeypatch.setattr(MirrorPool, "connect", connect)
    targets, admitted = published(cluster, tmp_path, "queued"), []
    async with client_of(cluster, cluster.url("mirror-0")) as client:
        await client.fetch(targets)
        assert client._link.heard >= admitted[0]


async def test_the_calls_of_one_install_share_a_check_of_the_time(cluster, tmp_path, monkeypatch):
    targets = published(cluster, tmp_path, "checked")
    async with client_of(cluster, cluster.url("mirror-0")) as client:
        with installs.part_of(installs.moment()):
            await client.fetch(targets)
            monkeypatch.setattr("keelmirror.client.freshness.link.RECENT_MS", 0)
            (link := client._link).period = 600  # for a busy machine
            link.check_time()
            assert not link._is_check_due
        link.check_time()
        assert link._is_check_due


async def test_a_time_for_another_nonce_is_not_taken_from_a_fetch(cluster, liar, tmp_path):
    async def replays(liar, request, body):
        if request.path != messages.FETCH:
            return web.Response(status=502)
        parts = await liar.ask(request, body, nonce=bytes(32) if liar.asks[-1].nonce else None)
        told.extend(content for kind, content in parts if kind == frames.TIME)
        return web.Response(body=lies.join(parts))

    liar.lie, told, targets = replays, [], published(cluster, tmp_path, "replayed")
    async with client_of(cluster, liar.url) as client:
        with pytest.raises(Refused) as refused:
            await client.fetch(targets)
    assert told and refused.value.cause is Cause.STALE


async def test_a_mirror_that_returns_as_the_timeout_ends_is_asked_for_the_files(
    cluster, liar, tmp_path, monkeypatch
):
    async def returns(liar, request, body):
        is_back = any(not ask.files for ask in liar.asks)  # with the last look for a beat
        return None if is_back else web.Response(status=503, text="catching up")

    for module in ("lookup", "freshness.link"):  # for a busy machine
        monkeypatch.setattr(f"keelmirror.client.{module}.BRIEFLY", 60)
    liar.lie, targets = returns, published(cluster, tmp_path, "returning")
    async with client_of(cluster, liar.url, timeout=10) as client:
        assert (await client.fetch(targets)).files


async def test_a_file_that_a_lagging_mirror_cannot_know_is_refused_as_stale(
    cluster, liar, tmp_path
):
    liar.lie, liar.passes_nonces = lies.Replays(), False
    async with client_of(cluster, liar.url) as client:
        with pytest.raises(Refused):
            await client.fetch([parse_target("pkg:npm/later@1.0.0")])
    liar.lie.frozen, later = True, published(cluster, tmp_path, "later")
    async with client_of(cluster, home="roaming") as client:
        await client.fetch(published(cluster, tmp_path, "other"))
    async with client_of(cluster, liar.url, home="roaming", timeout=10) as client:
        with pytest.raises(Refused, match="older catalog") as refused:
            await client.fetch(later)
    assert refused.value.cause is Cause.STALE


async def test_all_requests_and_their_retries_wait_for_one_dial_to_a_busy_mirror(monkeypatch):
    monkeypatch.setattr("keelmirror.wire.mirror_pool.KEPT_SECONDS", 600)
    pool = MirrorPool(certificates.public_part(certificates.new_ca()), lambda _: True)
    with socket.create_server(("127.0.0.1", 0)) as door:
        door.setblocking(False)
        url, caller = f"https://127.0.0.1:{door.getsockname()[1]}", None
        for _ in range(3):
            requests = [asyncio.create_task(pool.connect(url)) for _ in range(20)]
            caller = caller or (await asyncio.get_running_loop().sock_accept(door))[0]
            await asyncio.sleep(0.05)
            for request in requests:
                request.cancel()
            await asyncio.wait(requests)
        with caller, pytest.raises(BlockingIOError):
            door.accept()
        await pool.close()


@pytest.mark.parametrize("month", range(1, 13))
def test_a_certificates_dates_are_read_as_ssl_reads_them(month):
    for year, day in (1999, 1), (2028, 29), (9999, 9):
        date = f"{calendar.month_abbr[month]} {day:2} 23:05:59 {year} GMT"
        assert calls._seconds(date) == ssl.cert_time_to_seconds(date)


async def test_a_look_for_a_beat_stays_for_the_time_that_comes_after_it(cluster, liar, monkeypatch):
    """Or the install would have to dial again, and ask again."""
    monkeypatch.setattr("keelmirror.client.freshness.link.BRIEFLY", 600)  # for a busy machine
    monkeypatch.setattr("keelmirror.client.freshness.link.Link._recent", lambda _: True)

    async def tells_the_time_later(liar, request, body):
        if request.path != messages.FETCH:
            return None
        head, *rest = await liar.ask(request, body)
        await (response := web.StreamResponse()).prepare(request)
        await response.write(lies.join([head]))
        while not has_looked:
            await asyncio.sleep(0.01)
        await response.write(lies.join(rest))
        return response

    async with client_of(cluster, liar.url) as client:
        await client.refresh()
        liar.lie, has_looked, link = tells_the_time_later, False, client._link
        await asyncio.sleep(0.01)
        with installs.part_of(install := installs.moment()):
            await link.look_around(link.clock.since_boot(), 0)
        has_looked = True
        await asyncio.gather(*link.nonces._lingering)
        assert link.answered >= install
