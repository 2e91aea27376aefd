"""The agent's side of `keel run --isolate`: serving its port in another network namespace."""

import asyncio
import socket
from collections.abc import Callable, Coroutine
from contextlib import suppress
from contextvars import ContextVar
from ipaddress import ip_address

from keelmirror.agent.base.access import KERNEL

_PATIENCE = 10.0


class Namespace:
    """A connection to the process that has made it, and stays inside."""

    def __init__(self, connection: socket.socket) -> None:
        self._connection, self._asking = connection, asyncio.Lock()
        self._answers: asyncio.Queue[list[socket.socket]] = asyncio.Queue()
        self.ended = asyncio.Event()
        asyncio.get_running_loop().add_reader(connection.fileno(), self._read)

    def _read(self) -> None:
        descriptors: list[int] = []
        with suppress(OSError):
            descriptors = socket.recv_fds(self._connection, 1, 2)[1]
        self._answers.put_nowait([socket.socket(fileno=it) for it in descriptors])
        if not descriptors:
            self.close()

    def close(self) -> None:
        if not self.ended.is_set():
            asyncio.get_running_loop().remove_reader(self._connection.fileno())
            self._connection.close()
            self.ended.set()

    async def sockets(self) -> list[socket.socket]:
        async with asyncio.timeout(_PATIENCE):
            return await self._answers.get()

    async def connect(self, host: str, port: int) -> socket.socket | None:
        """To a server on the namespace's own loopback, if one listens there."""
        for address in _own_addresses(host):
            # If the caller hangs up, the answer must not be left for the next.
            new = await asyncio.shield(self._socket(address))
            new.setblocking(False)
            with suppress(OSError):
                await asyncio.get_running_loop().sock_connect(new, (address, port))
                return new
            new.close()
        return None

    async def _socket(self, address: str) -> socket.socket:
        async with self._asking:
            self._connection.send(bytes([socket.AF_INET6 if ":" in address else socket.AF_INET]))
            (new,) = await self.sockets()
        return new


def _own_addresses(host: str) -> tuple[str, ...]:
    """None, unless a connection to it stays within the namespace."""
    with suppress(ValueError):
        address = ip_address(host)
        return (host,) if address.is_loopback or address.is_unspecified else ()
    return ("127.0.0.1", "::1") if f".{host}".endswith(".localhost") else ()


NAMESPACE: ContextVar[Namespace | None] = ContextVar("namespace", default=None)


async def serve_namespaces(
    listener: socket.socket, accept: Callable[[socket.socket], Coroutine[None, None, None]]
) -> None:
    """Run `accept` on the port of each namespace for as long as that lasts, until cancelled."""

    async def serve(connection: socket.socket) -> None:
        NAMESPACE.set(namespace := Namespace(connection))
        try:
            port, kernel = await namespace.sockets()
            KERNEL.set(kernel)
            with port, kernel:
                accepting = asyncio.create_task(accept(port))
                try:
                    await namespace.ended.wait()
                finally:
                    accepting.cancel()
                    await asyncio.wait([accepting])
        except (OSError, ValueError):  # it has ended
            pass
        finally:
            namespace.close()

    await accept_each(listener, serve)


async def accept_each(
    listener: socket.socket, serve: Callable[[socket.socket], Coroutine[None, None, None]]
) -> None:
    """Until cancelled."""
    listener.setblocking(False)
    async with asyncio.TaskGroup() as group:
        while True:
            try:
                connection, _ = await asyncio.get_running_loop().sock_accept(listener)
            except OSError:  # out of descriptors, most likely
                await asyncio.sleep(0.1)
            else:
                group.create_task(serve(connection))
