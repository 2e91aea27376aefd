"""Making the catalog's holds what the feeds' malware advisories say. A feed never revokes."""

import asyncio
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from functools import reduce

from msgspec.structs import replace
from prometheus_client import Counter

from keelmirror.authority.alarm import repaired_at
from keelmirror.authority.upstream import advised, holds_of
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.errors import KeelError, Rejected
from keelmirror.intake.feed_ids import FeedIds
from keelmirror.intake.index import CatalogIndex
from keelmirror.intake.memory import Spans
from keelmirror.intake.osv import Advisory
from keelmirror.intake.reconcile import Reconciler
from keelmirror.intake.saving import LANES, Saver
from keelmirror.intake.upstreams import Followed, Registries
from keelmirror.intake.web import Trouble
from keelmirror.node.lanes import each
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.verify.leaves import EVERYTHING, Hold, Project, Range
from keelmirror.wire.writes import ENTRY_FILES, MAX_ADVISED, Advise

MAX_HOLD_BYTES = 1 << 20  # every proof of the project carries it
BATCH_BYTES = 4 << 20
MAX_REJECTED = 100  # more than these are no fault of single advisories
PROBE_SECONDS = 5  # for a named upstream to show whether it is private
WATCH_SECONDS = 30

SENT = Counter("keel_intake_advisory_ops", "Holds that feeds have placed, changed or ended")


class Adviser:
    """A version is held while any feed's record of an id names it. So a hold is narrowed only
    once every feed that may name it has had its say since this node started.
    """

    def __init__(
        self, reconciler: Reconciler, index: CatalogIndex, registries: Registries, saver: Saver
    ) -> None:
        self._reconciler, self._index, self._saver = reconciler, index, saver
        self._memory, self._registries = reconciler.memory, registries
        self._records: dict[str, dict[str, Advisory]] = {  # by feed, by id
            url: {} for url in reconciler.config.feeds
        }
        self._unheard = set(self._records)
        self._ids = {url: FeedIds(reconciler.memory.folder, url) for url in self._records}
        self._pending: set[str] = set()  # ids that the catalog may not agree with
        self._deferred: set[str] = set()  # ids that hold more than the feeds heard so far name
        self._withdrawals: dict[tuple[str, str], int] = {}  # still to come: by feed and id
        # By upstream: the ids that hold less unless it is public, and those yet to ask it about.
        self._spared: defaultdict[tuple[str, str], set[str]] = defaultdict(set)
        self._undecided: defaultdict[tuple[str, str], set[str]] = defaultdict(set)
        self._private: set[tuple[str, str]] = set()  # by its answer just now
        self._public: set[tuple[str, str]] = set()  # at any time since this node started
        self._acting = asyncio.Lock()
        self._rejected = self._saved = 0  # ops, and the index of a beat
        self._repaired = 0  # the last repair that the catalog was compared after

    async def apply(self, feed: str, advisories: Sequence[Advisory], *, whole: bool) -> None:
        """Returns once this node's catalog has the result. `whole`: no more is to be had."""
        async with self._acting:
            is_first = whole and feed in self._unheard
            self._note(feed, advisories, whole)
            if advisories or is_first:
                await asyncio.to_thread(self._ids[feed].add, self._records[feed], whole=whole)
            await self._act()

    async def _act(self) -> None:
        for key in self._public:
            self._pending |= self._spared.pop(key, set())
        await self._save_pending()
        await self._decide()

    async def watch(self, upstream: Followed, period: float) -> None:
        """Until a named upstream serves a public project. A proxy serves none during an outage."""
        registry = upstream.registry
        key = registry.ecosystem, registry.source
        while True:
            with suppress(KeelError):
                if key in self._public or await upstream.page(registry.protocol.WITNESS):
                    self._public.add(key)
                    async with self._acting:  # what waited for it must not wait for a feed too
                        return await self._act()
            await asyncio.sleep(min(WATCH_SECONDS, period))

    async def _decide(self) -> None:
        """After all other holds are saved, so that a silent upstream delays none of them."""
        for key in list(self._undecided):
            trouble, upstream = "", self._registries.named(*key)
            try:
                async with asyncio.timeout(PROBE_SECONDS):
                    is_private = upstream and await upstream.is_private()
                (self._private if is_private else self._public).add(key)
                self._pending |= self._undecided.pop(key)
            except (Trouble, TimeoutError) as error:
                trouble = (
                    f"{min(self._undecided[key])} names a project of the upstream {':'.join(key)},"
                    f" and its open ranges wait until that answers: {str(error) or 'it is silent'}"
                )
            self._memory.trouble(f"undecided {key}", trouble)
        try:
            await self._save_pending()
        finally:
            self._private.clear()

    def now(self) -> float:
        """By the newest beat, which a majority dated, and not by this node's clock."""
        beat = self._reconciler.signed_catalog.beat
        return beat.says.dated / 1000 if beat else 0

    async def follow_repair(self) -> None:
        """A restore or a repair can lose holds. Returns once the catalog has them again."""
        if repaired_at(self._reconciler.signed_catalog.view()) != self._repaired:
            async with self._acting:
                await self._save_pending()

    async def _save_pending(self) -> None:
        if (repaired := repaired_at(self._reconciler.signed_catalog.view())) != self._repaired:
            self._pending.update(*self._records.values())
        if self._pending:
            await self._index.update()
            # What is in use is stopped first, and holds end last, so that nothing slips between.
            stages: list[list[tuple[bytes, Advise]]] = [[], [], [], []]
            listed, count, pace = set(), 0, TimeSlicer()
            for name in self._pending:
                for project, op, old in self._changes(name):
                    followed, ends = project in self._index.followed, not (op.versions or op.ranges)
                    stage = 3 if ends else 2 if old else 0 if followed else 1
                    stages[stage].append((project.prefix, op))
                    count += not ends
                    if followed and not ends:
                        listed.add(str(project))
                if pace.due():
                    await pace.rest()
            self._memory.ask_for_review(listed, count)
            for rows in stages:
                rows.sort(key=lambda row: row[0])  # neighbours share tree nodes and pages
                await self._save([op for _, op in rows])
            self._pending.clear()
        self._repaired = repaired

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
                ops.append(reduce(_joined, holds_of(leaf, name) if leaf else [], op))
        await self._save(ops)

    def _note(self, feed: str, advisories: Iterable[Advisory], whole: bool) -> None:
        records, now = self._records[feed], self.now()
        due = [name for (url, name), at in self._withdrawals.items() if url == feed and at <= now]
        for advisory in (*map(Advisory, due), *advisories):
            name, withdrawn = advisory.id, 0 < advisory.withdrawn <= now
            records[name] = Advisory(name) if withdrawn else advisory
            self._pending.add(name)
            self._withdrawals.pop((feed, name), None)
            if withdrawn:
                continue
            if advisory.withdrawn:
                self._withdrawals[feed, name] = advisory.withdrawn
            if advisory.flaw:
                text = f"a part of the advisory {name} is not understood: {advisory.flaw}"
                self._memory.alert(f"flawed {name} {advisory.flaw}", text)
            if advisory.suspicion:
                text = f"{name} may describe malware, and holds nothing: {advisory.suspicion}"
                self._memory.alert(f"suspect {name}", text)
        if whole and feed in self._unheard:
            self._unheard.remove(feed)
            self._pending |= self._deferred
            self._deferred.clear()

    def _changes(self, name: str) -> Iterator[tuple[Target, Advise, list[Hold]]]:
        """The ops that one id needs, each with its project and the holds that it replaces."""
        records = [by_id[name] for by_id in self._records.values() if name in by_id]
        wanted = _wanted(records)
        unsure = any(it.partial for it in records) or any(
            name not in self._records[feed] and self._ids[feed].may_have(name)
            for feed in self._unheard
        )
        for project in self._index.advised.get(name, ()):
            wanted.setdefault(project, Advise(project.ecosystem, project.project, name))
        for project, op in wanted.items():
            leaf = self._reconciler.project(project)
            leaf = leaf or Project(project.ecosystem, project.project, upstream=True)
            if not leaf.upstream and (op.versions or op.ranges):
                text = f"{name} names {project}, which is published here and is left alone"
                self._memory.alert(f"{name} {project}", text)
            if self._reconciler.is_reserved(project):
                op = replace(op, reserved=True)
            old = holds_of(leaf, name)
            if leaf.source and not any(it.located for it in records):
                op = self._for_named_upstream(op, leaf, old)
            if old and unsure:
                if advised(leaf, op) != leaf:
                    self._deferred.add(name)
                if not (op.versions or op.ranges):
                    continue
                op = reduce(_joined, old, op)
            if _weight(op) > MAX_HOLD_BYTES or len(op.versions) + len(op.ranges) > MAX_ADVISED:
                text = f"{name} names too many versions of {project}, so all of them are held"
                self._memory.alert(f"huge {name} {project}", text)
                op = replace(op, versions=(), ranges=(EVERYTHING,))
            if advised(leaf, op) != leaf:
                yield project, op, old

    def _for_named_upstream(self, op: Advise, leaf: Project, old: list[Hold]) -> Advise:
        """A range without an end is how feeds name a stranger's namesake of a private project.

        An upstream can seem private by a fault, so that ends no hold.
        """
        closed, key = tuple(it for it in op.ranges if it.end), (leaf.ecosystem, leaf.source)
        held = any(it.whole or not all(span.end for span in it.ranges) for it in old)
        if closed == op.ranges or held or key in self._public:
            return op
        self._spared[key].add(op.id)
        if key not in self._private:
            self._undecided[key].add(op.id)
            return replace(op, ranges=closed)
        project = Target.of(leaf)
        text = (
            f"{op.id} names {project} with no last version. That project comes from the upstream"
            f" {leaf.source}, and may only share a public name: `keel hold` it if it is malware"
        )
        self._memory.alert(f"namesake {op.id} {project}", text)
        return replace(op, ranges=closed)

    async def _save(self, ops: Sequence[Advise]) -> None:
        self._rejected = 0
        await each(_batches(ops), self._send, 2 * LANES)
        await self._reconciler.signed_catalog.beat_at(self._saved)

    async def _send(self, ops: Sequence[Advise]) -> None:
        """A write that is rejected is halved, until the advisory at fault is alone."""
        try:
            index = await self._saver.save(ops)
        except Rejected as error:
            if len(ops) > 1:
                await self._send(ops[: len(ops) // 2])
                await self._send(ops[len(ops) // 2 :])
                return
            if (rejected := self._rejected + 1) > MAX_REJECTED:
                raise
            self._rejected, (op,) = rejected, ops
            text = f"the advisory {op.id} holds nothing of {op.project}: {error}"
            self._memory.alert(f"rejected {op.id} {op.project}", text)
        else:
            self._saved = max(self._saved, index)
            SENT.inc(len(ops))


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
            wanted[project] = _joined(op, wanted[project]) if project in wanted else op
    return wanted


def _joined(op: Advise, earlier: Advise | Hold) -> Advise:
    """An op that holds what an earlier one or a hold does as well, and keeps its reason."""
    ranges = earlier.ranges or (
        () if earlier.versions or type(earlier) is Advise else (EVERYTHING,)
    )
    return replace(
        op,
        reason=earlier.reason,
        versions=tuple(dict.fromkeys((*earlier.versions, *op.versions))),
        ranges=tuple(dict.fromkeys((*ranges, *op.ranges))),
    )


def _weight(op: Advise) -> int:
    return sum(map(len, op.versions)) + sum(len(it.start) + len(it.end) for it in op.ranges)


def _batches(ops: Iterable[Advise]) -> Iterator[list[Advise]]:
    batch, size = [], 0
    for op in ops:
        batch.append(op)
        if (size := size + _weight(op)) >= BATCH_BYTES or len(batch) == ENTRY_FILES:
            yield batch
            batch, size = [], 0
    if batch:
        yield batch
