"""What an outage of the authority costs the mirrors, counted in connections."""

import asyncio
import socket
import time
from statistics import median

import pytest
from yarl import URL

from keelmirror.client.freshness import installs
from keelmirror.client.selection.endpoints import Endpoint
from keelmirror.client.selection.hints import HintSocket
from keelmirror.ecosystems.targets import parse_target
from keelmirror.errors import Cause, Refused
from keelmirror.wire import hints
from tests.support import crowd as ways
from tests.support import liar as lies
from tests.support.crowd import crowd_before
from tests.support.load import client_of, install
from tests.support.mirrors import PATIENCE, File

A, M0, MAX_AGE, MACHINES = "authority-0", "mirror-0", 10, 6


async def refused_as_stale(client, lockfile):
    with pytest.raises(Refused) as refused:
        await install(client, lockfile)
    assert refused.value.cause is Cause.STALE


@pytest.mark.parametrize("protocol", ["udp", "tcp"])
@pytest.mark.parametrize(("fault", "cure"), [("kill", "start"), ("pause", "resume")])
async def test_a_refusal_opens_no_more_connections_with_120_mirrors_than_with_a_few(
    start, lockfile, fault, cure, protocol
):
    cluster, probe = await start(mirrors=1, max_age=MAX_AGE)
    lockfile = lockfile[:10]

    async def machines(work, kind):
        async def machine(number):
            async with client_of(cluster, *crowd.urls, home=f"{kind}-{number}") as client:
                await work(client, lockfile)

        crowd.behave(ways.cut_off)
        await asyncio.gather(*map(machine, range(MACHINES)))
        return len(crowd.connections) / MACHINES

    with crowd_before(cluster, M0, 120) as crowd:
        crowd.hint, crowd.hints_by = "honest", {protocol}
        await machines(install, "warm")
        getattr(cluster, fault)(A)
        await asyncio.sleep(MAX_AGE)
        costs = [await machines(refused_as_stale, kind) for kind in ("warm", "fresh")]
        assert max(costs) <= 10, "without hints, it is 120 or more"
        assert protocol == "udp" or crowd.questions["tcp"] <= MACHINES * 200
        getattr(cluster, cure)(A)
        await probe.publish(lockfile, [M0])
        for kind in ("warm", "fresh"):
            await machines(install, kind)


@pytest.mark.parametrize("protocol", ["udp", "tcp"])
async def test_waiting_for_an_overloaded_fleet_holds_few_connections(start, lockfile, protocol):
    cluster, _ = await start(mirrors=1)
    held, counts = set(), []

    async def queues(crowd, request, body):
        held.add(request.transport)
        counts.append(sum(not it.is_closing() for it in held))
        return await lies.stalls(crowd, request, body)

    with crowd_before(cluster, M0, 120) as crowd:
        crowd.hint, crowd.hints_by = hints.Hint(9, 1 << 40, True, busy=True), {protocol}
        crowd.behave(queues)
        async with client_of(cluster, *crowd.urls) as client:
            with pytest.raises(Refused):
                await install(client, lockfile)
    assert median(counts) <= 20, "without hints of load, it comes to hold all 120"
    assert crowd.requests.total() <= 1.5 * 120, "a refusal asks each mirror about once"


async def test_a_busy_mirror_that_works_is_found_behind_119_that_stall(start, lockfile):
    cluster, _ = await start(mirrors=1)
    with crowd_before(cluster, M0, 120) as crowd:
        crowd.hint = hints.Hint(9, 1 << 40, True, busy=True)
        crowd.behave(*[lies.stalls] * 119, ways.cut_off)
        async with client_of(cluster, *crowd.urls, timeout=60) as client:
            await install(client, lockfile)


async def test_an_idle_mirror_is_found_behind_119_overloaded_ones(start, lockfile):
    cluster, _ = await start(mirrors=1)
    with crowd_before(cluster, M0, 119) as crowd:
        crowd.hint = hints.Hint(9, 1 << 40, True, busy=True)
        crowd.behave(ways.is_busy)
        async with client_of(cluster, *crowd.urls, cluster.url(M0)) as client:
            await install(client, lockfile)
    assert len(crowd.requests) <= 20


async def test_listeners_keep_their_connections_through_an_outage(start, lockfile, valve):
    cluster, probe = await start(mirrors=3, max_age=MAX_AGE)
    async with client_of(cluster) as client:
        watching, link = asyncio.create_task(client.watch()), client._link
        await install(client, lockfile)
        async with asyncio.timeout(PATIENCE):
            while len(link.listening) < 2:
                await asyncio.sleep(0.05)
        opened, connect = [], link.caller._pool.connect
        link.caller._pool.connect = lambda url: opened.append(url) or connect(url)
        cluster.kill(A)
        await asyncio.sleep(MAX_AGE * 1.5)
        assert len(opened) <= 4, "each would have moved on five times"
        cluster.start(A)
        outcome = await probe.stop("revoke", lockfile[:1])
        async with asyncio.timeout(PATIENCE):  # with no request of its own
            while client.head.version < outcome.version:
                await asyncio.sleep(0.05)
        watching.cancel()
        await asyncio.wait([watching])


async def test_a_machine_that_gets_no_hints_does_not_search_again_at_once(start, lockfile):
    cluster, _ = await start(mirrors=1, max_age=90)
    with crowd_before(cluster, M0, 60) as crowd:
        async with client_of(cluster, *crowd.urls) as client:
            asked = []
            for _ in range(2):
                crowd.behave(ways.frozen)
                await refused_as_stale(client, lockfile[:1])
                asked.append(len(crowd.requests))
    assert asked[0] == 60 and asked[1] <= 10


def test_a_mirror_answers_only_questions_and_with_no_more_bytes(cluster):
    question = hints.question(nonce := b"n" * hints.NONCE_BYTES)
    other = hints.question(b"x" * hints.NONCE_BYTES)
    wrong = b"", other[:-1], other + b"\0", hints.answer(other, hints.Hint(1, 1, True))
    with socket.socket(type=socket.SOCK_DGRAM) as sock:
        sock.settimeout(PATIENCE)
        sock.connect(("127.0.0.1", URL(cluster.url(M0)).port))
        for datagram in (*wrong, question):
            sock.send(datagram)
        answer = sock.recv(1000)
    assert len(answer) == len(question) and hints.read(answer)[0] == nonce


async def test_each_of_a_mirrors_processes_gives_hints_over_tcp_without_a_handshake(start):
    cluster, _ = await start(mirrors=1, workers=2, tls=True)
    address = "127.0.0.1", URL(cluster.url(M0)).port
    for number in range(30):
        with socket.create_connection(address, PATIENCE) as sock:
            await asyncio.sleep(0.01)  # the question need not come with the connection
            sock.sendall(hints.question(nonce := bytes([number]) * hints.NONCE_BYTES))
            answered, hint = hints.read(sock.recv(1000))
            assert answered == nonce and hint.beat and not sock.recv(1)


async def test_missing_names_wait_for_silent_replicas_only_once(start, lockfile):
    cluster, _ = await start(mirrors=1, max_age=90)
    with crowd_before(cluster, M0, 40) as crowd:
        crowd.behave(ways.cut_off)
        async with client_of(cluster, *crowd.urls) as client:
            await install(client, lockfile[:1])
            began = time.monotonic()
            assert client.unconfirmed_since(began) is None
            cluster.pause(A)
            asked, ask_time = [], client._link.ask_time

            def noted(attempt, *, nearby=False):
                asked.extend([attempt] * (not nearby))  # signers cannot tell the current index
                return ask_time(attempt, nearby=nearby)

            client._link.ask_time = noted
            installs.begin()
            head = await client.refresh(current=True)
            assert client.unconfirmed_since(began) == head
            assert 0 < len(asked) < 20
            asked.clear()
            for name in "abc":
                assert await client.lookup([parse_target(f"pkg:npm/{name}")]) == [[]]
            assert not asked
            await refused_as_stale(client, [File("missing")])
            assert asked


async def test_a_mirror_cannot_give_a_hint_in_anothers_name():
    with (
        socket.socket(type=socket.SOCK_DGRAM) as bad,
        socket.socket(type=socket.SOCK_DGRAM) as good,
    ):
        for each in (bad, good):
            each.bind(("127.0.0.1", 0))
        places = [Endpoint(f"http://127.0.0.1:{each.getsockname()[1]}") for each in (bad, good)]
        (sock := HintSocket()).ask(places)
        question, client = await asyncio.to_thread(bad.recvfrom, 100)
        for sender in (good, bad):  # as if it had forged the good one's address
            sender.sendto(hints.answer(question, hints.Hint(0, 0, False)), client)
        async with asyncio.timeout(PATIENCE):
            while not any(place.hint for place in places):
                await asyncio.sleep(0.01)
        await sock.close()
    assert places[0].hint and not places[1].hint


def test_only_a_question_that_asks_for_the_load_is_told_it():
    question, hint = hints.question(bytes(hints.NONCE_BYTES)), hints.Hint(1, 2, True, load=50_000)
    assert hints.read(hints.answer(question, hint))[1] == hint._replace(load=hints.MOST_LOAD)
    assert hints.answer(question[:-1] + b"\0", hint)[-1] == 0, "0.5.0 would take it for busy"
    assert hints.from_header("1 2 1 0 1") == hints.Hint(1, 2, True, busy=True)
