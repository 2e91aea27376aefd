"""An upstream's own list of its projects, which shows whether a name is public without telling."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress

from keelmirror.ecosystems import ecosystem
from keelmirror.errors import KeelError
from keelmirror.intake.registry import Registry
from keelmirror.intake.work import Flights

KEPT_SECONDS = 60.0
SLOW_SECONDS = 5
NAMES_A_SECOND = 10_000  # so a short list is read again at once for a name that it lacked


class NameList:
    """`page` raises Trouble if the upstream is down."""

    def __init__(self, registry: Registry, page: Callable[[str], Awaitable[object]]) -> None:
        self._registry, self._page = registry, page
        self._names, self._until = frozenset[str](), -math.inf
        self._reading: Flights[None] = Flights(0)

    async def has(self, project: str) -> bool | None:
        """None if it has no such list. Raises Trouble if it is down."""
        age = time.monotonic() - self._until
        if age >= KEPT_SECONDS * (project in self._names):
            await self._reading.run(None, self._read)
        return project in self._names if self._names else None

    async def _read(self) -> None:
        began = time.monotonic()
        if (listed := await self._registry.names()) is None:
            await self._page(self._registry.protocol.WITNESS)
        is_costly = listed is None or time.monotonic() - began > SLOW_SECONDS
        self._names = await asyncio.to_thread(_normal, self._registry.ecosystem, listed or ())
        seconds = KEPT_SECONDS if is_costly else len(self._names) / NAMES_A_SECOND
        self._until = time.monotonic() + min(seconds, KEPT_SECONDS)


def _normal(kind: str, names: Iterable[str]) -> frozenset[str]:
    found = set()
    for name in names:
        with suppress(KeelError):
            found.add(ecosystem(kind).normalize(name))
    return frozenset(found)
