"""Copying blobs into the stores, repairing them there, and freeing the replica's disk."""

import asyncio
import time
from collections.abc import Callable, Iterable
from contextlib import suppress

from keelmirror.authority.blobs.origin import LOOKUP, OriginStore
from keelmirror.authority.blobs.stores.contents import freed_at, is_offloadable, stored_as
from keelmirror.authority.blobs.stores.store import ObjectStore, in_two_regions
from keelmirror.authority.rules.lost_files import is_lost
from keelmirror.authority.serving.inventory import COLLECT_AGES, BlobInventory
from keelmirror.authority.serving.stores.throttle import Throttle
from keelmirror.blobs.store import DiskTrouble
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.verify.leaves import Blob

WORKERS = 8
ENOUGH_PENDING = 2000  # a scan or an audit waits above this
MOST_PENDING = 100_000  # any more are left to a scan
FIRST_DELAY = 0.5
RETURNED_AGES = 960  # a day, in `max-age`
LONGEST_AGES = 10  # between two attempts, in `max-age`


class Offloader:
    """The leader writes the copies, and so does any replica that has met a bad one.

    A replica gives up a file only once it has read a sound copy, and seen one in another region.
    """

    def __init__(
        self, origin: OriginStore, inventory: BlobInventory, leading: Callable[[], bool]
    ) -> None:
        self._origin, self._inventory, self._leading = origin, inventory, leading
        self._view, self._max_age = origin.signed_catalog.view, origin.signed_catalog.config.max_age
        self._queue = asyncio.Queue[bytes]()
        self._pending: dict[bytes, float] = {}  # each with the delay before its next attempt
        self._timers: dict[bytes, asyncio.TimerHandle] = {}
        self._added_again: set[bytes] = set()  # since an attempt began, which may not know why
        self._absent: set[bytes] = set()  # from a listing, so the next audit would find them again
        self._doubted: set[bytes] = set()  # by a read, so they are kept through an outage
        self._scanned: set[bytes] = (
            set()
        )  # no leader may have read their copies, as after a restore
        self._spare: list[bytes] = []
        self.throttle = Throttle(origin.signed_catalog)
        self.scan_due = asyncio.Event()
        self.scan_due.set()
        self._scanning = False

    def backlog(self) -> int:
        """Blobs that are known to need work, or 1 while it looks for more."""
        return len(self._pending) + len(self._spare) or self._scanning or self.scan_due.is_set()

    def is_restoring(self) -> bool:
        """Whether a store lacks a blob, other than those that a store's outage keeps from it."""
        return len(self._absent) > self.stranded()

    def stranded(self) -> int:
        """How many blobs a working store lacks, and could not be given while another is down."""
        outage = any(store.down for store in self._origin.stores)
        return len(self._timers.keys() & self._absent) if outage else 0

    def add(self, digests: Iterable[bytes]) -> None:
        for digest in digests:
            if timer := self._timers.pop(digest, None):
                timer.cancel()
            elif digest in self._pending:
                self._added_again.add(digest)
                continue
            elif len(self._pending) >= MOST_PENDING:
                self.scan_due.set()
                continue
            self._pending.setdefault(digest, FIRST_DELAY)
            self._queue.put_nowait(digest)

    def doubt(self, blob: Blob) -> None:
        if len(self._doubted) < MOST_PENDING:
            self._doubted.add(blob.digest)
            self.add([blob.digest])

    async def restore(self, blob: Blob) -> None:
        self._absent.add(blob.digest)
        await self._add_slowly(blob.digest)

    async def _add_slowly(self, digest: bytes) -> None:
        # Those that wait for a later attempt do not count, or lost ones would block all others.
        while len(self._pending) - len(self._timers) * self._leading() >= ENOUGH_PENDING:
            await asyncio.sleep(0.1)
        self.add([digest])

    async def keep_scanning(self) -> None:
        """For files on this disk that no new version has named: old ones, or after an outage."""
        origin = self._origin
        while True:
            with suppress(TimeoutError):
                async with asyncio.timeout(self._max_age * COLLECT_AGES):
                    await self.scan_due.wait()
            self.scan_due.clear()
            self._scanning, after, pace = True, b"", TimeSlicer()
            self.add(list(self._doubted))
            with suppress(DiskTrouble):
                while digests := await origin.in_thread(origin.store.digests, after):
                    for after in digests:
                        if is_offloadable(self._view(), after):
                            self._scanned.add(after)
                            await self._add_slowly(after)
                        if pace.due():
                            await pace.rest()
            self._scanning = False

    async def keep_freeing(self) -> None:
        origin = self._origin
        while True:
            await asyncio.sleep(FIRST_DELAY)
            with suppress(DiskTrouble):
                while spare := self._spare[:LOOKUP]:
                    await origin.guarded.erase(spare)
                    del self._spare[: len(spare)]

    async def work(self) -> None:
        """Run WORKERS of these."""
        while True:
            digest, done = await self._queue.get(), False
            self._added_again.discard(digest)
            try:
                with suppress(DiskTrouble):
                    done = await self._settle(digest)
            finally:
                if done and digest not in self._added_again:
                    del self._pending[digest]
                    self._absent.discard(digest)
                    self._scanned.discard(digest)
                else:
                    delay = self._pending[digest]
                    self._pending[digest] = min(2 * delay, LONGEST_AGES * self._max_age)
                    later = asyncio.get_running_loop().call_later(delay, self.add, [digest])
                    self._timers[digest] = later
            await asyncio.sleep(0)

    async def _settle(self, digest: bytes) -> bool:
        """False to try again. What only a store's outage prevents is found again after it."""
        origin, suspect = self._origin, digest in self._doubted or digest in self._absent
        if not (stored := stored_as(self._view(), digest)):
            self._doubted.discard(digest)
            return True
        blob = stored.blob
        if not suspect and await origin.not_on_disk([blob]):
            return True  # a version has only changed its entry
        if not ((writing := suspect or self._leading()) or stored.is_file):
            return True
        await self.throttle.wait()
        if is_lost(self._view(), digest) and await self._is_nowhere(blob):
            return True  # which `keel status` says already
        stores = [store for store in origin.stores if store.usable]
        if writing:
            holders = await self._repair(blob, stores)
            if len(holders) == len(origin.stores):
                self._doubted.discard(digest)
            done = all(store in holders or not store.usable for store in stores)
        elif not in_two_regions(stores):
            return True
        else:
            holders = await self._confirm(blob, stores)
            done = in_two_regions(holders)
        # A leader that was paused may still send the stores its delete of bytes that are back.
        is_settled = freed_at(self._view(), digest) + RETURNED_AGES * self._max_age < time.time()
        if stored.is_file and in_two_regions(holders) and is_settled:
            self._spare.append(digest)
        return done

    async def _is_nowhere(self, blob: Blob) -> bool:
        stores = self._origin.stores
        if not await self._origin.not_on_disk([blob]) or any([await it.has(blob) for it in stores]):
            return False
        return all(it.usable for it in stores)

    async def _confirm(self, blob: Blob, stores: list[ObjectStore]) -> list[ObjectStore]:
        holders = [store for store in stores if await store.has(blob)]
        to_read = holders if blob.digest in self._scanned else holders[:1]
        for store in to_read if in_two_regions(holders) else ():
            if not await store.is_sound(blob):
                self._doubted.add(blob.digest)
                return []
        return holders

    async def _repair(self, blob: Blob, stores: list[ObjectStore]) -> list[ObjectStore]:
        """Returns those that have a sound copy afterwards."""
        sound = await asyncio.gather(*(store.is_sound(blob) for store in stores))
        holders = [store for store, good in zip(stores, sound, strict=True) if good]
        if wanting := [store for store in stores if store not in holders]:
            await self._inventory.recall(blob)
            holders += await self._origin.upload(blob, wanting)
        return holders
