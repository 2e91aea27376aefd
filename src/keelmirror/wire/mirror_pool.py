"""A client's connections to mirrors, for whom a handshake is the dearest part of an install.

Until a mirror has let one connection in, and for as long as it is busy, all requests wait for one
dial. A busy mirror queues its callers, so that dial also outlasts a request that is made again.
"""

import asyncio
import socket
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial

from keelmirror.wire.early import FAR_SECONDS, ROUND_TRIPS, WIDTHS, round_trip_of
from keelmirror.wire.pool import IS_LISTENER, Pool, PooledConnection, take_idle

KEPT_SECONDS = 1.0  # a place in a queue, for a retry to take over
TURN_SECONDS = 1.0  # for an open connection to come free, before a busy mirror is dialled again
STALE_SECONDS = 3.0  # after which a new request does not count on a dial, unless that is queued
FAR_IDLE_SECONDS = 60  # for the last idle connection to a far mirror, which itself waits for 75
LOOK_SECONDS = 0.002

_EARLY: dict[str, "MirrorPool"] = {}  # by CA, until the client's own pool takes its connections


def drop_sockets(calls: Iterable[asyncio.Future[socket.socket]]) -> None:
    """Whether they have connected or not."""

    def close(call: asyncio.Future[socket.socket]) -> None:
        if not (call.cancelled() or call.exception()):
            call.result().close()

    for call in calls:
        call.cancel()
        call.add_done_callback(close)


class _Line:
    """What is under way to one mirror."""

    def __init__(self) -> None:
        self.dials: dict[asyncio.Task[PooledConnection], float] = {}  # and when each began
        self.made: list[PooledConnection] = []
        self.waiting = self.ahead = 0  # requests, and dials that stay without one
        self.failure: BaseException | None = None
        self.changed = asyncio.Event()

    def count_open(self) -> int:
        self.made = [it for it in self.made if not it.closed]
        return len(self.made)

    def wake(self) -> None:
        self.changed.set()
        self.changed.clear()


class MirrorPool(Pool):
    def __init__(self, ca: str, is_busy: Callable[[str], bool]) -> None:
        super().__init__(ca, dated=False)
        self._is_busy = is_busy
        self._lines: dict[str, _Line] = defaultdict(_Line)
        self._round_trips: dict[str, float] = {}
        self._connected: dict[str, list[asyncio.Future[socket.socket]]] = {}
        if early := _EARLY.pop(ca, None):
            self._lines, self._idle = early._lines, early._idle
            self._round_trips = early._round_trips

    def distance(self, url: str) -> float:
        """The seconds of a round trip, or 0 if it is unknown."""
        return max(self._round_trips.get(url, 0), ROUND_TRIPS.get(url, 0))

    def adopt(
        self, url: str, sock: socket.socket, spares: Iterable[asyncio.Future[socket.socket]]
    ) -> None:
        """Go on with a socket that has just connected. Further dials take the `spares`."""
        self._round_trips[url] = round_trip_of(sock)
        (first := asyncio.Future[socket.socket]()).set_result(sock)
        if (line := self._lines[url]).dials or line.count_open():
            return drop_sockets([first, *spares])
        self._connected[url] = [first, *spares]
        return self.connect_ahead(url, 1)

    def connect_ahead(self, url: str, count: int) -> None:
        """Have this many connections open, or on their way. With 0, give up those on their way."""
        line = self._lines[url]
        line.ahead = max(line.ahead, count - line.count_open()) if count else 0
        while len(line.dials) < line.ahead:
            self._start(url, line)
        self._drop_spare(line)

    def distrust(self, url: str) -> None:
        """Give the next request a new connection: the idle ones and the dials may all be dead."""
        for connection in self._idle.pop(url, ()):
            connection.close()
        self._start(url, self._lines[url])

    async def connect(self, url: str) -> PooledConnection:
        if IS_LISTENER.get():  # which never gives its connection back, and is let in last
            return await self._dial(url)
        line, began = self._lines[url], time.monotonic()
        failure = line.failure
        line.waiting += 1
        try:
            while not (connection := take_idle(self._idle[url])):
                if line.failure and line.failure is not failure and line.waiting > len(line.dials):
                    raise line.failure
                if self._needs_dial(url, line, began):
                    self._start(url, line)
                with suppress(TimeoutError):
                    async with asyncio.timeout(TURN_SECONDS):
                        await line.changed.wait()
            return connection
        finally:
            line.waiting -= 1
            if self._is_busy(url) and not line.count_open():
                asyncio.get_running_loop().call_later(KEPT_SECONDS, self._drop_spare, line)
            else:
                line.ahead *= bool(line.count_open())
                self._drop_spare(line)

    def _needs_dial(self, url: str, line: _Line, began: float) -> bool:
        if self._is_busy(url):
            has_waited = time.monotonic() - began >= TURN_SECONDS
            return not line.dials and (has_waited or not line.count_open())
        dials = sum(since > began - STALE_SECONDS for since in line.dials.values())
        return dials < (line.waiting if line.count_open() else 1)

    def _start(self, url: str, line: _Line) -> None:
        line.dials[dial := asyncio.create_task(self._dial(url))] = time.monotonic()
        dial.add_done_callback(partial(self._dialled, url, line))

    def _dialled(self, url: str, line: _Line, dial: asyncio.Task[PooledConnection]) -> None:
        is_wanted = line.dials.pop(dial, None) is not None
        line.ahead = min(line.ahead, len(line.dials))
        if not dial.cancelled():
            if error := dial.exception():
                line.failure = error
            elif not is_wanted:
                dial.result().close()
            elif (connection := dial.result()).closed or connection.transport.is_closing():
                line.failure = ConnectionError("the connection was closed at once")
            else:
                connection.expire_later()
                line.made.append(connection)
                self._idle[url].append(connection)
        if not line.dials:
            drop_sockets(self._connected.pop(url, ()))
        line.wake()

    def _drop_spare(self, line: _Line) -> None:
        """The oldest go, since those may have been lost on the way."""
        for dial in list(line.dials)[: max(0, len(line.dials) - max(line.waiting, line.ahead))]:
            del line.dials[dial]
            dial.cancel()

    async def _socket(self, url: str, host: str, port: int) -> socket.socket:
        begun = self._connected.get(url)
        sock = await (begun.pop(0) if begun else super()._socket(url, host, port))
        self._round_trips[url] = round_trip_of(sock)
        return sock

    def release(self, url: str, connection: PooledConnection) -> None:
        super().release(url, connection)
        is_far = self.distance(url) >= FAR_SECONDS
        if is_far and self._idle[url] == [connection] and connection.expiry:
            connection.expiry.cancel()
            connection.expiry = asyncio.get_running_loop().call_later(
                FAR_IDLE_SECONDS, connection.close
            )
        self._lines[url].wake()

    async def close(self) -> None:
        dials = [dial for line in self._lines.values() for dial in line.dials]
        for line in self._lines.values():
            line.dials.clear()
        for dial in dials:
            dial.cancel()
        await asyncio.gather(*dials, return_exceptions=True)
        await super().close()


async def shake_hands_early(ca: str) -> None:
    """On the sockets that `early` begins, while the client's code loads, until cancelled."""
    pool, begun = _EARLY.setdefault(ca, MirrorPool(ca, lambda _: False)), dict[str, int]()
    while True:
        for url, count in WIDTHS.copy().items() - begun.items():
            pool.connect_ahead(url, count)
            begun[url] = count
        await asyncio.sleep(LOOK_SECONDS)
