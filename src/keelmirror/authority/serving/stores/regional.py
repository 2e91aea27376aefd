"""A publish's copy in a second region, where a majority of the replicas is all in one."""

import asyncio
import time
from collections.abc import Callable, Collection

from keelmirror.authority.blobs.origin import NoRoom, OriginStore
from keelmirror.authority.blobs.stores.store import AT_ONCE, ObjectStore
from keelmirror.node.lanes import each
from keelmirror.verify.leaves import Blob

GIVE_UP_SECONDS = 10  # without progress; a writer waits for 30
RETRY_SECONDS = 0.25


class RegionalCopy:
    def __init__(
        self, origin: OriginStore, blobs: list[Blob], advanced: Callable[[], None]
    ) -> None:
        self._origin, self._blobs, self._advanced = origin, blobs, advanced
        self._taken: dict[ObjectStore, set[Blob]] = {store: set() for store in origin.stores}

    def _regions(self, replicas: Collection[int]) -> set[str]:
        """A replica that names no region could be in any, and so could a bucket with aliases."""
        peers = self._origin.signed_catalog.config.authorities
        whole = (store for store, blobs in self._taken.items() if len(blobs) == len(self._blobs))
        stored = (store.config.region for store in whole if not store.aliases)
        return {*(peers[it].region for it in replicas), *stored} - {""}

    def is_apart(self, replicas: Collection[int]) -> bool:
        """Whether some copy would outlast any one region, given that these replicas have one."""
        return not (self._origin.stores and self._blobs) or len(self._regions(replicas)) > 1

    async def make(self, replicas: Collection[int]) -> bool:
        """Write to every other region's stores, until one is done. False if a blob has gone."""
        known = self._regions(replicas)
        stores = [store for store in self._origin.stores if store.config.region not in known]
        tasks = {asyncio.create_task(self._fill(store)) for store in stores}
        try:
            while not self.is_apart(replicas):
                if await self._origin.not_on_disk(self._blobs):
                    return False
                if not tasks:
                    why = (f"\n{warning}" for store in stores if (warning := store.warning()))
                    raise NoRoom(f"the bytes would not survive the loss of a region{''.join(why)}")
                _, tasks = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for task in tasks:  # the stores that are left out get theirs once it is saved
                task.cancel()
        return True

    async def _fill(self, store: ObjectStore) -> None:
        taken, moved = self._taken[store], time.monotonic()

        async def put(blob: Blob) -> None:
            nonlocal moved
            if store.down or blob.digest in store.erasing:  # the delete could come after the copy
                return
            if await self._origin.upload(blob, [store], self._advanced):
                taken.add(blob)
                moved = time.monotonic()

        while time.monotonic() < moved + GIVE_UP_SECONDS:
            await each([blob for blob in self._blobs if blob not in taken], put, AT_ONCE)
            if len(taken) == len(self._blobs) or await self._origin.not_on_disk(self._blobs):
                return
            await asyncio.sleep(RETRY_SECONDS)
