"""Serving one file, or a range of it, once the client has allowed it."""

from collections.abc import AsyncGenerator, Mapping
from contextlib import aclosing, suppress
from pathlib import Path

from aiohttp import web

from keelmirror.agent.indexes.attachments import attachments
from keelmirror.agent.registry.keepalive import interim_answers
from keelmirror.agent.registry.requests import FINAL_CHECK, PROXIED, REMOTE_CALLER
from keelmirror.agent.state.service import Service
from keelmirror.client.delivery import Delivery
from keelmirror.client.transfer.cache import Bytes
from keelmirror.ecosystems import WITH_INSTALLERS
from keelmirror.ecosystems.manifest import CHUNK
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Refused
from keelmirror.toolchains.registry.interface import Exchange, Problem
from keelmirror.verify.leaves import Blob, Entry, Leaf
from keelmirror.wire.frames import INLINE_LIMIT


def _may_be_cached(request: web.Request, file: Target) -> bool:
    # With a cached copy an installer skips the check that each request is, so only the vetted
    # caches of `keel run` may keep one.
    return request[PROXIED] and file.ecosystem in WITH_INSTALLERS


def _headers(may_be_cached: bool) -> dict[str, str]:
    caching = "max-age=31536000, immutable" if may_be_cached else "no-store"
    return {"Cache-Control": caching, "Content-Type": "application/octet-stream"}


def headers_of(entry: Entry, *, may_be_cached: bool) -> dict[str, str]:
    return _headers(may_be_cached) | {"Accept-Ranges": "bytes", "ETag": f'"{entry.digest.hex()}"'}


async def clear_to_send(
    service: Service, target: Target, delivery: Delivery, *, may_be_cached: bool
) -> None:
    """Record a file as served, and make the last check. No wait may follow before it is sent."""
    ((entry,),), check = delivery.files, delivery.final_check
    if entry.ecosystem == "cargo":
        from keelmirror.agent.state.crate_filling import leave_to_cargo

        await leave_to_cargo(entry)
    service.withheld.served(target)
    service.withheld.sent_whole(entry)
    if may_be_cached:
        if not check.allowed_by:  # what it bundles is not known yet
            await check.run()
        await service.caches[entry.ecosystem].note([entry], [*check.carriers])
    await check.confirm()


async def serve_file(
    exchange: Exchange, service: Service, target: Target, more_headers: Mapping[str, str] = {}
) -> web.StreamResponse:
    request, client = exchange.request, service.client
    with interim_answers(request):
        delivery = await client.fetch([target], large=False)
    ((entry,),), check = delivery.files, delivery.final_check
    may_be_cached = _may_be_cached(request, target)
    if request.get(REMOTE_CALLER):  # who may read less than this client
        await check.confirm()
        await exchange.require_readable(*check.carriers)
    await clear_to_send(service, target, delivery, may_be_cached=may_be_cached)
    headers = headers_of(entry, may_be_cached=may_be_cached) | {**more_headers}
    status, start, stop = 200, 0, entry.size
    if span := _range(request, entry.size, headers["ETag"]):
        status, (start, stop) = 206, span
        headers["Content-Range"] = f"bytes {start}-{stop - 1}/{entry.size}"
    headers["Content-Length"] = str(stop - start)
    if request.method == "HEAD":
        return web.Response(status=status, headers=headers)
    if entry.size <= INLINE_LIMIT and not isinstance(content := delivery.content(entry), Path):
        return web.Response(status=status, headers=headers, body=bytes(content[start:stop]))
    response, request[FINAL_CHECK] = web.StreamResponse(status=status, headers=headers), check
    async with aclosing(_chunks(service, entry, start, stop)) as chunks:
        # The status waits for the first chunk, so that a failure by then can give its cause.
        chunk = await anext(chunks, b"")
        await check.confirm()
        await response.prepare(request)
        await response.write(chunk)
        async for chunk in chunks:
            await check.confirm()
            await response.write(chunk)
    return response


async def _chunks(
    service: Service, entry: Entry, start: int, stop: int
) -> AsyncGenerator[Bytes, None]:
    """Each only while the file is allowed."""
    for handover in list(service.handovers) if stop - start == entry.size else ():
        if content := await handover.take(entry.digest):
            for at in range(0, stop, CHUNK):
                await service.client.allowed([Target.of(entry)])
                yield content[at : at + CHUNK]
            return
    async with aclosing(service.client.stream(entry, start, stop)) as chunks:
        async for chunk in chunks:
            yield chunk


async def serve_metadata(exchange: Exchange, service: Service, file: Target) -> web.StreamResponse:
    metadata = await read_metadata(exchange, service, file)
    service.withheld.read(metadata)
    return web.Response(body=metadata, headers=_headers(_may_be_cached(exchange.request, file)))


async def read_metadata(exchange: Exchange, service: Service, file: Target) -> bytes:
    """What an installer resolves by, under the same checks as the file."""
    service.withheld.served(file)
    await exchange.require(file)

    async def read(leaves: list[Leaf]) -> bytes | None:
        # A client's facts roll past the revocation of these bytes alone, and a listing does not.
        for entry in leaves:
            if isinstance(entry, Entry) and entry.metadata and file.names(entry):
                blobs = await attachments(service.client, [entry], metadata=True)
                return blobs[entry.metadata.digest]
        return None

    if metadata := await service.listings.with_leaves(file, read):
        await exchange.require(file)
        return metadata
    # Upstream's listing offers it, also for a file that intake could not read.
    if not (metadata := await exchange.ask_upstream("metadata", [file])):
        raise Problem(404, f"{file.filename} has no separate metadata")
    if stops := await exchange.stops([Target(digest=Blob.of(metadata).digest)]):
        raise Refused(stops)
    await exchange.require(file)
    return metadata


def _range(request: web.Request, size: int, etag: str) -> tuple[int, int] | None:
    """The one span that was asked for. Any other Range header is ignored, as HTTP allows."""
    if "Range" not in request.headers or request.headers.get("If-Range", etag) != etag:
        return None
    with suppress(ValueError):
        start, stop, _ = request.http_range.indices(size)
        if start >= stop:
            raise Problem(416, f"the file has {size} bytes", {"Content-Range": f"bytes */{size}"})
        return start, stop
    return None
