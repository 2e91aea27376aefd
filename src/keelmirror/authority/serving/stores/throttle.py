"""Keeping background requests to the stores from crowding out revocations on the event loop."""

import asyncio
import time

from keelmirror.node.signed_catalog import SignedCatalog

QUIET_SECONDS = 2
GAP_SECONDS = 0.1


class Throttle:
    """While stops are being saved, it lets ten tasks begin a second."""

    def __init__(self, signed_catalog: SignedCatalog) -> None:
        self._view, self._lock = signed_catalog.view, asyncio.Lock()
        self._version, self._until = 0, 0.0

    async def wait(self) -> None:
        async with self._lock:
            record = self._view().record
            if record.doubts and record.version != self._version:
                self._version, self._until = record.version, time.monotonic() + QUIET_SECONDS
            await asyncio.sleep(GAP_SECONDS if time.monotonic() < self._until else 0)
