"""Keeping listings as their upstream has them, and holding what it removes."""

import asyncio
import logging
import math
import time
from contextlib import suppress
from typing import NamedTuple

from keelmirror.authority.replication.alarm import repaired_at
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import IndexPage, Remote
from keelmirror.errors import KeelError
from keelmirror.intake.foreign_files import ForeignFiles
from keelmirror.intake.reconcile import KnownProject, Reconciler, dropping, release_id, unpruning
from keelmirror.intake.removals import Returns, missing_from, removed_in
from keelmirror.intake.saving import Saver
from keelmirror.intake.upstreams import Followed
from keelmirror.intake.web import Absent, Trouble
from keelmirror.intake.work import Rounds
from keelmirror.verify.leaves import Blob, Entry, Hold, State
from keelmirror.wire.writes import Removal

log = logging.getLogger(__name__)

AT_ONCE = 16
PAUSE_SECONDS = 0.02  # between looks that no client waits for: 50 a second at most
CONFIRM_SECONDS = 5.0
FEW_MISSING = 3
GAP_SECONDS = 1.0  # between the requests upstream that clients cause for one project or file
APPLY_SECONDS = 1.0  # for this node to apply what it has saved, which the next round starts from
MAX_AWAITED = 200
AWAITED_SECONDS = 3.0
REST_SECONDS = 10.0  # no client waits for an upstream that has just kept one waiting in vain


class _Suspicion(NamedTuple):
    missing: frozenset[Target] = frozenset()
    since: float = math.inf


class _Compared(NamedTuple):
    """An ETag counts only while the catalog is as it was then. A restore can take it back."""

    files: int
    document: Blob | None
    removed: frozenset[Target]
    repaired: int
    stops: frozenset[Hold | str] = frozenset()


def _stops(known: KnownProject) -> frozenset[Hold | str]:
    """What may stop a release that an unlisted project does not have here yet."""
    if not known.project or known.project.listed:
        return frozenset()
    stopped = (key for key, it in known.releases.items() if it.holds or it.state is State.REVOKED)
    return frozenset([*known.project.holds, *stopped])


class Refresher:
    """A removal counts once it is seen twice, on an upstream that otherwise works."""

    def __init__(
        self,
        reconciler: Reconciler,
        upstream: Followed,
        saver: Saver,
        foreign: ForeignFiles,
        period: float,
    ) -> None:
        self._reconciler, self._saver, self._foreign = reconciler, saver, foreign
        self._registry, self._schedule = upstream.registry, upstream.schedule
        self._witnesses, self._signs = upstream.witnesses, upstream.signs
        self._confirm_seconds = min(CONFIRM_SECONDS, period / 2)
        self._etags: dict[Target, tuple[str, _Compared]] = {}
        self._returns = Returns(reconciler, upstream.registry)
        self._suspects: dict[Target, _Suspicion] = {}
        self._unsettled: set[Target] = set()  # whose look under way calls for another
        self._failures: dict[Target, str] = {}
        self._looks = Rounds(0)
        self._awaited = Rounds(GAP_SECONDS)
        self._began: dict[Target, float] = {}  # of the looks under way
        self._resting_until = 0.0

    async def run(self) -> None:
        running: set[asyncio.Future[int]] = set()
        repaired = self._repaired()
        while True:
            if repaired != (repaired := self._repaired()):  # a restore may have lost what it saved
                self._schedule.owe_all()
            if len(running) < AT_ONCE and (project := self._schedule.take(time.monotonic())):
                running.add(look := asyncio.ensure_future(self._look(project)))
                look.add_done_callback(running.discard)
                await asyncio.sleep(PAUSE_SECONDS)
            else:
                await asyncio.sleep(5 * PAUSE_SECONDS)

    def note_stored(self, project: Target, page: IndexPage) -> None:
        """So that the first look at a newly listed project need not download its page again."""
        then = _Compared(len(page.files), Blob.of(page.document), frozenset(), self._repaired())
        self._etags[project] = page.etag, then

    def _repaired(self) -> int:
        return repaired_at(self._reconciler.signed_catalog.view())

    async def revalidate(self, project: Target) -> int | None:
        """Look now, for a client that waits. Returns the index of a beat that has it, or 0 for
        nothing new, or None if it could not look.
        """
        self._schedule.use(project, now := time.monotonic())
        is_full = len(self._looks) >= MAX_AWAITED and project not in self._looks
        if now < self._resting_until or is_full:
            return None
        # By a timer, since a mirror stops waiting once another node has looked.
        asyncio.get_running_loop().call_later(AWAITED_SECONDS, self._rest_if_slow, project)
        with suppress(TimeoutError):
            async with asyncio.timeout(AWAITED_SECONDS):
                index = await self._awaited.run(project, lambda: self._look(project))
                return None if project in self._failures and not index else index
        return None

    def _rest_if_slow(self, project: Target) -> None:
        """Time that went on waiting for its turn says nothing about upstream."""
        now = time.monotonic()
        if now - self._began.get(project, now) > AWAITED_SECONDS - GAP_SECONDS:
            self._resting_until = now + REST_SECONDS

    async def _look(self, project: Target) -> int:
        return await self._looks.run(project, lambda: self._refresh(project))

    async def _refresh(self, project: Target) -> int:
        index, failure, name = 0, "", self._registry.name
        self._schedule.looked(project, time.monotonic())
        self._began[project] = time.monotonic()
        try:
            index = await self._compare(project)
        except KeelError as error:
            failure = str(error)
        except Exception as error:  # one strange project must not end the node
            log.exception("cannot refresh %s", project)
            failure = f"{project}: {error!r}"
        del self._began[project]
        is_open = bool(failure) or project in self._unsettled
        self._unsettled.discard(project)
        self._schedule.ended(project, time.monotonic(), settled=not is_open)
        if failure or project not in self._suspects:
            self._failures.pop(project, None)
        if failure:
            self._failures[project] = (
                f"{name}'s listings are not refreshed, so its removals are not noticed: {failure}"
            )
        self._reconciler.memory.trouble(name, next(reversed(self._failures.values()), ""))
        await self._reconciler.signed_catalog.briefly(APPLY_SECONDS, index)
        return index

    async def _compare(self, project: Target) -> int:
        reconciler, source = self._reconciler, self._registry.source
        # Read first: a file that is admitted meanwhile may be newer than the page.
        known = reconciler.known(project)
        if not ((leaf := known.project) and leaf.upstream and leaf.source == source):
            return 0
        if self._foreign.has_claim(project):  # so its upstream is to hear no more of it
            self._witnesses.forget(project.project)
            dropped = dropping(known) if reconciler.is_reserved(project) else []
            return max(await self._foreign.hold(project, known), await self._saver.save(dropped))
        now = _Compared(
            len(known.entries), leaf.document, removed_in(known), self._repaired(), _stops(known)
        )
        etag, then = self._etags.pop(project, ("", None))
        suspicion = self._suspects.pop(project, _Suspicion())
        page = await self._page(project, etag if then == now else "")
        if page is None:
            self._etags[project] = etag, now
            return 0
        for remote in page.changed:
            if old := known.entries.get(remote.filename):
                reconciler.note_changed(remote, old)
                await self._saver.save(unpruning(old, source))
        # By themselves and first, since a listing can be refused.
        lacking = frozenset(missing_from(known, page))
        held = await self._saver.save(await self._removals(project, page, lacking, suspicion))
        offered = page if leaf.listed else page._replace(files=self._of_interest(known, page))
        if reconciler.needs_dates:
            offered = await self._registry.dated(offered)
        if leaf.listed:
            changes = reconciler.whole_listing(project, known, offered, source)
        else:
            changes = reconciler.listing(project, known, offered.files, source)
        returns, unsettled = await self._returns.ops(known, page)
        index = await self._saver.save([*changes.ops, *returns], changes.contents)
        if offered.unsure:
            raise Trouble(offered.unsure[0][1])
        if unsettled:
            self._unsettled.add(project)
        young = any(map(reconciler.barred, offered.files))  # those may come of age
        if not (lacking or returns or unsettled or young):
            stored = Blob.of(page.document) if leaf.listed and page.files else leaf.document
            self._etags[project] = page.etag, now._replace(document=stored)
        return max(held, index)

    def _of_interest(self, known: KnownProject, page: IndexPage) -> list[Remote]:
        """The known releases, and the stopped ones, whose bytes are then stopped too."""
        releases = {release_id(entry) for entry in known.entries.values()}
        if _stops(known):
            unknown = {release_id(it): it for it in page.files if release_id(it) not in releases}
            releases |= {key for key, it in unknown.items() if self._is_named(it.seen)}
        return [it for it in page.files if release_id(it) in releases]

    def _is_named(self, file: Entry) -> bool:
        """A release that an advisory spares counts as held until its files are listed."""
        target, leaves = Target.of(file), self._reconciler.leaves_about(file)
        return target.verdict(leaves).stopped or target.release.ruling(leaves).stopped

    async def _page(self, project: Target, etag: str) -> IndexPage | None:
        """For a 404, one with no files, no document and no word of why."""
        try:
            page = await self._registry.look(project.project, etag)
        except Absent:
            page = IndexPage([])
        if page is None or page.files:
            self._witnesses.answered(project.project, page.etag if page else etag)
        else:
            self._witnesses.forget(project.project)
        return page

    async def _removals(
        self, project: Target, page: IndexPage, missing: frozenset[Target], earlier: _Suspicion
    ) -> list[Removal]:
        """Those that an earlier look agrees with. The others get another look soon."""
        now, vanished = time.monotonic(), not (page.files or page.emptied)
        if missing and page.open_ended and self._signs.has("closes pages"):
            raise Trouble(f"its listing of {project} stops short")
        if page.files and len(missing) <= FEW_MISSING:
            has = self._registry.has_unlisted
            listed = [it for it in missing if await has(it.project, it.version or "")]
            missing = missing.difference(listed)
            if listed:  # one of the two pages is out of date
                self._unsettled.add(project)
        due = now >= earlier.since + self._confirm_seconds
        confirmed = missing & earlier.missing if due else frozenset()
        if missing and vanished:
            self._witnesses.denied.add(project.project)
            if confirmed:
                await self._confirm_gone(project, blank=bool(page.document))
        if missing and not due and missing <= earlier.missing:
            self._suspects[project] = earlier
        elif missing - confirmed:
            self._suspects[project] = _Suspicion(missing, now)
            loop = asyncio.get_running_loop()
            loop.call_later(1.1 * self._confirm_seconds, self._schedule.hurry, project)
        return [Removal(str(it), f"{page.emptied or 'removed'} upstream") for it in confirmed]

    async def _confirm_gone(self, project: Target, *, blank: bool) -> None:
        """Raises Trouble unless another project answers, and this one is then denied again."""
        await self._witnesses.confirm_removal(blank=blank)
        with suppress(Absent):
            if (page := await self._registry.look(project.project)) and page.files:
                raise Trouble(f"it denied having {project} for a while")
        self._witnesses.forget(project.project)
