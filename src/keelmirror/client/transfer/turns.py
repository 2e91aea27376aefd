"""Sharing a few connections, so that files arrive one after another.

If all travelled at once they would all end together, with nothing to unpack until then. And a
connection that has carried a batch is many times as fast as a new one, with its small window.
"""

import asyncio
import heapq
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager, contextmanager
from itertools import count

BATCH_SECONDS = 0.5  # after which it may be waiting for a miss, and is not worth waiting for


class ConnectionTurns:
    def __init__(self, connections: Callable[[], int]) -> None:
        self._connections, self._numbers, self._taken = connections, count(), 0
        self._batches: set[object] = set()
        self._waiting: list[tuple[int, int, asyncio.Future[None]]] = []

    @asynccontextmanager
    async def take(self, size: int) -> AsyncIterator[None]:
        """The largest file goes first, since the last to be unpacked decides the time."""
        turn = asyncio.get_running_loop().create_future()
        heapq.heappush(self._waiting, (-size, next(self._numbers), turn))
        self._admit()
        try:
            await turn
            yield
        finally:
            self._taken -= not turn.cancelled()
            self._admit()

    @contextmanager
    def batch(self) -> Iterator[None]:
        """It has a connection without waiting for one."""

        def end() -> None:
            self._batches.discard(end)
            self._admit()

        self._batches.add(end)
        timer = asyncio.get_running_loop().call_later(BATCH_SECONDS, end)
        try:
            yield
        finally:
            timer.cancel()
            end()

    def _admit(self) -> None:
        while self._waiting and self._taken + len(self._batches) < self._connections():
            if not (turn := heapq.heappop(self._waiting)[2]).cancelled():
                self._taken += 1
                turn.set_result(None)
