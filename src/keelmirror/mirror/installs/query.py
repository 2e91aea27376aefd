"""A mirror's answer to `keel who --installed`."""

import asyncio
import sys
from asyncio.subprocess import PIPE
from contextlib import suppress
from pathlib import Path

from aiohttp import web

from keelmirror.ecosystems.targets import Target
from keelmirror.mirror.access.gaps import DELETED, Gap
from keelmirror.mirror.access.log import AccessLog
from keelmirror.mirror.access.who import WhoHandler, period
from keelmirror.mirror.installs.search import Found, Wanted, release_of
from keelmirror.node.restrictions import access_of
from keelmirror.node.server import GRANT, read_message, read_targets, reply
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.verify.leaves import Entry, FileRole, State
from keelmirror.wire.incidents import Who
from keelmirror.wire.installs import (
    DIGEST_BYTES,
    MAX_MATCHES,
    MAX_QUERY,
    InstallMatches,
    InstallQuery,
)
from keelmirror.wire.messages import MAX_BATCH, decode, encode


class InstallQueryHandler(WhoHandler):
    """Crashes, old disks and removed mirrors are gaps as they are for the access log."""

    def __init__(self, signed_catalog: SignedCatalog, access_log: AccessLog, path: Path) -> None:
        super().__init__(signed_catalog, access_log)
        self._path = path

    async def serve(self, request: web.Request) -> web.Response:
        ask = await read_message(request, InstallQuery, MAX_QUERY)
        now = int(self._signed_catalog.now())
        wanted = Wanted(max(min(ask.since, now - ask.ago), 0) if ask.ago else ask.since)
        names, unlisted, all_admitted = dict[bytes, str](), [], True
        wanted.access, restricted = access_of(self._signed_catalog.view(), request[GRANT]), []

        def may_read(it: Target | Entry) -> bool:
            return wanted.access.may_read(f"{it.ecosystem}/{it.project}")

        for text in ask.targets:
            if (target := read_targets([text])[0]).project and not may_read(target):
                restricted.append(text)
                continue
            entries = [*filter(may_read, self._entries(target))]
            _want(wanted, target, entries)
            names.update((it.digest, str(Target.of(it))) for it in entries if it.digest)
            unlisted += [] if entries or target.digest else [str(target)]
            all_admitted &= any(it.state is not State.SEEN for it in entries)
            await asyncio.sleep(0)
        async with self._searching:
            found = await self._find(wanted)
        answer = InstallMatches(max(found.began, found.trimmed), found.matches, unlisted=unlisted)
        answer.restricted = restricted
        answer.found = [_purl(*it) for it in found.found]
        if found.overflowed:
            answer.gaps.append(f"only its first {MAX_MATCHES:,} answers are shown: ask for less")
        # What no mirror has ever sent can have been installed at any time.
        is_dated = all_admitted and len(ask.targets) <= MAX_BATCH
        arrival = await self._arrival(Who(ask.targets, wanted.since), names) if is_dated else None
        version, since = arrival or (0, wanted.since)
        answer.gaps += self._gaps(found, version, since)
        answer.removed = await self._removed(since)
        return reply(answer)

    def _gaps(self, found: Found, version: int, since: int) -> list[str]:
        if self._access_log.gaps is None:
            return ["it has not caught up, and cannot tell what its records lack"]
        gaps = [Gap(0, found.began, found.version, "its install records begin then")]
        if found.trimmed:
            gaps = [Gap(0, max(found.began, found.trimmed), sys.maxsize, "older ones are deleted")]
        gaps += (it for it in self._access_log.gaps if it.why != DELETED and it.end > gaps[0].end)
        relevant = (it for it in reversed(gaps) if it.version >= version and it.end >= since)
        return [f"no record {period(it)}: {it.why}" for it in relevant]

    async def _find(self, wanted: Wanted) -> Found:
        command = sys.executable, "-P", "-m", "keelmirror.mirror.installs.search", self._path
        process = await asyncio.create_subprocess_exec(*command, stdin=PIPE, stdout=PIPE)
        try:
            found, _ = await process.communicate(encode(wanted))
        finally:
            with suppress(ProcessLookupError):
                process.kill()
        if process.returncode:
            raise web.HTTPInternalServerError(text="its install records cannot be read")
        return decode(found, Found)


def _purl(name: str, version: str) -> str:
    ecosystem, _, project = name.partition("/")
    return str(Target(ecosystem, project, version or None))


def _want(wanted: Wanted, target: Target, entries: list[Entry]) -> None:
    """By name, whatever the bytes, and by the bytes, whatever the name."""
    project, is_file = f"{target.ecosystem}/{target.project}", target.digest or target.filename
    own = (it.digest for it in entries if is_file or it.role is FileRole.CODE)
    wanted.digests.update(it[:DIGEST_BYTES].hex() for it in (target.digest, *own) if it)
    if is_file:
        releases = (release_of(f"{it.ecosystem}/{it.project}", it.version) for it in entries)
        wanted.releases_of_digests.update(releases)
    elif target.version:
        wanted.releases.add(release_of(project, target.version))
    else:
        wanted.projects.add(project)
