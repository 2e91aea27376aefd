"""Answering pushes. A manifest is saved in one write with the blobs that wait for it."""

import asyncio
import os
import re
from contextlib import ExitStack, suppress
from pathlib import Path

from aiohttp import web

from keelmirror.blobs.spool import naming_disk_trouble
from keelmirror.ecosystems.archives import InspectedArchive, hash_file
from keelmirror.ecosystems.linked import BLOB, MANIFEST, digest_in, file_by_digest, version_of
from keelmirror.ecosystems.oci import OCI
from keelmirror.ecosystems.oci.manifests import (
    IMAGES,
    INDEXES,
    MAX_BYTES,
    ImageManifest,
    describe,
    describe_manifest,
    read_manifest,
)
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError, Refused, Rejected
from keelmirror.toolchains.oci.names import leaves_of, repository, required_digest, sure_refusals
from keelmirror.toolchains.oci.pulling import DIGEST_HEADER
from keelmirror.toolchains.oci.routes import OciProblem
from keelmirror.toolchains.oci.staging import BytesNeeded, Staged, Staging, append, write_all
from keelmirror.toolchains.registry.interface import READ, Exchange, Problem, Publisher
from keelmirror.toolchains.registry.uploads import receive
from keelmirror.verify.leaves import Blob, Entry
from keelmirror.wire.writes import Reveal, Tag


async def _own(exchange: Exchange) -> Target:
    """The repository, if the caller may push there."""
    project, is_upstreams = await repository(exchange, to_read=False)
    await exchange.require_publisher(describe(project, BLOB, Blob.of(os.urandom(16))).entry)
    if is_upstreams:
        raise Problem(403, f"{project} is an upstream's: push to a name without that host")
    return project


def _created(exchange: Exchange, kind: str, digest: bytes) -> web.Response:
    location = _location(exchange, f"{kind}s/{version_of(digest)}")
    return web.Response(status=201, headers={**location, DIGEST_HEADER: version_of(digest)})


def _location(exchange: Exchange, rest: str) -> dict[str, str]:
    return {"Location": f"{OCI.served_at}{exchange.parts['name']}/{rest}"}


def _progress(exchange: Exchange, upload: str, size: int) -> dict[str, str]:
    headers = {"Docker-Upload-UUID": upload, "Range": f"0-{max(size - 1, 0)}"}
    return headers | _location(exchange, f"blobs/uploads/{upload}")


async def head_unread(exchange: Exchange) -> web.StreamResponse:
    """For a push to a repository that the caller may not read. It is shown only what is staged."""
    project, digest = await _own(exchange), digest_in(exchange.parts.get("reference"))
    staged = await Staging(exchange.home, project).checked(digest) if digest else None
    if not (digest and staged and isinstance(staged.source, Path)):
        return web.Response(status=404)
    size = str(staged.entry.size)
    return web.Response(headers={DIGEST_HEADER: version_of(digest), "Content-Length": size})


async def begin(exchange: Exchange) -> web.StreamResponse:
    staging, query = Staging(exchange.home, project := await _own(exchange)), exchange.request.query
    if (digest := digest_in(query.get("mount"))) and query.get("from"):
        with suppress(OciProblem, Refused):  # it is no name, or restricted: the blob is uploaded
            file = file_by_digest((await repository(exchange, query["from"])).project, digest, BLOB)
            for entry in file.verdict(await leaves_of(exchange, file)).files:
                if not await exchange.client.lost.among([entry.blob], exchange.client.head):
                    staging.keep(InspectedArchive(entry, []))
                    return _created(exchange, BLOB, digest)
    name = staging.begin()
    if "digest" not in query:
        return web.Response(status=202, headers=_progress(exchange, name, 0))
    try:
        return await _add(exchange, project, name)
    finally:
        with suppress(Problem):
            staging.cancel(name)


async def upload(exchange: Exchange) -> web.StreamResponse:
    staging, name = (
        Staging(exchange.home, project := await _own(exchange)),
        exchange.parts["upload"],
    )
    if exchange.request.method in READ:
        return web.Response(status=204, headers=_progress(exchange, name, staging.size(name)))
    if exchange.request.method == "DELETE":
        staging.cancel(name)
        return web.Response(status=204)
    return await _add(exchange, project, name)


async def _add(exchange: Exchange, project: Target, name: str) -> web.Response:
    """A chunk, which is the last unless it is a PATCH."""
    request, staging = exchange.request, Staging(exchange.home, project)
    digest = b"" if request.method == "PATCH" else required_digest(request.query.get("digest", ""))
    with staging.opened(name) as file:
        if not _is_next(request, size := file.tell()):
            why = f"the Content-Range must be that of the body, and start at {size}"
            raise Problem(416, why, _progress(exchange, name, size))
        await append(request, file)
        if not digest:
            return web.Response(status=202, headers=_progress(exchange, name, file.tell()))
        blob, chunks = await asyncio.to_thread(hash_file, Path(f"/proc/self/fd/{file.fileno()}"))
        if blob.digest != digest:
            staging.cancel(name)
            raise OciProblem(400, "DIGEST_INVALID", f"the bytes are {version_of(blob.digest)}")
        if stops := await exchange.stops([Target(digest=digest)]):
            staging.cancel(name)
            raise Refused(stops)
        with naming_disk_trouble(exchange.home):
            await asyncio.to_thread(os.fsync, file.fileno())
        staging.keep(describe(project, BLOB, blob, chunks), name)
    return _created(exchange, BLOB, digest)


def _is_next(request: web.Request, size: int) -> bool:
    if (stated := request.headers.get("Content-Range")) is None:
        return True
    if not (span := re.fullmatch("(?:bytes[ =])?([0-9]{1,18})-([0-9]{1,18})(?:/.*)?", stated)):
        return False
    return int(span[1]) == size and request.content_length in (None, int(span[2]) + 1 - size)


async def manifest(exchange: Exchange) -> web.StreamResponse:
    project, reference = await _own(exchange), exchange.parts["reference"]
    async with exchange.publisher() as publisher:
        await receive(exchange.request, publisher.path, MAX_BYTES)
        blob = Blob.of(body := publisher.path.read_bytes())
        tag = "" if ":" in reference else reference
        if not tag and required_digest(reference) != blob.digest:
            raise OciProblem(400, "DIGEST_INVALID", f"the bytes are {version_of(blob.digest)}")
        try:
            found = read_manifest(body)
        except KeelError as error:
            raise Problem(400, str(error)) from None
        if exchange.request.content_type in {*IMAGES, *INDEXES} - {found.media_type}:
            raise Problem(400, f"the Content-Type is not the manifest's, {found.media_type}")
        await _save(exchange, publisher, describe_manifest(project, blob, found), found, tag)
    exchange.watch_image(project, blob.digest, found.runnable)
    response = _created(exchange, MANIFEST, blob.digest)
    if found.subject:
        response.headers["OCI-Subject"] = version_of(found.subject)
    return response


async def _save(
    exchange: Exchange, publisher: Publisher, entry: Entry, found: ImageManifest, tag: str
) -> None:
    staging = Staging(exchange.home, project := Target.of(entry).whole)
    contents = found.contents
    digests = entry.digest, *contents.parts, *contents.variants
    if stops := await exchange.stops([Target(digest=it) for it in digests]):
        for digest in contents.parts:
            staging.withhold(digest)
        for stop in stops:
            staging.discard(digests[stop.position])
        if contents.variants and any(it.position == 0 and it.state == "revoked" for it in stops):
            with suppress(KeelError):  # the refusal stands
                await publisher.write(
                    [Reveal(OCI.name, project.project, publisher.path.read_bytes())]
                )
        raise Refused(stops)

    async def publish(staged: list[Staged]) -> None:
        blobs = [(InspectedArchive(it.entry, it.attachments), _path(it)) for it in staged]
        await publisher.publish_manifest(entry, contents, blobs, tag)
        staging.promise(entry)  # for its index, should the mirrors lag
        # A failure keeps them, since a client may then send only the manifest again.
        for it in staged:
            staging.promise(it.entry)  # to any other push that has uploaded it
            staging.discard(it.entry.digest)

    with ExitStack() as stack:

        async def gather() -> list[Staged]:
            taken = (stack.enter_context(staging.taken(it)) for it in contents.parts)
            return await _completed(exchange, project, found, list(filter(None, taken)))

        staged = await gather()
        try:
            await publish(staged)
        except BytesNeeded:
            for it in staged:
                if isinstance(it.source, Target) and it.source.whole != project:
                    await _copy(exchange, it.source, project)
            await publish(await gather())
        except Rejected:  # a revocation may have dropped a blob just now
            with suppress(Refused):
                await exchange.client.refresh(current=True)
            if len(again := await gather()) == len(staged):
                raise
            await publish(again)


def _path(staged: Staged) -> Path | None:
    return staged.source if isinstance(staged.source, Path) else None


async def _copy(exchange: Exchange, source: Target, project: Target) -> None:
    """Stage a mounted blob's bytes, from the mirrors."""
    staging, (entry,) = Staging(exchange.home, project), await exchange.require(source)
    with staging.opened(name := staging.begin()) as file:
        async for chunk in exchange.client.stream(entry):
            write_all(file, chunk)
        blob, chunks = await asyncio.to_thread(hash_file, Path(file.name))
        staging.keep(describe(project, BLOB, blob, chunks), name)


async def _completed(
    exchange: Exchange, project: Target, found: ImageManifest, staged: list[Staged]
) -> list[Staged]:
    """With the promised blobs that the catalog has dropped.

    It checks sizes, and that nothing is missing, for the error's code. So does the authority.
    """
    sizes = {Target.of(it.entry): it.entry.size for it in staged}
    kinds = (found.parts, BLOB), (found.variants, MANIFEST)
    files = [(file_by_digest(project, it.digest, kind), it) for each, kind in kinds for it in each]
    leaves = await leaves_of(exchange, *(it for it, _ in files if it not in sizes))
    sizes |= {Target.of(it): it.size for it in leaves if type(it) is Entry}
    for file, blob in files:
        name = f"{file.filename} {file.version}"
        if file not in sizes:
            it = Staging(exchange.home, project).promised(blob.digest)
            if it and it.entry.filename == file.filename:
                staged, sizes[file] = [*staged, *[it] * (file.filename == BLOB)], it.entry.size
            elif await sure_refusals(exchange, file):
                raise OciProblem(400, "MANIFEST_BLOB_UNKNOWN", f"{project.project} has no {name}")
            else:
                sizes[file] = (await exchange.require(file))[0].size
        if blob.size != sizes[file]:
            raise Problem(400, f"the {name} has {sizes[file]} bytes, and not {blob.size}")
    return staged


async def delete_tag(exchange: Exchange) -> web.StreamResponse:
    if ":" in (tag := exchange.parts["reference"]):
        return await refuse_deletion(exchange)
    project = await _own(exchange)
    await exchange.client.tagged(Target(OCI.name, project.project, tag), from_upstream=False)
    async with exchange.publisher() as publisher:
        await publisher.write([Tag(OCI.name, project.project, tag, None)])
    return web.Response(status=202)


async def refuse_deletion(exchange: Exchange) -> web.StreamResponse:
    raise Problem(405, "only a tag can be deleted: stop an image with `keel revoke`")
