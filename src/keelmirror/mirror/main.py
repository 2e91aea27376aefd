"""A mirror's main process: the one that follows, erases and repairs, and is a worker too."""

import asyncio
import logging
import math
import secrets
import time
from contextlib import suppress
from functools import partial

import msgspec

from keelmirror.blobs.store import DiskTrouble
from keelmirror.catalog.failures import AuditIncomplete
from keelmirror.config import NodeConfig
from keelmirror.errors import Damaged
from keelmirror.mirror.access.gaps import GapRecorder
from keelmirror.mirror.access.log import FLUSH_SECONDS
from keelmirror.mirror.fill.dispatch import Dispatcher, fetch_all
from keelmirror.mirror.fill.distances import measure_distances
from keelmirror.mirror.fill.misses import Misses
from keelmirror.mirror.fill.popularity import Popularity
from keelmirror.mirror.fill.prefetch import Prefetcher
from keelmirror.mirror.fill.repair import repair
from keelmirror.mirror.marker import BeatMarker
from keelmirror.mirror.owners import Owners
from keelmirror.mirror.serve.front import Front
from keelmirror.mirror.serve.hints import HintResponder
from keelmirror.mirror.serve.tracker import Tracker
from keelmirror.mirror.sync.following import Follower, outlast_damage
from keelmirror.mirror.sync.signers import RegionSigners
from keelmirror.mirror.sync.stamping import Stamper
from keelmirror.mirror.tasks import Tasks
from keelmirror.mirror.worker import Workers, open_blobs
from keelmirror.mirror.worker_link import Methods, News
from keelmirror.node.chores import outlast_exhaustion
from keelmirror.node.signed_catalog import (
    AUDIT_FIRST_BYTES,
    CatalogWriter,
    catalog_folder,
    is_sound,
)
from keelmirror.node.stamps import StampCollector
from keelmirror.trust.clock import SYSTEM
from keelmirror.verify.beats import Beat, period
from keelmirror.verify.bounds import Bound
from keelmirror.verify.leaves import Blob
from keelmirror.verify.stamps import NONCE_BYTES
from keelmirror.wire.messages import Popular, Time
from keelmirror.wire.site import Announce, Introduction

log = logging.getLogger(__name__)

ASK_AGAIN_SECONDS = 0.1
CATCH_UP_SECONDS = 5
OUTAGE_SECONDS = 1  # without a majority at the start, before the marker has to do
RENEW_MS = 600_000
DATE_STEP_MS = 250  # a smaller correction reaches the workers with the next beat
SHRINK_SECONDS = 2
PREFETCH_SECONDS = 2  # between looks for new and popular blobs
CHECKPOINT_SECONDS = 60
AUDIT_SECONDS = 6 * 3600
AUDIT_GAP_SECONDS = 10
AUDIT_REST = 4  # times as long as the last audit took, since a client's word is enough to start one


async def main(config: NodeConfig) -> None:
    await outlast_damage(config, lambda catalog_writer: Mirror(catalog_writer).run())


class Mirror:
    def __init__(self, catalog_writer: CatalogWriter) -> None:
        config = catalog_writer.config
        self._catalog_writer, self._tasks, self._ranks = catalog_writer, Tasks(), Owners(config)
        self._ranks.follow(catalog_writer.view())
        self._caller = catalog_writer.caller(any_clock=True)
        self._guarded = open_blobs(catalog_writer)
        self._write_trouble = ""  # why the last write to the store failed
        misses = Misses(self._guarded, self._caller, self._ranks, self._tasks, self._note_write)
        dispatcher = Dispatcher(self._tasks)
        self._stamps = StampCollector(self._caller, catalog_writer.root, config.max_age)
        self._stamps.on_bound = self._on_bound
        self._doubt = asyncio.Event()

        self._popularity, self._tracker = Popularity(), Tracker()

        # With `audit` and `popular`, these make it the FillRequests of this process.
        self.note_demand = self._popularity.note_demand
        self.small = partial(dispatcher.small, misses)
        self.large = partial(dispatcher.large, misses)
        self._signers = RegionSigners(catalog_writer, self._stamps, self._tasks)
        stamper = Stamper(self._stamps, self._ranks, self._tasks)
        self._front = Front(self._guarded, self, self._ranks, self._caller)
        self._hints = HintResponder(
            catalog_writer, stamper.time, self._signers.in_reach, self._front.has_queue
        )
        self._front.server.hint = lambda: self._hints.give_hint() if self._front.serving else None
        methods: Methods = {
            "time": self.time,
            "audit": self.audit,
            "wrote": self._note_write,
            "popular": self.popular,
            "announce": lambda said: self.announce(msgspec.convert(said, Announce)),
            "note_demand": self.note_demand,
        }
        self._workers = Workers(self._guarded, dispatcher, methods, self._front, self._tasks)
        self._gaps = GapRecorder(config, catalog_writer.now)
        self._marker, self._told_feeder = BeatMarker(config), ""
        self._earlier_index = noted.beat.says.index if (noted := self._marker.read()) else 0

    def audit(self) -> None:
        self._doubt.set()

    def _note_write(self, trouble: str) -> None:
        if trouble and not self._write_trouble:
            log.error("passing blobs on without keeping them: %s", trouble)
        self._write_trouble = trouble

    async def time(self, nonce: bytes, relayed: bool, nearby: bool = False) -> Time | None:
        from_replicas = partial(self._hints.time, nonce, relayed)
        return await (self._signers.time(nonce, from_replicas) if nearby else from_replicas())

    async def popular(self, run: bytes, position: int) -> Popular:
        return self._popularity.after(run, position)

    async def announce(self, said: Announce) -> Introduction | None:
        beat = self._catalog_writer.beat
        return self._tracker.announce(said, beat.says.dated, time.monotonic()) if beat else None

    async def _prefetch(self) -> None:
        pause = min(PREFETCH_SECONDS, period(self._catalog_writer.config.max_age))
        caller, ranks = self._caller, self._ranks
        prefetcher = Prefetcher(self._guarded, caller, ranks, self, self._hints.is_busy)
        async with asyncio.TaskGroup() as group:
            group.create_task(self._popularity.follow(caller, ranks, pause, prefetcher.want))
            group.create_task(prefetcher.follow_catalog(pause))
            await prefetcher.run(pause)

    async def run(self) -> None:
        follower = Follower(
            self._catalog_writer,
            self._ranks,
            self._caller,
            self._on_beat,
            self.audit,
            self._tell_workers,
            self._on_reach,
        )
        try:
            async with (
                self._front.server.listening(shared=self._workers.count > 0),
                asyncio.TaskGroup() as group,
            ):
                for chore in (
                    follower.run,
                    self._front.run,
                    self._workers.run,
                    self._signers.run,
                    partial(measure_distances, self._ranks),
                    self._audits,
                    self._shrink,
                ):
                    group.create_task(outlast_exhaustion(chore))
                await self._catch_up()
                beat = await self._catalog_writer.beat_at()
                self._front.access_log.gaps = await asyncio.to_thread(self._gaps.start, beat)
                await self._front.installs.prepare()
                self._marker.write(self._catalog_writer.beat or beat, self._catalog_writer.bound)
                self._front.serving = True
                self._tell_workers()
                log.info("serving version %d", self._catalog_writer.view().version)
                for later in (
                    self._finish_catching_up,
                    self._hints.run,
                    self._renew_bound,
                    partial(self._hints.watch_load, self._pass_on_news),
                    self._guarded.enforce,
                    self._checkpoints,
                    self._front.installs.tend,
                    self._prefetch,
                    partial(self._guarded.scrub, self._refetch, self._hints.is_busy),
                    partial(repair, self._guarded, self._caller, self._ranks, self._hints.is_busy),
                ):
                    group.create_task(outlast_exhaustion(later))
        finally:
            if await self._front.flush():
                self._gaps.checkpoint(stopped=True)
            await self._tasks.close()
            await self._stamps.close()
            await self._caller.close()
            await self._catalog_writer.in_thread(self._guarded.close)

    async def _catch_up(self) -> None:
        """Reach every write saved so far. The disk may be a backup, and the clock wrong.

        If that takes long, more has been saved meanwhile, so it goes again. Under steady writes
        it stops once it no longer gains, provided that its beats are then well within their life.
        """
        max_age, last = self._catalog_writer.config.max_age, math.inf
        while True:
            asked = await self._reach_saved()
            took = time.monotonic() - asked
            if took < period(max_age) or last / 2 < took < max_age / 3:
                return
            last = took

    async def _reach_saved(self) -> float:
        """Returns the moment up to which it has every write.

        While no majority is in reach, it is enough to have all that this mirror had before.
        """
        catalog, index, began = self._catalog_writer, math.inf, time.monotonic()
        asked = began
        while not catalog.beat or catalog.beat.says.index < index:
            now = time.monotonic()
            if found := await self.time(nonce := secrets.token_bytes(NONCE_BYTES), False):
                said = self._stamps.read(nonce, found).index
                assert said is not None
                if said <= index:  # one may be too high
                    index, asked = said, now
                await catalog.briefly(CATCH_UP_SECONDS, index=int(index))
            elif (
                time.monotonic() - began > OUTAGE_SECONDS
                and not self._front.resumed
                and self._resume()
            ):
                log.warning("no majority of the replicas is in reach: going on from its last beat")
                return time.monotonic()
            else:
                await asyncio.sleep(ASK_AGAIN_SECONDS)
        return asked

    def _resume(self) -> bool:
        """Take up the beat in the marker, if the catalog has its version."""
        if not (noted := self._marker.read()):
            return False
        catalog, beat = self._catalog_writer, noted.beat
        record = catalog.view().record_of(beat.says.version)
        if not (record and record.hash == beat.says.record):
            return False
        if noted.bound:
            catalog.take_bound(noted.bound)
        if not catalog.beat or catalog.beat.says.index < beat.says.index:
            self._on_beat(beat)
        self._front.resumed = True
        return True

    async def _finish_catching_up(self) -> None:
        if self._front.resumed:
            await self._catch_up()
            self._front.resumed = False
            self._pass_on_news()

    def _on_beat(self, beat: Beat) -> None:
        known = self._catalog_writer.beat
        self._ranks.may_be_echo = beat.says.index <= self._earlier_index
        if self._front.serving and not (known and known.says.index >= beat.says.index):
            self._marker.write(beat, self._catalog_writer.bound)
        self._front.announce(beat)
        self._hints.note_beat()
        self._tell_workers()
        self._ranks.follow(self._catalog_writer.view())

    def _on_bound(self, bound: Bound) -> None:
        catalog = self._catalog_writer
        before = catalog.date() or 0
        catalog.take_bound(bound)
        if abs((catalog.date() or 0) - before) > DATE_STEP_MS:
            self._pass_on_news()

    async def _renew_bound(self) -> None:
        """For a mirror that has no signers, and whose clients send no nonces."""
        catalog = self._catalog_writer
        while True:
            await asyncio.sleep(period(catalog.config.max_age))
            age = SYSTEM.since_boot() - catalog.bound.sent if catalog.bound else 0
            if age > RENEW_MS or not catalog.date():
                await self.time(secrets.token_bytes(NONCE_BYTES), True)

    def _on_reach(self, relaying: bool, receiving: bool) -> None:
        told = self._front.relaying, self._front.receiving, self._told_feeder
        if (relaying, receiving, self._ranks.feeder) != told:
            self._front.relaying, self._front.receiving = relaying, receiving
            self._pass_on_news()

    def _tell_workers(self, trouble: str = "") -> None:
        front = self._front
        front.warnings = [warning for warning in (trouble, self._write_trouble) if warning]
        self._pass_on_news()

    def _pass_on_news(self) -> None:
        front = self._front
        beat, gaps = self._catalog_writer.beat, front.access_log.gaps
        hint, reach = self._hints.hint(), (front.relaying, front.receiving, front.resumed)
        feeder = self._told_feeder = self._ranks.feeder
        bound = self._catalog_writer.bound
        self._workers.tell(
            News(beat, front.serving, front.warnings, gaps, hint, *reach, feeder, bound)
        )

    def _refetch(self, digests: list[bytes]) -> None:
        view = self._catalog_writer.view()
        for digest in digests:
            if (size := self._guarded.size(view, digest)) is not None:
                self._tasks.start(fetch_all(self, [Blob(digest, size)]))

    async def _checkpoints(self) -> None:
        while True:
            for _ in range(round(CHECKPOINT_SECONDS / FLUSH_SECONDS)):
                await asyncio.sleep(FLUSH_SECONDS)
                gaps = await asyncio.to_thread(self._gaps.check, lambda: self._catalog_writer.beat)
                if gaps:
                    self._front.access_log.gaps = gaps
                    self._pass_on_news()
            await asyncio.to_thread(self._gaps.checkpoint)

    async def _shrink(self) -> None:
        """Whatever fills the disk, the cache gives way, so that the catalog has room."""
        while True:
            await asyncio.sleep(SHRINK_SECONDS)
            with suppress(DiskTrouble):
                await asyncio.to_thread(self._guarded.store.shrink)

    async def _audits(self) -> None:
        folder = catalog_folder(self._catalog_writer.config)
        if (folder / "current" / "data.mdb").stat().st_size > AUDIT_FIRST_BYTES:
            self.audit()  # it was too large to audit before the start
        while True:
            with suppress(TimeoutError):
                async with asyncio.timeout(AUDIT_SECONDS):
                    await self._doubt.wait()
            self._doubt.clear()
            generation, began = (folder / "current").resolve(), time.monotonic()
            try:
                sound = await is_sound(folder)
            except AuditIncomplete as error:
                log.error("%s", error)
                self.audit()
            else:
                if not sound and generation.exists():  # else a newer copy has replaced it
                    raise Damaged("the catalog failed its audit")
            await asyncio.sleep(max(AUDIT_GAP_SECONDS, (time.monotonic() - began) * AUDIT_REST))
