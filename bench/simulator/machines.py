"""A fresh machine's install: the product's `Selector`, with models of its sockets and its jobs."""

import asyncio
import math
import socket
import struct
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Mapping, Sequence
from contextvars import ContextVar
from functools import partial
from itertools import accumulate
from pathlib import Path
from typing import Any, cast

from bench.replay.network import round_trip
from bench.simulator.mirrors import Connection, Mirror, Shared, Stream
from keelmirror.client.selection.endpoints import Endpoint, in_order
from keelmirror.client.selection.hints import HintSocket
from keelmirror.client.selection.jobs import Attempt, Job
from keelmirror.client.selection.members import Members
from keelmirror.client.selection.patience import Patience
from keelmirror.client.selection.regions import Call
from keelmirror.client.selection.selector import Selector
from keelmirror.client.transfer.batch import run_each
from keelmirror.config import ClientConfig, Peer
from keelmirror.wire import hints
from keelmirror.wire.calls import Address, Body
from keelmirror.wire.frames import INLINE_LIMIT
from keelmirror.wire.pool import IS_LATE

TIMEOUT = 30
NEAR_SECONDS = 0.0003  # a round trip within a region
# The client's own CPU, which is fitted to `bench target calm`.
STARTING_SECONDS, ENDING_SECONDS, FILE_SECONDS = 0.015, 0.025, 35e-6
# As in client/transfer.
CONNECTIONS, BATCH, NEAR_FILES, LANE_BYTES, LANES, MEMORY_BYTES = 16, 2000, 4, 2 << 20, 8, 64 << 20
HEAD_BYTES, PROOF_BYTES, GUESSED_BYTES = 2000, 500, 2000

MACHINE: ContextVar["Machine"] = ContextVar("machine")


class _Socket:
    def __init__(self, seconds: float) -> None:
        self._seconds = seconds

    def getsockopt(self, level: int, option: int, size: int) -> bytes:
        """TCP_INFO, which ends with the round trip."""
        return struct.pack("I", int(self._seconds * 1e6)).rjust(size, b"\0")

    def close(self) -> None:
        pass


async def connect(peer: Peer, *_: object) -> _Socket:
    """A bare connection, for `regions.nearest`. A frozen mirror's kernel accepts it."""
    machine = MACHINE.get()
    mirror = machine.mirrors[peer.url]
    await asyncio.sleep(seconds := machine.round_trip(peer.url) + mirror.queue_seconds())
    if mirror.is_dead():
        raise ConnectionRefusedError
    return _Socket(seconds)


async def look_up(url: str) -> list[tuple[int, Address]]:
    return [(socket.AF_INET, (url, 0))]


class Datagrams(HintSocket):
    def __init__(self, machine: "Machine") -> None:
        super().__init__()
        self._machine, self._inbox = machine, deque[bytes]()

    def ask(self, places: Sequence[Endpoint]) -> None:
        for place in places:
            place.questioned = time.monotonic()
            self._send(place, [(socket.AF_INET, (place.url, 0))])

    def ask_over_tcp(self, place: Endpoint) -> None:
        """No datagram is lost, so this would tell nothing new."""
        place.streamed = time.monotonic()
        self._machine.counts["hints"] += 1

    def _socket(self, family: int) -> socket.socket:
        return cast(socket.socket, self)

    def sendto(self, question: bytes, address: tuple[str, int]) -> None:
        machine, later = self._machine, asyncio.get_running_loop().call_later
        mirror, way = machine.mirrors[address[0]], machine.round_trip(address[0]) / 2
        machine.counts["hints"] += 1

        def answer() -> None:
            if seconds := mirror.frozen_for():
                later(seconds, answer)
            elif not mirror.is_dead():
                later(way + mirror.queue_seconds(), arrive, hints.answer(question, mirror.hint()))

        def arrive(answered: bytes | None) -> None:
            assert answered
            self._inbox.append(answered)
            self._receive(cast(socket.socket, self))

        later(way + mirror.turn_seconds(), answer)

    def recv(self, size: int) -> bytes:
        if not self._inbox:
            raise BlockingIOError
        return self._inbox.popleft()


class Connections:
    """As `MirrorPool`: until a mirror has let one in, all requests wait for one dial."""

    def __init__(self, machine: "Machine") -> None:
        self._machine, self._distances = machine, dict[str, float]()
        self._idle = defaultdict[str, list[Connection]](list)
        self._dials = defaultdict[str, list[asyncio.Task[None]]](list)
        self._open, self._waiting = Counter[str](), Counter[str]()
        self._changed, self._spares = asyncio.Event(), dict[str, list[Call]]()

    def distance(self, url: str) -> float:
        return self._distances.get(url, 0)

    def adopt(self, url: str, sock: Any, spares: list[Call]) -> None:
        self._distances[url], self._spares[url] = self._machine.round_trip(url), spares
        self._dial(url, is_open=True)

    def connect_ahead(self, url: str, count: int) -> None:
        for dial in self._dials[url][self._waiting[url] :] if not count else ():
            dial.cancel()
        for _ in range(count - self._open[url] - len(self._dials[url])):
            self._dial(url)

    def distrust(self, url: str) -> None:
        self._open[url] -= len(self._idle.pop(url, ()))
        self._dial(url)

    def _dial(self, url: str, *, is_open: bool = False) -> None:
        machine, mirror = self._machine, self._machine.mirrors[url]

        async def dial() -> None:
            trip, queued = machine.round_trip(url), mirror.queue_seconds()
            spare = not is_open and self._spares.get(url) and await self._spares[url].pop()
            connection = await mirror.accept(trip, machine.downlink, is_open=is_open or bool(spare))
            self._distances[url] = trip + queued
            self._open[url] += 1
            self._idle[url].append(connection)

        def end(task: asyncio.Task[None]) -> None:
            self._dials[url].remove(task)
            _ = task.cancelled() or task.exception()
            self._wake()

        self._dials[url].append(task := asyncio.create_task(dial()))
        task.add_done_callback(end)

    def _wake(self) -> None:
        self._changed.set()
        self._changed.clear()

    async def take(self, url: str) -> Connection:
        self._waiting[url] += 1
        try:
            while not self._idle[url]:
                is_open = self._open[url] and not self._machine.selector.is_busy(url)
                if len(self._dials[url]) < (self._waiting[url] if is_open else 1):
                    self._dial(url)
                await self._changed.wait()
                if not self._dials[url] and self._machine.mirrors[url].is_dead():
                    raise ConnectionError("the connection was refused")
            return self._idle[url].pop()
        finally:
            self._waiting[url] -= 1
            if not (self._waiting[url] or self._open[url] or self._idle[url]):
                self.connect_ahead(url, 0)

    def release(self, url: str, connection: Connection | None) -> None:
        if connection:
            self._idle[url].append(connection)
        else:
            self._open[url] -= 1
        self._wake()

    def close(self) -> None:
        for dials in self._dials.values():
            for dial in dials:
                dial.cancel()


class Batch(Job):
    """On each connection a proof, and then the small files in order."""

    def __init__(
        self,
        machine: "Machine",
        sizes: Sequence[int],
        proved: Callable[[Sequence[int]], None],
        batches: int,
    ) -> None:
        self._machine, self._sizes, self._proved, self._batches = machine, sizes, proved, batches
        self._unproved = {*range(len(sizes))}
        self._lacking = {at for at, it in enumerate(sizes) if it <= INLINE_LIMIT}
        self._left = sum(sizes[at] for at in self._lacking)
        self._streams: list[tuple[Stream, deque[tuple[int, int]]]] = []  # and each file's end
        self._attempts, self._is_done = 0, False
        self.step_bytes = INLINE_LIMIT + 4096 * len(sizes)

    @property
    def progress(self) -> int:  # type: ignore[override]  # it is worked out when it is read
        for stream, ends in self._streams:
            arrived = stream.total_bytes
            while ends and ends[0][0] <= arrived:
                self._left -= self._sizes[at := ends.popleft()[1]] * (at in self._lacking)
                self._lacking.discard(at)
        return 2 * len(self._sizes) - len(self._unproved) - len(self._lacking)

    def done(self) -> bool:
        return self._is_done or (self._attempts > 1 and self.progress == 2 * len(self._sizes))

    def bytes_left(self) -> int:
        unknown = sum(self._sizes[at] for at in self._unproved & self._lacking)
        return (PROOF_BYTES + GUESSED_BYTES) * len(self._unproved) + self._left - unknown

    async def attempt(self, attempt: Attempt) -> None:
        _ = self.progress
        files = sorted(self._unproved | self._lacking, reverse=self._attempts % 2 == 1)
        most = min(CONNECTIONS, len(files) // 2)
        count = self._machine.selector.widen(attempt, most)
        count, self._attempts = max(1, count // self._batches), self._attempts + 1
        await run_each(range(count), lambda at: self._ask(attempt, files[at::count]), count)
        self._is_done = attempt.has_won = True

    async def _ask(self, attempt: Attempt, files: list[int]) -> None:
        proof = HEAD_BYTES + PROOF_BYTES * len(self._unproved.intersection(files))
        small = [at for at in files if at in self._lacking]
        ends = [*accumulate((self._sizes[at] for at in small), initial=proof)]
        self._streams.append((stream := Stream(), deque(zip(ends[1:], small, strict=True))))
        attempt.is_opening = True
        take_proof = partial(self._take_proof, attempt, files)
        await self._machine.request(
            attempt, stream, len(files), (proof, ends[-1] - proof), take_proof
        )

    def _take_proof(self, attempt: Attempt, files: list[int]) -> None:
        attempt.is_opening = False
        self._proved([self._sizes[at] for at in files if at in self._unproved])
        self._unproved.difference_update(files)


class LargeFile(Job):
    is_large = True

    def __init__(self, machine: "Machine", size: int) -> None:
        self._machine, self.step_bytes, self.resumes = machine, size, size > MEMORY_BYTES
        self._streams: list[tuple[list[Stream], int]] = []
        self._is_done = False

    @property
    def progress(self) -> int:  # type: ignore[override]  # it is worked out when it is read
        reached = (at + sum(it.total_bytes for it in lanes) for lanes, at in self._streams)
        return max(reached, default=0)

    def done(self) -> bool:
        return self._is_done

    def bytes_left(self) -> int:
        return self.step_bytes - self.progress

    async def attempt(self, attempt: Attempt) -> None:
        start = self.progress * self.resumes
        size, machine = self.step_bytes - start, self._machine
        count = min(LANES, math.ceil(size / LANE_BYTES), machine.selector.width(attempt.place)) or 1
        self._streams.append((streams := [Stream() for _ in range(count)], start))
        lanes = [machine.request(attempt, it, 0, [size // count]) for it in streams]
        await asyncio.gather(*lanes)
        self._is_done = attempt.has_won = True


class Machine:
    def __init__(
        self,
        name: str,
        region: int,
        config: ClientConfig,
        mirrors: Mapping[str, Mirror],
        bytes_per_s: float,
        counts: Counter[str],
    ) -> None:
        self._region, self.mirrors, self.counts = region, mirrors, counts
        self.downlink, self._pool = Shared(bytes_per_s), Connections(self)
        members = Members(config, Path(), name)
        self.selector = Selector(members, self._pool, Datagrams(self), asyncio.Task.cancel)

    def round_trip(self, url: str) -> float:
        return round_trip(self._region, self.mirrors[url].region) or NEAR_SECONDS

    async def request(
        self,
        attempt: Attempt,
        stream: Stream,
        files: int,
        sizes: Sequence[int],
        on_first: Callable[[], None] | None = None,
    ) -> None:
        """An answer in some parts, of which the caller hears of the first."""
        url, loop, kept = attempt.place.url, asyncio.get_running_loop(), None
        mirror = self.mirrors[url]
        watch: asyncio.TimerHandle
        async with asyncio.timeout(attempt.patience) as limit:

            def renew(before: int) -> None:
                nonlocal watch
                if stream.total_bytes > before and not limit.expired():
                    limit.reschedule(loop.time() + attempt.patience)
                watch = loop.call_later(1, renew, stream.total_bytes)

            connection = await self._pool.take(url)
            watch, way = loop.call_later(1, renew, 0), connection.round_trip / 2
            mirror.downloads += (counts := not IS_LATE.get())
            try:
                try:
                    await asyncio.sleep(way)
                    await mirror.prepare(connection, files)
                    loop.call_later(way, partial(self._begin, attempt, stream, mirror.hint()))
                    for size in sizes:
                        await mirror.send(connection, stream, size)
                        if on_first:
                            loop.call_later(way, on_first)
                        on_first = None
                finally:
                    mirror.downloads -= counts
                await asyncio.sleep(way + 1e-9)
                kept = connection
            finally:
                watch.cancel()
                self._pool.release(url, kept)
        self.counts["bytes from afar"] += sum(sizes) * (mirror.region != self._region)

    def _begin(self, attempt: Attempt, stream: Stream, hint: hints.Hint) -> None:
        attempt.others += filter(None, [attempt.stream])
        attempt.stream = cast(Body, stream)
        attempt.place.hint, attempt.place.hinted = hint, time.monotonic()

    async def install(self, sizes: Sequence[int]) -> bool:
        """Whether it got these files."""
        MACHINE.set(self)
        selector, call, turns = self.selector, Patience(TIMEOUT), asyncio.Semaphore(NEAR_FILES)
        results: list[bool] = []

        async def get(job: Job) -> None:
            race = selector.download(job, in_order(selector.mirrors), TIMEOUT)
            results.append(await race.run(call=call))

        async def get_large(size: int) -> None:
            if selector.width(in_order(selector.mirrors)[0]) > 1:
                return await get(LargeFile(self, size))
            async with turns:
                return await get(LargeFile(self, size))

        def go_ahead(part: Sequence[int]) -> None:
            for size in sorted((it for it in part if it > INLINE_LIMIT), reverse=True):
                group.create_task(get_large(size))

        await asyncio.sleep(STARTING_SECONDS)
        await selector.locate(CONNECTIONS if sizes else 1)
        count = max(1, math.ceil(len(sizes) / BATCH))
        async with asyncio.TaskGroup() as group:
            for part in (sizes[at::count] for at in range(count)):
                group.create_task(get(Batch(self, part, go_ahead, count)))
        self._pool.close()
        await asyncio.sleep(ENDING_SECONDS + FILE_SECONDS * len(sizes))
        self.counts["bytes wanted"] += sum(sizes) + HEAD_BYTES + PROOF_BYTES * len(sizes)
        return all(results)
