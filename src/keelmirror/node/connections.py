"""A serving process's connections, kept within its descriptors and its memory.

When there is no room, the connection that has kept the node waiting longest gives way: first one
that never showed a token, then an idle one, then a slow reader. Nobody who is being served does.
"""

import asyncio
import resource
import socket
import time
from collections import OrderedDict
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from functools import partial
from typing import Any, cast

from aiohttp import web

from keelmirror.node.metrics import CONNECTIONS, DISPLACED, SHED
from keelmirror.node.send_queue import RESET_ON_CLOSE, SendQueue

MAX_DESCRIPTORS = 32_768  # more connections than this would take gigabytes
OWN_DESCRIPTORS = 256  # at least, for the node's files and its calls to other nodes
MAX_STRANGERS = 2048
MAX_SLOW = 4096  # each has up to 200 kB queued
STREAM_SHARE = 7 / 8  # the rest is for short requests
LISTENER_SHARE = 3 / 4  # they never leave, so some of the streams' share is for downloads only
GRACE_SECONDS = 1  # a shorter wait is the network's, and costs nobody a connection
IDLE_SECONDS = 75  # clients keep an unused connection for 15


def reset(transport: asyncio.Transport) -> None:
    """Close a connection, and discard even what the kernel has queued for it."""
    if not transport.is_closing() and (connection := transport.get_extra_info("socket")):
        with suppress(OSError):
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, RESET_ON_CLOSE)
    transport.abort()


def descriptor_shares() -> tuple[int, int]:
    """How many are for connections, and how many for callers who wait to be let in."""
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    queued = limit // 16
    return min(MAX_DESCRIPTORS, limit - queued - max(queued, OWN_DESCRIPTORS)), queued


class Connection(web.RequestHandler):
    """One caller's. It is counted from before its handshake."""

    def __init__(self, server: web.Server, table: "ConnectionTable") -> None:
        loop = asyncio.get_running_loop()
        super().__init__(server, loop=loop, access_log=None, keepalive_timeout=IDLE_SECONDS)  # type: ignore[arg-type]  # None is documented
        self.table = table
        self.opening: asyncio.Task[None] | None = None
        self.known = False  # whether it has shown a valid token
        self.send_queue: SendQueue | None = None
        table.add(self)

    def drop(self) -> None:
        self.table.remove(self)
        if self.send_queue:
            self.send_queue.discard()
        elif self.opening:
            self.opening.cancel()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.send_queue = SendQueue(cast(asyncio.Transport, transport))
        super().connection_made(transport)

    def connection_lost(self, exc: BaseException | None) -> None:
        gone = partial(self.table.remove, self)
        if self.send_queue and self.send_queue.linger(gone):
            self.table.move(self, self.table.slow)
        else:
            gone()
        super().connection_lost(exc)

    async def finish_response(self, *arguments: Any) -> tuple[web.StreamResponse, bool]:
        try:
            with self.waiting():
                return await super().finish_response(*arguments)
        finally:
            if self.known:
                self.table.move(self, self.table.idle)

    def serving(self) -> None:
        """A request with a valid token has come."""
        self.known = True
        self.table.move(self, None)

    @contextmanager
    def waiting(self) -> Iterator[None]:
        """Meanwhile the node waits for the caller to read or to send."""
        if not self.known:
            yield
            return
        self.table.move(self, self.table.slow)
        try:
            yield
        finally:
            self.table.move(self, None)


def connection_of(request: web.BaseRequest) -> Connection:
    assert isinstance(request.protocol, Connection)
    return request.protocol


def long_answer(request: web.Request, files: int = 0) -> AbstractContextManager[None]:
    """Room for an answer that may last, and opens so many files. Without any, raises 503.

    An answer that opens no file is a listener's.
    """
    connection = connection_of(request)
    return connection.table.stream(connection, files)


Queue = OrderedDict[Connection, float]  # each with since when it has kept the node waiting


class ConnectionTable:
    def __init__(self) -> None:
        self.strangers: Queue = OrderedDict()
        self.idle: Queue = OrderedDict()
        self.slow: Queue = OrderedDict()
        self._places: dict[Connection, Queue | None] = {}
        self._streams: dict[Connection, int] = {}  # each with its further descriptors
        self._files = 0  # their sum
        self._listeners = 0

    def add(self, connection: Connection) -> None:
        CONNECTIONS.inc()
        self._places[connection] = None
        self.move(connection, self.strangers)

    def move(self, connection: Connection, queue: Queue | None) -> None:
        if connection not in self._places:
            return
        if old := self._places[connection]:
            del old[connection]
        self._places[connection] = queue
        if queue is not None:
            queue[connection] = time.monotonic()
            if len(self.slow) > MAX_SLOW:
                self._displace(self.slow)

    def remove(self, connection: Connection) -> None:
        if connection in self._places:
            CONNECTIONS.inc(-1)
            self.move(connection, None)
            del self._places[connection]
            self._files -= self._streams.pop(connection, 0)

    def make_room(self) -> bool:
        """For one more caller. If there is none yet, ask again shortly."""
        budget, _ = descriptor_shares()
        # However many are arriving, they take only so much from those who are here.
        if len(self.strangers) >= min(MAX_STRANGERS, budget // 4):
            return self._displace(self.strangers)
        return self._fit(1, budget)

    @contextmanager
    def stream(self, connection: Connection, files: int) -> Iterator[None]:
        budget, _ = descriptor_shares()
        listens = not files
        fits = not listens or self._listeners < budget * LISTENER_SHARE
        while fits and len(self._streams) + self._files + files >= budget * STREAM_SHARE:
            fits = self._displace(self.slow)
        if not (fits and self._fit(files, budget) and connection in self._places):
            SHED.inc()
            raise web.HTTPServiceUnavailable(text="busy", headers={"Retry-After": "1"})
        self._streams[connection] = files
        self._files += files
        self._listeners += listens
        try:
            yield
        finally:
            self._listeners -= listens
            self._files -= self._streams.pop(connection, 0)

    def _fit(self, descriptors: int, budget: int) -> bool:
        while len(self._places) + self._files + descriptors > budget:
            if not any(map(self._displace, (self.strangers, self.idle, self.slow))):
                return False
        return True

    def _displace(self, queue: Queue) -> bool:
        oldest = next(iter(queue), None)
        if oldest is None or queue[oldest] > time.monotonic() - GRACE_SECONDS:
            return False
        DISPLACED.inc()
        oldest.drop()
        return True
