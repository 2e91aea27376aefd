"""The leader's work on each store: erasing what has gone, and finding lost and bad copies."""

import asyncio
import time
from collections.abc import AsyncGenerator, Callable, Iterator
from contextlib import contextmanager
from datetime import datetime
from itertools import islice

from keelmirror.authority.blobs.stores.answers import StoreError
from keelmirror.authority.blobs.stores.bucket import PART_BYTES
from keelmirror.authority.blobs.stores.contents import freed_at, is_admitted, is_erasable
from keelmirror.authority.blobs.stores.store import ObjectStore
from keelmirror.authority.replication.epochs import owns_stores
from keelmirror.authority.rules.deleting import FREED_IN
from keelmirror.authority.serving.freeing import freed_in
from keelmirror.authority.serving.stores.offloading import Offloader
from keelmirror.catalog.tables import DIGEST_HINT
from keelmirror.node.lanes import each
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.verify.leaves import Blob, Entry

LOOK_SECONDS = 0.25
ERASERS = 4
STEP = 200
LONGEST_AGES = 240  # between audits, in `max-age`: six hours
SCRUB_AGES = 28_800  # every copy is read once in this many `max-age`: 30 days
ABANDONED_SECONDS = 86_400  # the age at which an upload in parts is given up
NOT_OWNED = (
    "this cluster was restored, and may be a trial. If the original is gone for good,"
    " run `keel admin take-over-stores`"
)
LAST = b"\xff" * 32


class StoreUpkeep:
    def __init__(
        self,
        store: ObjectStore,
        signed_catalog: SignedCatalog,
        offloader: Offloader,
        leading: Callable[[], bool],
        may_erase: Callable[[int], bool] = lambda freed: True,  # what was freed at that time
    ) -> None:
        self._may_erase = may_erase
        self._store, self._offloader, self._leading = store, offloader, leading
        self._view, self._max_age = signed_catalog.view, signed_catalog.config.max_age
        self._erased = self._view().version  # the audit finds what is older
        self._audit_at, self._scrubbed = 0.0, time.time()
        self._unaudited, self._erasing, self._uploads_due = True, False, False
        self._audited = b""  # the digest that the pass under way has reached
        self._pass_began, self._pass_is_whole = 0.0, False  # whole if it has met no outage
        self._counted, self.used = 0, -1  # its bytes: in that pass so far, and by the last
        store.on_doubt, store.on_recovery = offloader.doubt, self._catch_up

    def backlog(self) -> int:
        """Blobs to erase, or 1 until the audit that follows an election or an outage is over."""
        behind = self._leading() and (self._unaudited or self._erased < self._view().version)
        return len(self._store.revoked) + self._erasing or self._uploads_due or behind

    def is_filled(self) -> bool:
        """Whether it has every file that the replicas have given up, and another store can give."""
        audited = self._leading() and self._store.usable and not self._unaudited
        return audited and not self._offloader.is_restoring()

    def _catch_up(self) -> None:
        self._audit_at, self._unaudited, self._pass_is_whole = 0, True, False
        self._offloader.scan_due.set()

    async def keep_erasing(self) -> None:
        store = self._store
        while True:
            await asyncio.sleep(LOOK_SECONDS)
            if self._leading():
                await self._note_revoked()
            if not owns_stores(self._view()):
                self._withhold()
            elif store.unerased == NOT_OWNED:
                store.unerased = ""
            elif not store.down and (
                self._uploads_due or not all(map(self._is_claimed, store.revoked))
            ):
                await self._erase()
                if store.unerased:
                    await asyncio.sleep(self._max_age / 6)

    def _withhold(self) -> None:
        """Erase nothing, and warn if there is something to."""
        is_due = self._leading() and self._store.revoked
        self._uploads_due, self._store.unerased = False, NOT_OWNED if is_due else ""

    def _is_claimed(self, digest: bytes) -> bool:
        """A publish under way may name a revoked file's attachment again, and needs its copy.

        So may a publish that this catalog has lost.
        """
        view = self._view()
        is_unsure = view.is_freed(digest) and not self._may_erase(freed_at(view, digest))
        return (digest in self._store.claimed or is_unsure) and not view.tombstone(digest)

    async def _note_revoked(self) -> None:
        pace, version = TimeSlicer(), self._view().version
        for digest in list(self._view().tombstones(self._erased)):
            self._store.revoked.add(digest)
            for _, entry in self._view().entries_of(digest):
                self._store.revoked.update(blob.digest for blob in entry.attachments)
            if pace.due():
                await pace.rest()
        for each_version in range(self._erased + 1, int(self._view().setting(*FREED_IN) or 0) + 1):
            if (files := freed_in(self._view(), each_version)) is None:
                self._catch_up()
                break
            self._store.revoked.update(digest for it in files for digest in it.digests)
            await pace.rest()
        self._erased = version

    async def _erase(self) -> None:
        """An object that cannot be deleted, as under a retention lock, holds up nothing else."""
        store, bucket, failures = self._store, self._store.bucket, list[str]()

        @contextmanager
        def or_later(digests: list[bytes]) -> Iterator[None]:
            try:
                yield
            except StoreError as error:
                store.revoked.update(digests)
                failures.append(str(error))
                if not error.status:
                    store.failed(error)

        async def erase(digest: bytes) -> None:
            if not store.down and is_erasable(self._view(), digest):
                await self._offloader.throttle.wait()
            if store.down or self._is_claimed(digest):
                return
            store.revoked.discard(digest)  # first, since a late upload adds it again
            # Freed bytes can come back, which only the leader is sure to know.
            is_sure = self._leading() or self._view().blob(digest)
            if is_sure and is_erasable(self._view(), digest):
                store.erasing.add(digest)
                try:
                    with or_later([digest]):
                        await bucket.erase(digest, has_versions)
                        if self._may_have_parts(digest):
                            await bucket.abort_uploads(self._is_unwanted, digest)
                finally:
                    store.erasing.discard(digest)

        self._erasing, revoked = True, list(store.revoked)
        try:
            with or_later(revoked):
                has_versions = await bucket.has_versions()
                await each(revoked, erase, ERASERS)
                await bucket.abort_uploads(self._is_unwanted)
                self._uploads_due = False
        finally:
            self._erasing, store.unerased = False, min(failures, default="")

    def _may_have_parts(self, digest: bytes) -> bool:
        found = self._view().blob(digest)
        return not (found and 0 < found[1] <= PART_BYTES)

    def _is_unwanted(self, digest: bytes, begun: datetime | None) -> bool:
        old = begun is not None and begun.timestamp() < time.time() - ABANDONED_SECONDS
        return old or (is_erasable(self._view(), digest) and not self._is_claimed(digest))

    async def keep_auditing(self) -> None:
        """On taking the lead, after an outage, and otherwise for a hundredth of the time."""
        led = False
        while True:
            await asyncio.sleep(LOOK_SECONDS)
            if self._leading() != led and (led := not led):
                self._catch_up()
            if not led:
                self._store.unaudited, self.used = "", -1
            if led and self._store.usable and (began := time.monotonic()) >= self._audit_at:
                self._audit_at = float("inf")
                if not self._audited:
                    self._pass_began, self._pass_is_whole = time.time(), True
                try:
                    if await self.audit(self._scrubbed, self._pass_began):
                        self._scrubbed, self._unaudited = self._pass_began, not self._pass_is_whole
                        self._store.unaudited = ""
                    if self._unaudited:
                        self._audit_at = 0
                except StoreError as error:
                    self._store.unaudited = str(error)
                    self._store.failed(error, writing=True)
                finally:
                    ages = min(
                        max(100 * (time.monotonic() - began) / self._max_age, 1), LONGEST_AGES
                    )
                    self._audit_at = min(self._audit_at, time.monotonic() + ages * self._max_age)

    async def audit(self, since: float, now: float) -> bool:
        """Compare the listing with the catalog, and read the copies whose turn has come.

        A digest's turn goes by the clock, so that a new leader goes on where the last one was.
        False if it is broken off. The next call goes on from there, since a long listing of a
        store that fails now and then would never end otherwise.
        """
        store, cycle = self._store, self._max_age * SCRUB_AGES

        async def compare(sizes: dict[bytes, int | None], until: bytes) -> bool:
            async for blob in self._named(self._audited, until):
                if not (store.usable and self._leading()):
                    return False
                turn = int.from_bytes(blob.digest[:4]) / 2**32 * cycle
                due = (turn - since) % cycle < now - since
                if sizes.get(blob.digest) != blob.size:
                    await self._offloader.restore(blob)
                elif due and not await store.is_sound(blob):
                    self._offloader.doubt(blob)
            if going_on := store.usable and self._leading():
                self._audited = until
            return going_on

        async for sizes in store.bucket.listing(self._audited):
            store.revoked.update(it for it in sizes if is_erasable(self._view(), it))
            if not await compare(sizes, max([self._audited, *sizes])):
                return False
            self._counted += sum(filter(None, sizes.values()))
        if done := await compare({}, LAST):
            self._audited, self._uploads_due = b"", True
            self.used, self._counted = self._counted, 0
        return done

    async def _named(self, after: bytes, until: bytes) -> AsyncGenerator[Blob]:
        """The blobs to be stored, in a range of digests. No version is kept open for long."""
        start, pace, seen = after[:DIGEST_HINT], TimeSlicer(), set[Blob]()
        while rows := list(islice(self._view().by_digest(start), STEP)):
            for hint, key in rows:
                if hint > until:
                    return
                if all(not blob.digest.startswith(hint) for blob in seen):
                    seen = self._at(hint, key)
                    for blob in seen:
                        if after < blob.digest <= until:
                            yield blob
                if pace.due():
                    await pace.rest()
            start = b"".join(rows[-1]) + b"\0"

    def _at(self, hint: bytes, key: bytes) -> set[Blob]:
        entries = (it for it in self._view().at(key) if type(it) is Entry and is_admitted(it))
        blobs = (blob for entry in entries for blob in (entry.blob, *entry.attachments))
        return {blob for blob in blobs if blob.digest.startswith(hint)}
