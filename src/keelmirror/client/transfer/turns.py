"""Sharing a fixed number of connections, so that files arrive one after another.

If all travelled at once they would all end together, with nothing to unpack until then.
"""

import asyncio
import heapq
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from itertools import count


class ConnectionTurns:
    def __init__(self, connections: int) -> None:
        self._free, self._numbers = connections, count()
        self._waiting: list[tuple[int, int, int, asyncio.Future[None]]] = []

    @asynccontextmanager
    async def take(self, connections: int, size: int) -> AsyncIterator[None]:
        """The largest file goes first, since the last to be unpacked decides the time."""
        turn = asyncio.get_running_loop().create_future()
        heapq.heappush(self._waiting, (-size, next(self._numbers), connections, turn))
        self._admit()
        try:
            await turn
            yield
        finally:
            self._free += 0 if turn.cancelled() else connections
            self._admit()

    def _admit(self) -> None:
        while self._waiting and self._free > 0:
            _, _, connections, turn = heapq.heappop(self._waiting)
            if not turn.cancelled():
                self._free -= connections
                turn.set_result(None)
