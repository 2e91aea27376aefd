"""Fetching the blobs that a mirror lacks: each once, however many wait for it."""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import AsyncGenerator, Awaitable, Callable, Hashable, Iterable, Sequence
from contextlib import aclosing, closing, suppress
from enum import IntEnum
from functools import partial
from typing import NamedTuple

from keelmirror.blobs.store import DiskTrouble, Spool
from keelmirror.errors import BadAnswer
from keelmirror.mirror.fill.hedging import HedgedDownload, SmallHedges
from keelmirror.mirror.fill.lanes import Contents, RequestQueues
from keelmirror.mirror.fill.peer_health import (
    QUIET_SECONDS,
    PeerHealth,
    WatchedAnswer,
)
from keelmirror.mirror.owners import Owners, Source
from keelmirror.mirror.tasks import Tasks
from keelmirror.node.guarded_blobs import GuardedBlobStore
from keelmirror.node.metrics import FETCHED, FETCHED_BYTES
from keelmirror.node.pulling import blobs_in, fill, read_large
from keelmirror.node.serving import Arrival
from keelmirror.verify.leaves import Blob
from keelmirror.wire import messages
from keelmirror.wire.calls import NODE_FAILURES, HttpError, describe
from keelmirror.wire.http import Caller
from keelmirror.wire.messages import MAX_BATCH, Pull
from keelmirror.wire.replies import AllArrived

log = logging.getLogger(__name__)

PATIENCE = 10
CROWDED_PATIENCE = 120  # on a full link, for a source that is busy with earlier requests
FILE_BYTES = 1000  # take about as long to arrive as a file takes to handle
FASTER = 4  # times, for a slow replica to be kept in place of a source that others share
WRITE_SECONDS = 0.1  # for which readers wait for the disk, before they are served without it
UNWRITTEN_BYTES = 64 << 20  # beyond which they wait all the same

# Blobs that have arrived, and how many have ended, well or not.
Inbox = asyncio.Queue[tuple[list[Arrival], int]]


def query_for(source: Source, version: int) -> str:
    return f"?version={version}" + "&direct" * source.direct


def _blame(neighbours: PeerHealth, url: str, error: BaseException) -> None:
    if not (isinstance(error, HttpError) and error.status in (404, 410, 502)):
        if url not in neighbours.suspects:
            log.warning("cannot get blobs from %s: %s", url, describe(error))
        neighbours.suspect(url)


class Misses:
    """One process's fetching. `on_write` is told why a write to the store failed, or nothing."""

    def __init__(
        self,
        guarded: GuardedBlobStore,
        caller: Caller,
        ranks: Owners,
        tasks: Tasks,
        on_write: Callable[[str], None],
    ) -> None:
        neighbours = PeerHealth(ranks, caller, tasks)
        self.small = SmallMisses(guarded, caller, neighbours, tasks, on_write).fetch
        self.large = LargeMisses(guarded, caller, neighbours, tasks).fetch


class SmallMisses:
    """Batched by source, and hedged."""

    def __init__(
        self,
        guarded: GuardedBlobStore,
        caller: Caller,
        neighbours: PeerHealth,
        tasks: Tasks,
        on_write: Callable[[str], None],
    ) -> None:
        self._guarded, self._caller, self._on_write = guarded, caller, on_write
        self._neighbours, self._tasks = neighbours, tasks
        # A direct request never joins one that may be waiting for the very peer that sent it.
        self._waiting: dict[bool, dict[bytes, list[Inbox]]] = {False: {}, True: {}}
        self._lanes: dict[tuple[Source, bool], RequestQueues] = {}
        self._trials: dict[Source, RequestQueues] = {}
        self._unwritten: dict[bytes, bytes] = {}  # passed on, and waiting for a slow disk
        self._unwritten_bytes = 0
        self._hedges = SmallHedges(neighbours, self._pull_hedge, self._sizes, tasks)

    async def fetch(self, digests: list[bytes], direct: bool) -> AsyncGenerator[list[Arrival]]:
        inbox: Inbox = asyncio.Queue()
        waiting, asked = self._waiting[direct], dict.fromkeys(digests)
        new = [digest for digest in asked if digest not in waiting]
        for digest in asked:
            waiting.setdefault(digest, []).append(inbox)
        if new:
            self._tasks.start(self._fly({digest: waiting[digest] for digest in new}, direct))
        remaining = len(asked)
        while remaining:
            arrived, ended = await inbox.get()
            remaining -= ended
            if arrived:
                yield arrived

    async def _fly(self, pending: dict[bytes, list[Inbox]], direct: bool) -> None:
        def end(digests: Iterable[bytes], contents: Contents) -> None:
            news = defaultdict(list)
            for digest in digests:
                if digest in pending:
                    del self._waiting[direct][digest]
                    for inbox in pending.pop(digest):
                        news[inbox].append(digest)
            for inbox, ended in news.items():
                inbox.put_nowait(([(d, contents[d]) for d in ended if d in contents], len(ended)))

        def try_rival(left: Callable[[], list[bytes]], rival: Source) -> asyncio.Task[None]:
            """From the other end, so that no byte is wasted."""
            trials = self._trials_of(rival)
            return self._tasks.start(trials.order(left()[::-1], pending, lambda got: end(got, got)))

        async def attempt(source: Source, digests: list[bytes], step: int) -> None:
            def left() -> list[bytes]:
                return [digest for digest in digests if digest in pending]

            lanes = self._lanes_to(source, first=not step)
            work = self._tasks.start(lanes.order(digests, pending, lambda got: end(got, got)))
            watching = self._hedges.watch(source.url, digests, pending, lambda got: end(got, got))
            hedging = self._tasks.start(watching)
            work.add_done_callback(lambda _: hedging.cancel())
            await self._stay_with(source.url, work, left, partial(try_rival, left), first=not step)
            # After a stall the next owner goes straight to a replica, or it would stall there too.
            await climb(left(), step + 1, stalled=not work.done())
            if left():
                await work

        async def climb(digests: list[bytes], step: int, stalled: bool = False) -> None:
            groups = defaultdict(list)
            for digest in digests:
                if step < len(routes[digest]):
                    groups[routes[digest][step]].append(digest)
            await asyncio.gather(
                *(
                    attempt(
                        Source(url, directly or stalled), group[first : first + MAX_BATCH], step
                    )
                    for (url, directly), group in groups.items()
                    for first in range(0, len(group), MAX_BATCH)
                )
            )

        try:
            # They may have arrived since the asker looked.
            stored = dict.fromkeys(self._guarded.store.just_stored(pending))
            end(stored, stored)
            end(pending.keys() & self._unwritten.keys(), self._unwritten)
            routes = {digest: self._neighbours.small_route(digest, direct) for digest in pending}
            await climb(list(pending), 0)
        finally:
            end(list(pending), {})

    async def _stay_with(
        self,
        url: str,
        work: asyncio.Task[None],
        left: Callable[[], list[bytes]],
        try_rival: Callable[[Source], asyncio.Task[None]],
        first: bool,
    ) -> None:
        """Until the work ends, or it is time to ask the next source as well.

        On a full link every source is silent for long, and each further one brings another copy.
        So while bytes come from others, a replica's pace has to tell whose fault a silence is.
        """
        health, tried = self._neighbours, False
        crowded = partial(health.may_be_crowded_out, url, time.monotonic())
        while True:
            received = (lambda: health.received[url]) if first and not tried else None
            trickles = await health.until_stalled(url, work, lambda: len(left()), received)
            if work.done() or not left():
                return
            if (trickles or (first and crowded())) and (rival := health.rival_of(url)):
                trial, tried = try_rival(rival), True
                while crowded() and not (trial.done() or work.done() or health.is_link_slow()):
                    await asyncio.wait([trial], timeout=QUIET_SECONDS)
            if not (trickles or (health.is_link_slow() and crowded())):
                return

    def _trials_of(self, rival: Source) -> RequestQueues:
        """One request at a time, since each takes a share of the link."""
        if rival not in self._trials:
            self._trials[rival] = RequestQueues(partial(self._try, rival), self._tasks, lanes=1)
        return self._trials[rival]

    async def _try(self, rival: Source, digests: list[bytes]) -> AsyncGenerator[Contents]:
        """Beside a source that is slow, and only for as long as this one is not."""
        slow = self._tasks.start(self._neighbours.rest_if_it_trickles(rival.url))
        try:
            async with aclosing(self._pull(rival, digests)) as arrivals:
                async for arrived in arrivals:
                    yield arrived
                    if slow.done():
                        raise ConnectionError  # which ends the orders that wait, too
        finally:
            slow.cancel()

    def _lanes_to(self, source: Source, first: bool) -> RequestQueues:
        """A second owner asks the first. In shared lanes, two could wait for each other."""
        if (source, first) not in self._lanes:
            self._lanes[source, first] = RequestQueues(partial(self._pull, source), self._tasks)
        return self._lanes[source, first]

    def _sizes(self, digests: list[bytes]) -> dict[bytes, int]:
        view = self._guarded.signed_catalog.view()
        return {digest: (self._guarded.size(view, digest) or 0) + FILE_BYTES for digest in digests}

    def _pull_hedge(self, url: str, digests: list[bytes]) -> AsyncGenerator[Contents]:
        """A mirror would go on fetching after the hedge was dropped. A replica may have to."""
        return self._pull(Source(url), digests, not self._neighbours.is_neighbour(url))

    async def _pull(
        self, source: Source, digests: list[bytes], climb: bool = True
    ) -> AsyncGenerator[Contents]:
        view = self._guarded.signed_catalog.view
        # Some may have been revoked while they waited for their turn.
        digests = [it for it in digests if self._guarded.size(view(), it) is not None]
        if not digests:
            return
        request = Pull(digests, climb=climb, version=view().version, direct=source.direct)
        direct, indirect = self._waiting[True], self._waiting[False]
        try:
            async with self._caller.open(
                source.url, messages.BLOB_BATCH, request, patience=PATIENCE
            ) as reply:
                self._neighbours.note_received(source.url, 0)
                answer = WatchedAnswer(self._neighbours, source.url, AllArrived(reply), PATIENCE)
                with closing(answer):
                    async for arrived in blobs_in(answer, request, CROWDED_PATIENCE):
                        answer.note_blobs(len(content) for _, content in arrived)
                        yield await self._store(
                            [a for a in arrived if a[0] in direct or a[0] in indirect]
                        )
        except NODE_FAILURES as error:
            _blame(self._neighbours, source.url, error)
            raise ConnectionError from None

    async def _store(self, arrived: list[tuple[bytes, memoryview]]) -> Contents:
        FETCHED.inc(len(arrived))
        FETCHED_BYTES.inc(size := sum(len(content) for _, content in arrived))
        writing = self._tasks.start(self._write(arrived))
        if not self._unwritten:
            await asyncio.wait([writing], timeout=WRITE_SECONDS)
        if writing.done() or self._unwritten_bytes + size > UNWRITTEN_BYTES:
            return await asyncio.shield(writing)
        contents = {digest: bytes(content) for digest, content in arrived}
        self._unwritten.update(contents)
        self._unwritten_bytes += size

        def forget(_: object) -> None:
            self._unwritten_bytes -= size
            for digest in contents:
                self._unwritten.pop(digest, None)

        writing.add_done_callback(forget)
        return contents

    async def _write(self, arrived: list[tuple[bytes, memoryview]]) -> Contents:
        try:
            await self._guarded.keep(arrived)
        except DiskTrouble as error:
            self._on_write(str(error))
            return {digest: bytes(content) for digest, content in arrived}
        self._on_write("")
        digests = {digest for digest, _ in arrived}
        unsure = digests.difference(self._guarded.store.just_stored(digests))
        gone = set(lacking(self._guarded, list(unsure)))  # a very small cache
        return {digest: bytes(content) if digest in gone else None for digest, content in arrived}


def lacking(guarded: GuardedBlobStore, digests: list[bytes]) -> list[bytes]:
    try:
        return guarded.store.missing(digests)
    except DiskTrouble:
        return digests


class Stage(IntEnum):
    GROWING = 0
    STORED = 1
    FAILED = 2
    NO_ROOM = 3  # each reader has to relay it for itself


class Growth(NamedTuple):
    """How far a large blob has come. The path is its spool's, and changes if that starts over."""

    stage: Stage
    path: str = ""
    readable: int = 0


class _Download:
    def __init__(self) -> None:
        self.growth = Growth(Stage.GROWING)
        self.changed = asyncio.Event()

    def report(self, growth: Growth) -> None:
        self.growth = growth
        self.changed.set()
        self.changed = asyncio.Event()


Report = Callable[[Growth], None]


class SharedDownloads:
    """Each runs once, however many follow it. A slow follower skips to its latest state."""

    def __init__(self, tasks: Tasks) -> None:
        self._tasks = tasks
        self._running: dict[Hashable, _Download] = {}

    async def follow(
        self, key: Hashable, run: Callable[[Report], Awaitable[Growth]]
    ) -> AsyncGenerator[Growth]:
        async def run_once(download: _Download) -> None:
            end = Growth(Stage.FAILED)
            try:
                end = await run(download.report)
            finally:
                del self._running[key]
                download.report(end)

        if (download := self._running.get(key)) is None:
            download = self._running[key] = _Download()
            self._tasks.start(run_once(download))
        while True:
            growth, changed = download.growth, download.changed
            yield growth
            if growth.stage is not Stage.GROWING:
                return
            await changed.wait()

    def relay(
        self, key: Hashable, fetch: Callable[[], AsyncGenerator[Growth]]
    ) -> AsyncGenerator[Growth]:
        """Follow one that runs elsewhere."""

        async def run(report: Report) -> Growth:
            async with aclosing(fetch()) as growths:
                async for growth in growths:
                    if growth.stage is not Stage.GROWING:
                        return growth
                    report(growth)
            return Growth(Stage.FAILED)

        return self.follow(key, run)


class LargeMisses:
    """Into a spool that readers follow, going on from another source if one stalls."""

    def __init__(
        self, guarded: GuardedBlobStore, caller: Caller, neighbours: PeerHealth, tasks: Tasks
    ) -> None:
        self._guarded, self._caller = guarded, caller
        self._neighbours, self._tasks = neighbours, tasks
        self._downloads = SharedDownloads(tasks)

    def fetch(self, digest: bytes, size: int, direct: bool) -> AsyncGenerator[Growth]:
        run = partial(self._fly, Blob(digest, size), direct)
        return self._downloads.follow((digest, direct), run)

    async def _fly(self, blob: Blob, direct: bool, report: Report) -> Growth:
        try:
            route = self._neighbours.large_route(blob, direct)
            owners = self._neighbours.awaited_owners(blob, direct)
            # In a hurry at first. A source that was only slow then gets its full time.
            plan = [(source, True) for source in route]
            while plan and lacking(self._guarded, [blob.digest]):
                with self._guarded.store.spool(blob.digest, blob.size) as spool:
                    if await self._try_plan(spool, plan, report, owners):
                        return Growth(Stage.STORED, str(spool.path), blob.size)
        except DiskTrouble as error:
            log.error("passing a blob on without keeping it: %s", error)
            return Growth(Stage.NO_ROOM)
        if lacking(self._guarded, [blob.digest]):
            return Growth(Stage.FAILED)
        return Growth(Stage.STORED, "", blob.size)

    async def _try_plan(
        self,
        spool: Spool,
        plan: list[tuple[Source, bool]],
        report: Report,
        owners: Sequence[str] = (),
    ) -> bool:
        """Take sources off the plan until the spool is full. Returns whether it was committed."""
        senders: list[Source] = []
        to_beat = 0.0  # the pace of a source that has been left for its rival

        def left() -> int:
            return spool.size - spool.written

        def written() -> int:
            return spool.written

        while spool.written < spool.size:
            if not plan or not self._wanted(spool):
                plan.clear()
                return False
            (source, hurry), before, began = plan.pop(0), spool.written, time.monotonic()
            work = asyncio.create_task(self._fill(spool, source, hurry, report, senders))
            patient = source.url in owners
            watch = partial(self._neighbours.until_stalled, source.url, work, left, patient=patient)
            earlier, to_beat, rival = to_beat, 0.0, None
            try:
                while hurry and (trickles := await watch(written)):
                    if earlier or (rival := self._neighbours.rival_of(source.url)):
                        break
                pace = (spool.written - before) / (time.monotonic() - began or 1)
                if not hurry or work.done():
                    await work
                elif rival:
                    plan[:0], to_beat = [(rival, True), (source, False)], pace
                elif trickles:
                    self._neighbours.rest()
                    plan.insert(0 if pace > FASTER * earlier else len(plan), (source, False))
                else:
                    plan.append((source, False))
            finally:
                work.cancel()
                await asyncio.wait([work])
            senders += [source] * (spool.written > before)
        try:
            FETCHED.inc(stored := await self._commit(spool, report))
            FETCHED_BYTES.inc(stored * spool.written)
            return stored
        except BadAnswer as error:
            for source in senders:
                _blame(self._neighbours, source.url, error)
                self._tasks.start(self._complain(source.url, spool.digest))
            # The first may have spoilt the work of an honest one, which gets another turn.
            plan += [(source, False) for source in senders[1:]]
            return False

    async def _commit(self, spool: Spool, report: Report) -> bool:
        """Its readers need the hash for their last byte, and not the disk."""
        spool.check()
        whole = Growth(Stage.GROWING, str(spool.path), spool.size)
        timer = asyncio.get_running_loop().call_later(WRITE_SECONDS, report, whole)
        try:
            return await self._guarded.commit(spool)
        finally:
            timer.cancel()

    async def _complain(self, url: str, digest: bytes) -> None:
        """Have the sender hash its copy."""
        path = f"{messages.BLOB}{digest.hex()}?recheck"
        with suppress(*NODE_FAILURES):
            async with self._caller.open(url, path, patience=PATIENCE, method="HEAD"):
                pass

    def _wanted(self, spool: Spool) -> bool:
        return self._guarded.size(self._guarded.signed_catalog.view(), spool.digest) is not None

    async def _fill(
        self, spool: Spool, source: Source, hurry: bool, report: Report, senders: list[Source]
    ) -> None:
        """A rival that adds any bytes is added to the `senders`."""

        def progress() -> None:
            # The last byte waits for the hash, so that no reader ever gets a whole wrong file.
            readable = min(spool.written, spool.size - 1)
            report(Growth(Stage.GROWING, str(spool.path), readable))

        def read(source: Source, patient: bool, start: int) -> AsyncGenerator[bytes]:
            query = query_for(source, self._guarded.signed_catalog.view().version)
            query += "&lane" * patient  # or one that is a little behind would fetch it twice
            blob = Blob(spool.digest, spool.size)
            return read_large(self._caller, source.url, blob, start, PATIENCE, query)

        health, url, hedged = self._neighbours, source.url, None
        from_source = partial(read, source, not hurry)
        if hurry and (rivals := health.rivals(url, spool.digest, large=True)):
            from_rival = partial(read, Source(rivals[0]), True)
            hedged = HedgedDownload(health, url, from_source, rivals[0], from_rival)
        rest = hedged.chunks(spool.written, spool.size) if hedged else from_source(spool.written)
        try:
            await fill(self._guarded, spool, rest, progress)
        except NODE_FAILURES as error:
            _blame(health, url, error)
        finally:
            if hedged and hedged.has_rivals_bytes:
                senders.append(Source(rivals[0]))
