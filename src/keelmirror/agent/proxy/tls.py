"""The agent's end of an installer's TLS.

The event loop's own would shake hands on the loop, for up to 8 ms each, and an installer opens
dozens of connections at once. See journal/what-an-installer-waits-for.md.
"""

import asyncio
import socket
import ssl
from collections.abc import Callable
from contextlib import suppress
from typing import Any, cast

_HANDSHAKE_SECONDS = 60.0
_READ_BYTES = 1 << 16


async def serve_tls(
    connection: socket.socket, context: ssl.SSLContext, protocols: Callable[[], asyncio.Protocol]
) -> None:
    """Raises OSError if the handshake fails. The transport gets a descriptor of its own."""
    loop, incoming, outgoing = asyncio.get_running_loop(), ssl.MemoryBIO(), ssl.MemoryBIO()
    tls, is_done = context.wrap_bio(incoming, outgoing, server_side=True), False

    def step() -> bool:
        with suppress(ssl.SSLWantReadError):
            tls.do_handshake()
            return True
        return False

    async with asyncio.timeout(_HANDSHAKE_SECONDS):
        while not is_done:
            if not (data := await loop.sock_recv(connection, _READ_BYTES)):
                raise ConnectionResetError
            incoming.write(data)
            try:
                is_done = await asyncio.to_thread(step)
            except ssl.SSLError:
                await loop.sock_sendall(connection, outgoing.read())  # the alert
                raise
            await loop.sock_sendall(connection, outgoing.read())
    records = _Records(tls, incoming, outgoing, protocols())
    await loop.connect_accepted_socket(lambda: records, connection.dup())


class _Records(asyncio.Protocol, asyncio.Transport):
    """The socket's protocol, and the transport of the protocol inside."""

    _raw: asyncio.Transport

    def __init__(
        self,
        tls: ssl.SSLObject,
        incoming: ssl.MemoryBIO,
        outgoing: ssl.MemoryBIO,
        inner: asyncio.Protocol,
    ) -> None:
        self._tls, self._incoming, self._outgoing, self._inner = tls, incoming, outgoing, inner

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._raw = cast(asyncio.Transport, transport)
        self._inner.connection_made(self)
        self.data_received(b"")  # a request may have come with the handshake's end

    def connection_lost(self, exc: Exception | None) -> None:
        self._inner.connection_lost(exc)

    def pause_writing(self) -> None:
        self._inner.pause_writing()

    def resume_writing(self) -> None:
        self._inner.resume_writing()

    def data_received(self, data: bytes) -> None:
        self._incoming.write(data)
        parts, has_ended = [], False
        try:
            while self._incoming.pending and not has_ended:
                parts.append(part := self._tls.read(_READ_BYTES))
                has_ended = not part
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLZeroReturnError:
            has_ended = True
        except ssl.SSLError:
            return self.abort()
        self._flush()
        if plain := b"".join(parts):
            self._inner.data_received(plain)
        return self.close() if has_ended else None

    def write(self, data: Any) -> None:
        rest = memoryview(data).cast("B")
        while rest and not self.is_closing():
            rest = rest[self._tls.write(rest) :]
        self._flush()

    def _flush(self) -> None:
        if self._outgoing.pending and not self.is_closing():
            self._raw.write(self._outgoing.read())

    def close(self) -> None:
        with suppress(ssl.SSLError):  # it does not wait for the other side's word
            self._tls.unwrap()
        self._flush()
        self._raw.close()

    def abort(self) -> None:
        self._raw.abort()

    def is_closing(self) -> bool:
        return self._raw.is_closing()

    def pause_reading(self) -> None:
        self._raw.pause_reading()

    def resume_reading(self) -> None:
        self._raw.resume_reading()

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        return (
            self._tls.context if name == "sslcontext" else self._raw.get_extra_info(name, default)
        )
