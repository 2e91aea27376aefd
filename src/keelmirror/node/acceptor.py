"""Accepting connections so that a crowd of them cannot lock everyone out.

A handshake costs milliseconds. Taken in order of arrival, a long queue has the node shaking hands
only with callers who have given up, while they call again. So the kernel's queue is kept empty, the
newest caller goes first, and between handshakes the callers who are in get their answers.
A mirror takes hedges and retries last, or they would bury new callers long after an overload.
Whoever has been passed over for long is overdue, and is not left until it gives up.
"""

import asyncio
import math
import socket
import ssl
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress

from aiohttp import web

from keelmirror.node.connections import Connection, ConnectionTable, descriptor_shares
from keelmirror.node.metrics import ACCEPTED
from keelmirror.node.overdue import Overdue
from keelmirror.node.tls import secure
from keelmirror.wire import hints
from keelmirror.wire.calls import LATE_PROTOCOL, WAITED_PROTOCOLS
from keelmirror.wire.hints import Hint

BACKLOG = 4096
MAX_WAITING = 8192  # one who is turned away calls again at once, so waiting is cheaper
ACCEPTS_PER_TURN = 512
PLAIN_PER_TURN = 8  # callers without TLS
BETWEEN_TURNS = 24  # of the loop, between two handshakes
BETWEEN_SECONDS = 0.01  # of work, after which fewer will do
NO_ROOM_SECONDS = 0.05
GREETING_SECONDS = 10  # the kernel keeps a caller that has said nothing yet
NEW_SECONDS = 3
OVERDUE_SECONDS = 10
LEAVING_SECONDS = 13  # a client calls again after 15, so its handshake might be in vain
HELLO_BYTES = 4096
_ESTABLISHED = b"\1"


class Acceptor:
    def __init__(
        self,
        server: web.Server,
        table: ConnectionTable,
        tls: ssl.SSLContext | None,
        hint: Callable[[], Hint | None] | None = None,
    ) -> None:
        """With a `hint` to give, it answers questions for one before anybody's handshake."""
        self._hint = hint
        self._server, self._table, self._tls = server, table, tls
        self._loop = asyncio.get_running_loop()
        self._waiting: deque[tuple[float, socket.socket]] = deque()  # with when each arrived
        self._overdue: Overdue[socket.socket] = Overdue()
        self._late: deque[socket.socket] = deque()
        self._arrived = asyncio.Event()
        self._tasks = {asyncio.create_task(self._admit())}
        self._listeners: list[socket.socket] = []

    def listen(self, host: str, port: int, *, shared: bool = False) -> None:
        found = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
        for family, address in {(each[0], each[4]) for each in found}:
            listener = socket.create_server(
                address, family=family, backlog=BACKLOG, reuse_port=shared
            )
            listener.setblocking(False)
            # First bytes tell what a caller wants, and a crowd's must not all come in one turn.
            if self._tls or self._hint:
                listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, GREETING_SECONDS)
            self._listeners.append(listener)
            self._watch(listener)

    def close(self) -> None:
        for listener in self._listeners:
            self._loop.remove_reader(listener.fileno())
        self._age(math.inf)
        for each in (*self._listeners, *self._late):
            each.close()
        for task in self._tasks:
            task.cancel()

    def _watch(self, listener: socket.socket) -> None:
        if listener.fileno() >= 0:
            self._loop.add_reader(listener.fileno(), self._accept, listener)

    def _accept(self, listener: socket.socket) -> None:
        self._arrived.set()
        room = min(MAX_WAITING, descriptor_shares()[1])
        for _ in range(min(ACCEPTS_PER_TURN, room)):
            try:
                caller = listener.accept()[0]
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError:  # out of files: the listener would stay readable, and the loop spin
                self._loop.remove_reader(listener.fileno())
                self._loop.call_later(NO_ROOM_SECONDS, self._watch, listener)
                return
            opening = _peek(caller) if self._hint else b""
            if self._hint and hints.is_question(opening):
                _give_hint(caller, self._hint())
                continue
            self._enqueue(caller, opening)
            if self._queued() > room:
                self._turn_one_away()

    def _enqueue(self, caller: socket.socket, opening: bytes) -> None:
        if LATE_PROTOCOL.encode() not in opening:
            self._waiting.append((time.monotonic(), caller))
        elif waited := [it for it, name in WAITED_PROTOCOLS.items() if name.encode() in opening]:
            self._overdue.add(caller, time.monotonic(), waited[0])
        else:
            self._late.append(caller)

    def _queued(self) -> int:
        return len(self._waiting) + len(self._overdue) + len(self._late)

    def _turn_one_away(self) -> None:
        """The oldest of the longest queue."""
        if len(self._late) >= max(len(self._waiting), len(self._overdue)):
            self._late.popleft().close()
        elif len(self._waiting) >= len(self._overdue):
            self._waiting.popleft()[1].close()
        else:
            self._overdue.take_oldest().close()

    async def _admit(self) -> None:
        while await self._arrived.wait():
            room = all(self._admit_next() for _ in range(1 if self._tls else PLAIN_PER_TURN))
            if not self._queued():
                self._arrived.clear()
            await asyncio.sleep(0 if room else NO_ROOM_SECONDS)
            if self._tls and self._queued():
                await _give_way()

    def _age(self, now: float) -> None:
        while self._waiting and self._waiting[0][0] <= now - OVERDUE_SECONDS:
            arrived, caller = self._waiting.popleft()
            self._overdue.add(caller, arrived)
        self._late.extendleft(self._overdue.take_arrived_before(now - LEAVING_SECONDS))

    def _take_next(self) -> socket.socket | None:
        self._age(now := time.monotonic())
        newcomers = bool(self._waiting) and self._waiting[-1][0] > now - NEW_SECONDS
        oldest_first = self._overdue.has_turn(newcomers)
        while self._queued():
            if self._overdue and (oldest_first or not self._waiting):
                caller = self._overdue.take_oldest()
            else:
                caller = self._waiting.pop()[1] if self._waiting else self._late.pop()
            if not _has_left(caller):
                return caller
            caller.close()
        return None

    def _admit_next(self) -> bool:
        """False if there is no room."""
        if self._queued() and not self._table.make_room():
            return False
        if not (caller := self._take_next()):
            return True
        ACCEPTED.inc()
        connection = Connection(self._server, self._table)
        task = connection.opening = asyncio.create_task(self._open(caller, connection))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return True

    async def _open(self, caller: socket.socket, connection: Connection) -> None:
        try:
            with suppress(OSError):
                if self._tls:
                    await secure(caller, self._tls, lambda: connection, None)
                else:
                    await self._loop.create_connection(lambda: connection, sock=caller)
        finally:
            connection.opening = None
            if not connection.transport:
                self._table.remove(connection)


async def _give_way() -> None:
    """An install takes many short turns of the loop. With a handshake in each, it would be slow
    enough to be hedged, and so be served twice.
    """
    until = time.thread_time() + BETWEEN_SECONDS
    for _ in range(BETWEEN_TURNS):
        if time.thread_time() < until:
            await asyncio.sleep(0)


def _peek(caller: socket.socket) -> bytes:
    try:
        return caller.recv(HELLO_BYTES, socket.MSG_PEEK | socket.MSG_DONTWAIT)
    except OSError:
        return b""


def _give_hint(caller: socket.socket, hint: Hint | None) -> None:
    with caller, suppress(OSError):
        asked = caller.recv(hints.SIZE)
        if hint and (answer := hints.answer(asked, hint)):
            caller.send(answer, socket.MSG_DONTWAIT)


def _has_left(caller: socket.socket) -> bool:
    return caller.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1) != _ESTABLISHED
