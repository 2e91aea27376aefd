"""Making the catalog's holds what the feeds' malware advisories say. A feed never revokes."""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import reduce
from typing import NamedTuple

from msgspec.structs import asdict, replace
from prometheus_client import Counter

from keelmirror.authority.replication.alarm import repaired_at
from keelmirror.authority.rules.joining import is_outdated, joined, undated
from keelmirror.authority.rules.upstream import advised, holds_of
from keelmirror.ecosystems.linked import digest_in, is_linked
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.errors import KeelError, Rejected
from keelmirror.intake.advised_images import AdvisedImages, under_other_names
from keelmirror.intake.assessments import changes
from keelmirror.intake.feed_ids import FeedIds
from keelmirror.intake.index import CatalogIndex
from keelmirror.intake.memory import STALE, Spans
from keelmirror.intake.namesakes import Namesakes, Publicity
from keelmirror.intake.osv import Advisory
from keelmirror.intake.reconcile import Reconciler
from keelmirror.intake.saving import LANES, Saver
from keelmirror.intake.signs import setting_name
from keelmirror.intake.upstreams import Followed, Registries
from keelmirror.intake.web import shown
from keelmirror.node.lanes import each
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.verify.leaves import EVERYTHING, FORMAT, Hold, HoldSource, Project, Range
from keelmirror.wire.writes import (
    ENTRY_FILES,
    MAX_ADVISED,
    Advise,
    AdviseFromRecords,
    Assess,
    DatedAdvise,
)

MAX_HOLD_BYTES = 1 << 20  # every proof of the project carries it
BATCH_BYTES = 4 << 20
MAX_REJECTED = 100  # projects. More are no fault of single advisories, or of a project that is full
WATCH_SECONDS = 30
RETRY_SECONDS = 2
OSV_FEEDS = (
    "https://osv-vulnerabilities.storage.googleapis.com/",
    "https://storage.googleapis.com/osv-vulnerabilities/",
)

SENT = Counter("keel_intake_advisory_ops", "Holds that feeds have placed, changed or ended")


class Reading(NamedTuple):
    began: int = 1  # a version that the catalog had by then
    unread: Collection[str] = ()  # ids whose records it could not get


class Adviser:
    """A version is held while any feed's record of an id names it. So a hold is narrowed only
    once every feed that may name it has given its record, in a reading that began after the hold
    last changed. Another intake node may have had a newer record.
    """

    def __init__(
        self,
        reconciler: Reconciler,
        index: CatalogIndex,
        registries: Registries,
        saver: Saver,
        latest_index: Callable[[], Awaitable[int]],
    ) -> None:
        """`latest_index` is that of a beat with every write that can still be saved."""
        self._latest_index, self._catalog = latest_index, reconciler.signed_catalog
        self._reconciler, self._index, self._saver = reconciler, index, saver
        self._memory = reconciler.memory
        self._namesakes = Namesakes(registries, reconciler.memory, self.publicity)
        self.require_own = self._namesakes.require_own
        config = reconciler.config
        self._declared = [it for it in config.feeds if it in config.public_feeds or _is_osvs(it)]
        self._open_feeds = [
            url
            for url in config.feeds
            if url in self._declared or not any(it.registry.web.logs_in(url) for it in registries)
        ]
        self._records: dict[str, dict[str, Advisory]] = {  # by feed, by id
            url: {} for url in reconciler.config.feeds
        }
        self._tags = {url: int(setting_name(url)[:8], 16) for url in self._records}
        self._images = AdvisedImages()
        self._unheard = set(self._records)
        self._ids = {url: FeedIds(reconciler.memory.folder, url) for url in self._records}
        self._pending: set[str] = set()  # ids that the catalog may not agree with
        self._doubted: set[str] = set()  # ids that another node may have narrowed wrongly
        self._deferred: set[str] = set()  # ids to compare again after the next reading
        self._readings = dict.fromkeys(self._records, Reading())
        self._is_unsaved = False  # a write has failed, or a restore may have lost holds
        self._was_stale = False  # at the last comparison, so that all records were sent
        self._withdrawals: dict[tuple[str, str], int] = {}  # still to come: by feed and id
        self.unrated: set[str] = set()  # ids that give a package no severity
        self._unbounded: dict[str, str] = {}  # alerts by id, for when the policy goes by severities
        self._unassessed: set[str] = set()  # ids whose severities the catalog could not take yet
        self._acting = asyncio.Lock()
        self._rejected: set[tuple[str, str]] = set()  # projects
        self._saved = 0  # the index of a beat
        self._repaired = 0  # the last repair that the catalog was compared after

    def publicity(self, names: Collection[str]) -> Publicity:
        """Of the most public feed that has one of some ids."""
        if self._has_any(self._declared, names):
            return Publicity.DECLARED
        is_open = self._has_any(self._open_feeds, names)
        deciding = self._declared if is_open else self._open_feeds
        if names and not all(self._ids[url].is_known for url in deciding):
            return Publicity.UNREAD
        return Publicity.OPEN if is_open else Publicity.CLOSED

    def _has_any(self, feeds: Sequence[str], names: Collection[str]) -> bool:
        return any(
            name in self._records[url]
            or (self._ids[url].is_known and self._ids[url].may_have(name))
            for url in feeds
            for name in names
        )

    async def apply(
        self, feed: str, advisories: Sequence[Advisory], reading: Reading, whole: bool
    ) -> None:
        """Returns once this node's catalog has the result. `whole`: no more is to be had.

        If it raises, `run` goes on trying.
        """
        async with self._acting:
            is_first = whole and feed in self._unheard
            self._note(feed, advisories, whole)
            self._note_reading(feed, reading)
            if advisories or is_first:
                await asyncio.to_thread(self._ids[feed].add, self._records[feed], whole=whole)
            await self._act()

    async def _act(self) -> None:
        self._pending |= self._namesakes.wrongly_spared()
        await self._save_pending()
        # After all other holds are saved, so that a silent upstream delays none of them.
        await self._namesakes.compare()
        await self._save_decisions()

    async def _save_decisions(self) -> None:
        with self._namesakes.decisions() as ids:
            self._pending |= ids | self._namesakes.wrongly_spared()
            await self._save_pending()

    async def watch(self, upstream: Followed, period: float) -> None:
        """Until a named upstream serves a public project. A proxy serves none during an outage."""
        registry = upstream.registry
        key, proxies = (registry.ecosystem, registry.source), self._namesakes.proxies
        while True:
            with suppress(KeelError):
                if key in proxies or await upstream.page(registry.protocol.WITNESS):
                    proxies.add(key)
                    async with self._acting:  # what waited for it must not wait for a feed too
                        return await self._act()
            await asyncio.sleep(min(WATCH_SECONDS, period))

    async def spare(self, project: Target) -> int:
        """For a project that has just come from a named upstream: treat the open ranges that were
        placed on its name as if they had come after it. Returns the index of a beat, or 0.
        """
        leaf = self._reconciler.project(project)
        ids = [it.id for it in leaf.holds if it.source is HoldSource.ADVISORY] if leaf else []
        if not (leaf and leaf.source and ids):
            return 0
        self._namesakes.reconsider(leaf, ids)
        await self._namesakes.compare()
        async with self._acting:
            await self._save_decisions()
            return self._saved

    async def follow_image(self, target: Target, version: str = "") -> None:
        """Returns once the catalog holds what advisories name of a repository: when one of its
        indexes has been read, or before a tag is given a `version`.
        """
        if ids := self._images.ids.get(target.whole):
            if version:
                self._images.meet(target, version)
            async with self._acting:
                self._pending |= ids
                await self._save_pending()

    def now(self) -> float:
        """By the newest beat, which a majority dated, and not by this node's clock."""
        beat = self._reconciler.signed_catalog.beat
        return beat.says.dated / 1000 if beat else 0

    async def run(self) -> None:
        """What has been read is saved whether or not its feed answers again."""
        while True:
            await asyncio.sleep(RETRY_SECONDS)
            with suppress(Exception):  # the next reading reports it
                await self.settle()
                await self._keep_assessing()
                if self._namesakes.is_waiting:
                    await self._namesakes.compare()
                    async with self._acting:
                        await self._save_decisions()

    @property
    def has_assessed(self) -> bool:
        """Whether the catalog has the severities of all that the feeds have given."""
        return not (self._unassessed or self._is_unsaved)

    def _can_assess(self) -> bool:
        view = self._catalog.view()
        return STALE not in self._memory.troubles and (view.format >= FORMAT or not len(view))

    async def _keep_assessing(self) -> None:
        while self._unbounded and self._reconciler.policy.deny_severity:
            name, flaw = self._unbounded.popitem()
            text = f"the advisory {name} may refuse too many versions: {flaw}"
            self._memory.alert(f"flawed {name} {flaw}", text)
        if self._unassessed and self._can_assess():  # as just after an upgrade
            async with self._acting:
                self._pending |= self._unassessed
                await self._save_pending()

    async def settle(self) -> None:
        """Returns once the catalog has the holds that a failed write or a restore left out."""
        if self._is_owing():
            async with self._acting:
                if self._is_owing():
                    await self._save_pending()

    def _is_owing(self) -> bool:
        return self._is_unsaved or self._must_compare_all()

    def _must_compare_all(self) -> bool:
        return self._is_new_history() or self._has_caught_up()

    def _is_new_history(self) -> bool:
        """A node that is stale may be so because of a restore, which it cannot see."""
        if STALE in self._memory.troubles:
            return not self._was_stale
        return repaired_at(self._catalog.view()) != self._repaired

    def _has_caught_up(self) -> bool:
        return self._was_stale and STALE not in self._memory.troubles

    async def _save_pending(self) -> None:
        if self._must_compare_all():
            self._pending.update(*self._records.values())
            self._is_unsaved = bool(self._pending)
        self._repaired = repaired_at(self._catalog.view())
        self._was_stale = is_stale = STALE in self._memory.troubles
        if not (self._pending or self._doubted):
            return
        try:
            # Another node's write, or an own one that seemed to fail, may not have come here yet.
            await self.reach(await self._latest_index())
            await self._index.update()
            await self._save_changes(is_stale)
        except Exception:
            self._is_unsaved = True
            raise
        self._pending, self._doubted, self._is_unsaved = set(), set(), False

    async def _save_changes(self, is_stale: bool) -> None:
        # What is in use is stopped first, and holds end last, so that nothing slips between.
        stages: list[list[tuple[bytes, Advise]]] = [[], [], [], []]
        listed, count, pace = set(), 0, TimeSlicer()
        for name in self._pending | self._doubted:
            for project, op, old in self._changes(name, is_stale):
                followed, ends = project in self._index.followed, not (op.versions or op.ranges)
                stage = 3 if ends else 2 if old else 0 if followed else 1
                stages[stage].append((project.prefix, op))
                if not (ends or (old and (is_stale or self._only_dates(project, op)))):
                    count += 1
                    listed.update([str(project)] * followed)
            if pace.due():
                await pace.rest()
        self._memory.ask_for_review(listed, count)
        for rows in stages:
            rows.sort(key=lambda row: row[0])  # neighbours share tree nodes and pages
            await self._save([op for _, op in rows])
        await self._save_assessments(is_stale)

    async def _save_assessments(self, is_stale: bool) -> None:
        """After all holds, since malware comes first."""
        ops, pace, view = list[Assess](), TimeSlicer(), self._catalog.view
        must_wait = is_stale or not self._can_assess()
        for name in self._pending:
            records = [by_id[name] for by_id in self._records.values() if name in by_id]
            earlier = self._index.assessed.get(name, ())
            if records and (earlier or any(it.assessments for it in records)):
                unsure = any(self._may_name_more(feed, name) for feed in self._records)
                self._deferred.update([name] * unsure)
                self._unassessed.update([name] * must_wait)
                unsure |= any(it.partial for it in records)
                ops += () if must_wait else changes(view(), records, earlier, unsure=unsure)
            if pace.due():
                await pace.rest()
        if ops:
            await self._save(ops)
        if not must_wait:
            self._unassessed -= self._pending

    async def adopt(self, spans: Spans) -> None:
        """Save the ranges that format 1 kept in this node's folder alone."""
        ops = []
        for text, by_advisory in spans.items():
            project = parse_target(text)
            leaf = self._reconciler.project(project)
            for name, closed in by_advisory.items():
                ranges = tuple(Range("" if it[0] == "0" else it[0], it[1], it[2]) for it in closed)
                reason = f"{name}: in a range of malicious versions"
                op = Advise(project.ecosystem, project.project, name, reason, (), ranges)
                ops.append(reduce(joined, holds_of(leaf, name) if leaf else [], op))
        await self._save(ops)

    def _note(self, feed: str, advisories: Iterable[Advisory], whole: bool) -> None:
        records, now = self._records[feed], self.now()
        due = [name for (url, name), at in self._withdrawals.items() if url == feed and at <= now]
        ended = [Advisory(name, modified=records[name].modified) for name in due]
        for advisory in (*ended, *advisories):
            name, withdrawn = advisory.id, 0 < advisory.withdrawn <= now
            records[name] = Advisory(name, modified=advisory.modified) if withdrawn else advisory
            self._pending.add(name)
            self._withdrawals.pop((feed, name), None)
            (self.unrated.add if records[name].unrated else self.unrated.discard)(name)
            if records[name].unbounded:
                self._unbounded[name] = advisory.unbounded
            if withdrawn:
                continue
            claimed = (Target(it.ecosystem, it.project) for it in advisory.claims)
            self._images.note(name, filter(is_linked, claimed))
            if advisory.withdrawn:
                self._withdrawals[feed, name] = advisory.withdrawn
            if advisory.flaw:
                text = f"a part of the advisory {name} is not understood: {advisory.flaw}"
                self._memory.alert(f"flawed {name} {advisory.flaw}", text)
            if advisory.suspicion:
                text = f"{name} may describe malware, and holds nothing: {advisory.suspicion}"
                self._memory.alert(f"suspect {name}", text)
        if whole:
            self._unheard.discard(feed)

    def _note_reading(self, feed: str, reading: Reading) -> None:
        self._readings[feed] = reading
        self._pending |= self._deferred
        self._deferred.clear()
        for name, version in list(self._index.readvised.items()):
            if version <= self._seen(name):
                del self._index.readvised[name]
                self._doubted.add(name)

    def _seen(self, name: str) -> int:
        """What this node knows of an id is no older than this version of the catalog."""
        feeds = (feed for feed, records in self._records.items() if name in records)
        return min((self._readings[it].began for it in feeds), default=self._catalog.view().version)

    def _may_name_more(self, feed: str, name: str) -> bool:
        is_lost = name not in self._records[feed] and self._ids[feed].may_have(name)
        return is_lost or name in self._readings[feed].unread

    def _changes(self, name: str, is_stale: bool) -> Iterator[tuple[Target, Advise, list[Hold]]]:
        """The ops that one id needs, each with its project and the holds that it replaces.

        A stale catalog cannot tell which are needed, so then it is all that add to a hold.
        """
        records = [by_id[name] for by_id in self._records.values() if name in by_id]
        if not records:
            return
        wanted, seen = _wanted(records), 1 if is_stale else self._seen(name)
        unsure = any(it.partial for it in records) or any(
            self._may_name_more(feed, name) for feed in self._records
        )
        for stated in [op for project, op in wanted.items() if is_linked(project)]:
            for op in under_other_names(self._catalog.view(), stated):
                project = Target(op.ecosystem, op.project)
                wanted[project] = joined(op, wanted[project]) if project in wanted else op
        for project in self._index.advised.get(name, ()):
            wanted.setdefault(project, Advise(project.ecosystem, project.project, name))
        dates = self._dates(name)
        for project, op in wanted.items():
            op = DatedAdvise(**asdict(op), seen=seen)
            if dates:
                op = AdviseFromRecords(**asdict(op), dates=dates)
            leaf = self._reconciler.project(project)
            leaf = leaf or Project(project.ecosystem, project.project, upstream=True)
            if not leaf.upstream and (op.versions or op.ranges):
                text = f"{name} names {project}, which is published here and is left alone"
                self._memory.alert(f"{name} {project}", text)
            if self._reconciler.is_reserved(project):
                op = replace(op, reserved=True)
            old = holds_of(leaf, name)
            if is_linked(project):
                self._alert_of_tags(project, op)
                op = self._images.by_digests(self._catalog.view(), op, old)
            elif leaf.source and not any(it.located for it in records):
                op = self._namesakes.marked(op, leaf, old)
            op = self._bounded(op, project)
            if not is_stale and advised(leaf, op) == leaf:
                continue
            may_narrow = name in self._pending and not is_stale and not is_outdated(op, old)
            if old and may_narrow:
                self._deferred.add(name)  # until it agrees: a hold that has just changed stays
            if unsure or not may_narrow or any(it.since > seen for it in old):
                if not (op.versions or op.ranges):
                    continue
                if unsure or not is_stale:
                    op = self._bounded(reduce(joined, old, op), project)
            if is_stale or advised(leaf, op) != leaf:
                yield project, op, old

    def _alert_of_tags(self, project: Target, op: Advise) -> None:
        tags = [it for it in op.versions if not digest_in(it)]
        if tags and project in self._index.followed:
            text = (
                f"{op.id} names tags of {project}, and does not say which of their images it means."
                " The last two of each are held, if they are known here: see `keel log"
                f" {project}@TAG`, revoke those that are bad and release the others."
                f" The tags: {' '.join(tags)}"
            )
            self._memory.alert(f"tags {op.id} {project}", text)

    def _dates(self, name: str) -> tuple[tuple[int, int], ...]:
        records = ((url, by_id.get(name)) for url, by_id in self._records.items())
        return tuple((self._tags[url], it.modified) for url, it in records if it and it.modified)

    def _only_dates(self, project: Target, op: Advise) -> bool:
        leaf = self._reconciler.project(project)
        return bool(leaf and undated(advised(leaf, op)) == undated(leaf))

    def _bounded(self, op: Advise, project: Target) -> Advise:
        if _weight(op) <= MAX_HOLD_BYTES and len(op.versions) + len(op.ranges) <= MAX_ADVISED:
            return op
        text = f"{op.id} names too many versions of {project}, so all of them are held"
        self._memory.alert(f"huge {op.id} {project}", text)
        return replace(op, versions=(), ranges=(EVERYTHING,))

    async def _save(self, ops: Sequence[Advise | Assess]) -> None:
        self._rejected = set()
        await each(_batches(ops), self._send, 2 * LANES)
        await self.reach(self._saved)

    async def reach(self, index: int) -> None:
        """Wait for a beat at an index, or until this node is found not to follow the catalog."""
        while STALE not in self._memory.troubles:
            with suppress(TimeoutError):
                async with asyncio.timeout(1):
                    await self._catalog.beat_at(index)
                    return

    async def _send(self, ops: Sequence[Advise | Assess]) -> None:
        """A write that is rejected is halved, until the advisory at fault is alone."""
        try:
            index = await self._saver.save(ops)
        except Rejected as error:
            if len(ops) > 1:
                await self._send(ops[: len(ops) // 2])
                await self._send(ops[len(ops) // 2 :])
                return
            (op,) = ops
            self._rejected.add((op.ecosystem, op.project))
            if len(self._rejected) > MAX_REJECTED:
                raise
            self._deferred.add(op.id)
            text = f"the advisory {op.id} holds nothing of {op.project}: {error}"
            self._memory.alert(f"rejected {op.id} {op.project}", text)
        else:
            self._saved = max(self._saved, index)
            SENT.inc(len(ops))


def _is_osvs(url: str) -> bool:
    return f"{shown(url)}/".startswith(OSV_FEEDS)


def _wanted(records: Sequence[Advisory]) -> dict[Target, Advise]:
    wanted: dict[Target, Advise] = {}
    for record in records:
        for claim in record.claims:
            project = Target(claim.ecosystem, claim.project)
            op = Advise(
                claim.ecosystem,
                claim.project,
                record.id,
                record.reason,
                claim.versions,
                claim.ranges,
            )
            wanted[project] = joined(op, wanted[project]) if project in wanted else op
    return wanted


def _weight(op: Advise | Assess) -> int:
    return sum(map(len, op.versions)) + sum(len(it.start) + len(it.end) for it in op.ranges)


def _batches(ops: Iterable[Advise | Assess]) -> Iterator[list[Advise | Assess]]:
    batch, size = [], 0
    for op in ops:
        batch.append(op)
        if (size := size + _weight(op)) >= BATCH_BYTES or len(batch) == ENTRY_FILES:
            yield batch
            batch, size = [], 0
    if batch:
        yield batch
