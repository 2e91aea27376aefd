"""A mirror's answers to `keel who --installed`."""

import asyncio
from pathlib import Path

import msgspec
from aiohttp import web

from keelmirror.ecosystems.targets import Target
from keelmirror.mirror.access.census import CensusTaker
from keelmirror.mirror.access.gaps import DELETED, Gap
from keelmirror.mirror.access.log import AccessLog, all_written
from keelmirror.mirror.access.who import WRITE_SECONDS, Arrival, WhoHandler, period, run_search
from keelmirror.mirror.installs import search
from keelmirror.mirror.installs.database import FAILURES
from keelmirror.mirror.installs.search import Criterion, Question, release_id
from keelmirror.node.metrics import REPORTS_UNWRITTEN_SINCE
from keelmirror.node.restrictions import access_of, require_readable
from keelmirror.node.server import GRANT, Server, read_message, read_targets, reply
from keelmirror.verify.leaves import AuditEvent, Entry, FileRole
from keelmirror.wire import installs
from keelmirror.wire.incidents import Who
from keelmirror.wire.installs import (
    DIGEST_BYTES,
    MAX_QUERY,
    InstallMatches,
    InstallQuery,
    LatestInstalls,
    LatestQuery,
    Wanted,
)
from keelmirror.wire.messages import MAX_BATCH, decode

_SILENT_RELEASES = "0.3.", "0.4.", "0.5."
_UNREADABLE = "its install records cannot be read"


class InstallQueryHandler(WhoHandler):
    """Crashes, old disks and removed mirrors are gaps, as they are for the access log."""

    def __init__(
        self, server: Server, access_log: AccessLog, census: CensusTaker, path: Path
    ) -> None:
        super().__init__(server.signed_catalog, access_log)
        self._census, self._path = census, path
        server.route("POST", installs.SEARCH, "audit", self.serve, always=True)
        server.route("POST", installs.LATEST, "audit", self._serve_latest, always=True)

    async def serve(self, request: web.Request) -> web.Response:
        ask = await read_message(request, InstallQuery, MAX_QUERY)
        grant, targets = request[GRANT], read_targets([it.target for it in ask.wanted])
        require_readable(self._signed_catalog.view(), grant, targets)
        now = int(self._signed_catalog.now())  # the asker's clock may be fast
        since = max(min(ask.since, now - ask.ago), 0) if ask.ago else ask.since
        writing = asyncio.create_task(all_written(WRITE_SECONDS, REPORTS_UNWRITTEN_SINCE))
        criteria, names, unlisted, are_admitted = [], dict[bytes, str](), [], True
        digests = dict[str, list[bytes]]()
        for wanted, target in zip(ask.wanted, targets, strict=True):
            entries = self._entries(target, grant)
            criteria.append(_criterion(wanted, target, entries))
            names.update((it.digest, str(Target.of(it))) for it in entries if it.digest)
            digests[wanted.target] = [it.digest for it in entries if it.digest and ask.each]
            unlisted += [] if entries or target.digest else [wanted.target]
            are_admitted &= any(it.was_admitted for it in entries)
            await asyncio.sleep(0)
        is_written = await writing
        async with self._searching:
            access = access_of(self._signed_catalog.view(), grant)
            question = Question(criteria, since * 1000, ask.each, ask.stops, access)
            found = await run_search(search.__name__, self._path, question, _UNREADABLE)
        answer, gaps = await asyncio.to_thread(decode, found, tuple[InstallMatches, list[Gap]])
        answer.unlisted, answer.digests = unlisted, {it: its for it, its in digests.items() if its}
        if not is_written:
            answer.gaps.append("its latest reports are not written yet: ask again")
        since = max(since, min((it.start for it in ask.wanted), default=0) // 1000)
        arrival = None
        if are_admitted and len(ask.wanted) <= MAX_BATCH:
            arrival = await self._arrival(Who([it.target for it in ask.wanted], since), names)
        if arrival := arrival or self._first_arrival(since):
            answer.gaps += self._gaps_since(arrival, gaps) + await self._silent_machines(arrival)
            answer.removed = await self._removed(arrival.time)
        return reply(answer)

    def _first_arrival(self, since: int) -> Arrival | None:
        """What no mirror has sent may have been installed ever since the cluster has had files."""
        view = self._signed_catalog.view()
        rows = (next(view.acts_from(it, b""), None) for it in ("publish", "admit"))
        events = (it for row in rows if row for it in view.at(row[1]) if type(it) is AuditEvent)
        firsts = (Arrival(it.version, max(since, it.time)) for it in events)
        return min(firsts, default=None)

    def _gaps_since(self, arrival: Arrival, own: list[Gap]) -> list[str]:
        if (shared := self._access_log.gaps) is None:
            return ["it has not caught up, and cannot tell what its install records lack"]
        begun = own[0].end
        gaps = [*own, *(it for it in shared if it.why != DELETED and it.end > begun)]
        relevant = (it for it in gaps if it.version >= arrival.version and it.end >= arrival.time)
        ordered = sorted(relevant, key=lambda it: -it.end)
        return [f"no record {period(it)}: {it.why}" for it in ordered]

    async def _silent_machines(self, arrival: Arrival) -> list[str]:
        samples = (await self._census.count()).samples
        return [
            f"it has served machines of release {release}, which report no installs"
            for release, seen in sorted(samples.items())
            if release.startswith(_SILENT_RELEASES) and max(seen.values()) >= arrival.time * 1000
        ]

    async def _serve_latest(self, request: web.Request) -> web.Response:
        ask = await read_message(request, LatestQuery, MAX_QUERY)
        try:
            async with self._searching:
                rows = await asyncio.to_thread(
                    search.latest_whole, self._path, ask.places, ask.upto
                )
        except FAILURES:
            raise web.HTTPInternalServerError(text=_UNREADABLE) from None
        return reply(LatestInstalls(msgspec.json.decode(rows)))


def _criterion(wanted: Wanted, target: Target, entries: list[Entry]) -> Criterion:
    """By name, whatever the bytes, and by the bytes, whatever the name."""
    is_file = bool(target.digest or target.filename)
    own = (it.digest for it in entries if is_file or it.role is FileRole.CODE)
    digests = {it[:DIGEST_BYTES] for it in (target.digest, *own) if it}
    names = {
        (f"{it.ecosystem}/{it.project}", it.version and release_id(it.ecosystem, it.version))
        for it in ([target] if target.project else map(Target.of, entries))
    }
    return Criterion(wanted.start, wanted.end, [*names], [*digests], is_file)
