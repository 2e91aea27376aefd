"""A few requests at a time to each source of small blobs, with all that waits joined into the next.

One request that misses becomes one for each owner, and each of those does so again. With a
connection apiece, a fleet of empty mirrors would spend its time and memory on TLS.
"""

import asyncio
from collections import defaultdict, deque
from collections.abc import AsyncGenerator, Callable, Collection, Mapping
from contextlib import aclosing
from dataclasses import dataclass, field

from keelmirror.mirror.tasks import Tasks
from keelmirror.wire.messages import MAX_BATCH

LANES = 4

Contents = Mapping[bytes, bytes | None]  # by digest; a content only if the store does not have it


@dataclass(eq=False)
class _Order:
    digests: list[bytes]
    pending: Collection[bytes]
    deliver: Callable[[Contents], None]
    left: int = 0
    done: asyncio.Event = field(default_factory=asyncio.Event)


class RequestQueues:
    """`pull` asks the source, and raises ConnectionError if that is at fault."""

    def __init__(
        self,
        pull: Callable[[list[bytes]], AsyncGenerator[Contents]],
        tasks: Tasks,
        lanes: int = LANES,
    ) -> None:
        self._pull, self._tasks, self._lanes = pull, tasks, lanes
        self._queue: deque[_Order] = deque()
        self._busy = 0

    async def order(
        self, digests: list[bytes], pending: Collection[bytes], deliver: Callable[[Contents], None]
    ) -> None:
        """Ask for up to MAX_BATCH digests, or those that are still `pending` at their turn.

        Returns when they have been delivered, or the source has nothing more.
        """
        self._queue.append(order := _Order(digests, pending, deliver))
        if self._busy < self._lanes:
            self._busy += 1
            self._tasks.start(self._drive())
        await order.done.wait()

    async def _drive(self) -> None:
        try:
            while self._queue:
                orders = self._load()
                try:
                    await self._carry(orders)
                except ConnectionError:  # the others would only wait to fail in turn
                    orders += self._queue
                    self._queue.clear()
                finally:
                    for order in orders:
                        order.done.set()
        finally:
            self._busy -= 1

    def _load(self) -> list[_Order]:
        orders, room = [], MAX_BATCH
        while self._queue and len(self._queue[0].digests) <= room:
            order = self._queue.popleft()
            order.digests = [digest for digest in order.digests if digest in order.pending]
            order.left = len(order.digests)
            room -= order.left
            if order.left:
                orders.append(order)
            else:
                order.done.set()
        return orders

    async def _carry(self, orders: list[_Order]) -> None:
        askers: defaultdict[bytes, list[_Order]] = defaultdict(list)
        for order in orders:
            for digest in order.digests:
                askers[digest].append(order)
        if not askers:
            return
        async with aclosing(self._pull(list(askers))) as arrivals:
            async for arrived in arrivals:
                shares: defaultdict[_Order, dict[bytes, bytes | None]] = defaultdict(dict)
                for digest, content in arrived.items():
                    for order in askers[digest]:
                        shares[order][digest] = content
                for order, share in shares.items():
                    order.deliver(share)
                    order.left -= len(share)
                    if not order.left:
                        order.done.set()
