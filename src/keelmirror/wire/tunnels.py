"""Connections to replicas, through other replicas where the direct way is cut.

A relay only copies bytes. TLS and all that goes over it run from end to end.
"""

import asyncio
import socket
import time
from collections.abc import AsyncIterator, Callable, Iterable
from contextlib import asynccontextmanager, closing, suppress
from weakref import WeakSet

from keelmirror.wire.calls import NODE_FAILURES, address
from keelmirror.wire.http import Caller
from keelmirror.wire.pool import Pool, PooledConnection
from keelmirror.wire.routes import (
    MARGIN_SECONDS,
    PROBE_SECONDS,
    ROUTES,
    TUNNEL,
    Hops,
    Reach,
    RouteTable,
)

PROBE_PATIENCE = 2
REDIAL_SECONDS, DIALS = 0.3, 10
OPEN_SECONDS = 5
LEAVE_SECONDS = 2 * MARGIN_SECONDS  # of a route's lag, after which requests on it are given up
PART_BYTES = 256 << 10


class _RediallingPool(Pool):
    """The kernel would try a link that has come back only after one, two or four seconds."""

    keeps_handshakes = False

    async def _socket(self, url: str, host: str, port: int) -> socket.socket:
        dials: set[asyncio.Task[socket.socket]] = set()
        try:
            while True:
                if len(dials) < DIALS:
                    dials.add(asyncio.create_task(super()._socket(url, host, port)))
                done, _ = await asyncio.wait(
                    dials, timeout=REDIAL_SECONDS, return_when=asyncio.FIRST_COMPLETED
                )
                if done:
                    dials.remove(first := done.pop())
                    return first.result()
        finally:
            for dial in dials:
                if not (dial.cancel() or dial.cancelled() or dial.exception()):
                    dial.result().close()


class _DirectPool(_RediallingPool):
    """Notes its connections, since whatever arrives on one shows that the way is open."""

    def __init__(self, ca: str, made: Callable[[str, PooledConnection], None]) -> None:
        super().__init__(ca)
        self._made = made

    async def _dial(self, url: str) -> PooledConnection:
        self._made(url, connection := await super()._dial(url))
        return connection


class RoutedPool(_RediallingPool):
    """`addresses` gives the replicas' present URLs, by their numbers. Others are dialled as ever.

    `caller` shows the token for probes and relays.
    """

    def __init__(
        self, ca: str, caller: Caller, addresses: Callable[[], list[str]], peers: Iterable[int]
    ) -> None:
        super().__init__(ca)
        self.table, self._addresses = RouteTable(peers, time.monotonic()), addresses
        self.said: dict[int, Reach] = {}  # in answer to the last probe
        self.may_relay: Callable[[int], bool] = lambda peer: True
        self._direct = caller.through(_DirectPool(ca, self._note_direct))
        self._connections: dict[PooledConnection, Hops] = {}
        self._routed = WeakSet[PooledConnection]()  # those that are no probe's or tunnel's
        self._on_route = {peer: set[asyncio.Timeout]() for peer in self.table.chosen}
        self._tunnels: set[asyncio.Task[None]] = set()

    async def keep_probing(self, peer: int) -> None:
        while True:
            asked = time.monotonic()
            try:
                reach = await self._direct.call(
                    self._addresses()[peer], ROUTES, None, Reach, patience=PROBE_PATIENCE
                )
            except NODE_FAILURES:
                self.said.pop(peer, None)
            else:
                self.said[peer] = reach = reach if self.may_relay(peer) else Reach([])
                self.table.learn(peer, reach.routes, asked, time.monotonic())
            self.reroute()
            await asyncio.sleep(asked + PROBE_SECONDS - time.monotonic())

    def reroute(self) -> None:
        table, now = self.table, time.monotonic()
        for connection, hops in self._connections.items():
            if connection.heard_at:
                table.hear(hops, connection.heard_at)
        for peer in table.choose(now):
            for connection in self._idle[self._addresses()[peer]]:
                connection.close()
            for waiting in self._on_route[peer]:
                if not waiting.expired():
                    waiting.reschedule(0)
        for connection, hops in list(self._connections.items()):
            if connection.closed:
                del self._connections[connection]
            elif connection in self._routed and table.lag(hops, now) > LEAVE_SECONDS:
                connection.close()

    @asynccontextmanager
    async def on_route(self, peer: int) -> AsyncIterator[Hops]:
        """Ends with TimeoutError once another route is chosen."""
        async with asyncio.timeout(None) as waiting:
            self._on_route[peer].add(waiting)
            try:
                yield self.table.chosen[peer]
            finally:
                self._on_route[peer].discard(waiting)

    def is_relayed(self, peer: int) -> bool:
        return len(self.table.chosen.get(peer, ())) > 1

    def peer_at(self, url: str) -> int | None:
        addresses = self._addresses()
        return next((peer for peer in self.table.chosen if addresses[peer] == url), None)

    def _note_direct(self, url: str, connection: PooledConnection) -> None:
        if (peer := self.peer_at(url)) is not None:
            self._connections[connection] = (peer,)

    async def _dial(self, url: str) -> PooledConnection:
        if (peer := self.peer_at(url)) is None:
            return await super()._dial(url)
        async with self.on_route(peer) as hops:
            connection = await super()._dial(url)
        self._connections[connection] = hops
        self._routed.add(connection)
        return connection

    async def _socket(self, url: str, host: str, port: int) -> socket.socket:
        if (peer := self.peer_at(url)) is None:
            return await super()._socket(url, host, port)
        return await self.socket_to(self.table.chosen[peer])

    async def socket_to(self, hops: Hops) -> socket.socket:
        """That of a tunnel is ready at once, and closes if the tunnel fails."""
        url = self._addresses()[hops[0]]
        if len(hops) == 1:
            parts = address(url)
            port = parts.port or (443 if parts.scheme == "https" else 80)
            return await super()._socket(url, parts.hostname or "", port)
        near, far = socket.socketpair()
        path = TUNNEL + ",".join(map(str, hops[1:]))
        task = asyncio.create_task(carry(self._direct, far, url, path))
        self._tunnels.add(task)
        task.add_done_callback(self._tunnels.discard)
        return near

    async def close(self) -> None:
        await super().close()
        for task in self._tunnels:
            task.cancel()
        await asyncio.gather(*self._tunnels, return_exceptions=True)
        await self._direct.close()


async def carry(
    caller: Caller, sock: socket.socket, url: str, path: str, opened: Callable[[], object] = bool
) -> None:
    """Copy a socket's bytes through a replica's tunnel and back, until either end closes."""
    reader, writer = await asyncio.open_unix_connection(sock=sock, limit=PART_BYTES)

    async def sent() -> AsyncIterator[bytes]:
        with suppress(OSError):
            while part := await reader.read(PART_BYTES):
                yield part
        ended.reschedule(0)

    with closing(writer), suppress(*NODE_FAILURES, OSError):
        async with (
            asyncio.timeout(None) as ended,
            caller.open(url, path, sent(), patience=OPEN_SECONDS, duplex=True) as reply,
        ):
            opened()
            while (part := await reply.readany()) and not writer.is_closing():
                writer.write(part)
                await writer.drain()
