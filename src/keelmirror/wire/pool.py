"""Connections to nodes, each kept for the next request."""

import asyncio
import socket
import ssl
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import ExitStack, suppress
from contextvars import ContextVar
from functools import partial
from typing import Any, cast

import aiohappyeyeballs

from keelmirror.errors import BadAnswer
from keelmirror.wire import calls, proxies
from keelmirror.wire.dials import LOST_SECONDS, Dials, note_connected
from keelmirror.wire.early import CONNECTING
from keelmirror.wire.names import resolve
from keelmirror.wire.replies import Reply

IDLE_SECONDS = 15
UNREAD_BYTES = 2 << 20  # beyond which the sender has to wait for the reader
NEXT_ADDRESS_SECONDS = 0.25
SLOW_DIAL_SECONDS = 0.05
UNSENT_BYTES = 128 << 10
TCP_NOTSENT_LOWAT = 25  # Linux's number, for which some builds of Python have no name

IS_LATE = ContextVar("is_late", default=False)  # whether this task's calls are hedges or retries
IS_LISTENER = ContextVar("is_listener", default=False)  # or such as no install waits for


class PooledConnection(asyncio.Protocol):
    def __init__(self) -> None:
        self.reply: Reply | None = None
        self.validity: calls.Validity | None = None
        self.expiry: asyncio.TimerHandle | None = None
        self.closed = self._paused = False
        self.unsent = False  # a part of the request
        self.heard_at = 0.0  # when it last got a part of an answer
        self._full = False
        self._changed = asyncio.Event()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        if self.reply is None:
            return self.close()
        try:
            self.reply.feed(data)
        except BadAnswer as error:
            self.reply.end(error)
            return self.close()
        self._changed.set()
        self.heard_at = time.monotonic()
        if self.reply.unread_bytes > UNREAD_BYTES and not self._paused:
            self._paused = True
            self.transport.pause_reading()
        return None

    def resume(self) -> None:
        if self._paused and not self.closed:
            self._paused = False
            self.transport.resume_reading()

    def pause_writing(self) -> None:
        self._full = True

    def resume_writing(self) -> None:
        self._full = False
        self._changed.set()

    async def send_chunked(self, body: AsyncIterator[bytes], reply: Reply | None) -> None:
        """Stops early if the answer begins or the connection ends, which the reply then tells."""

        def over() -> bool:
            return bool(reply and reply.status) or self.closed or self.transport.is_closing()

        self.unsent = True
        if (
            not over()
        ):  # else the kernel takes megabytes at once, which hides a slow link's progress
            sock = self.transport.get_extra_info("socket")
            if sock.family != socket.AF_UNIX:
                sock.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, UNSENT_BYTES)
        async for chunk in body:
            if over():
                return
            if chunk:
                self.transport.writelines([b"%x\r\n" % len(chunk), chunk, b"\r\n"])
            await asyncio.sleep(0)
            while self._full and not over():
                self._changed.clear()
                await self._changed.wait()
        if not over():
            self.transport.write(b"0\r\n\r\n")
            self.unsent = False

    def connection_lost(self, error: Exception | None) -> None:
        self.closed = True
        self._changed.set()
        if self.reply:
            self.reply.end(ConnectionError(f"the connection was lost: {error or 'closed'}"))

    def expire_later(self) -> None:
        self.expiry = asyncio.get_running_loop().call_later(IDLE_SECONDS, self.close)

    def close(self) -> None:
        if self.expiry:
            self.expiry.cancel()
        if not self.closed:
            self.closed = True
            self.transport.abort()


async def _begun_early(url: str) -> socket.socket | None:
    """One of those sockets, if it is connected soon."""
    if not CONNECTING.get(url):
        return None
    loop, sock, settled = asyncio.get_running_loop(), CONNECTING[url].pop(0), asyncio.Event()
    with ExitStack() as unless_taken, suppress(OSError):
        unless_taken.enter_context(sock)
        loop.add_writer(sock, settled.set)
        try:
            async with asyncio.timeout(NEXT_ADDRESS_SECONDS):
                await settled.wait()
        finally:
            loop.remove_writer(sock)
        sock.getpeername()
        unless_taken.pop_all()
        return sock
    return None


def take_idle(idle: list[PooledConnection]) -> PooledConnection | None:
    while idle:
        if not (connection := idle.pop()).closed and not connection.transport.is_closing():
            assert connection.expiry
            connection.expiry.cancel()
            return connection
    return None


def _discard(making: asyncio.Task[PooledConnection]) -> None:
    if not (making.cancelled() or making.exception()):
        making.result().close()


class Pool:
    keeps_handshakes = True  # unless a new dial may take a better way

    def __init__(self, ca: str, *, dated: bool = True) -> None:
        """Unless it is `dated`, the caller judges each connection's `validity`."""
        self._ca, self._dated = ca, dated
        self._idle: dict[str, list[PooledConnection]] = defaultdict(list)
        self._freed: dict[str, asyncio.Future[None]] = {}  # by a request that has ended
        self._dials: dict[str, Dials[PooledConnection]] = {}
        self._is_proxied = False  # the last connection that could have gone either way
        calls.ignore_given_up_connections()

    async def connect(self, url: str) -> PooledConnection:
        """An overloaded mirror lets only some callers in. So a request that is kept waiting takes
        any connection that comes free, and one handshake sees a whole install through.
        """
        while not (connection := take_idle(self._idle[url]) or await self._await_dial(url)):
            pass
        return connection

    async def _await_dial(self, url: str) -> PooledConnection | None:
        """None if another request has taken that connection."""
        if url not in self._dials:
            self._dials[url] = Dials(lambda: self._dial(url), partial(self._keep, url))
        dial = self._dials[url].join()
        try:
            await asyncio.wait([dial.task], timeout=SLOW_DIAL_SECONDS)
            while not dial.task.done():
                if other := take_idle(self._idle[url]):
                    return other
                freed = self._freed.setdefault(url, dial.task.get_loop().create_future())
                either: list[asyncio.Future[Any]] = [dial.task, freed]
                await asyncio.wait(either, return_when=asyncio.FIRST_COMPLETED)
            if dial.is_taken:
                return None
            connection, dial.is_taken = dial.task.result(), True
            return connection
        finally:
            self._dials[url].leave(dial)

    def _context(self) -> ssl.SSLContext:
        if IS_LISTENER.get():
            return calls.late_tls_context(self._ca, self._dated, calls.LISTENER_PROTOCOL)
        if IS_LATE.get():
            return calls.late_tls_context(self._ca, self._dated)
        return (calls.tls_context if self._dated else calls.undated_context)(self._ca)

    async def _socket(self, url: str, host: str, port: int) -> socket.socket:
        is_begun = bool(CONNECTING.get(url))
        if sock := await _begun_early(url):
            return sock
        found = await resolve(host, port, type=socket.SOCK_STREAM)
        if is_begun:  # the first address has had its turn
            found.append(found.pop(0))
        return await aiohappyeyeballs.start_connection(
            found, happy_eyeballs_delay=NEXT_ADDRESS_SECONDS
        )

    async def _dial(self, url: str) -> PooledConnection:
        """Directly, and through the user's proxy too if that fails or is silent."""
        address = calls.address(url)
        named = proxies.named_for(address.hostname or "", address.port or 443)
        if address.scheme != "https" or not named:
            return await self._dial_by(url, self._socket)
        settled, is_reached = asyncio.Event(), False

        async def directly(url: str, host: str, port: int) -> socket.socket:
            nonlocal is_reached
            sock, is_reached = await self._socket(url, host, port), True
            return sock

        async def through(proxy: str, _: str, host: str, port: int) -> socket.socket:
            if not self._is_proxied:
                with suppress(TimeoutError):
                    async with asyncio.timeout(NEXT_ADDRESS_SECONDS):
                        await settled.wait()
            # A busy mirror keeps callers waiting before the handshake. So may a firewall, for ever.
            if is_reached:
                await asyncio.wait([direct], timeout=LOST_SECONDS)
                if direct.done() and not direct.exception():
                    raise asyncio.CancelledError
            return await proxies.connect(proxy, host, port)

        dials = [asyncio.create_task(self._dial_by(url, directly))]
        dials += [asyncio.create_task(self._dial_by(url, partial(through, it))) for it in named]
        (direct := dials[0]).add_done_callback(lambda _: settled.set())
        left = set(dials)
        try:
            while left:  # only a handshake wins, since a proxy may answer for any host
                done, left = await asyncio.wait(left, return_when=asyncio.FIRST_COMPLETED)
                for dial in (it for it in done if not (it.cancelled() or it.exception())):
                    self._is_proxied = dial is not direct
                    dials.remove(dial)
                    return dial.result()
            raise ConnectionError(
                "; ".join(str(it.exception()) for it in dials if not it.cancelled())
            )
        finally:
            for dial in dials:
                dial.cancel()
                dial.add_done_callback(_discard)

    async def _dial_by(
        self, url: str, connect: Callable[[str, str, int], Awaitable[socket.socket]]
    ) -> PooledConnection:
        loop, address = asyncio.get_running_loop(), calls.address(url)
        tls = self._context() if address.scheme == "https" else None
        host, port = address.hostname or "", address.port or (443 if tls else 80)
        try:
            sock = await connect(url, host, port)
            if tls and self.keeps_handshakes:
                note_connected()
            name = host.rstrip(".") if tls else None
            made = await loop.create_connection(
                PooledConnection, sock=sock, ssl=tls, server_hostname=name
            )
            if tls and not self._dated:
                with ExitStack() as unless_read:
                    unless_read.callback(made[0].abort)
                    if secured := made[0].get_extra_info("ssl_object"):
                        made[1].validity = calls.Validity(secured)
                        unless_read.pop_all()
                    else:
                        raise ConnectionResetError("the connection was closed at once")
        except (OSError, UnicodeError) as error:
            raise ConnectionError(calls.cannot_connect(host, port, error)) from None
        return made[1]

    def release(self, url: str, connection: PooledConnection) -> None:
        reply, connection.reply = connection.reply, None
        if reply and reply.complete and reply.reusable and not connection.unsent:
            connection.resume()
            self._keep(url, connection)
        else:
            connection.close()

    def _keep(self, url: str, connection: PooledConnection) -> None:
        connection.expire_later()
        self._idle[url] = [*(each for each in self._idle[url] if not each.closed), connection]
        if freed := self._freed.pop(url, None):
            freed.set_result(None)

    async def close(self) -> None:
        for dials in list(self._dials.values()):
            await dials.close()
        for idle in self._idle.values():
            for connection in idle:
                connection.close()
        self._idle.clear()
