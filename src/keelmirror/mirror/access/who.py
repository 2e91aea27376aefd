"""A mirror's answer to `keel who`."""

import asyncio
import re
import sys
import time
from asyncio.subprocess import PIPE
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from aiohttp import web
from msgspec.structs import replace

from keelmirror.ecosystems.linked import variants_below
from keelmirror.ecosystems.targets import Target
from keelmirror.mirror.access import segments
from keelmirror.mirror.access.gaps import Gap
from keelmirror.mirror.access.log import FLUSH_SECONDS, AccessLog, all_written
from keelmirror.node.audit_log import read_log
from keelmirror.node.diff_ids import layers_by_diff_id
from keelmirror.node.metrics import UNRECORDED
from keelmirror.node.restrictions import require_readable, view_for
from keelmirror.node.server import GRANT, read_message, read_targets, reply
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.trust.tokens import Grant
from keelmirror.verify.leaves import Entry, State
from keelmirror.wire.incidents import Fetchers, LogAsk, Who
from keelmirror.wire.messages import decode, encode

WRITE_SECONDS = 5

_NODE_LEFT = re.compile(r"token node:(.+) withdrawn")
_JOINED_LEFT = re.compile(r"mirror (\S+) (?:left|gone)")
_MIRRORS_LISTED = re.compile(r"\d+ mirrors: ")


class Arrival(NamedTuple):
    """No mirror can have sent some files before this."""

    version: int
    time: int


class WhoHandler:
    def __init__(self, signed_catalog: SignedCatalog, access_log: AccessLog) -> None:
        self._signed_catalog, self._access_log = signed_catalog, access_log
        self._searching = asyncio.Lock()

    async def serve(self, request: web.Request) -> web.Response:
        ask = await read_message(request, Who)
        if ask.ago:  # the asker's clock may be fast
            now = int(self._signed_catalog.now())
            ask = replace(ask, since=max(min(ask.since, now - ask.ago), 0))
        names: dict[bytes, str] = {}
        unlisted = []
        grant, targets = request[GRANT], read_targets(ask.targets)
        require_readable(self._signed_catalog.view(), grant, targets)
        is_by_digest = any(it.digest for it in targets)
        layers = await layers_by_diff_id(self._signed_catalog.view()) if is_by_digest else {}
        for target in targets:
            entries = self._entries(target, grant)
            variants = variants_below(self._signed_catalog.view(), target).digests
            variants += layers.get(target.digest or b"", ())
            entries += [it for each in variants for it in self._entries(Target(digest=each), grant)]
            entries.sort(key=lambda it: it.project == target.project)  # so that it has that name
            names.update((entry.digest, str(Target.of(entry))) for entry in entries if entry.digest)
            if target.digest:
                names.setdefault(target.digest, str(target))
            elif not entries:
                unlisted.append(str(target))
            await asyncio.sleep(0)
        is_written = await all_written(WRITE_SECONDS)
        async with self._searching:
            answer = await self._search(list(names), ask.since)
        if not is_written:
            answer.gaps.append("its latest downloads are not in its access log yet: ask again")
        await asyncio.sleep(2 * FLUSH_SECONDS)  # for records deleted just before to become a gap
        async with self._searching:
            if (gaps := self._access_log.gaps) is None:
                answer.gaps.append("it has not caught up, and cannot tell what its log lacks")
            elif arrival := await self._arrival(ask, names):
                answer.gaps += self._relevant(gaps, answer.since, arrival)
                answer.removed = await self._removed(arrival.time)
        answer.files = {fetch.digest: names[fetch.digest] for fetch in answer.fetches}
        answer.unlisted = unlisted
        return reply(answer)

    def _entries(self, target: Target, asker: Grant | None = None) -> list[Entry]:
        view = self._signed_catalog.view()
        view = view_for(view, asker) if asker else view
        leaves = view.entries_of(target.digest) if target.digest else view.leaves(target.prefix)
        return [leaf for _, leaf in leaves if type(leaf) is Entry and target.names(leaf)]

    async def _arrival(self, ask: Who, names: dict[bytes, str]) -> Arrival | None:
        """By the audit log if one page covers it, and else by the files' own dates."""
        files: dict[str, int] = {}  # under every name that the bytes have
        revoked = set[str]()  # which may never have been admitted
        for digest in names:
            for entry in self._entries(Target(digest=digest)):
                if entry.was_admitted:
                    known = entry.published < self._signed_catalog.now()
                    files[name := str(Target.of(entry))] = entry.published if known else 0
                    revoked.update([name] if entry.state is State.REVOKED else [])
            await asyncio.sleep(0)
        if not files:
            return None
        question = LogAsk([*ask.targets, *revoked.difference(names.values())], ["publish", "admit"])
        page = await read_log(self._signed_catalog.view(), question)
        logged = {name for event in page.events for name in event.subjects}
        if page.rest or files.keys() - logged - revoked:
            return Arrival(0, max(ask.since, min(files.values())))
        if not page.events:
            return None
        return Arrival(page.events[-1].version, max(ask.since, page.events[-1].time))

    def _relevant(self, gaps: list[Gap], oldest: int, arrival: Arrival) -> list[str]:
        if segments.is_trimmed(self._access_log.folder):
            gaps = [Gap(0, oldest, sys.maxsize, "older records are deleted"), *gaps]
        return [
            f"no record {period(gap)}: {gap.why}"
            for gap in reversed(gaps)
            if gap.version >= arrival.version and gap.end >= arrival.time
        ]

    async def _removed(self, since: int) -> dict[str, int]:
        """A mirror that is removed takes its access log with it.

        A signer has none. Its token is withdrawn in a version that lists nodes, but not mirrors.
        """
        config, ask = self._signed_catalog.config, LogAsk(actions=["set"], since=since, subjects=0)
        left: list[tuple[str, int, int]] = []  # name, version, time
        mirror_lists, other_lists = set[int](), set[int]()
        while True:
            page = await read_log(self._signed_catalog.view(), ask)
            for event in page.events:
                if node := _NODE_LEFT.fullmatch(event.detail) or _JOINED_LEFT.fullmatch(
                    event.detail
                ):
                    left.append((node[1], event.version, event.time))
                elif _MIRRORS_LISTED.match(event.detail):
                    mirror_lists.add(event.version)
                elif event.detail.startswith("["):
                    other_lists.add(event.version)
            if not (ask := replace(ask, before=page.rest)).before:
                break
        others = {peer.name for peer in (*config.authorities, *config.intakes)}
        other_lists -= mirror_lists
        return {
            name: when
            for name, version, when in reversed(left)
            if name not in others and version not in other_lists
        }

    async def _search(self, digests: list[bytes], since: int) -> Fetchers:
        module, question = "keelmirror.mirror.access.search", (digests, since, UNRECORDED.total())
        failure = "its access log cannot be read"
        return decode(
            await run_search(module, self._access_log.folder, question, failure), Fetchers
        )


async def run_search(module: str, path: Path, question: object, failure: str) -> bytes:
    """In a process of its own, which ends with the request."""
    command = sys.executable, "-P", "-m", module, path
    process = await asyncio.create_subprocess_exec(*command, stdin=PIPE, stdout=PIPE)
    try:
        found, _ = await process.communicate(encode(question))
    finally:
        with suppress(ProcessLookupError):
            process.kill()
    if process.returncode:
        raise web.HTTPInternalServerError(text=failure)
    return found


def period(gap: Gap) -> str:
    start, end = (time.strftime("%FT%TZ", time.gmtime(each)) for each in (gap.start, gap.end))
    return f"from {start} to {end}" if gap.start else f"before {end}"
