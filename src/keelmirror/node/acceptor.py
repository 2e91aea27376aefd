"""Accepting connections so that a crowd of them cannot lock everyone out.

A handshake costs milliseconds, and waiting before it costs nothing. So the kernel's queue is kept
empty, callers wait here, and one is let in only when the work that was begun for others is done or
waits for them. Listeners, whom no install waits for, come last.
"""

import asyncio
import socket
import ssl
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from itertools import cycle

from aiohttp import web

from keelmirror.node.caller_queue import CallerQueue
from keelmirror.node.connections import Connection, ConnectionTable, descriptor_shares
from keelmirror.node.metrics import ACCEPTED
from keelmirror.node.time_slices import give_way
from keelmirror.node.tls import secure
from keelmirror.wire import hints
from keelmirror.wire.calls import LATE_PROTOCOL, LISTENER_PROTOCOL
from keelmirror.wire.hints import Hint

BACKLOG = 4096
MAX_WAITING = 8192  # one who is turned away calls again at once, so waiting is cheaper
ACCEPTS_PER_TURN = 512
PLAIN_PER_TURN = 8  # callers without TLS
BETWEEN_SECONDS = 0.01  # of any other work between two handshakes, at most
# On a mirror, several times what an install costs. Otherwise the loop is never idle, and the many
# short turns that fetch an install's signed time each wait for another's handshake or files.
MIRROR_BETWEEN_SECONDS = 0.04
OCCUPIED_SECONDS = 0.1  # and of work for installs, so that those who are in cannot keep others out
LISTENERS_TURN = 8  # every so many callers, while others wait too
NO_ROOM_SECONDS = 0.05
GREETING_SECONDS = 10  # the kernel keeps a caller that has said nothing yet
HELLO_BYTES = 4096
_ESTABLISHED = b"\1"


class Acceptor:
    def __init__(
        self,
        server: web.Server,
        table: ConnectionTable,
        tls: ssl.SSLContext | None,
        hint: Callable[[], Hint | None] | None = None,
        occupied: Callable[[], bool] = lambda: False,
    ) -> None:
        """With a `hint` to give, it answers questions for one before anybody's handshake.

        `occupied` says whether an install is waiting for nothing but its turn of the loop.
        """
        self._hint, self._occupied = hint, occupied
        self._server, self._table, self._tls = server, table, tls
        self._loop = asyncio.get_running_loop()
        self.queue: CallerQueue[socket.socket] = CallerQueue(_close_if_left)
        self._to_listen: deque[socket.socket] = deque()  # callers that will only listen for beats
        self._turns = cycle(range(LISTENERS_TURN, 0, -1))
        self._arrived = asyncio.Event()
        self._tasks = {asyncio.create_task(self._admit())}
        self._listeners: list[socket.socket] = []

    def listen(self, host: str, port: int, *, shared: bool = False) -> None:
        found = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
        for family, address in {(each[0], each[4]) for each in found}:
            listener = socket.create_server(
                address,
                family=family,
                backlog=BACKLOG,
                reuse_port=shared,
                dualstack_ipv6=address[0] == "::",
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
        while self.queue:
            self.queue.take_oldest().close()
        for each in (*self._listeners, *self._to_listen):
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
        if LISTENER_PROTOCOL.encode() in opening:
            self._to_listen.append(caller)
        else:
            self.queue.add(caller, time.monotonic(), late=LATE_PROTOCOL.encode() in opening)

    def _queued(self) -> int:
        return len(self.queue) + len(self._to_listen)

    def _turn_one_away(self) -> None:
        """The oldest of the longer queue."""
        if len(self._to_listen) >= len(self.queue):
            self._to_listen.popleft().close()
        else:
            self.queue.take_oldest().close()

    async def _admit(self) -> None:
        while await self._arrived.wait():
            until = time.thread_time() + OCCUPIED_SECONDS
            while self._occupied() and time.thread_time() < until:
                await asyncio.sleep(0)
            room = all(self._admit_next() for _ in range(1 if self._tls else PLAIN_PER_TURN))
            if not self._queued():
                self._arrived.clear()
            await asyncio.sleep(0 if room else NO_ROOM_SECONDS)
            if self._tls and self._queued():
                await give_way(MIRROR_BETWEEN_SECONDS if self._hint else BETWEEN_SECONDS)

    def _take_next(self) -> socket.socket | None:
        if next(self._turns) == 1 and (caller := self._take_listener()):
            return caller
        return self.queue.take_next(time.monotonic()) or self._take_listener()

    def _take_listener(self) -> socket.socket | None:
        """The newest, which is the least likely to give up during its handshake."""
        while self._to_listen:
            if not _close_if_left(caller := self._to_listen.pop()):
                return caller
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


def _close_if_left(caller: socket.socket) -> bool:
    if left := caller.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1) != _ESTABLISHED:
        caller.close()
    return left
