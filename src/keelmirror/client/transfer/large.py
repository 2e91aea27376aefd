"""Downloading one large file, in chunks that can be passed on as soon as each is verified."""

import asyncio
import mmap
import os
import time
import weakref
from collections import deque
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Sequence
from contextlib import AbstractAsyncContextManager, ExitStack, nullcontext, suppress
from itertools import pairwise
from pathlib import Path
from typing import Any, Protocol
from urllib.parse import quote

from keelmirror.blobs.store import DiskTrouble, Spool
from keelmirror.client.freshness.link import Link
from keelmirror.client.selection.endpoints import Endpoint
from keelmirror.client.selection.jobs import Attempt, Job
from keelmirror.client.selection.patience import Patience
from keelmirror.client.transfer.cache import Cache, HeldFile, Progress
from keelmirror.client.transfer.sources import Sources
from keelmirror.client.transfer.turns import ConnectionTurns
from keelmirror.ecosystems.manifest import CHUNK
from keelmirror.errors import BadAnswer
from keelmirror.native import twinned
from keelmirror.verify import digests
from keelmirror.verify.leaves import Blob, Entry
from keelmirror.wire import messages
from keelmirror.wire.calls import NODE_FAILURES, HttpError, Response
from keelmirror.wire.frames import PROGRESS_BYTES, read_at_least
from keelmirror.wire.incidents import MACHINE_HEADER

LANES = 4  # connections for one file
WIDE_CHUNKS = 16  # a smaller file would have come before their windows had opened
WIDE_FILES = 2
SPAN_CHUNKS = 32  # in one request
BEHIND_CHUNKS = 4
BRISK = 1.0  # seconds for a chunk, beyond which more connections are no help
SLOW_SECONDS = 60.0
LANE_BYTES = 2 << 20  # of a file in memory, for each connection
MEMORY_LANES, MEMORY_CONNECTIONS = 8, 16  # for one such file, and for all
NEAR_FILES = 4  # so that one miss holds up no other file
MEMORY_FILE_BYTES = 64 << 20
MEMORY_BYTES = 128 << 20  # of all such files, until their receivers have let them go
MEMORY_SECONDS = 1.0  # for which a file waits for that, before it takes the way over the disk


class Lanes:
    """Which of a client's downloads may use several connections."""

    def __init__(self) -> None:
        self.files, self.slow_until = 0, 0.0

    def is_free(self) -> bool:
        return self.files < WIDE_FILES and time.monotonic() >= self.slow_until


class _FileJob(Job):
    is_large, resumes = True, False

    def __init__(
        self,
        link: Link,
        sources: Sources,
        entry: Entry | Blob,
        report: Progress | None = None,
    ) -> None:
        self._link, self._sources, self._entry, self.report = link, sources, entry, report
        self._recheck = False
        self.step_bytes = entry.size

    def bytes_left(self) -> int:
        return self._entry.size - self.progress

    def _open(
        self, attempt: Attempt, start: int, stop: int, lane: bool
    ) -> AbstractAsyncContextManager[Response]:
        """A `lane` runs beside one for earlier bytes, so a mirror need not fetch ahead for it."""
        last = stop - 1 if stop < self._entry.size else ""
        headers = {"Range": f"bytes={start}-{last}"} if start or last else {}
        if attempt.place.ecosystem and type(self._entry) is Entry:
            return self._sources.open(attempt, self._entry, headers)
        headers[MACHINE_HEADER] = quote(self._link.machine)
        query = f"?version={self._link.known(0).version}" + "&recheck" * self._recheck
        path = messages.BLOB + self._entry.digest.hex() + query + "&lane" * lane
        return self._link.caller.open(
            attempt.place.url, path, patience=attempt.patience, headers=headers
        )

    def _reached(self, received: int) -> None:
        if received > self.progress:
            if self.report:
                self.report(0, received - self.progress)
            self.progress = received


def lanes_for(size: int) -> int:
    return min(MEMORY_LANES, -(-size // LANE_BYTES))


@twinned
def prefault(buffer: mmap.mmap) -> None:
    """Back it with pages while the window opens, which spares the event loop. Only the twin can."""


class MemoryDownload(_FileJob):
    """Needs no manifest and no disk, and hashes once. But it cannot resume, and cannot tell a
    revocation from a failure, so it gives up at the first and leaves the file to a Download.
    """

    content: memoryview | None = None
    failed = False
    turns: ConnectionTurns  # for all its connections but the first

    def done(self) -> bool:
        return self.failed or self.content is not None

    async def attempt(self, attempt: Attempt) -> None:
        size, received = self._entry.size, 0
        buffer = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE)
        with suppress(OSError):  # backing it in small pages costs more than filling it does
            buffer.madvise(mmap.MADV_HUGEPAGE)

        async def lane(at: int, stop: int) -> None:
            nonlocal received
            async with self._open(attempt, at, stop, at > 0) as response:
                if response.status != 206 and stop - at < size:
                    raise BadAnswer("it sends no ranges")
                if not at:
                    asyncio.get_running_loop().run_in_executor(None, prefault, buffer)
                attempt.others += filter(None, [attempt.stream])
                attempt.stream = response.content
                while at < stop:
                    parts = await read_at_least(
                        response.content, min(stop - at, PROGRESS_BYTES), attempt.patience
                    )
                    if not 0 < (length := sum(map(len, parts))) <= stop - at:
                        raise BadAnswer("a download has the wrong length")
                    for part in parts:
                        buffer[at : (at := at + len(part))] = part
                    self._reached(received := received + length)

        count = min(lanes_for(size), self._link.width(attempt.place))
        cuts = [size * number // count for number in range(count + 1)]
        spans = deque(pairwise(cuts))

        async def work(*, in_turn: bool) -> None:
            async with self.turns.take(size) if in_turn else nullcontext():
                waiting.discard(asyncio.current_task())
                while spans:
                    await lane(*spans.popleft())
                while waiting:
                    waiting.pop().cancel()

        lanes = [asyncio.create_task(work(in_turn=bool(it))) for it in range(count)]
        waiting: set[Any] = set(lanes)
        try:
            await asyncio.wait(lanes, return_when=asyncio.FIRST_EXCEPTION)
            for task in lanes:
                if task.done() and not task.cancelled():
                    task.result()
            await asyncio.to_thread(digests.check, view := memoryview(buffer), self._entry.digest)
            self.content = view
        except BadAnswer:
            self.failed = True
            raise
        except NODE_FAILURES:
            self.failed |= received > 0
            raise
        finally:
            for task in lanes:
                task.cancel()
            await asyncio.gather(*lanes, return_exceptions=True)


class Download(_FileJob):
    """With chunk hashes, attempts share one spool and carry on from each other. Without, each
    starts afresh, since nobody could tell whose bytes were wrong.
    """

    def __init__(
        self,
        link: Link,
        sources: Sources,
        cache: Cache,
        entry: Entry | Blob,
        chunks: Sequence[bytes],
        is_allowed: Callable[[Entry], Awaitable[bool]],
        lanes: Lanes,
    ) -> None:
        super().__init__(link, sources, entry)
        self.entry, self._cache, self._lanes = entry, cache, lanes
        self._early: set[int] = set()  # where verified chunks lie beyond the spool's end
        self._has_tried = False
        self._chunks, self._is_allowed = chunks, is_allowed
        if chunks:
            self.step_bytes, self.resumes = min(entry.size, LANES * CHUNK), True
        self._spools = ExitStack()
        self.spool = (
            self._spools.enter_context(cache.spool(entry.digest, entry.size)) if chunks else None
        )
        self.file: HeldFile | None = None  # once it is complete
        self.withdrawn = False
        self.grew = asyncio.Event()
        self.on_chunk: Callable[[int], None] = lambda number: None  # once it is in the spool

    def close(self) -> None:
        self.spool = None
        self._spools.close()
        self.grew.set()

    def done(self) -> bool:
        return bool(self.file) or self.withdrawn

    def ended_for_another_name(self, entry: Entry | Blob) -> bool:
        """It has the name of whoever asked first, and a hold may be of that name alone."""
        return self.withdrawn and not self.file and self.entry != entry

    def readable(self) -> int:
        """How much of the spool may be passed on. The last chunk waits for the whole digest."""
        last = (len(self._chunks) - 1) * CHUNK
        return min(self.spool.written, last) if self.spool else 0

    async def attempt(self, attempt: Attempt) -> None:
        entry = self._entry
        with ExitStack() as stack:
            spool = self.spool or stack.enter_context(self._cache.spool(entry.digest, entry.size))
            try:
                await self._receive(attempt, spool)
                self.finish(spool)
            except HttpError as error:
                if error.status == 410 and type(entry) is Entry:
                    self.withdrawn = not await self._is_allowed(entry)
                raise
            except BadAnswer:
                self._recheck = True
                raise

    def finish(self, spool: Spool) -> None:
        """Raises BadAnswer unless the whole file has its digest."""
        if not self.file:
            with suppress(DiskTrouble):  # it is verified, and only not cached
                spool.commit()
            self.file = HeldFile.of(os.dup(spool.fd))
            self._grown(spool.size)

    async def take_from(self, chunks: AsyncIterator[bytes]) -> None:
        """Before any attempt: the file's first chunks, or all. Raises BadAnswer for wrong ones."""
        entry = self._entry
        with ExitStack() as stack:
            spool = self.spool or stack.enter_context(self._cache.spool(entry.digest, entry.size))
            async for chunk in chunks:
                await self._take(spool, memoryview(chunk), spool.written)
                await asyncio.sleep(0)
            if spool.written == entry.size:
                self.finish(spool)

    async def take(self, chunk: bytes, number: int) -> None:
        """With chunk hashes, any chunk. Raises BadAnswer for a wrong one."""
        assert self.spool
        await self._take(self.spool, memoryview(chunk), number * CHUNK)

    async def receive(self, attempt: Attempt, start: int, stop: int) -> None:
        """With chunk hashes, some chunks from a mirror, while others bring the rest."""
        assert self.spool
        stop = min(stop, self._entry.size)
        await self._receive_span(attempt, self.spool, start, stop, self._link.timeout)

    async def finish_if_whole(self) -> None:
        assert self.spool
        await self._absorb(self.spool)
        if self.spool.written == self.spool.size:
            self.finish(self.spool)

    async def _receive(self, attempt: Attempt, spool: Spool) -> None:
        await self._absorb(spool)
        if spool is self.spool and not attempt.place.ecosystem and not self._has_tried:
            self._has_tried = True
            is_busy = attempt.place.is_busy(time.monotonic())
            is_wide = len(self._chunks) >= WIDE_CHUNKS and len(self._early) < SPAN_CHUNKS
            if is_wide and self._lanes.is_free() and not is_busy:
                await self._receive_wide(attempt, spool)
        while spool.written < self._entry.size:
            stop = min(self._early, default=self._entry.size)
            await self._receive_span(attempt, spool, spool.written, stop)
            await self._absorb(spool)

    async def _receive_wide(self, attempt: Attempt, spool: Spool) -> None:
        """Over several connections, for as long as each is fast. One would wait for its window."""
        size, step = self._entry.size, min(SPAN_CHUNKS, -(-len(self._chunks) // LANES)) * CHUNK
        starts = iter(range(spool.written, size, step))

        async def lane() -> None:
            for start in starts:
                await self._receive_span(attempt, spool, start, min(start + step, size), BRISK)

        lanes = [asyncio.create_task(lane()) for _ in range(LANES)]
        self._lanes.files += 1
        try:
            await asyncio.gather(*lanes)
        except TimeoutError:  # the link is the limit, and a reader wants the next chunk soonest
            self._lanes.slow_until = time.monotonic() + SLOW_SECONDS
        finally:
            self._lanes.files -= 1
            for task in lanes:
                task.cancel()
            await asyncio.gather(*lanes, return_exceptions=True)
        await self._absorb(spool)

    async def _receive_span(
        self, attempt: Attempt, spool: Spool, at: int, stop: int, each: float | None = None
    ) -> None:
        """Raises TimeoutError if a chunk takes more than `each` seconds."""
        loop = asyncio.get_running_loop()
        async with (
            asyncio.timeout(each) as limit,
            self._open(attempt, at, stop, bool(each)) as response,
        ):
            attempt.others += filter(None, [attempt.stream])
            takes_ranges = response.status == 206 or not at
            attempt.stream, at, rest = response.content, at if response.status == 206 else 0, b""
            while at < stop:
                length = min(CHUNK, stop - at)
                arrived = await read_at_least(
                    response.content, length - len(rest), attempt.patience
                )
                data = memoryview(b"".join([rest, *arrived]))
                chunk, rest = data[:length], bytes(data[length:])
                if len(chunk) < length:
                    raise BadAnswer("a download stops short")
                limit.reschedule(None)
                await self._take(spool, chunk, at)
                limit.reschedule(each and loop.time() + each)
                at += length
                if takes_ranges and spool.written - at > BEHIND_CHUNKS * CHUNK:
                    return  # another attempt has gone on meanwhile, so it asks again from there

    async def _take(self, spool: Spool, chunk: memoryview, at: int) -> None:
        due = self._chunks[at // CHUNK] if at >= spool.written and self._chunks else None
        # In a thread, since the loop has the hash of every whole file to make.
        if due and not await asyncio.to_thread(digests.matches, chunk, due):
            raise BadAnswer("a chunk does not match its hash")
        if at < spool.written or at in self._early:  # another attempt has got there
            return
        if at == spool.written:
            spool.write(chunk)
        else:
            spool.place(chunk, at)
            self._early.add(at)
        self.on_chunk(at // CHUNK)
        self._grown(min(spool.written + len(self._early) * CHUNK, spool.size))
        await self._absorb(spool)

    async def _absorb(self, spool: Spool) -> None:
        while (at := spool.written) in self._early:
            spool.absorb(min(CHUNK, spool.size - at))
            self._early.remove(at)
            self._grown(spool.written)
            await asyncio.sleep(0)

    def _grown(self, written: int) -> None:
        self._reached(written)
        self.grew.set()
        self.grew = asyncio.Event()


def read_chunk(fd: int, number: int, chunks: Sequence[bytes]) -> bytes | None:
    """A chunk of a file on disk, or None if it does not match its hash."""
    chunk = os.pread(fd, CHUNK, number * CHUNK)
    return chunk if not chunks or digests.matches(chunk, chunks[number]) else None


class SharedLargeFiles(Protocol):
    async def whole(self, wanted: Entry | Blob) -> memoryview | None: ...
    def sharing(self, job: Download) -> AbstractAsyncContextManager[None]: ...


class Site(Protocol):
    def shares(self, wanted: Entry | Blob) -> bool: ...
    async def download(self, job: Download) -> float: ...
    async def close(self) -> None: ...


class LargeFiles:
    """A client's downloads. Each runs once however many wait for it, and outlives them."""

    shared: SharedLargeFiles | None = None  # the host's cache
    site: Site | None = None

    def __init__(
        self,
        link: Link,
        sources: Sources,
        cache: Cache,
        places: Callable[[list[Entry | Blob]], list[Endpoint]],
        is_allowed: Callable[[Entry], Awaitable[bool]],
    ) -> None:
        self._is_allowed, self._lanes = is_allowed, Lanes()
        self._link, self._sources, self._cache, self._places = link, sources, cache, places
        self.turns = ConnectionTurns(self._connections)
        self._running: dict[bytes, tuple[Download, asyncio.Task[str]]] = {}
        self._in_memory: weakref.WeakKeyDictionary[object, int] = weakref.WeakKeyDictionary()

    async def close(self) -> None:
        tasks = [task for _, task in self._running.values()]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        if self.site:
            await self.site.close()

    def _connections(self) -> int:
        """From a mirror that is near, only a few files travel at once."""
        return min(max(self._link.width(self._places([])[0]), NEAR_FILES), MEMORY_CONNECTIONS)

    async def in_memory(
        self, entry: Entry | Blob, patience: Patience, report: Progress
    ) -> memoryview | None:
        """A verified file, unless it is too large for that or anything goes wrong."""
        if entry.size > MEMORY_FILE_BYTES:
            return None
        deadline = time.monotonic() + MEMORY_SECONDS
        while entry.size > MEMORY_BYTES - sum(self._in_memory.values()):
            if time.monotonic() > deadline:
                return None
            await asyncio.sleep(0.005)
        # What the host's cache lacks is left to a Download, which shares it.
        if shared := await self._shared_for(entry):
            if content := await shared.whole(entry):
                self._in_memory[content.obj] = entry.size
                report(0, entry.size)
            return content
        if self.site and self.site.shares(entry):
            return None
        job = MemoryDownload(self._link, self._sources, entry, report)
        job.turns = self.turns
        self._in_memory[job] = entry.size
        race = self._link.download(job, self._places([entry]), patience.timeout)
        if not await race.run(wasted=patience.wasted, call=patience):
            patience.give_up(race.trouble())
            patience.is_catching_up = race.is_catching_up()
        content, job.content = job.content, None
        del self._in_memory[job]
        if content is None:
            report(0, -job.progress)
        else:
            self._in_memory[content.obj], patience.wasted = entry.size, 0
        return content

    async def start(
        self, entry: Entry | Blob, chunks: Sequence[bytes], patience: Patience | None = None
    ) -> tuple[Download, asyncio.Task[str]]:
        """The download, and a task that ends with it and tells of any trouble."""
        if entry.digest not in self._running:
            await self._cache.make_room(entry.size)
        if entry.digest not in self._running:
            job = Download(
                self._link,
                self._sources,
                self._cache,
                entry,
                chunks,
                self._is_allowed,
                self._lanes,
            )
            run = self._run(entry, job, patience or Patience(self._link.timeout))
            self._running[entry.digest] = job, asyncio.create_task(run)
        return self._running[entry.digest]

    async def _shared_for(self, entry: Entry | Blob) -> SharedLargeFiles | None:
        return self.shared if self.shared and await self._link.rights.may_share(entry) else None

    async def _run(self, entry: Entry | Blob, job: Download, patience: Patience) -> str:
        try:
            shared = await self._shared_for(entry)
            async with shared.sharing(job) if shared else nullcontext():
                wasted = await self.site.download(job) if self.site else 0
                race = self._link.download(job, self._places([entry]), self._link.timeout)
                if not await race.run(wasted=max(patience.wasted, wasted), call=patience):
                    patience.is_catching_up = race.is_catching_up()
            return "" if job.file else race.trouble() or "no place has it"
        finally:
            del self._running[entry.digest]
            job.close()

    async def chunks(
        self, entry: Entry, hashes: Sequence[bytes], numbers: range, file: Path | None = None
    ) -> AsyncGenerator[bytes | str]:
        """Verified chunks, from the cache or as soon as each arrives; or what went wrong.

        Without `hashes`, the caller must have verified the `file` as a whole.
        """
        job: Download | None = None  # it keeps its file open, which the cache may evict at once
        if not file:
            with suppress(OSError):
                file = HeldFile.of(os.open(self._cache.store.own_file(entry.digest), os.O_RDONLY))

        async def get(number: int) -> bytes | str:
            nonlocal job, file
            for _ in range(3):
                if held := (job and job.file) or file:
                    with held.open("rb") as opened:
                        if chunk := read_chunk(opened.fileno(), number, hashes):
                            return chunk
                    if await self._cache.intact(entry.digest):  # which drops a damaged one
                        break
                while True:
                    file, (job, task) = None, await self.start(entry, hashes)
                    while job.spool and job.readable() <= number * CHUNK:
                        await job.grew.wait()
                    if job.spool:
                        break
                    await asyncio.shield(task)
                    if not job.ended_for_another_name(entry):
                        break
                if job.spool and (chunk := read_chunk(job.spool.fd, number, hashes)):
                    return chunk
                if trouble := await asyncio.shield(task):
                    return trouble
            return "its chunks do not match their hashes"

        for number in numbers:
            yield await get(number)
