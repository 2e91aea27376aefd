"""Passing on one request that the catalog does not answer, to a host that is also a source."""

import asyncio
import gzip
import hashlib
import socket
import struct
import tempfile
import zlib
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Iterator, Mapping
from contextlib import aclosing, suppress
from functools import partial
from typing import IO, TypeVar
from urllib.parse import urljoin

import aiohttp
from aiohttp import web
from yarl import URL

from keelmirror.agent.base.addresses import address_of
from keelmirror.agent.base.callers import CALLER, ProxyCaller
from keelmirror.agent.base.certificates import trusted_by
from keelmirror.agent.base.connector import Connector
from keelmirror.agent.proxy.plain_answers import Digests, codings_in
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
    dropped = ["accept-encoding"]  # so that an archive is hashed as it is stored
    dropped += _RANGE * is_archive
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
            headers=_end_to_end(request.headers, *without),
            skip_auto_headers=_ADDED_BY_AIOHTTP,
            data=request.content.iter_any() if body else None,
            allow_redirects=False,
            proxy=connector.http_proxy(url),
            ssl=await trusted_by(caller),
        )
        failure, pauses = aiohttp.ClientConnectorError, caller.retry_pauses()
        return await retried(ask, failure, pauses, lambda: not request.transport)

    try:
        async with client, await send(*dropped, body=request.body_exists) as answer:
            if answer.status == 206 and request.method == "GET":
                async with await send(*dropped, *_RANGE) as whole:
                    whole.raise_for_status()
                    async with aclosing(_released(request, whole, is_archive)) as chunks:
                        await anext(chunks, None)  # which comes only once it has been judged
            if caller.process and (location := answer.headers.get("Location")):
                host, _ = address_of(urljoin(str(url), location))  # it may have the package
                request[SERVICE].addresses.redirects.append((caller.process.pid, host))
            response = web.StreamResponse(
                status=answer.status, reason=answer.reason, headers=_end_to_end(answer.headers)
            )
            async for chunk in _released(request, answer, is_archive):
                await response.prepare(request)
                await response.write(chunk)
            return response
    except Refused:
        # A shell would run the refusal's text, and an orderly end would pass for the answer's.
        if (caller.pipes_code or request.writer.output_size) and request.transport:
            reset_on_close(request.transport.get_extra_info("socket"))
            request.transport.abort()
        raise
    except (aiohttp.ClientError, OSError, ValueError) as error:
        request[SERVICE].withheld.refused(unreachable(origin_of(request), error))
        if request.transport:
            reset_on_close(request.transport.get_extra_info("socket"))
            request.transport.abort()
        return web.Response(status=502)


async def _released(
    request: web.Request, answer: aiohttp.ClientResponse, is_archive: bool
) -> AsyncGenerator[bytes, None]:
    first, service = await answer.content.readany(), request[SERVICE]
    if not (answer.status == 200 and (is_archive or first.startswith(_ARCHIVE_STARTS))):
        async for chunk in _until_judged(answer, first):
            yield chunk
        return
    with tempfile.TemporaryFile(dir=service.home) as spool:
        spool.write(first)
        digest = hashlib.sha256(first)
        async for chunk in answer.content.iter_chunked(CHUNK):
            digest.update(chunk)
            await asyncio.to_thread(spool.write, chunk)
        digests = [digest.digest()]
        if "gzip" in answer.headers.get("Content-Encoding", "").lower():  # a store may, unasked
            with suppress(gzip.BadGzipFile, EOFError, zlib.error):
                digests.append(await asyncio.to_thread(_decoded_digest, spool))
        refusals = await service.client.verdicts([Target(digest=it) for it in digests])
        if stops := [it for it in refusals if it.cause is Cause.REVOKED]:
            raise Refused(stops)
        spool.seek(0)
        while chunk := await asyncio.to_thread(spool.read, CHUNK):
            yield chunk


async def _until_judged(answer: aiohttp.ClientResponse, chunk: bytes) -> AsyncIterator[bytes]:
    """The rest of an answer. Its end waits for its verdict, unless an installer reads it."""
    caller, size = CALLER.get(), 0
    require = caller.require if caller and chunk and not caller.wants_only_packages else None
    named = answer.headers.getall("Content-Encoding", ()) if require else ()
    digests = Digests(codings_in(it.encode(errors="replace") for it in named))
    while True:
        size += len(chunk)
        if require:
            await digests.add(chunk)
        if (is_last := not chunk or size == answer.content_length) and require:
            await require(digests.all())
        yield chunk
        if is_last:
            return
        chunk = await answer.content.readany()


def _decoded_digest(spool: IO[bytes]) -> bytes:
    spool.seek(0)
    with gzip.GzipFile(fileobj=spool, mode="rb") as decoded:
        return hashlib.file_digest(decoded, "sha256").digest()


def _end_to_end(headers: Mapping[str, str], *but: str) -> list[tuple[str, str]]:
    return [
        (name, value)
        for name, value in headers.items()
        if name.lower() not in (*_OF_ONE_HOP, *but)
        and not name.lower().startswith(("proxy-", "keel-installer"))
    ]
