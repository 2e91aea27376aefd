"""A mirror as clients see it: cores and a link that its work shares, a queue, and faults.

Every file is in its cache, and its beat is always fresh. The costs are those of
journal/what-a-mirror-spends.md.
"""

import asyncio
import math
import time
from collections import Counter, deque
from collections.abc import Sequence
from dataclasses import dataclass
from heapq import heappop, heappush
from random import Random

from bench.replay.network import QUEUE_SECONDS
from bench.simulator.clock import START
from bench.workload import Fault, Link
from keelmirror.mirror.serve.hints import LOAD_SECONDS
from keelmirror.mirror.serve.load import SATURATED
from keelmirror.wire.hints import Hint

HANDSHAKE_SECONDS, REQUEST_SECONDS, FILE_SECONDS = 0.004, 0.001, 8e-6  # of a core
REVOCATION_SECONDS = 0.001
CORE_BYTES_PER_S = 850e6
HANDSHAKE_BYTES = 3000
FIRST_WINDOW, LARGEST_WINDOW = 14_600, 6 << 20
RECORD_BYTES = 16 << 10  # TLS passes on only whole records
BURST_BYTES = 64 << 10  # that each sender keeps in a link's queue
STEP_SECONDS = 0.004  # for which a sender keeps its share, at least
WORK_PER_CORE = 4  # beyond which new callers wait for their handshake


class Shared:
    """Its users get equal shares, each of at most `most`. A user keeps its share for one step."""

    def __init__(self, rate: float, most: float = math.inf) -> None:
        self.rate, self._most, self._ends = rate, most, list[float]()

    @property
    def users(self) -> int:
        now, ends = time.monotonic(), self._ends
        while ends and ends[0] <= now:
            heappop(ends)
        return len(ends)

    def share(self) -> float:
        return min(self._most, self.rate / (self.users + 1))

    def take(self, amount: float) -> float:
        """The seconds that it will take."""
        heappush(self._ends, time.monotonic() + (seconds := amount / self.share()))
        return seconds


@dataclass
class Connection:
    round_trip: float
    downlink: Shared  # the client's
    limit: Link | None
    window: float = FIRST_WINDOW
    carried: int = HANDSHAKE_BYTES


class Stream:
    """An answer's body, whose bytes arrive evenly during each step."""

    def __init__(self) -> None:
        self._steps: deque[tuple[float, float, int]] = deque()
        self._arrived = 0

    def expect(self, begins: float, ends: float, size: int) -> None:
        self._steps.append((begins, ends, size))

    @property
    def total_bytes(self) -> int:
        now, steps = time.monotonic(), self._steps
        while steps and steps[0][1] <= now:
            self._arrived += steps.popleft()[2]
        if not steps or steps[0][0] >= now:
            return self._arrived
        begins, ends, size = steps[0]
        part = int(size * (now - begins) / (ends - begins))
        return self._arrived + part - part % RECORD_BYTES


class Mirror:
    def __init__(
        self,
        region: int,
        cores: int,
        bytes_per_s: float,
        faults: Sequence[Fault],
        limits: Sequence[Link],
        counts: Counter[str],
        rng: Random,
    ) -> None:
        self.region, self._faults, self._limits = region, faults, limits
        self._counts, self._rng = counts, rng
        self._cores, self._link, self._full_rate = Shared(cores, 1), Shared(0), bytes_per_s
        self._door = asyncio.Lock()
        self._waiting = self.downloads = 0
        self._worked, self._metered, self._is_saturated = 0.0, START, False

    def _fault(self, kind: str) -> Fault | None:
        at = time.monotonic() - START
        return next((it for it in self._faults if it.kind == kind and it.at <= at < it.ends), None)

    def is_dead(self) -> bool:
        return bool(self._faults and self._fault("kill"))

    def frozen_for(self) -> float:
        fault = self._fault("pause") if self._faults else None
        return max(1e-6, fault.ends + START - time.monotonic()) if fault else 0

    async def _running(self) -> None:
        while seconds := self.frozen_for():
            await asyncio.sleep(seconds)
        if self.is_dead():
            raise ConnectionError("the connection was lost")

    def _limits_now(self) -> list[Link]:
        at = time.monotonic() - START
        return [it for it in self._limits if it.at <= at < it.at + it.seconds]

    def _uplink(self) -> Shared:
        rates = (it.bytes_per_s or 1 for it in self._limits_now() if not it.connections)
        self._link.rate = min(rates, default=self._full_rate)
        return self._link

    def queue_seconds(self) -> float:
        """For which its link delays a packet."""
        link = self._uplink()
        return min(QUEUE_SECONDS, link.users * BURST_BYTES / link.rate)

    def work(self, seconds: float) -> float:
        """Of a core. Says how long that takes."""
        self._worked += seconds
        return self._cores.take(seconds)

    def hint(self) -> Hint:
        if (passed := time.monotonic() - self._metered) >= LOAD_SECONDS:
            self._is_saturated = self._worked > SATURATED * passed * self._cores.rate
            self._worked, self._metered = 0, self._metered + passed
        return Hint(1, 1, True, True, self._is_saturated or self._waiting > 4, self.downloads)

    def turn_seconds(self) -> float:
        """Until its event loop looks at a datagram."""
        return self._rng.random() * STEP_SECONDS * self._cores.users / self._cores.rate

    async def accept(self, round_trip: float, downlink: Shared, *, is_open: bool) -> Connection:
        """TCP's handshake, unless that `is_open`, and TLS's."""
        if not is_open:
            await asyncio.sleep(round_trip + self.queue_seconds())
        if self.is_dead():
            raise ConnectionError("the connection was refused")
        limits = [it for it in self._limits_now() if self._rng.random() < it.connections]
        await asyncio.sleep(round_trip / 2)
        self._waiting += 1
        try:
            async with self._door:
                while (work := self._cores.users / self._cores.rate) >= WORK_PER_CORE:
                    await asyncio.sleep(STEP_SECONDS / 4 * work / self._cores.rate)
        finally:
            self._waiting -= 1
        await self._running()
        self._counts["handshakes"] += 1
        limit = limits[0] if limits else None
        rate = limit.bytes_per_s if limit and not limit.after_bytes else self._uplink().share()
        sending = self.queue_seconds() + HANDSHAKE_BYTES / rate
        await asyncio.sleep(self.work(HANDSHAKE_SECONDS) + sending + round_trip / 2)
        return Connection(round_trip, downlink, limit)

    async def prepare(self, connection: Connection, files: int) -> None:
        await self._running()
        self._counts["requests"] += 1
        await asyncio.sleep(self.work(REQUEST_SECONDS + FILE_SECONDS * files))

    async def send(self, connection: Connection, stream: Stream, size: int) -> None:
        """Until the last byte has left. The window doubles with each round trip."""
        began, trip, limit = time.monotonic(), connection.round_trip, connection.limit
        while size:
            await self._running()
            now, link, downlink = time.monotonic(), self._uplink(), connection.downlink
            rate = min(link.share(), downlink.share(), CORE_BYTES_PER_S * self._cores.share())
            most, is_limited = connection.window, False
            if limit and (is_limited := connection.carried >= limit.after_bytes):
                rate = min(rate, limit.bytes_per_s)
                await asyncio.sleep(0 if rate else 3600)
            elif limit:
                most = min(most, limit.after_bytes - connection.carried)
            step = max(STEP_SECONDS, trip, (now - began) / 4)
            part = int(min(size, most, max(RECORD_BYTES, rate * step)))
            takes = link.take(part), downlink.take(part), self.work(part / CORE_BYTES_PER_S)
            seconds = max(*takes, part / rate * is_limited)
            stream.expect(now + trip / 2, now + trip / 2 + seconds, part)
            size, connection.carried = size - part, connection.carried + part
            self._counts["bytes"] += part
            is_full = part >= connection.window
            connection.window = min(LARGEST_WINDOW, connection.window + part)
            await asyncio.sleep(max(seconds, trip * (is_full and size > 0)))
