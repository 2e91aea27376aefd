"""Freeing the bytes of deleted files: the leader says when, and every replica then erases them.

A publish may bring the same bytes back at any moment. So the leader frees nothing that a publish
under way has, and a replica gives a later publish no receipt until it has done its erasing.
"""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from itertools import islice

from keelmirror.authority.blobs.origin import OriginStore
from keelmirror.authority.replication.sequencer import Deposed, Sequencer, WriteJob
from keelmirror.authority.rules import deleting
from keelmirror.authority.rules.deleting import FREED_IN, UNFREED, Unfreed
from keelmirror.authority.rules.plan import DeltaPlan
from keelmirror.authority.rules.steps import Edit
from keelmirror.authority.serving.pruned_copies import are_upstream
from keelmirror.authority.serving.witnesses import Witnesses
from keelmirror.blobs.store import DiskTrouble
from keelmirror.catalog.comparing import left_out
from keelmirror.catalog.view import View
from keelmirror.ecosystems.linked import is_linked
from keelmirror.ecosystems.targets import Target
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.trust.clock import SYSTEM
from keelmirror.verify.leaves import AuditEvent, Entry, decode_leaves, setting_key
from keelmirror.verify.records import decode_delta
from keelmirror.wire.messages import encode
from keelmirror.wire.writes import ENTRY_FILES

LOOK_SECONDS = 1
SEARCH_AGES = 40  # all projects are looked at once in this many `max-age`, for what a merge brought
STEP = 500
PROJECTS_AT_ONCE = 4  # whose upstreams are being asked
PART_SECONDS = 0.05  # of planning in one version, which an urgent revocation may wait for


class Freer:
    """The leader's part."""

    def __init__(
        self,
        origin: OriginStore,
        sequencer: Callable[[], Sequencer | None],
        awaits_merge: Callable[[], bool],
    ) -> None:
        self._origin, self._sequencer, self._awaits_merge = origin, sequencer, awaits_merge
        self._catalog, self._caller = origin.signed_catalog, origin.signed_catalog.caller()
        self.witnesses = Witnesses(self._catalog, sequencer)
        self._known: object = None  # what the unfreed projects were last read after
        self._asking, self._turns = set[Target](), asyncio.Semaphore(PROJECTS_AT_ONCE)
        self._unanswered, self._absent = set[Target](), list[str]()
        self.freed_for = 0  # a version of the catalog by which nothing was due

    def warning(self) -> str:
        if not self._sequencer():
            return ""
        if self._absent:
            return (
                f"no deleted bytes are freed until {', '.join(self._absent)} is back, since that"
                " may know of an undo which the replicas have lost: start it, or remove it"
            )
        if names := sorted(map(str, self._unanswered)):
            return f"pruned copies are not freed until their upstream answers, as for {names[0]}"
        return ""

    async def run(self) -> None:
        self._known, self._asking = None, set()
        try:
            async with asyncio.TaskGroup() as self._tasks:
                await self._keep_looking()
        except ExceptionGroup as errors:
            raise errors.exceptions[0] from None

    async def _keep_looking(self) -> None:
        waiting: list[tuple[Target, Unfreed]] = []
        while True:
            await asyncio.sleep(LOOK_SECONDS)
            if not (sequencer := self._sequencer()) or self._awaits_merge():
                continue
            hour = time.monotonic() // (SEARCH_AGES * self._catalog.config.max_age)
            version, last, latest = self._look()
            if self._known != (
                state := (sequencer.term, hour, last, left_out(self._catalog.view()))
            ):
                self._known = state
                waiting = await asyncio.to_thread(self._read_unfreed) if last else []
            due = [it for it in waiting if it[1].since <= latest]
            self._unanswered &= {project for project, _ in due}
            # Once the keeping time has passed since this replica's start, it waits for no mirror.
            self._absent = self.witnesses.awaited(latest) if due else []
            if not due:
                self.freed_for = version
            elif not self._absent and (due := [it for it in due if it[0] not in self._asking]):
                self._known = None
                with suppress(Deposed):
                    await self._free(sequencer, due, latest)

    def _look(self) -> tuple[int, object, int]:
        """The catalog's version, its last deletion, and the time of the latest that is due.

        The keeping time starts again at a restore, which may have lost an undo.
        """
        view = self._catalog.view()
        latest = SYSTEM.wall() // 1000 - deleting.keeping_seconds(view)
        events = (it for _, key in islice(view.acts("repair"), 1) for it in view.at(key))
        is_early = any(isinstance(it, AuditEvent) and it.time > latest for it in events)
        return view.version, next(view.acts("delete"), None), -1 if is_early else latest

    def _read_unfreed(self) -> list[tuple[Target, Unfreed]]:
        with self._catalog.catalog.private_view() as view:
            return sorted(deleting.unfreed_projects(view), key=lambda it: it[1].since)

    async def _free(
        self, sequencer: Sequencer, due: list[tuple[Target, Unfreed]], latest: int
    ) -> None:
        steps, pace = list[Edit](), TimeSlicer()
        for project, noted in due:
            start, left = project.prefix, list[int]()  # the times of deletions that stay
            copies = dict[Entry, bytes]()
            while rows := list(islice(self._catalog.view().rows(project.prefix, start), STEP)):
                start = rows[-1][0] + b"\0"
                for key, it in ((key, it) for key, value in rows for it in decode_leaves(value)):
                    if type(it) is Entry and it.deletion and it.is_kept:
                        if it.deletion.time > latest:
                            left.append(it.deletion.time)
                        elif deleting.is_pruned_copy(it):
                            left.append(it.deletion.time)
                            copies[it] = key
                        else:
                            steps.append(Edit(partial(self._free_file, sequencer, key, it, left)))
                if len(steps) >= ENTRY_FILES:
                    await self._save(sequencer, steps)
                    steps = []
                if pace.due():
                    await pace.rest()
            steps.append(Edit(partial(_note_left, project, noted, left)))
            if copies:
                self._asking.add(project)
                self._tasks.create_task(self._free_copies(sequencer, project, copies))
        await self._save(sequencer, steps)

    async def _save(self, sequencer: Sequencer, steps: list[Edit]) -> None:
        for at in range(0, len(steps), ENTRY_FILES):
            await sequencer.submit(
                WriteJob(steps[at : at + ENTRY_FILES], part_seconds=PART_SECONDS)
            )
            is_large = len(steps) >= ENTRY_FILES  # and publishes wait for the erasing
            while is_large and self._origin.erased_until < sequencer.freed_in:
                await asyncio.sleep(LOOK_SECONDS / 20)

    async def _free_copies(
        self, sequencer: Sequencer, project: Target, copies: dict[Entry, bytes]
    ) -> None:
        """Those that upstream no longer has come back, and with an image all that is in it."""
        try:
            async with self._turns:
                has = await are_upstream(self._catalog, self._caller, [*copies])
            lacking = [it for it in has if not has[it]]
            steps = [Edit(partial(deleting.unprune, key=copies[it], like=it)) for it in lacking]
            if len(has) == len(copies) or not is_linked(project):
                freeing = partial(self._free_file, sequencer)
                steps += (Edit(partial(freeing, copies[it], it, [])) for it in has if has[it])
            with suppress(Deposed):
                await self._save(sequencer, steps)
            if len(has) == len(copies):
                self._unanswered.discard(project)
            else:
                self._unanswered.add(project)
                await asyncio.sleep(self._catalog.config.max_age)
        finally:
            self._asking.discard(project)

    def _free_file(
        self, sequencer: Sequencer, key: bytes, entry: Entry, left: list[int], plan: DeltaPlan
    ) -> None:
        plan.files += 1
        if not (sequencer.has_reservations() or self._origin.is_being_published(entry.digest)):
            deleting.free(plan, key, entry, plan.now)
            if plan.setting(*FREED_IN) == b"%d" % plan.version:
                sequencer.freed_in = plan.version
        if (now := plan.find(key, entry)) and now.deletion and now.is_kept:
            left.append(now.deletion.time)


def _note_left(project: Target, noted: Unfreed, left: list[int], plan: DeltaPlan) -> None:
    """Unless more has been deleted since the project was read."""
    if plan.setting(UNFREED, name := f"{project.ecosystem}/{project.project}") == encode(noted):
        plan.put_setting(UNFREED, name, encode(Unfreed(min(left), noted.version)) if left else b"")


def freed_in(view: View, version: int) -> list[Entry] | None:
    """The files that a version has freed. None if it is no longer kept."""
    if (delta := view.delta(version)) is None:
        return None
    changes = dict(decode_delta(delta))
    leaves = (it for value in changes.values() for it in decode_leaves(value))
    has_any = setting_key(*FREED_IN) in changes
    return [it for it in leaves if type(it) is Entry and it.is_freed] if has_any else []


class Eraser:
    """Every replica's part. What it misses, as after a restart, is left to the collector."""

    def __init__(
        self,
        origin: OriginStore,
        awaits_merge: Callable[[], bool],
        lost: Callable[[list[bytes]], None],
    ) -> None:
        self._origin, self._awaits_merge, self._lost = origin, awaits_merge, lost
        self._catalog = origin.signed_catalog

    async def run(self) -> None:
        origin, view = self._origin, self._catalog.view
        while True:
            await self._catalog.briefly(LOOK_SECONDS, version=origin.erased_until + 1)
            await asyncio.sleep(0)
            version, newest = origin.erased_until + 1, view().version
            is_due = int(view().setting(*FREED_IN) or 0) >= version and newest >= version
            found = await asyncio.to_thread(self._unnamed, version) if is_due else None
            if found and not self._awaits_merge():
                with suppress(DiskTrouble):
                    await origin.guarded.erase(found)
                # A replica that gave no receipt may have counted them as here meanwhile.
                self._lost(await asyncio.to_thread(self._named_again, found))
            origin.erased_until = max(origin.erased_until, newest) if found is None else version

    def _unnamed(self, version: int) -> list[bytes] | None:
        with self._catalog.catalog.private_view() as view:
            if (files := freed_in(view, version)) is None:
                return None
            return [it for it in {file.digest for file in files} if not view.blob(it)]

    def _named_again(self, digests: list[bytes]) -> list[bytes]:
        with self._catalog.catalog.private_view() as view:
            return [it for it in digests if view.blob(it)]
