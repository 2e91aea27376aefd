"""A crowd of TLS callers does not keep a new one waiting behind those who have left."""

import asyncio
import socket
import ssl
import time
from collections import Counter
from contextvars import copy_context
from itertools import pairwise
from statistics import median
from types import SimpleNamespace

import pytest
from aiohttp import web

from keelmirror.cluster.ports import free_ports
from keelmirror.node.acceptor import Acceptor
from keelmirror.node.connections import ConnectionTable
from keelmirror.wire.calls import late_tls_context, tls_context
from keelmirror.wire.pool import IS_LATE, WAITED, Pool


def listening(hint=None):
    (port,), tls = free_ports(1), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    acceptor = Acceptor(web.Server(None), ConnectionTable(), tls, hint)
    acceptor.listen("127.0.0.1", port)
    return acceptor, port


def silent_caller(port):
    return socket.create_connection(("127.0.0.1", port))


def greeting(port):
    caller = silent_caller(port)
    caller.sendall(b"\x16")
    return caller


async def test_a_caller_takes_its_turn_only_once_it_has_greeted(monkeypatch):
    admitted = asyncio.Queue()

    async def note(self, caller, connection):
        with caller:
            admitted.put_nowait(caller.getpeername())

    monkeypatch.setattr(Acceptor, "_open", note)
    acceptor, port = listening()
    with socket.create_connection(("127.0.0.1", port)) as silent:
        async with asyncio.timeout(60):
            for _ in range(2):
                with greeting(port) as prompt:
                    assert await admitted.get() == prompt.getsockname()
            silent.sendall(b"\x16")
            assert await admitted.get() == silent.getsockname()
    acceptor.close()


@pytest.mark.parametrize("leaver", [greeting, silent_caller])
async def test_the_newest_caller_goes_first_and_those_who_left_get_no_handshake(
    monkeypatch, leaver
):
    admitted = []

    async def note(self, caller, connection):
        with caller:
            admitted.append(caller.getpeername())

    monkeypatch.setattr(Acceptor, "_open", note)
    monkeypatch.setattr("keelmirror.node.acceptor.OVERDUE_SECONDS", 600)
    acceptor, port = listening()
    callers = [(leaver if number % 2 else greeting)(port) for number in range(100)]
    for caller in callers[1::2]:
        caller.close()
    async with asyncio.timeout(60):
        while callers[0].getsockname() not in admitted:
            await asyncio.sleep(0.01)
    assert admitted == [caller.getsockname() for caller in reversed(callers[::2])]
    acceptor.close()
    for caller in callers:
        caller.close()


async def test_one_handshake_starts_in_a_turn_so_that_other_work_goes_on(monkeypatch):
    turn, turns = 0, []

    async def note(self, caller, connection):
        caller.close()
        turns.append(turn)

    monkeypatch.setattr(Acceptor, "_open", note)
    acceptor, port = listening()
    callers = [greeting(port) for _ in range(40)]
    async with asyncio.timeout(60):
        while len(turns) < len(callers):
            turn += 1
            await asyncio.sleep(0)
    assert max(Counter(turns).values()) == 1
    acceptor.close()
    for caller in callers:
        caller.close()


async def test_work_under_way_gets_many_turns_between_a_backlogs_handshakes(monkeypatch):
    turn, turns, spent = 0, [], 0

    async def note(self, caller, connection):
        caller.close()
        turns.append(turn)

    monkeypatch.setattr(Acceptor, "_open", note)
    monkeypatch.setattr("time.thread_time", lambda: spent)
    acceptor, port = listening()
    callers = [greeting(port) for _ in range(40)]
    async with asyncio.timeout(60):
        while len(turns) < len(callers):
            turn, spent = turn + 1, spent + (len(turns) >= 20)  # a second of work in each turn
            await asyncio.sleep(0)
    gaps = [later - earlier for earlier, later in pairwise(turns)]
    assert median(gaps[:19]) >= 20, "quick steps, as those of an install"
    assert max(gaps[20:]) <= 3, "endless work keeps nobody out"
    acceptor.close()
    for caller in callers:
        caller.close()


async def test_a_mirror_shakes_hands_with_hedges_and_retries_last(monkeypatch):
    admitted = []

    async def note(self, caller, connection):
        with caller:
            admitted.append(caller.getpeername())

    def call(context):
        hello = ssl.MemoryBIO()
        with pytest.raises(ssl.SSLWantReadError):
            context("").wrap_bio(ssl.MemoryBIO(), hello, server_hostname="mirror").do_handshake()
        (caller := socket.create_connection(("127.0.0.1", port))).sendall(hello.read())
        return caller

    monkeypatch.setattr(Acceptor, "_open", note)
    acceptor, port = listening(hint=lambda: None)
    callers = [call(context) for context in [tls_context, late_tls_context] * 10]
    async with asyncio.timeout(60):
        while len(admitted) < len(callers):
            await asyncio.sleep(0.01)
    assert set(admitted[:10]) == {caller.getsockname() for caller in callers[::2]}
    acceptor.close()
    for caller in callers:
        caller.close()


@pytest.mark.parametrize("newcomers", [0, 3])
async def test_those_who_have_waited_long_go_in_order_of_age(monkeypatch, newcomers):
    admitted, callers, now, room = [], {}, 0, False

    async def note(self, caller, connection):
        with caller:
            admitted.append(callers[caller.getpeername()][0])

    async def call(name, waited=None):
        """As a client does, with the seconds that a retry has waited."""
        hello, count = ssl.MemoryBIO(), acceptor._queued()
        context = copy_context()
        context.run(IS_LATE.set, waited is not None)
        context.run(WAITED.set, waited or 0)
        tls = context.run(Pool("")._context)
        with pytest.raises(ssl.SSLWantReadError):
            tls.wrap_bio(ssl.MemoryBIO(), hello, server_hostname="mirror").do_handshake()
        (caller := silent_caller(port)).sendall(hello.read())
        callers[caller.getsockname()] = name, caller
        while acceptor._queued() == count:
            await asyncio.sleep(0.01)

    monkeypatch.setattr(Acceptor, "_open", note)
    monkeypatch.setattr(ConnectionTable, "make_room", lambda _: room)
    clock = SimpleNamespace(monotonic=lambda: now, thread_time=time.thread_time)
    monkeypatch.setattr("keelmirror.node.acceptor.time", clock)
    acceptor, port = listening(hint=lambda: None)
    arrivals = [(0, "leaving"), (2, "12 s"), (3, "11 s"), (8, "6 s"), (9, "5 s")]
    arrivals += [(11, "hedge", 0), (11, "13 s", 10.2), (12, "17 s", 15.1)]
    async with asyncio.timeout(60):
        for moment, *who in arrivals + [(14, "new")] * newcomers:
            now = moment
            await call(*who)
        now, room = 14, True
        while len(admitted) < len(callers):
            await asyncio.sleep(0.01)
    oldest = ["17 s", "13 s", "12 s", "11 s"]
    if newcomers:
        oldest = ["17 s", "new", "13 s", "new", "12 s", "new", "11 s"]
    assert admitted == [*oldest, "5 s", "6 s", "hedge", "leaving"]
    acceptor.close()
    for _, caller in callers.values():
        caller.close()
