"""Collecting enough stamps of one nonce, from the replicas or from a region's signers."""

import asyncio
import time
from collections import Counter
from collections.abc import Callable, Iterable
from contextlib import suppress
from statistics import median_low

from keelmirror.errors import BadAnswer
from keelmirror.trust.clock import SYSTEM
from keelmirror.verify import beats, stamps
from keelmirror.verify.bounds import Bound, Moment
from keelmirror.verify.roots import Root
from keelmirror.verify.stamps import Reading, Stamp
from keelmirror.wire import messages
from keelmirror.wire.calls import NODE_FAILURES
from keelmirror.wire.http import Caller
from keelmirror.wire.messages import Time, TimeAsk

PATIENCE = 3  # while answers are prompt
MOST_PATIENCE = 15  # as long as a client waits for one mirror
# For further answers, when the first ones' clocks disagree: over any round trip, and yet soon
# enough for a node that has relayed the nonce.
STRAGGLER_SECONDS = PATIENCE / 2
OPEN_CALLS = 64  # to one node; a frozen one would collect thousands


class StampCollector:
    """Its deadlines grow with the time that answers take, so that slow nodes do not seem dead."""

    def __init__(self, caller: Caller, root: Callable[[], Root], max_age: float) -> None:
        self.on_bound: Callable[[Bound], None] = lambda bound: None
        self._took: dict[str, float] = {}  # the seconds of each node's last answer
        self._usual = 0.0  # their median
        self._caller, self._root, self._allowance = caller, root, beats.allowance_ms(max_age)
        self._open: Counter[str] = Counter()
        self._calls: set[asyncio.Task[Time | None]] = set()

    async def close(self) -> None:
        for call in self._calls:
            call.cancel()
        await asyncio.gather(*self._calls, return_exceptions=True)

    def read(
        self, nonce: bytes, said: Time, sent: Moment | None = None, *, nearby: bool = False
    ) -> Reading:
        """With the moment at which the nonce was `sent`, this calls `on_bound`."""
        root = self._root().follow(said.roots)
        reading = stamps.read(nonce, said.path, said.stamps, root, nearby=nearby)
        if sent:
            self.on_bound(Bound.of(reading, sent, Moment.on(SYSTEM)))
        return reading

    def stretched(self, seconds: float) -> float:
        """A deadline, or a later one while most nodes that answer do so slowly."""
        return min(max(seconds, 4 * self._usual), MOST_PATIENCE)

    async def call(self, url: str, path: str, nonce: bytes) -> Time | None:
        """One node's answer, unchecked."""
        if self._open[url] >= OPEN_CALLS:
            return None
        # One call at a time waits in full, to find out whether the node is only slow.
        is_stamp, began = path == messages.STAMP, time.monotonic()
        patience = MOST_PATIENCE if is_stamp and not self._open[url] else self.stretched(PATIENCE)
        self._open[url] += 1
        try:
            ask = TimeAsk(nonce, self._root().version, relayed=True)
            answer = await self._caller.call(url, path, ask, Time, patience=patience)
            if is_stamp:
                self._took[url] = time.monotonic() - began
            return answer
        except NODE_FAILURES as error:
            # A brief wait in vain does not undo what a full one has found.
            if patience == MOST_PATIENCE or not isinstance(error, TimeoutError):
                self._took.pop(url, None)
            return None
        finally:
            self._open[url] -= 1
            self._usual = median_low(self._took.values() or [0])

    async def collect(
        self, urls: Iterable[str], nonce: bytes, *, nearby: bool = False
    ) -> Time | None:
        """A checked answer of the replicas, or of signers `nearby`. None if too few answer."""
        # Late calls are left to finish, since cancelling one would close its connection.
        calls = [asyncio.create_task(self.call(url, messages.STAMP, nonce)) for url in urls]
        for task in calls:
            self._calls.add(task)
            task.add_done_callback(self._calls.discard)
        joined, best, sent = Time([], [], []), None, Moment.on(SYSTEM)
        with suppress(TimeoutError):
            async with asyncio.timeout(self.stretched(PATIENCE)) as deadline:
                for call in asyncio.as_completed(calls):
                    if (answer := await call) is None:
                        continue
                    with suppress(BadAnswer):
                        roots = max(joined.roots, answer.roots, key=len)
                        root = self._root().follow(roots)
                        keys = set().union(*root.signers) if nearby else root.key_ids
                        more = [each for each in answer.stamps[:1] if each.key in keys]
                        joined = Time([], (joined.stamps + more)[:16], roots)
                        if len(joined.stamps) < root.threshold:
                            continue
                        self.read(nonce, joined, sent, nearby=nearby)
                        best = joined
                        if self._agree(joined.stamps, root.threshold):
                            break
                        deadline.reschedule(asyncio.get_running_loop().time() + STRAGGLER_SECONDS)
        return best

    def _agree(self, found: list[Stamp], majority: int) -> bool:
        """Whether the earliest majority is close together, so that no fast clock sets the bound."""
        times = sorted(each.time for each in found)
        return times[majority - 1] - times[0] <= self._allowance
