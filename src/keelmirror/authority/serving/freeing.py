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
from keelmirror.blobs.store import DiskTrouble
from keelmirror.catalog.view import View
from keelmirror.ecosystems.targets import Target
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.trust.clock import SYSTEM
from keelmirror.verify.leaves import Entry, decode_leaves, setting_key
from keelmirror.verify.records import decode_delta
from keelmirror.wire.messages import encode
from keelmirror.wire.writes import ENTRY_FILES

LOOK_SECONDS = 1
SEARCH_AGES = 40  # all projects are looked at once in this many `max-age`, for what a merge brought
STEP = 500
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
        self._catalog = origin.signed_catalog

    async def run(self) -> None:
        waiting: list[tuple[Target, Unfreed]] = []
        known: object = None  # what they were read after
        while True:
            await asyncio.sleep(LOOK_SECONDS)
            if not (sequencer := self._sequencer()) or self._awaits_merge():
                continue
            hour = time.monotonic() // (SEARCH_AGES * self._catalog.config.max_age)
            if not (last := next(self._catalog.view().acts("delete"), None)):
                continue
            if known != (sequencer.term, hour, last):
                known = sequencer.term, hour, last
                waiting = await asyncio.to_thread(self._read_unfreed)
            latest = SYSTEM.wall() // 1000 - deleting.keeping_seconds(self._catalog.view())
            if waiting and waiting[0][1].since <= latest:
                known = None
                with suppress(Deposed):
                    await self._free(sequencer, waiting, latest)

    def _read_unfreed(self) -> list[tuple[Target, Unfreed]]:
        with self._catalog.catalog.private_view() as view:
            return sorted(deleting.unfreed_projects(view), key=lambda it: it[1].since)

    async def _free(
        self, sequencer: Sequencer, waiting: list[tuple[Target, Unfreed]], latest: int
    ) -> None:
        steps, pace = list[Edit](), TimeSlicer()
        for project, noted in waiting:
            if noted.since > latest:
                break
            start, left = project.prefix, list[int]()  # the times of deletions that stay
            while rows := list(islice(self._catalog.view().rows(project.prefix, start), STEP)):
                start = rows[-1][0] + b"\0"
                for key, it in ((key, it) for key, value in rows for it in decode_leaves(value)):
                    if type(it) is Entry and it.deletion and it.is_kept:
                        if it.deletion.time > latest:
                            left.append(it.deletion.time)
                        else:
                            steps.append(Edit(partial(self._free_file, sequencer, key, it, left)))
                if len(steps) >= ENTRY_FILES:
                    await sequencer.submit(WriteJob(steps, part_seconds=PART_SECONDS))
                    steps = []
                    while self._origin.erased_until < sequencer.freed_in:  # publishes wait for that
                        await asyncio.sleep(LOOK_SECONDS / 20)
                if pace.due():
                    await pace.rest()
            steps.append(Edit(partial(_note_left, project, noted, left)))
        await sequencer.submit(WriteJob(steps, part_seconds=PART_SECONDS))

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
