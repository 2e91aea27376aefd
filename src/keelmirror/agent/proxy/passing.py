"""Passing on one request that the catalog does not answer, to a host that is also a source."""

import asyncio
import os
import socket
import struct
import tempfile
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Iterator, Mapping
from contextlib import AsyncExitStack, aclosing, suppress
from functools import partial
from typing import IO, TypeVar
from urllib.parse import urljoin

import aiohttp
from aiohttp import web
from yarl import URL

from keelmirror.agent.base.addresses import address_of
from keelmirror.agent.base.callers import ProxyCaller
from keelmirror.agent.base.certificates import trusted_by
from keelmirror.agent.base.connector import Connector
from keelmirror.agent.proxy.plain_answers import (
    BYTE_PAUSE,
    FORBIDDEN,
    Digests,
    codings_in,
    readable,
    tell_refusal,
)
from keelmirror.agent.registry.exchange import origin_of
from keelmirror.agent.registry.requests import SERVICE
from keelmirror.ecosystems import ECOSYSTEMS
from keelmirror.ecosystems.manifest import CHUNK
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, Refusal, Refused
from keelmirror.wire.calls import describe

ARCHIVES = tuple(it for each in ECOSYSTEMS.values() for it in each.suffixes + each.zip_suffixes)
_ARCHIVE_STARTS = (b"PK\x03\x04", b"\x1f\x8b")
T = TypeVar("T")
_RANGE = ("range", "if-range")
_OF_ONE_HOP = ("connection", "keep-alive", "te", "transfer-encoding", "upgrade", "expect")
_ADDED_BY_AIOHTTP = ("Accept", "Accept-Encoding", "Content-Type", "User-Agent")


def reset_on_close(connection: socket.socket) -> None:
    """An orderly end would pass for the end of an answer."""
    with suppress(OSError):
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


async def end_in_order(transport: asyncio.WriteTransport) -> None:
    """Undoes `reset_on_close`, once the kernel has all that was written."""
    while not transport.is_closing() and transport.get_write_buffer_size():
        await asyncio.sleep(0.01)
    if not transport.is_closing():
        linger = socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 0, 0)
        transport.get_extra_info("socket").setsockopt(*linger)


def unreachable(host: str, error: Exception) -> Refusal:
    """A reset cannot say why, so this is kept for the end of a command that fails."""
    step = "check the address and your proxy; SSL_CERT_FILE names further CAs"
    return Refusal(host, Cause.UNAVAILABLE, "unavailable", describe(error), step)


async def retried(
    connect: Callable[[], Awaitable[T]],
    failure: type[OSError],
    pauses: Iterator[float],
    has_hung_up: Callable[[], object],
) -> T:
    """The request of a caller that has given up meanwhile must not reach the server."""
    while True:
        try:
            return await connect()
        except failure:
            if (pause := next(pauses, None)) is None:
                raise
            await asyncio.sleep(pause)
            if has_hung_up():
                raise


async def pass_on(request: web.Request, caller: ProxyCaller) -> web.StreamResponse:
    """With its own login. An archive goes out only once its digest is known not to be stopped."""
    url = URL(origin_of(request) + request.rel_url.raw_path_qs, encoded=True)
    is_code = caller.pipes_code or request.path.lower().endswith(ARCHIVES)
    is_archive = request.method == "GET" and is_code
    headers, dropped = request.headers.copy(), list[str]()
    if caller.wants_only_packages:  # an archive is hashed whole, and as it is stored
        dropped += ["accept-encoding", *_RANGE * is_archive]
    elif accepted := headers.get("Accept-Encoding"):
        headers["Accept-Encoding"] = os.fsdecode(readable(os.fsencode(accepted)).strip())
    if "Content-Encoding" in request.headers:  # aiohttp has decoded the body
        dropped += ["content-encoding", "content-length"]
    connector = Connector(caller)
    client = aiohttp.ClientSession(
        connector=connector, timeout=aiohttp.ClientTimeout(), auto_decompress=False
    )

    async def send(*without: str, body: bool = False) -> aiohttp.ClientResponse:
        ask = partial(
            client.request,
            request.method,
            url,
            headers=_end_to_end(headers, *without),
            skip_auto_headers=_ADDED_BY_AIOHTTP,
            data=request.content.iter_any() if body else None,
            allow_redirects=False,
            proxy=connector.http_proxy(url),
            ssl=await trusted_by(caller),
        )
        failure, pauses = aiohttp.ClientConnectorError, caller.retry_pauses()
        return await retried(ask, failure, pauses, lambda: not request.transport)

    try:
        async with client, AsyncExitStack() as stack:
            answer = await stack.enter_async_context(await send(*dropped, body=request.body_exists))
            whole = answer
            if answer.status == 206 and request.method == "GET":
                whole = await stack.enter_async_context(await send(*dropped, *_RANGE))
                whole.raise_for_status()
            if caller.process and (location := answer.headers.get("Location")):
                host, _ = address_of(urljoin(str(url), location))  # it may have the package
                request[SERVICE].addresses.redirects.append((caller.process.pid, host))
            response = web.StreamResponse(
                status=answer.status, reason=answer.reason, headers=_end_to_end(answer.headers)
            )
            # Only the end of its connection marks the end of such an answer.
            unframed = request.transport if request.version < aiohttp.HttpVersion11 else None
            if unframed:
                reset_on_close(unframed.get_extra_info("socket"))
            chunks = _released(request, caller, answer, whole, is_archive)
            async for chunk in await stack.enter_async_context(aclosing(chunks)):
                await response.prepare(request)
                await response.write(chunk)
            if unframed:
                await response.prepare(request)
                await end_in_order(unframed)
            return response
    except Refused as error:
        if not caller.wants_only_packages:
            await tell_refusal(caller, error)
        if (caller.pipes_code or request.writer.output_size) and (transport := request.transport):
            if request.writer.output_size:  # an orderly end would pass for the answer's
                reset_on_close(transport.get_extra_info("socket"))
                transport.abort()
            else:  # a shell would run the refusal's text
                transport.write(FORBIDDEN)
                transport.close()
        raise
    except (aiohttp.ClientError, OSError, ValueError) as error:
        if request.transport:
            request[SERVICE].withheld.refused(unreachable(origin_of(request), error))
            reset_on_close(request.transport.get_extra_info("socket"))
            request.transport.abort()
        return web.Response(status=502)


async def _released(
    request: web.Request,
    caller: ProxyCaller,
    answer: aiohttp.ClientResponse,
    whole: aiohttp.ClientResponse,
    is_archive: bool,
) -> AsyncGenerator[bytes, None]:
    """`answer` is `whole`, or a part of it. An archive is held back until that is judged."""
    first, service, digests = await whole.content.readany(), request[SERVICE], _digests_for(whole)
    await digests.add(first)
    is_encoded = "Content-Encoding" in whole.headers and not caller.wants_only_packages
    is_archive |= digests.is_code if is_encoded else first.startswith(_ARCHIVE_STARTS)
    if not (whole.status == 200 and is_archive):
        if answer is not whole:
            whole.close()
            first, digests = await answer.content.readany(), _digests_for(answer)
            await digests.add(first)
        async for chunk in _until_judged(caller, answer, first, digests):
            yield chunk
        return

    async def judge(spool: IO[bytes]) -> None:
        spool.write(first if answer is whole else b"")
        async for chunk in answer.content.iter_chunked(CHUNK):
            await asyncio.to_thread(spool.write, chunk)
            if answer is whole:
                await digests.add(chunk)
        async for chunk in whole.content.iter_chunked(CHUNK):
            await digests.add(chunk)
        refusals = await service.client.verdicts([Target(digest=it) for it in digests.all()])
        if stops := [it for it in refusals if it.cause is Cause.REVOKED]:
            raise Refused(stops)

    # Single bytes keep a program from giving up, and are of no use to one that unpacks as it reads.
    may_trickle, sent = not (caller.pipes_code or caller.wants_only_packages), 0
    with tempfile.TemporaryFile(dir=service.home) as spool:
        judging = asyncio.create_task(judge(spool))
        try:
            while not (await asyncio.wait([judging], timeout=BYTE_PAUSE * (1 if sent else 2)))[0]:
                if not request.transport:
                    raise ConnectionResetError("the program has hung up")
                spool.flush()
                if may_trickle and len(pair := os.pread(spool.fileno(), 2, sent)) == 2:
                    sent += 1
                    yield pair[:1]
            judging.result()
        finally:
            judging.cancel()
        spool.seek(sent)
        while chunk := await asyncio.to_thread(spool.read, CHUNK):
            yield chunk
    yield b""  # so that an empty one has its head too


async def _until_judged(
    caller: ProxyCaller, answer: aiohttp.ClientResponse, chunk: bytes, digests: Digests
) -> AsyncIterator[bytes]:
    """The rest of an answer. Its end waits for its verdict, unless an installer reads it."""
    require, size = caller.require if chunk and not caller.wants_only_packages else None, 0
    while True:
        size += len(chunk)
        if (is_last := not chunk or size == answer.content_length) and require:
            await require(digests.all())
        yield chunk
        if is_last:
            return
        chunk = await answer.content.readany()
        if require:
            await digests.add(chunk)


def _digests_for(answer: aiohttp.ClientResponse) -> Digests:
    named = answer.headers.getall("Content-Encoding", ())
    return Digests(codings_in(it.encode(errors="replace") for it in named))


def _end_to_end(headers: Mapping[str, str], *but: str) -> list[tuple[str, str]]:
    return [
        (name, value)
        for name, value in headers.items()
        if name.lower() not in (*_OF_ONE_HOP, *but)
        and not name.lower().startswith(("proxy-", "keel-installer"))
    ]
