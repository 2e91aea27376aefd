"""Finding the nearest live mirror, once the usual one has fallen silent and no hint gets through.

Trying mirrors one at a time costs a wait for each, and a whole region can be silent. A fresh client
also cannot know which other region is close. A health check to several at once settles both, and
leaves a connection ready.
"""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

from keelmirror.client.selection.endpoints import Endpoint
from keelmirror.wire.calls import NODE_FAILURES
from keelmirror.wire.http import Caller

NEIGHBOURS = 2
FAR_REGIONS = 8
HEAD_START = 0.03  # seconds for the neighbours, so that one slow mirror is no load on all regions
PATIENCE = 2.0


class HealthProbes:
    def __init__(self, caller: Caller) -> None:
        self._caller = caller
        self._search: asyncio.Task[Endpoint | None] | None = None

    def send(self, places: Sequence[Endpoint]) -> asyncio.Task[Endpoint | None]:
        """Gives the first to answer among the next mirrors in line. Callers share one search."""
        if self._search is None or self._search.done():
            mirrors = [place for place in places if not place.ecosystem]
            self._search = asyncio.create_task(self._first(mirrors))
        return self._search

    async def close(self) -> None:
        if self._search:
            self._search.cancel()
            await asyncio.gather(self._search, return_exceptions=True)

    async def _first(self, places: Sequence[Endpoint]) -> Endpoint | None:
        near = places[:NEIGHBOURS]
        regions = {place.region for place in near}
        far = {p.region: p for p in reversed(places) if p.region not in regions}.values()
        asks = [asyncio.create_task(self._ask(place, 0)) for place in near]
        asks += [asyncio.create_task(self._ask(p, HEAD_START)) for p in [*far][:FAR_REGIONS]]
        try:
            for ask in asyncio.as_completed(asks):
                if place := await ask:
                    return place
            return None
        finally:
            for task in asks:
                task.cancel()
            await asyncio.gather(*asks, return_exceptions=True)

    async def _ask(self, place: Endpoint, delay: float) -> Endpoint | None:
        await asyncio.sleep(delay)
        with suppress(*NODE_FAILURES):
            await self._caller.read(place.url, "/healthz", patience=PATIENCE, limit=100)
            return place
        return None
