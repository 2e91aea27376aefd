"""Answering as a Maven repository."""

import hashlib
import os
import time
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from itertools import filterfalse
from urllib.parse import urlsplit

from aiohttp import web

from keelmirror.ecosystems.maven import MAVEN, snapshots
from keelmirror.ecosystems.maven.metadata import (
    MAX_METADATA,
    XML,
    artifact_page,
    builds_in,
    read_metadata,
    snapshot_page,
    stopped_page,
    with_plugins,
)
from keelmirror.ecosystems.maven.paths import (
    METADATA,
    base_version,
    file_at,
    file_of,
    project_at,
    release_of,
)
from keelmirror.ecosystems.maven.versions import order
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, KeelError, Refused
from keelmirror.toolchains.maven.installers import graph
from keelmirror.toolchains.maven.registry import stopped_poms
from keelmirror.toolchains.maven.registry.whole_releases import has_no_code, whole, without_pom
from keelmirror.toolchains.registry.interface import (
    REVALIDATE,
    Exchange,
    PassOn,
    Problem,
    json_answer,
)
from keelmirror.toolchains.registry.locating import Locate, subject_of
from keelmirror.toolchains.registry.uploads import receive
from keelmirror.verify.leaves import Entry
from keelmirror.wire.writes import MAX_FILE_BYTES

_CENTRAL = "maven2/"


async def _subject(exchange: Exchange, locate: Locate) -> Target:
    return await subject_of(
        exchange, locate, _CENTRAL if urlsplit(exchange.base).path == "/" else ""
    )


async def serve_file(exchange: Exchange) -> web.StreamResponse:
    file = await _subject(exchange, file_at)
    if MAVEN.is_series(series := base_version(file.version or "")):
        await _require_clear_build(exchange, file, Target("maven", file.project, series))
    if algorithm := exchange.parts["checksum"]:
        return _checksum(await exchange.checksum(file, algorithm))
    gradle = exchange.request.headers.get("User-Agent", "").startswith("Gradle/")
    if is_pom := str(file.filename).endswith(".pom"):
        exchange.in_background(partial(graph.follow, file.release, gradle))
    try:
        response = await exchange.serve_file([file])
    except Refused as error:
        if error.cause is Cause.UNAVAILABLE and await _is_needless(exchange, file):
            raise Problem(404, f"{file.release} has only a POM") from None
        if error.cause is Cause.REVOKED and not gradle:
            raise await stopped_poms.refusal_of(exchange, file, error.refusals) from None
        raise
    content = None
    if isinstance(response, web.Response) and response.status == 200:
        _add_checksum(response)
        content = response.body if isinstance(response.body, bytes) else None
    if is_pom and gradle:
        await _require_optional_jar(exchange, file, content)
    return response


async def _require_optional_jar(exchange: Exchange, pom: Target, content: bytes | None) -> None:
    """Gradle takes a jar that the POM does not promise, and goes on without it after any error.
    So it gets that POM only if the jar can be had.
    """
    name = str(pom.filename).removesuffix("pom") + "jar"  # a build may be named by its commit
    jar = Target("maven", pom.project, pom.version, name)
    if not await has_no_code(exchange, pom, content) or graph.was_just_absent(jar):
        return
    lacking = {it.position: it.cause for it in await exchange.verdicts([jar, jar.release])}
    # A release is unlisted while intake has seen one of its files, and not admitted it.
    may_exist = 0 in lacking and (1 in lacking or lacking[0] is Cause.REVOKED)
    if may_exist:
        try:
            await exchange.require(jar)
        except Refused as error:
            is_needless = error.cause is Cause.UNAVAILABLE and await _is_needless(exchange, jar)
            if not (is_needless or error.cause is Cause.UNLISTED):
                raise


async def _is_needless(exchange: Exchange, file: Target) -> bool:
    """Gradle asks for a jar also where an admitted POM promises none, and fails on an outage."""
    if file != file_of(file, "jar"):
        return False
    lacking = {it.position for it in await exchange.verdicts([file, file_of(file, "pom")])}
    if lacking != {0} or not await has_no_code(exchange, file_of(file, "pom")):
        return False
    # Intake lists such a jar with its POM, if upstream has one.
    return not any(file.names(it.entry) for it in (await exchange.listing(file.whole)).offers)


async def _require_clear(exchange: Exchange, snapshot: Target) -> None:
    if stops := await exchange.stops([snapshot]):
        raise Refused(stops)


async def _require_clear_build(exchange: Exchange, file: Target, snapshot: Target) -> None:
    """A stop of an upstream's snapshot also covers the builds that the catalog has yet to see."""
    await _require_clear(exchange, snapshot)
    known = await exchange.builds(snapshot)
    if stops := await exchange.stops(snapshots.standing_for(file, known)):
        raise Refused([stops[0]._replace(package=str(file.release))])


def _add_checksum(response: web.Response) -> None:
    """Maven then does not ask for the checksum file."""
    if isinstance(response.body, bytes):
        response.headers["X-Checksum-SHA1"] = _hash(response.body, "sha1")


def _hash(data: bytes, algorithm: str) -> str:
    return hashlib.new(algorithm, data, usedforsecurity=False).hexdigest()


def _checksum(text: str) -> web.Response:
    return web.Response(text=text, headers={"Cache-Control": "no-store"})


def _folder_at(parts: Sequence[str]) -> Target | None:
    """A snapshot or else a project. A group's path is that of a project too."""
    if parts[-1].endswith("SNAPSHOT") and (project := project_at(parts[:-1])):
        group, _, artifact = project.project.partition("/")
        return release_of(group, artifact, parts[-1])
    return project_at(parts) or project_at([*parts, METADATA])  # a group of one part


async def _is_the_repositorys(exchange: Exchange) -> bool:
    """A deploy reads the metadata, adds to it and uploads it, so it must get the original. It reads
    a snapshot's before it has uploaded anything. The files that these name are still judged.
    """
    if exchange.has_uploaded_here():
        return True
    if not exchange.parts["path"].endswith("SNAPSHOT") or await exchange.is_at_upstream():
        return False
    with suppress(Problem):
        return not await exchange.is_published_here((await _subject(exchange, _folder_at)).whole)
    return True


async def serve_metadata(exchange: Exchange) -> web.StreamResponse:
    if exchange.can_pass_on and await _is_the_repositorys(exchange):
        raise PassOn
    subject = await _subject(exchange, _folder_at)
    if await exchange.is_restricted(subject) and await _deploys(exchange, subject):
        raise Problem(404, f"{subject} is restricted, so a deploy has no {METADATA} to add to")
    body = await (_snapshot if subject.version else _versions)(exchange, subject)
    if body is None:
        raise Problem(404, f"{subject} has no {METADATA}")
    if algorithm := exchange.parts["checksum"]:
        return _checksum(_hash(body, algorithm))
    _add_checksum(response := web.Response(body=body, content_type=XML, headers=REVALIDATE))
    return response


async def _deploys(exchange: Exchange, subject: Target) -> bool:
    """Whether the caller may publish it."""
    version, digest = str(time.time_ns()), os.urandom(32)
    name = f"{subject.project.partition('/')[2]}-{version}.jar"
    try:
        await exchange.require_publisher(Entry("maven", subject.project, version, name, digest, 1))
    except (KeelError, web.HTTPException):
        return False
    return True


async def _versions(exchange: Exchange, project: Target) -> bytes | None:
    if not await exchange.verdicts([plugins := _plugins_of(project)]):
        entries = (it.entry for it in (await exchange.listing(plugins)).offers)
        said = await exchange.content(Target.of(max(entries, key=lambda it: order(it.version))))
        unlisted = any(it.cause is Cause.UNLISTED for it in await exchange.verdicts([project]))
        is_group = unlisted or project == plugins
        return with_plugins(None if is_group else await _artifact_page(exchange, project), said)
    try:
        if project != plugins:
            return await _artifact_page(exchange, project)
    except Refused as error:
        if error.cause is not Cause.UNLISTED:
            raise
    return await exchange.ask_upstream("metadata", [project])


async def _artifact_page(exchange: Exchange, project: Target) -> bytes:
    listing = await exchange.listing(project)
    if not listing.upstream and await exchange.is_published_here(project):
        listing = listing._replace(offers=await whole(exchange, listing.offers))
    return artifact_page(listing).body


async def _snapshot(exchange: Exchange, snapshot: Target) -> bytes | None:
    """Upstream's, unless that names a stopped build. Then the catalog's other builds remain.

    With none left it names a stopped one, whose files are refused, so that a fix can be deployed.
    """
    await _require_clear(exchange, snapshot)
    known, said, trouble = [], None, None
    with suppress(Refused):  # asking upstream will say why
        known = [*filterfalse(snapshots.stands_for_others, await exchange.builds(snapshot))]
    try:
        if said := await exchange.ask_upstream("metadata", [snapshot], optional=bool(known)):
            named = [Target("maven", snapshot.project, it) for it in builds_in(snapshot, said)]
            if not await exchange.stops(named):
                return said
    except Refused as error:
        trouble = error
    offers = (await exchange.listing(snapshot.whole)).offers if known else []
    if offers := [it for it in offers if Target.of(it.entry).release in known]:
        kept = [it.entry for it in await whole(exchange, offers)]
        return snapshot_page(snapshot, kept, [it.entry for it in without_pom(offers)])
    if page := said or stopped_page(snapshot, known):
        return page
    if trouble:
        raise trouble
    return None


def _plugins_of(path: Target) -> Target:
    """The catalog has no groups, so each list of their plug-ins is a version of this project."""
    group = path.project.removesuffix(f"/{METADATA}").replace("/", ".")
    return Target("maven", f"{group}/{METADATA}")


async def take_metadata(exchange: Exchange) -> web.StreamResponse:
    """All but the prefixes of plug-ins follows from the catalog."""
    if exchange.can_pass_on and exchange.has_uploaded_here():  # or it has read the catalog's
        raise PassOn
    async with exchange.publisher() as publisher:
        await receive(exchange.request, publisher.path, MAX_METADATA)
        group, text = _folder_at(exchange.parts["path"].split("/")), publisher.path.read_bytes()
        if not group or b"<prefix>" not in text:
            return json_answer({"ok": True})
        try:
            read_metadata(text)
        except ValueError as error:
            raise Problem(400, str(error)) from None
        version = str(time.time_ns() // 1_000_000)
        file = Target("maven", _plugins_of(group).project, version, METADATA)
        return await publisher.publish(METADATA, file)


async def take_file(exchange: Exchange) -> web.StreamResponse:
    """Each is published as it comes. Its checksums follow from it."""
    async with exchange.publisher() as publisher:
        if not (file := file_at((path := exchange.parts["path"]).split("/"))):
            raise Problem(400, f"{path} is not GROUP/NAME/VERSION/NAME-VERSION.EXTENSION")
        await receive(exchange.request, publisher.path, MAX_FILE_BYTES)
        if exchange.parts["checksum"]:
            return json_answer({"ok": True})
        return await publisher.publish(file.filename or "", file)
