"""Passing a proxy connection on, undecrypted, to a host that is no source of packages."""

import asyncio
import re
import select
import socket
import ssl
import sys
from collections.abc import Iterator, Sequence
from contextlib import closing, suppress
from functools import partial
from urllib.parse import SplitResult, urlsplit

from keelmirror.agent.base.callers import ProxyCaller
from keelmirror.agent.base.namespaces import NAMESPACE
from keelmirror.agent.base.pipes import distrusts_proxy, is_piped_code, is_watched
from keelmirror.agent.base.withheld import Withheld
from keelmirror.agent.proxy.passing import end_in_order, reset_on_close, retried, unreachable
from keelmirror.agent.proxy.plain_answers import body_of, copy_judged, field, without_brotli
from keelmirror.agent.proxy.stray_uploads import is_stray_upload
from keelmirror.agent.state.service import Service
from keelmirror.errors import Refused
from keelmirror.run.installers import INSTALLERS, PUBLIC_REGISTRIES, TOOLCHAINS, UPLOADERS
from keelmirror.run.sources import is_archive
from keelmirror.toolchains.installers.installer import authority
from keelmirror.toolchains.pypi.installers.embedded import is_pips
from keelmirror.wire import proxies, socks

ESTABLISHED = b"HTTP/1.1 200 Connection established\r\n\r\n"
END_OF_HEAD = b"\r\n\r\n"
_NO_REGISTRIES = {host for each in INSTALLERS for host in each.other_hosts}
# These fetch no package, and the host that they need may be a registry too.
_NO_INSTALLS = re.compile(rf"git-(remote-|lfs).*|{UPLOADERS}", re.S)
_KEEPS_ALIVE = re.compile(rb"(proxy-)?connection:|keep-alive:", re.I)
_REQUEST = re.compile(rb"(?!CONNECT )[A-Z]+ \S+ HTTP/1\.[01]\r\n")
_HAS_NO_BODY = re.compile(rb"1..|[23]04")
# RuntimeError is uvloop's word for a transport that is closed.
_BROKEN = (OSError, RuntimeError, ValueError, EOFError, asyncio.LimitOverrunError)
_CHUNK = 1 << 18
_MAX_HEAD = 1 << 20

Stream = tuple[asyncio.StreamReader, asyncio.StreamWriter]


async def is_forwarded(
    service: Service, caller: ProxyCaller, head: bytes, host: str, port: int
) -> bool:
    """Otherwise the agent reads each request, and `routing` decides on it."""
    if caller.process is None or not caller.env:
        return False
    call, installer = caller.process.call, caller.process.installer
    if _NO_INSTALLS.fullmatch(" ".join([call.name, *call.arguments[:1]])):
        return not await is_stray_upload(caller, host, port)
    if installer and host not in installer.other_hosts and installer.downloads_only_packages(call):
        return False
    caller.embeds_installer = is_pips(head)
    if caller.embeds_installer or host in PUBLIC_REGISTRIES:
        return False
    agent = field(head, b"user-agent").decode("latin-1")
    if agent.startswith("git/"):  # as a library in another program
        return True
    if any(it.asks_for_packages(call, agent, f"{host}:{port}") for it in INSTALLERS):
        return False
    caller.reuses = False  # its next request may be for another host
    caller.wants_only_packages = False
    named = await asyncio.to_thread(_sources_of, service, caller, head, host, port)
    if named is None:
        return False
    urls = [*named, *(url for _, url in service.config.sources)]
    urls += [upstream.url for upstream in await service.client.upstream.addresses()]
    if f"{host}:{port}" in map(authority, urls):
        return False
    for name, toolchain in TOOLCHAINS.items():
        if toolchain.unreported_sources and re.match(toolchain.unreported_sources, agent):
            caller.only_as = name
    return not (caller.only_as or (caller.process.pid, (host, port)) in service.addresses.redirects)


def _sources_of(
    service: Service, caller: ProxyCaller, head: bytes, host: str, port: int
) -> list[str] | None:
    """Those that a program names which is no installer. None if the agent must read it anyway."""
    assert caller.process
    caller.pipes_code = is_piped_code(caller.process)
    caller.is_watched = is_watched(caller.process, caller.env, caller.pipes_code)
    if caller.pipes_code and not caller.is_watched:
        return None
    if caller.is_watched and head.startswith(b"CONNECT ") and distrusts_proxy(caller.process):
        return []
    if host not in _NO_REGISTRIES and service.addresses.is_source(host, port):
        return None
    return [it for it in caller.indexes if not (caller.is_watched and is_archive(it))]


async def forward(
    connection: socket.socket,
    hosts: Sequence[str],
    port: int,
    proxy: str,
    withheld: Withheld,
    tls: ssl.SSLContext | None,
    pauses: Iterator[float],
    caller: ProxyCaller | None = None,
) -> None:
    """To the first of `hosts` that is reached. `proxy` is the user's own, if any. What fails at
    the far end fails at the near one too. A `caller`'s plain answers are judged.
    """
    host = hosts[0]
    reader, writer = near = await asyncio.open_connection(sock=connection.dup())
    reset_on_close(connection)  # from now on, since the agent may be killed
    with closing(writer):
        try:
            head = await reader.readuntil(END_OF_HEAD)
            tunnel, through = head.startswith(b"CONNECT "), urlsplit(proxy) if proxy else None
            try:
                (hangup := select.poll()).register(connection, select.POLLRDHUP)
                connect = partial(_connect_any, hosts, port, through)
                far = await retried(connect, OSError, pauses, lambda: hangup.poll(0))
            except (OSError, ValueError) as error:
                place = str(through.hostname) if through else host
                if through:
                    withheld.refused(unreachable(f"the proxy {place}", error))
                if not tunnel:  # where any status would pass for the server's own
                    raise
                said = f"keel cannot reach {place}: {error}"
                writer.write(f"HTTP/1.1 502 {said}\r\nConnection: close\r\n\r\n{said}\n".encode())
                return await end_in_order(writer.transport)
            with closing(far[1]):
                if through and through.scheme in socks.SCHEMES:
                    through = None  # the far end is the host itself
                if tls and not through:
                    try:
                        await far[1].start_tls(tls, server_hostname=host)
                    except OSError as error:
                        withheld.refused(unreachable(f"https://{host}:{port}", error))
                        raise
                peer = None if proxy else far[1].get_extra_info("peername")
                if tunnel and through:
                    far[1].write(_passed_on(head, through))
                    writer.write(await _read_head(far[0]))
                elif tunnel:
                    writer.write(ESTABLISHED)
                if tunnel:  # Node's `fetch` opens one for plain HTTP too
                    near, far, first = await _first_words(near, far)
                    if not (caller and _REQUEST.match(first)):
                        return await _relay(near, far)
                is_own = bool(
                    caller and peer and await asyncio.to_thread(caller.is_own_server, peer)
                )
                if tunnel and is_own:
                    return await _relay(near, far)
                head = await near[0].readuntil(END_OF_HEAD) if tunnel else head
                head = without_brotli(head) if caller and not is_own else head
                far[1].write(_as_only(head) if tunnel else _passed_on(head, through))
                await _relay(near, far, head, caller, is_own)
        except Refused as error:
            for refusal in error.refusals:
                withheld.refused(refusal)
        except _BROKEN:
            pass


async def _first_words(near: Stream, far: Stream) -> tuple[Stream, Stream, bytes]:
    """Both ends with nothing read, and what the near one has said unless the far one began."""

    async def peek(stream: Stream) -> tuple[Stream, bytes]:
        chunk = await (reader := stream[0]).read(sys.maxsize)
        if has_ended := reader.at_eof():
            reader = asyncio.StreamReader()
        reader.feed_data(chunk)
        reader.feed_eof() if has_ended else None
        return (reader, stream[1]), chunk

    ours, theirs = peeks = [asyncio.create_task(peek(it)) for it in (near, far)]
    try:
        done, _ = await asyncio.wait(peeks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for task in peeks:
            task.cancel()
    await asyncio.wait(peeks)
    near, first = ours.result() if ours in done else (near, b"")
    return near, theirs.result()[0] if theirs in done else far, first


async def _relay(
    near: Stream,
    far: Stream,
    request: bytes | None = None,
    caller: ProxyCaller | None = None,
    is_own: bool = False,
) -> None:
    """A tunnel, or else just one request, since the next may be for another host."""
    switched: asyncio.Future[bool] = asyncio.get_running_loop().create_future()

    async def send() -> None:
        try:
            if request:
                async for piece, _ in body_of(request, near[0]):
                    far[1].write(piece)
                    await far[1].drain()
            if not request or (field(request, b"upgrade") and await switched):
                return await _copy(near[0], far[1])
            while (more := await near[0].read(_CHUNK)).isspace():
                pass
            if more:  # a further request, which the end of the connection tells it to send again
                await switched
            _end(far[1])
        except _BROKEN:
            if near[1].is_closing():
                reset_on_close(far[1].get_extra_info("socket"))
                far[1].transport.abort()
            else:  # the server may have answered, and stopped reading
                _end(far[1])

    sending = asyncio.create_task(send())
    try:
        while request and not switched.done():
            head = await _read_head(far[0])
            status = head.split()[1]
            if status == b"101" or not status.startswith(b"1"):
                switched.set_result(status == b"101")
            if caller and not (_HAS_NO_BODY.fullmatch(status) or request.startswith(b"HEAD ")):
                head, is_new = _as_last(head), b" HTTP/1.1\r\n" in request
                await copy_judged(head, far[0], near[1], caller, is_own=is_own, may_chunk=is_new)
            else:
                near[1].write(head if status.startswith(b"1") else _as_last(head))
        await _copy(far[0], near[1])
        await end_in_order(near[1].transport)
    finally:
        sending.cancel()


async def _connect_any(hosts: Sequence[str], port: int, proxy: SplitResult | None) -> Stream:
    for host in hosts[:-1]:
        with suppress(OSError):
            return await _connect(host, port, proxy)
    return await _connect(hosts[-1], port, proxy)


async def _connect(host: str, port: int, proxy: SplitResult | None) -> Stream:
    if host.endswith(".localhost") and proxy is None:
        # curl and browsers take such a name for loopback (RFC 6761), and not every resolver does.
        with suppress(socket.gaierror):
            found = await asyncio.get_running_loop().getaddrinfo(host, port)
            if not any(it[4][0] in ("127.0.0.1", "::1") for it in found):
                return await asyncio.open_connection(host, port)
        host = "localhost"
    if (namespace := NAMESPACE.get()) and (inside := await namespace.connect(host, port)):
        return await asyncio.open_connection(sock=inside)
    if proxy is None:
        return await asyncio.open_connection(host, port)
    if proxy.scheme in socks.SCHEMES:
        return await asyncio.open_connection(sock=await socks.connect(proxy, host, port))
    if proxy.scheme not in ("http", "https"):
        raise ValueError(f"a proxy must be http, https or socks5, and this one is {proxy.scheme}")
    secure = proxy.scheme == "https"
    port = proxy.port or (443 if secure else 80)
    return await asyncio.open_connection(proxy.hostname, port, ssl=secure or None)


def _passed_on(head: bytes, proxy: SplitResult | None) -> bytes:
    first, *fields = _as_only(head).removesuffix(END_OF_HEAD).split(b"\r\n")
    method, target, version = first.split(b" ")
    fields = [it for it in fields if not it.lower().startswith(b"proxy-")]
    if proxy is None:
        target = b"/" + re.sub(rb"^[^/]*//[^/?]*/?", b"", target)
    elif proxy.username:
        fields.append(proxies.authorization(proxy))
    return b"\r\n".join([b" ".join([method, target, version]), *fields]) + END_OF_HEAD


def _as_only(request: bytes) -> bytes:
    switches = request.startswith(b"CONNECT ") or field(request, b"upgrade")
    return request if switches else _as_last(request)


def _as_last(head: bytes) -> bytes:
    """The head of a request or an answer after which the connection ends."""
    kept = (it for it in head.splitlines()[:-1] if not _KEEPS_ALIVE.match(it))
    return b"\r\n".join([*kept, b"Connection: close"]) + END_OF_HEAD


async def _read_head(source: asyncio.StreamReader) -> bytes:
    """Some servers end its lines without a carriage return."""
    head = await source.readuntil()
    if not re.match(rb"HTTP/\S+ +\d{3}", head):
        raise ValueError("it is no HTTP answer")
    while not head.endswith((b"\n\r\n", b"\n\n")):
        head += await source.readuntil()
        if len(head) > _MAX_HEAD:
            raise ValueError("its head is too long")
    return head


async def _copy(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
    while chunk := await source.read(_CHUNK):
        sink.write(chunk)
        await sink.drain()
    _end(sink)


def _end(sink: asyncio.StreamWriter) -> None:
    with suppress(*_BROKEN):
        sink.write_eof() if sink.can_write_eof() else sink.close()
