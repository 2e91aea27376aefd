"""Answering pulls: manifests and blobs."""

import asyncio
from collections.abc import Iterable, Sequence
from contextlib import aclosing, suppress
from functools import partial

from aiohttp import web

from keelmirror.ecosystems.linked import (
    BLOB,
    MANIFEST,
    Kind,
    file_by_digest,
    is_stopped_unread,
    is_tag,
    version_of,
)
from keelmirror.ecosystems.oci import OCI
from keelmirror.ecosystems.oci.manifests import MAX_BYTES, BadManifest, read_config, read_manifest
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, KeelError, Refusal, Refused
from keelmirror.toolchains.oci.names import (
    Repository,
    leaves_of,
    refuse_namesake,
    repository,
    required_digest,
    sure_refusals,
)
from keelmirror.toolchains.oci.routes import OciProblem
from keelmirror.toolchains.oci.staging import Staging
from keelmirror.toolchains.oci.verdict import stopped_layers
from keelmirror.toolchains.registry.interface import Exchange, Problem, json_answer
from keelmirror.trust.tokens import is_among
from keelmirror.verify.leaves import Blob, Release
from keelmirror.wire.writes import Tag

DIGEST_HEADER = "Docker-Content-Digest"
LEADER_SECONDS = 30
HEADER_SECONDS = 20


async def ping(exchange: Exchange) -> web.StreamResponse:
    """Some clients send a password only to a registry that has asked for one here."""
    await exchange.check_password()  # only a login sends one
    response = json_answer({})
    response.headers["Docker-Distribution-API-Version"] = "registry/2.0"
    response.headers["WWW-Authenticate"] = 'Basic realm="keel"'
    return response


async def unsupported(exchange: Exchange) -> web.StreamResponse:
    request = exchange.request
    raise OciProblem(404, "UNSUPPORTED", f"this registry has no {request.method} {request.path}")


async def manifest(exchange: Exchange) -> web.StreamResponse:
    place, reference = await repository(exchange), exchange.parts["reference"]
    try:
        return await _manifest(exchange, place, reference)
    except Refused as error:
        may_be_push = exchange.request.method == "HEAD" and not place.is_upstreams
        release = Target(OCI.name, place.project.project, reference)
        if may_be_push and error.cause is Cause.STALE and await _leader_lacks(exchange, release):
            raise Problem(404, f"{release} is not in the catalog") from None
        raise


async def _leader_lacks(exchange: Exchange, release: Target) -> bool:
    """A push need not wait for a mirror that lags: its token can preview a change of a tag."""
    tag, version = (release.version, None) if is_tag(release) else ("latest", release.version)
    with suppress(KeelError, Problem, web.HTTPException, TimeoutError):
        async with asyncio.timeout(LEADER_SECONDS), exchange.publisher() as publisher:
            try:
                await publisher.preview(Tag(OCI.name, release.project, tag or "", version))
            except Refused as error:
                return error.cause is Cause.UNLISTED
    return False


async def _manifest(exchange: Exchange, place: Repository, reference: str) -> web.StreamResponse:
    if ":" not in reference:
        try:
            OCI.check_tag(reference)
        except KeelError as error:
            raise Problem(404, str(error)) from None
        if place.is_upstreams:
            await refuse_namesake(exchange, place.project)
        tag = Target(OCI.name, place.project.project, reference)
        reference = (
            await exchange.client.tagged(tag, from_upstream=place.is_upstreams)
        ).version or ""
    file = file_by_digest(place.project, required_digest(reference), MANIFEST)
    if not place.is_upstreams:
        if refusals := await sure_refusals(exchange, _with_digest(file)):
            raise Refused(refusals)
        await _hide_if_lost(exchange, required_digest(reference))
    try:
        body = await exchange.content(_with_digest(file))
    except Refused as error:
        if place.is_upstreams and error.cause is Cause.REVOKED:
            await _have_read(exchange, file)
        raise
    headers = {DIGEST_HEADER: reference, "ETag": f'"{reference}"', "Cache-Control": "no-store"}
    headers["Content-Type"] = (found := read_manifest(body)).media_type
    config = b""
    if found.kind is Kind.IMAGE:  # also for a HEAD, after which a builder may use its cache
        try:
            config = await _judged_config(exchange, file, found.parts[0])
        except Refused as error:
            if error.cause is Cause.UNLISTED:  # a revocation since has taken the image's blobs
                await exchange.require(_with_digest(file))
            if exchange.request.method == "GET" or error.cause is Cause.REVOKED:
                raise
    await _judge_platforms(exchange, file, found.variants)
    exchange.watch_image(place.project, required_digest(reference), found.runnable, config)
    return web.Response(body=body, headers=headers)


async def _judge_platforms(exchange: Exchange, index: Target, variants: Sequence[Blob]) -> None:
    """A builder that has a platform in its cache asks only for the index. No upstream is asked:
    a platform that is not admitted is judged when it is pulled.
    """
    waiting, seen, configs = {it.digest for it in variants}, set[bytes](), set[bytes]()
    while level := waiting - seen:
        seen |= level
        for content in await _admitted(exchange, index, level, MANIFEST):
            with suppress(BadManifest):
                found = read_manifest(content)
                waiting.update(it.digest for it in found.variants)
                configs.update(it.digest for it in found.parts[:1] if found.kind is Kind.IMAGE)
    if configs:
        await _judge_layers(exchange, index, await _admitted(exchange, index, configs, BLOB))


async def _admitted(
    exchange: Exchange, project: Target, digests: Iterable[bytes], filename: str
) -> list[bytes]:
    """The bytes of those that are allowed, small and not lost. That counts as no fetch of them."""
    files = [_with_digest(file_by_digest(project, it, filename)) for it in digests]
    found = zip(files, await exchange.client.lookup(files, from_upstream=False), strict=True)
    entries = (it for file, leaves in found for it in file.verdict(leaves).files)
    blobs = [Blob(it.digest, it.size) for it in entries if it.size <= MAX_BYTES]
    return [*(await exchange.client.blobs_ahead(blobs)).values()] if blobs else []


async def _judged_config(exchange: Exchange, manifest: Target, config: Blob) -> bytes:
    """Only that shows a stopped layer in another compression. A pull needs it next."""
    if config.size > MAX_BYTES:
        return b""
    file = file_by_digest(manifest, config.digest, BLOB).with_digest(config.digest)
    await _judge_layers(exchange, manifest, [content := await exchange.content(file)])
    return content


async def _judge_layers(exchange: Exchange, manifest: Target, configs: Iterable[bytes]) -> None:
    layers = (it for found in map(read_config, configs) if found for it in found.layers)
    look_up = partial(exchange.client.lookup, from_upstream=False)
    for stop, names in await stopped_layers(look_up, layers):
        if is_among(f"{OCI.name}/{manifest.project}", names):
            reason = f"{stop.reason} (in {stop.package}, when unpacked)"
            raise Refused([stop._replace(package=str(manifest.release), reason=reason)])


async def _have_read(exchange: Exchange, file: Target) -> None:
    """A digest that was stopped unread may be an index, whose platforms are to be stopped too."""
    with suppress(Refused):
        leaves = await leaves_of(exchange, stopped := _with_digest(file))
        if is_stopped_unread(stopped, leaves):
            await exchange.ask_upstream("contents", [file.release], optional=True)
            await exchange.client.refresh(current=True)


async def _hide_if_lost(exchange: Exchange, digest: bytes) -> None:
    """From a push, which asks with HEAD and then sends what is not there."""
    client = exchange.client
    if exchange.request.method == "HEAD" and await client.lost.among(
        [Blob(digest, 0)], client.head
    ):
        raise Problem(404, "its bytes were lost when the authority was restored: push it again")


async def blob(exchange: Exchange) -> web.StreamResponse:
    place, digest = await repository(exchange), required_digest(exchange.parts["reference"])
    file = file_by_digest(place.project, digest, BLOB).with_digest(digest)
    try:
        return await _blob(exchange, place, file, digest)
    except Refused as error:
        for leaf in await leaves_of(exchange, file) if error.cause is Cause.UNLISTED else ():
            if type(leaf) is Release and leaf.reason:
                why, step = f"with its image: {leaf.reason}", "pull an allowed image"
                raise Refused([Refusal(str(file), Cause.REVOKED, "revoked", why, step)]) from None
        raise


async def _blob(
    exchange: Exchange, place: Repository, file: Target, digest: bytes
) -> web.StreamResponse:
    headers = {DIGEST_HEADER: version_of(digest)}
    if place.is_upstreams:
        return await _upstreams_blob(exchange, file, headers)
    staging, is_push = Staging(exchange.home, place.project), exchange.request.method == "HEAD"
    if not (refusals := await exchange.verdicts([file])):
        await _hide_if_lost(exchange, digest)
        for entry in await exchange.require(file) if is_push else ():
            staging.promise(entry)
        return await exchange.serve_exactly(file, headers)
    is_unlisted = refusals[0].cause is Cause.UNLISTED
    may_be_staged = is_push or (is_unlisted and not staging.is_withheld(digest))
    staged = may_be_staged and await staging.checked(digest)
    if staged and not await exchange.stops([Target(digest=digest)]):
        if isinstance(staged.source, Target):
            return await exchange.serve_exactly(staged.source, headers)
        headers |= {"Content-Type": "application/octet-stream", "Cache-Control": "no-store"}
        return web.FileResponse(staged.source, headers=headers)
    if is_push and refusals[0].cause in (Cause.UNLISTED, Cause.REVOKED):
        # It then sends the blob, and either succeeds or gets an answer with room for the reason.
        raise Problem(404, str(Refused(refusals)))
    if is_unlisted and not (refusals := await sure_refusals(exchange, file)):
        return await exchange.serve_exactly(file, headers)
    raise Refused(refusals)


async def _upstreams_blob(
    exchange: Exchange, file: Target, headers: dict[str, str]
) -> web.StreamResponse:
    """Intake takes all of a layer before any of it can be had, and runtimes wait only 30 s for a
    header. So that goes ahead, and a refusal after it can only cut the connection.
    """
    request = exchange.request
    if request.method != "GET" or "Range" in request.headers:
        return await exchange.serve_exactly(file, headers)
    admitting = asyncio.ensure_future(exchange.require(file))
    try:
        if (await asyncio.wait([admitting], timeout=HEADER_SECONDS))[0]:
            admitting.result()
            return await exchange.serve_exactly(file, headers)
        headers |= {"Content-Type": "application/octet-stream", "Cache-Control": "no-store"}
        await (response := web.StreamResponse(headers=headers)).prepare(request)
        (entry,) = await admitting
    finally:
        admitting.cancel()
    async with aclosing(exchange.client.stream(entry)) as chunks:
        async for chunk in chunks:
            await response.write(chunk)
    return response


def _with_digest(file: Target) -> Target:
    """So that bytes which the repository lacks are refused as stopped, and not sought upstream."""
    return file.with_digest(required_digest(file.version or ""))
