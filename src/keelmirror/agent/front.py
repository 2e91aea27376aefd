"""The agent's port, which tells registry connections from proxy connections, and those that the
catalog answers from those that are passed on.
"""

import asyncio
import os
import re
import socket
import ssl
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import lru_cache, partial

from keelmirror.agent.base.access import is_loopback_host
from keelmirror.agent.base.ca import certificate
from keelmirror.agent.base.callers import CALLER, ProxyCaller
from keelmirror.agent.base.certificates import trusted_by
from keelmirror.agent.base.namespaces import accept_each
from keelmirror.agent.gate import tunnels
from keelmirror.agent.gate.outputs import require_not_stopped
from keelmirror.agent.gate.verdicts import Verdicts
from keelmirror.agent.proxy.direct import DirectAnswers
from keelmirror.agent.proxy.docker import DOCKER
from keelmirror.agent.proxy.forwarding import END_OF_HEAD, ESTABLISHED, forward, is_forwarded
from keelmirror.agent.state.commands import Commands
from keelmirror.agent.state.service import Service

Protocols = Callable[[], asyncio.Protocol]

_HOST = rb"(?P<host>[A-Za-z0-9._-]{1,253}|\[[0-9A-Fa-f:.]{2,45}\])(:(?P<port>[0-9]{1,5}))?"
_TO_PROXY = re.compile(
    rb"(?P<tunnel>CONNECT )%b HTTP/1\.[01]\r\n" % _HOST.replace(b"?P<", b"?P<t")
    + rb"|[A-Z]+ (?i:http(?P<secure>s)?)://(?:[^/@ ]*@)?%b[/? ]" % _HOST
)
_FROM_INSTALLER = b"\r\nKeel-Installer:"
_TLS_HANDSHAKE = b"\x16"
_MAX_HEAD = 64 << 10
_PATIENCE = 120.0


@lru_cache(maxsize=64)
def _context(ca: bytes, host: str) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.num_tickets = 0
    pem = certificate(ca, host)
    with _as_file(pem) as public, _as_file(pem) as secret:
        context.load_cert_chain(public, secret)
    return context


@contextmanager
def _as_file(pem: bytes) -> Iterator[str]:
    """A path that can be read once, and is on no disk. ssl reads only files."""
    source, sink = os.pipe()
    with open(source, "rb"):
        with open(sink, "wb") as pipe:
            pipe.write(pem)
        yield f"/proc/self/fd/{source}"


class ProxyListener:
    def __init__(
        self,
        ca: bytes,
        service: Callable[[], Service],
        launches: Commands,
        registry: Protocols,
        proxy: Protocols,
    ) -> None:
        self._launches = launches
        self._verdicts: Verdicts | None = None
        self._ca, self._service, self._registry, self._proxy = ca, service, registry, proxy

    async def accept(self, listener: socket.socket) -> None:
        """Until cancelled."""
        await accept_each(listener, self._take)

    async def _require(self, digests: list[bytes]) -> None:
        with (service := self._service()).in_use():
            if not (self._verdicts and self._verdicts.service is service):
                self._verdicts = Verdicts(service)
            await require_not_stopped(self._verdicts, digests)

    async def _take(self, connection: socket.socket) -> None:
        with connection, suppress(OSError, ValueError), ExitStack() as unread:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            own = connection.getsockname()
            CALLER.set(caller := ProxyCaller(connection.getpeername(), own, self._launches))
            caller.require = self._require
            if (await _peek(connection)).startswith(_TLS_HANDSHAKE):
                # Clients of images try HTTPS first, and would wait ten seconds for its answer.
                connection.recv(_MAX_HEAD)
                connection.send(b"HTTP/1.1 400 This port speaks plain HTTP\r\n\r\n")
                return
            head = await _peek_head(connection)
            if not (asked := _TO_PROXY.match(head)):
                await _hand_over(connection, self._registry)
                return
            host = (asked["thost"] or asked["host"]).decode().lower().strip("[]").rstrip(".")
            port = int(asked["tport"] or asked["port"] or (443 if asked["secure"] else 80))
            for_us = _FROM_INSTALLER in head or (port == own[1] and is_loopback_host(host))
            if DOCKER.is_asked(head):
                if await DOCKER.take(self._service(), connection, head, host, port):
                    return
            elif not for_us and await is_forwarded(self._service(), caller, head, host, port):
                scheme = "https" if asked["tunnel"] or asked["secure"] else "http"
                proxy = caller.proxy_for(scheme, f"{host}:{port}")
                # Some clients open no tunnel for an https address, and leave its TLS to the proxy.
                tls = await trusted_by(caller) if asked["secure"] else None
                hosts = [host] if proxy else caller.addresses_for(host, port)
                withheld, pauses = self._service().withheld, caller.retry_pauses()
                if asked["tunnel"] and caller.process:
                    address = "127.0.0.1" if host == "localhost" else host, port
                    if not await asyncio.to_thread(caller.is_own_server, address):
                        unread.enter_context(tunnels.noted(caller.process))
                await forward(connection, hosts, port, proxy, withheld, tls, pauses, caller)
                return
            direct = partial(DirectAnswers, caller, self._service, self._launches, self._proxy)
            if asked["tunnel"]:
                connection.recv(head.index(END_OF_HEAD) + len(END_OF_HEAD))
                connection.send(ESTABLISHED)
                caller.reuses = True
                if (await _peek(connection)).startswith(_TLS_HANDSHAKE):
                    await _hand_over(connection, direct, _context(self._ca, host))
                    return
            await _hand_over(connection, direct)


async def _hand_over(
    connection: socket.socket, protocols: Protocols, tls: ssl.SSLContext | None = None
) -> None:
    # The transport gets a descriptor of its own, and closes that itself.
    loop = asyncio.get_running_loop()
    await loop.connect_accepted_socket(protocols, connection.dup(), ssl=tls)


async def _peek_head(connection: socket.socket) -> bytes:
    """At least a request's head, which stays unread."""
    async with asyncio.timeout(_PATIENCE):
        while END_OF_HEAD not in (head := await _peek(connection)) and 0 < len(head) < _MAX_HEAD:
            await asyncio.sleep(0.005)
    return head


async def _peek(connection: socket.socket) -> bytes:
    with suppress(BlockingIOError):
        return connection.recv(_MAX_HEAD, socket.MSG_PEEK)
    loop, readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(connection.fileno(), readable.set)
    try:
        async with asyncio.timeout(_PATIENCE):
            await readable.wait()
    finally:
        loop.remove_reader(connection.fileno())
    return connection.recv(_MAX_HEAD, socket.MSG_PEEK)
