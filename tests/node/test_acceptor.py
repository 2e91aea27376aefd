"""A crowd of TLS callers does not keep a new one waiting behind those who have left."""

import asyncio
import socket
import ssl
from collections import Counter
from itertools import pairwise
from statistics import median

import pytest
from aiohttp import web

from keelmirror.cluster.ports import free_ports
from keelmirror.node.acceptor import Acceptor
from keelmirror.node.connections import ConnectionTable
from keelmirror.wire.calls import LISTENER_PROTOCOL, late_tls_context, tls_context


def listening(hint=None, occupied=lambda: False):
    (port,), tls = free_ports(1), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    acceptor = Acceptor(web.Server(None), ConnectionTable(), tls, hint, occupied)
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
async def test_new_callers_go_in_order_and_those_who_left_get_no_handshake(monkeypatch, leaver):
    admitted = []

    async def note(self, caller, connection):
        with caller:
            admitted.append(caller.getpeername())

    monkeypatch.setattr(Acceptor, "_open", note)
    monkeypatch.setattr("keelmirror.node.caller_queue.NEW_SECONDS", 600)
    acceptor, port = listening()
    callers = [(leaver if number % 2 else greeting)(port) for number in range(100)]
    for caller in callers[1::2]:
        caller.close()
    async with asyncio.timeout(60):
        while callers[-2].getsockname() not in admitted:
            await asyncio.sleep(0.01)
    assert admitted == [caller.getsockname() for caller in callers[::2]]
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


async def turns_between_handshakes(monkeypatch, work_in_turn, occupied=False, hint=None):
    turn, turns, spent = 0, [], 0

    async def note(self, caller, connection):
        caller.close()
        turns.append(turn)

    monkeypatch.setattr(Acceptor, "_open", note)
    monkeypatch.setattr("time.thread_time", lambda: spent)
    acceptor, port = listening(hint, lambda: occupied)
    callers = [greeting(port) for _ in range(20)]
    async with asyncio.timeout(60):
        while len(turns) < len(callers):
            turn, spent = turn + 1, spent + work_in_turn
            await asyncio.sleep(0)
    acceptor.close()
    for caller in callers:
        caller.close()
    return [later - earlier for earlier, later in pairwise(turns)]


async def test_work_under_way_gets_many_turns_between_a_backlogs_handshakes(monkeypatch):
    assert median(await turns_between_handshakes(monkeypatch, 0.0001)) >= 20
    assert max(await turns_between_handshakes(monkeypatch, 1)) <= 3, "endless work keeps nobody out"


async def test_a_mirror_has_the_turns_to_fetch_an_installs_time_before_the_next(monkeypatch):
    turns = await turns_between_handshakes(monkeypatch, 0.001, hint=lambda: None)
    assert min(turns) >= 30 and max(turns) <= 50


async def test_installs_that_have_begun_go_before_the_next_handshake(monkeypatch):
    assert min(await turns_between_handshakes(monkeypatch, 0.005, occupied=True)) >= 20
    assert max(await turns_between_handshakes(monkeypatch, 1, occupied=True)) <= 3


async def order_of_handshakes(monkeypatch, kinds):
    """Of callers that all wait before the first is let in."""
    admitted, callers, room = [], {}, False
    contexts = {
        "new": tls_context(""),
        "late": late_tls_context(""),
        "listener": late_tls_context("", True, LISTENER_PROTOCOL),
    }

    async def note(self, caller, connection):
        with caller:
            admitted.append(callers[caller.getpeername()][0])

    monkeypatch.setattr(Acceptor, "_open", note)
    monkeypatch.setattr(ConnectionTable, "make_room", lambda _: room)
    monkeypatch.setattr("keelmirror.node.caller_queue.NEW_SECONDS", 600)
    acceptor, port = listening(hint=lambda: None)
    for kind in kinds:
        hello = ssl.MemoryBIO()
        with pytest.raises(ssl.SSLWantReadError):
            contexts[kind].wrap_bio(ssl.MemoryBIO(), hello, server_hostname="mirror").do_handshake()
        (caller := silent_caller(port)).sendall(hello.read())
        callers[caller.getsockname()] = kind, caller
    async with asyncio.timeout(60):
        while len(admitted) < len(callers):
            room |= acceptor._queued() == len(callers)
            await asyncio.sleep(0.01)
    acceptor.close()
    for _, caller in callers.values():
        caller.close()
    return admitted


async def test_a_mirror_shakes_hands_with_hedges_and_retries_last(monkeypatch):
    order = await order_of_handshakes(monkeypatch, ["new", "late"] * 10)
    assert order == ["new"] * 10 + ["late"] * 10


async def test_listeners_wait_for_installs_but_are_not_kept_out(monkeypatch):
    order = await order_of_handshakes(monkeypatch, ["listener"] * 30 + ["late", "new"] * 7)
    assert order == ["new"] * 7 + ["listener"] + ["late"] * 7 + ["listener"] * 29


async def test_retries_share_the_handshakes_with_a_stream_of_newcomers(monkeypatch):
    order = await order_of_handshakes(monkeypatch, ["new"] * 30 + ["late"] * 5)
    assert order == ["new"] * 16 + ["late", "new"] * 5 + ["new"] * 9
