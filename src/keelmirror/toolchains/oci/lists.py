"""Listing a repository's tags and an image's referrers, without what is stopped."""

import asyncio
import re
from collections.abc import AsyncIterator
from contextlib import suppress
from typing import Any, TypeVar
from urllib.parse import urlencode

import msgspec
from aiohttp import web
from msgspec.structs import replace

from keelmirror.ecosystems.linked import (
    MANIFEST,
    digest_in,
    file_by_digest,
    links_in,
    version_of,
)
from keelmirror.ecosystems.oci.manifests import INDEX, MAX_BYTES, read_manifest
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, Refused
from keelmirror.toolchains.oci.names import (
    leaves_of,
    refuse_namesake,
    repository,
    required_digest,
    sure_refusals,
)
from keelmirror.toolchains.oci.routes import OciProblem
from keelmirror.toolchains.registry.interface import Exchange, Problem, json_answer
from keelmirror.verify.leaves import Blob, Entry, Leaf, Release

AT_ONCE = 16  # manifests that are read
_ONLY_PULLED = '299 - "keel: upstream does not answer, so these are only the tags that were pulled"'

T = TypeVar("T")
Descriptor = dict[str, Any]


async def tags(exchange: Exchange) -> web.StreamResponse:
    (project, is_upstreams), query = await repository(exchange), exchange.request.query
    if not re.fullmatch("[0-9]{0,18}", count := query.get("n", "")):
        raise OciProblem(400, "PAGINATION_NUMBER_INVALID", "n is no whole number")
    if is_upstreams:
        await refuse_namesake(exchange, project)
    leaves = await leaves_of(exchange, project)
    if not (is_upstreams or any(type(it) is Entry for it in leaves)):
        await sure_refusals(exchange, project)
        leaves = await leaves_of(exchange, project)
    admitted, stopped = _tags_by_state(project, leaves)
    listed = await _upstreams(exchange, "tags", project, bool(admitted)) if is_upstreams else None
    if listed:
        names = _read(listed, list[str])
        if hidden := [it for it in names if it in stopped]:
            await asyncio.gather(*(_follow(exchange, project, it) for it in hidden[-AT_ONCE:]))
            _, stopped = _tags_by_state(project, await leaves_of(exchange, project))
        names = [it for it in names if it not in stopped]
    elif any(type(it) is Entry for it in leaves):
        names = admitted
    else:
        raise Problem(404, f"there is no repository {project.project}")
    names = sorted(it for it in names if it > query.get("last", ""))
    page = names[: int(count)] if count else names
    response = json_answer({"name": exchange.parts["name"], "tags": page})
    if listed == b"":
        response.headers["Warning"] = _ONLY_PULLED
    return _continued(exchange, response, page[-1]) if 0 < len(page) < len(names) else response


def _tags_by_state(project: Target, leaves: list[Leaf]) -> tuple[list[str], set[str]]:
    """Those that point to an allowed image, and those that point to another."""
    allowed = {it.version for it in project.verdict(leaves).files if it.filename == MANIFEST}
    known = {it.version: it.links.points_to for it in leaves if type(it) is Release and it.links}
    admitted = [tag for tag, version in known.items() if version in allowed]
    return admitted, {tag for tag, version in known.items() if version}.difference(admitted)


async def _follow(exchange: Exchange, project: Target, tag: str) -> None:
    """A fix may have taken it upstream."""
    with suppress(Refused):
        await exchange.client.tagged(replace(project, version=tag), from_upstream=True)


async def _upstreams(
    exchange: Exchange, kind: str, subject: Target, optional: bool
) -> bytes | None:
    """What is admitted keeps working while upstream is down. Then an `optional` list is empty."""
    try:
        return await exchange.ask_upstream(kind, [subject]) or None
    except Refused as error:
        if optional and error.cause is Cause.UNAVAILABLE:
            return b""
        raise


def _read(listed: bytes, shape: type[T]) -> T:
    try:
        return msgspec.json.decode(listed, type=shape)
    except msgspec.DecodeError as error:
        raise Problem(502, f"upstream's list cannot be read: {error}") from None


async def referrers(exchange: Exchange) -> web.StreamResponse:
    (project, is_upstreams), query = await repository(exchange), exchange.request.query
    digest = required_digest(exchange.parts["reference"])
    subject = file_by_digest(project, digest, MANIFEST).release
    # No media type has a space, and some clients leave a plus unescaped.
    wanted, room = query.get("artifactType", "").replace(" ", "+"), MAX_BYTES // 2
    found: list[Descriptor] = []
    read = _upstreams_referrers if is_upstreams else _own_referrers
    async for descriptor in read(exchange, subject, query.get("last", "")):
        if wanted in ("", descriptor.get("artifactType")):
            if (room := room - len(msgspec.json.encode(descriptor))) < 0 and found:
                break
            found.append(descriptor)
    response = json_answer({"schemaVersion": 2, "mediaType": INDEX, "manifests": found})
    response.headers["Content-Type"] = INDEX
    if wanted:
        response.headers["OCI-Filters-Applied"] = "artifactType"
    return _continued(exchange, response, found[-1]["digest"]) if room < 0 else response


async def _upstreams_referrers(
    exchange: Exchange, subject: Target, after: str
) -> AsyncIterator[Descriptor]:
    optional = await _was_pulled_with_referrers(exchange, subject)
    if (listed := await _upstreams(exchange, "referrers", subject, optional)) is None:
        raise Problem(404, "its upstream lists no referrers")  # clients then look for a tag
    if not listed:
        async for descriptor in _own_referrers(exchange, subject, after):
            yield descriptor
        return
    by_digest = {digest_in(str(it.get("digest"))): it for it in _read(listed, list[Descriptor])}
    digests = sorted(it for it in by_digest if it and version_of(it) > after)
    files = [file_by_digest(subject, it, MANIFEST).with_digest(it) for it in digests]
    stopped = {digests[it.position] for it in await exchange.stops(files)}
    for digest in digests:
        if digest not in stopped:
            yield by_digest[digest]


async def _was_pulled_with_referrers(exchange: Exchange, subject: Target) -> bool:
    """Or as one. Of any other, the catalog cannot say that it has none."""
    leaves, file = await leaves_of(exchange, subject), replace(subject, filename=MANIFEST)
    if links_in(subject, leaves).referrers:
        return True
    return bool(file.verdict(leaves).files and read_manifest(await exchange.content(file)).subject)


async def _own_referrers(
    exchange: Exchange, subject: Target, after: str
) -> AsyncIterator[Descriptor]:
    digests = sorted(links_in(subject, await leaves_of(exchange, subject)).referrers)
    files = [file_by_digest(subject, it, MANIFEST) for it in digests if version_of(it) > after]
    for at in range(0, len(files), AT_ONCE):
        some = await asyncio.gather(*(_if_allowed(exchange, it) for it in files[at : at + AT_ONCE]))
        for body in filter(None, some):
            manifest, blob = read_manifest(body), Blob.of(body)
            fields = {
                "mediaType": manifest.media_type,
                "digest": version_of(blob.digest),
                "size": blob.size,
                "artifactType": manifest.artifact_type,
                "annotations": manifest.annotations,
            }
            yield {key: value for key, value in fields.items() if value}


async def _if_allowed(exchange: Exchange, file: Target) -> bytes:
    try:
        return await exchange.content(file)
    except Refused as error:
        if error.cause is not Cause.REVOKED:
            raise
        return b""


def _continued(exchange: Exchange, response: web.Response, last: str) -> web.Response:
    query = urlencode({**exchange.request.query, "last": last})
    response.headers["Link"] = f'<{exchange.request.rel_url.raw_path}?{query}>; rel="next"'
    return response
