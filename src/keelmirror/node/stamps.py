"""Collecting enough stamps of one nonce, from the replicas or from a region's signers."""

import asyncio
from collections import Counter
from collections.abc import Callable, Iterable
from contextlib import suppress

from keelmirror.errors import BadAnswer
from keelmirror.verify import beats, stamps
from keelmirror.verify.roots import Root
from keelmirror.verify.stamps import Reading, Stamp
from keelmirror.wire import messages
from keelmirror.wire.calls import NODE_FAILURES
from keelmirror.wire.http import Caller
from keelmirror.wire.messages import Time, TimeAsk

PATIENCE = 3
# For further answers, when the first ones' clocks disagree: over any round trip, and yet soon
# enough for a node that has relayed the nonce.
STRAGGLER_SECONDS = PATIENCE / 2
OPEN_CALLS = 64  # to one node; a frozen one would collect thousands


class StampCollector:
    def __init__(self, caller: Caller, root: Callable[[], Root], max_age: float) -> None:
        self._caller, self._root, self._allowance = caller, root, beats.allowance_ms(max_age)
        self._open: Counter[str] = Counter()
        self._calls: set[asyncio.Task[Time | None]] = set()

    async def close(self) -> None:
        for call in self._calls:
            call.cancel()
        await asyncio.gather(*self._calls, return_exceptions=True)

    def read(self, nonce: bytes, time: Time, *, nearby: bool = False) -> Reading:
        root = self._root().follow(time.roots)
        return stamps.read(nonce, time.path, time.stamps, root, nearby=nearby)

    async def call(self, url: str, path: str, nonce: bytes) -> Time | None:
        """One node's answer, unchecked."""
        if self._open[url] >= OPEN_CALLS:
            return None
        self._open[url] += 1
        try:
            ask = TimeAsk(nonce, self._root().version, relayed=True)
            return await self._caller.call(url, path, ask, Time, patience=PATIENCE)
        except NODE_FAILURES:
            return None
        finally:
            self._open[url] -= 1

    async def collect(
        self, urls: Iterable[str], nonce: bytes, *, nearby: bool = False
    ) -> Time | None:
        """A checked answer of the replicas, or of signers `nearby`. None if too few answer."""
        # Late calls are left to finish, since cancelling one would close its connection.
        calls = [asyncio.create_task(self.call(url, messages.STAMP, nonce)) for url in urls]
        for task in calls:
            self._calls.add(task)
            task.add_done_callback(self._calls.discard)
        joined, best = Time([], [], []), None
        with suppress(TimeoutError):
            async with asyncio.timeout(None) as deadline:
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
                        self.read(nonce, joined, nearby=nearby)
                        best = joined
                        if self._agree(joined.stamps, root.threshold):
                            break
                        deadline.reschedule(asyncio.get_running_loop().time() + STRAGGLER_SECONDS)
        return best

    def _agree(self, found: list[Stamp], majority: int) -> bool:
        """Whether the earliest majority is close together, so that no fast clock sets the bound."""
        times = sorted(each.time for each in found)
        return times[majority - 1] - times[0] <= self._allowance
