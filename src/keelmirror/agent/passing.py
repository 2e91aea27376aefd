"""Passing on one request that the catalog does not answer, to a host that is also a source."""

import asyncio
import hashlib
import socket
import struct
import tempfile
from collections.abc import AsyncIterator, Mapping
from contextlib import suppress

import aiohttp
from aiohttp import web
from yarl import URL

from keelmirror.agent.callers import ProxyCaller
from keelmirror.agent.certificates import trusted_by
from keelmirror.agent.exchange import origin_of
from keelmirror.agent.requests import SERVICE
from keelmirror.ecosystems import ECOSYSTEMS
from keelmirror.ecosystems.manifest import CHUNK
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, Refusal, Refused
from keelmirror.wire.calls import describe

ARCHIVES = tuple(it for each in ECOSYSTEMS.values() for it in each.suffixes + each.zip_suffixes)
_ARCHIVE_STARTS = (b"PK\x03\x04", b"\x1f\x8b")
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


async def pass_on(request: web.Request, caller: ProxyCaller) -> web.StreamResponse:
    """With its own login. An archive goes out only once its digest is known not to be stopped."""
    url = URL(origin_of(request) + request.rel_url.raw_path_qs, encoded=True)
    is_archive = request.method == "GET" and request.path.lower().endswith(ARCHIVES)
    dropped = ["accept-encoding"]  # so that an archive is hashed as it is stored
    dropped += ["range", "if-range"] * is_archive
    if "Content-Encoding" in request.headers:  # aiohttp has decoded the body
        dropped += ["content-encoding", "content-length"]
    try:
        async with (
            aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(), auto_decompress=False) as client,
            client.request(
                request.method,
                url,
                headers=_end_to_end(request.headers, *dropped),
                skip_auto_headers=_ADDED_BY_AIOHTTP,
                data=request.content.iter_any() if request.body_exists else None,
                allow_redirects=False,
                proxy=caller.proxy_for(url.scheme, f"{url.host}:{url.port}") or None,
                ssl=await trusted_by(caller),
            ) as answer,
        ):
            response = web.StreamResponse(
                status=answer.status, reason=answer.reason, headers=_end_to_end(answer.headers)
            )
            async for chunk in _released(request, answer, is_archive):
                await response.prepare(request)
                await response.write(chunk)
            return response
    except (aiohttp.ClientError, OSError, ValueError) as error:
        request[SERVICE].withheld.refused(unreachable(origin_of(request), error))
        if request.transport:
            reset_on_close(request.transport.get_extra_info("socket"))
            request.transport.abort()
        return web.Response(status=502)


async def _released(
    request: web.Request, answer: aiohttp.ClientResponse, is_archive: bool
) -> AsyncIterator[bytes]:
    first, service = await answer.content.readany(), request[SERVICE]
    if not (answer.status == 200 and (is_archive or first.startswith(_ARCHIVE_STARTS))):
        yield first
        async for chunk in answer.content.iter_any():
            yield chunk
        return
    with tempfile.TemporaryFile(dir=service.home) as spool:
        spool.write(first)
        digest = hashlib.sha256(first)
        async for chunk in answer.content.iter_chunked(CHUNK):
            digest.update(chunk)
            await asyncio.to_thread(spool.write, chunk)
        refusals = await service.client.verdicts([Target(digest=digest.digest())])
        if stops := [it for it in refusals if it.cause is Cause.REVOKED]:
            raise Refused(stops)
        spool.seek(0)
        while chunk := await asyncio.to_thread(spool.read, CHUNK):
            yield chunk


def _end_to_end(headers: Mapping[str, str], *but: str) -> list[tuple[str, str]]:
    return [
        (name, value)
        for name, value in headers.items()
        if name.lower() not in (*_OF_ONE_HOP, *but)
        and not name.lower().startswith(("proxy-", "keel-installer"))
    ]
