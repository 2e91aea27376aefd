"""A blob store under a catalog: revoked bytes do not get in, stay in or go on leaving."""

import asyncio
import logging
import os
import time
from collections.abc import Callable, Collection, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import lru_cache
from itertools import islice, takewhile
from typing import TypeVar

from keelmirror.blobs.store import BlobStore, DiskTrouble, Spool
from keelmirror.catalog.view import View
from keelmirror.ecosystems import ECOSYSTEMS
from keelmirror.ecosystems.linked import is_linked
from keelmirror.node import blob_integrity
from keelmirror.node.disk_work import DiskWork
from keelmirror.node.send_queue import SendQueue
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.verify.leaves import RELEASE_BYTES, Release, State, own_key
from keelmirror.verify.lost import LOST_SETTINGS
from keelmirror.verify.records import DOUBT_BYTES, Record

log = logging.getLogger(__name__)
T = TypeVar("T")

ERASE_BATCH = 5000
FLOOD = 1000  # tombstones in one step
RECHECK_SECONDS = 10  # a blob is hashed on request at most this often
SCRUB_STEP_SECONDS, BUSY_SCRUB_SECONDS = 1, 9  # and so much later while the node is busy
CACHED_SIZES = 100_000
CACHED_DOUBTS = 64  # versions
_UNCACHED = State.REVOKED, State.DELETED


@dataclass
class _Transfer:
    """The blobs that have been written to a connection since its queue was last empty."""

    since: int
    digests: set[bytes]
    writing: bool = True


class GuardedBlobStore:
    """Run `enforce` in one of the processes that write. With `held_too`, as on replicas, held and
    deleted bytes are still taken and given.
    """

    def __init__(
        self, signed_catalog: SignedCatalog, store: BlobStore, *, held_too: bool = False
    ) -> None:
        self.signed_catalog, self.store = signed_catalog, store
        self.used: set[bytes] | None = None  # if set, collects what is served for `store.touch`
        self.on_doubt: Callable[[], None] = lambda: None  # the catalog may be damaged
        self.on_damage: Callable[[list[bytes]], object] = lambda digests: None
        # For the other processes, whose writes no erase waits for. It must lead to `erase_again`.
        self.on_overtaken: Callable[[int], None] = lambda version: None
        self._states = (State.ALLOWED, State.HELD, State.DELETED) if held_too else (State.ALLOWED,)
        # One thread, so that an erase always follows any write that was let in before it.
        self.disk_work = DiskWork()
        self._writer = ThreadPoolExecutor(1, "blobs")
        self._transfers: dict[SendQueue, _Transfer] = {}
        self._doubts = lru_cache(CACHED_DOUBTS)(self._read_doubts)  # all transfers ask the same
        self._erased_version = 0
        self._again: list[int] = []
        self._seen_version = 0  # when floods were last looked for
        self._waited = 0.0  # for floods, by the oldest tombstone whose bytes may still be here
        self._rechecks: dict[bytes, float] = {}
        self._hashing: dict[bytes, asyncio.Task[bool]] = {}
        self._sizes: dict[bytes, int] = {}  # of blobs that may be passed on as of `_sized_at`
        self._sized_at = Record(0, b"", b"", b"")

    def size(self, view: View, digest: bytes, named_at: int = 0) -> int | None:
        """The size of a blob that may be passed on, else None.

        `named_at` is a version in which whoever asks has found it.
        """
        record, before = view.record, self._sized_at
        if record is not before and record.version >= before.version:
            if record != before and (record.doubts or record.previous != before.hash):
                self._sizes = {}
            self._sized_at = record
        sizes = self._sizes if record is self._sized_at else {}
        if (size := sizes.get(digest)) is not None:
            return size
        found = view.blob(digest)
        if not found and 0 < named_at <= view.version and not view.is_freed(digest):
            self.on_doubt()  # no proof covers the index of digests, and it has no checksums
        if not found or found[0] not in self._states:
            return None
        if len(sizes) >= CACHED_SIZES:
            sizes.clear()
        sizes[digest] = found[1]
        return found[1]

    def is_stopped(self, digest: bytes) -> bool:
        """Whether the catalog names these bytes, and does not let them be passed on."""
        found = self.signed_catalog.view().blob(digest)
        return found is not None and found[0] not in self._states

    def stopped(self, since: int, digests: Collection[bytes]) -> set[bytes]:
        """Those of the digests that could be passed on at an earlier version, and no longer can."""
        view = self.signed_catalog.view()
        for version in range(since + 1, view.version + 1):
            doubts = self._doubts(version) if view.version - since <= CACHED_DOUBTS else None
            # An attachment is not among the doubts when its entry is held; it is only metadata.
            if doubts is None or (doubts and any(d[:DOUBT_BYTES] in doubts for d in digests)):
                return {digest for digest in digests if self.size(view, digest) is None}
        return set()

    def _read_doubts(self, version: int) -> set[bytes] | None:
        record = self.signed_catalog.view().record_of(version)
        return record.doubted() if record else None

    # Bytes coming in.

    async def _write(self, work: Callable[[], T]) -> T:
        """Even if cancelled, this returns only once the work is done with the caller's files."""
        future = asyncio.wrap_future(self._writer.submit(self.disk_work.run, work))
        try:
            return await asyncio.shield(future)
        except asyncio.CancelledError:
            await asyncio.wait([future])
            raise

    async def keep(self, items: Sequence[tuple[bytes, bytes | memoryview]]) -> None:
        """Store hashed (digest, content) pairs, but for any that are revoked by now."""
        view = self.signed_catalog.view()
        allowed = self._sizes if view.record is self._sized_at else ()
        clean = [item for item in items if item[0] in allowed or not view.tombstone(item[0])]
        version = view.version
        del view  # a slow disk must not keep it open
        if clean:
            await self._let_in(version, [d for d, _ in clean], lambda: self.store.put_many(clean))

    async def commit(self, spool: Spool) -> bool:
        """Store a spool, unless it is revoked by now. Raises BadAnswer for wrong bytes."""
        version = self.signed_catalog.view().version
        if self.signed_catalog.view().tombstone(spool.digest):
            return False
        await self._let_in(version, [spool.digest], spool.commit)
        blob_integrity.mark(spool.fd)
        return True

    async def _let_in(self, version: int, digests: list[bytes], write: Callable[[], None]) -> None:
        """Write what a version has not revoked. A later one's erase may be over before that is."""
        try:
            await self._write(write)
        finally:
            view = self.signed_catalog.view  # none is kept: a failed write's frames live on
            if view().version != version and any(map(view().tombstone, digests)):
                self.on_overtaken(version)

    # Bytes going out.

    @contextmanager
    def transfer(self, queue: SendQueue, since: int, digests: Collection[bytes]) -> Iterator[None]:
        """Until the reader has them, `cut` breaks the connection if any of these blobs is stopped.

        `since` is a version that allows them. A view would stay open as long as the download.
        """
        if (transfer := self._transfers.get(queue)) and queue.size():
            transfer.since, transfer.writing = min(transfer.since, since), True
            transfer.digests.update(digests)
        else:
            transfer = self._transfers[queue] = _Transfer(since, set(digests))
        queue.watched = True
        try:
            yield
        finally:
            transfer.writing = False

    def cut(self) -> None:
        """Break off the transfers of blobs that have been stopped."""
        version = self.signed_catalog.view().version
        for queue, transfer in list(self._transfers.items()):
            if not (transfer.writing or queue.size()):
                del self._transfers[queue]
            elif transfer.since != version:
                since, transfer.since = transfer.since, version
                if self.stopped(since, transfer.digests):
                    queue.discard()

    # Bytes at rest.

    async def erase_revoked(self) -> None:
        """The first call goes through every tombstone, as an erase may have been cut short."""
        view = self.signed_catalog.view  # none is kept open: on a full disk, erasing can take long
        again, self._again = self._again, []
        self._erased_version = min([self._erased_version, *again])
        version, revoked = view().version, list(view().tombstones(self._erased_version))
        before, trouble = self._waited, None
        for first in range(0, len(revoked), ERASE_BATCH):
            await self._outwait_flood()
            batch = list(filter(view().tombstone, revoked[first : first + ERASE_BATCH]))
            # A replica leaves those to its collector, as in `_erase_strays`.
            unused = [] if State.HELD in self._states else _unused_parts(view(), batch)
            try:
                await self.erase(batch + unused)
            except DiskTrouble as error:  # a full disk's index fails, and the bytes still go
                trouble = error
            self.cut()
        if trouble:
            raise trouble
        self._erased_version, self._waited = version, self._waited - before

    def erase_again(self, after_version: int) -> None:
        """Have `enforce` go once more through all that was revoked since a version."""
        self._again = [min([after_version, *self._again])]

    async def erase(self, digests: Sequence[bytes]) -> None:
        await self._write(lambda: self.store.erase(digests))

    async def enforce(self) -> None:
        """Cut transfers and erase bytes as revocations arrive, until cancelled."""
        while True:
            self.cut()
            await self._outwait_flood()
            try:
                await self.erase_revoked()
            except DiskTrouble as error:
                log.error("revoked bytes are not erased yet: %s", error)
                await asyncio.sleep(1)
            # A replica's catalog can also move without a beat.
            await self.signed_catalog.briefly(1, version=self._erased_version + 1)

    async def _outwait_flood(self) -> None:
        """Let a large revocation be saved first: erasing would take the disk from it."""
        began = until = time.monotonic()
        latest = began + self.signed_catalog.config.max_age / 3 - self._waited
        while True:
            seen, self._seen_version = self._seen_version, self.signed_catalog.view().version
            if seen and self._is_flood(seen, begun=until > began):
                until = min(time.monotonic() + 1, latest)
            if time.monotonic() >= until:
                break
            await self.signed_catalog.briefly(0.25, version=self._seen_version + 1)
            self.cut()
        self._waited += max(0, until - began)

    def _is_flood(self, since: int, *, begun: bool) -> bool:
        """It begins with many tombstones. Their files may follow, in versions that doubt many."""
        view = self.signed_catalog.view()
        if not begun:
            return bool(next(islice(view.tombstones(since), FLOOD, None), None))
        # Newest first and only while they are kept: a restore skips 10**13 versions.
        records = takewhile(bool, map(view.record_of, range(view.version, since, -1)))
        return sum(len(record.doubts) for record in records if record) > FLOOD * DOUBT_BYTES

    async def recheck(self, digests: Collection[bytes]) -> None:
        """Hash blobs that are said to be wrong, and drop them if they are."""
        now = time.monotonic()
        self._rechecks = {d: at for d, at in self._rechecks.items() if at > now - RECHECK_SECONDS}
        due = [digest for digest in digests if digest not in self._rechecks]
        self._rechecks.update(dict.fromkeys(due, now))
        await self.drop_damaged(due)

    async def drop_damaged(self, digests: Sequence[bytes]) -> bool:
        """Returns whether all were sound."""
        with suppress(DiskTrouble):
            _report(damaged := await asyncio.to_thread(self.store.verify, digests))
            self.on_damage(damaged)
            return not damaged
        return False

    def examine(self, digest: bytes, fd: int) -> asyncio.Task[bool]:
        """Hash an open large blob, once for all who ask meanwhile. Mark it, or else drop it."""

        async def work(own: int) -> bool:
            try:
                # With no link, another process has dropped it, and the store may have a new copy.
                if sound := await self.drop_damaged([digest]) and os.fstat(own).st_nlink > 0:
                    blob_integrity.mark(own)
                return sound
            finally:
                os.close(own)
                del self._hashing[name]

        if (name := digest + os.fstat(fd).st_ino.to_bytes(8)) not in self._hashing:
            self._hashing[name] = asyncio.create_task(work(os.dup(fd)))
        return self._hashing[name]

    async def scrub(
        self, on_damage: Callable[[list[bytes]], object], is_busy: Callable[[], bool] = bool
    ) -> None:
        """Hash everything again and again, slowly, and say what was dropped as damaged."""
        resume = b""
        while True:
            await asyncio.sleep(
                SCRUB_STEP_SECONDS if resume else self.signed_catalog.config.max_age
            )
            await asyncio.sleep(BUSY_SCRUB_SECONDS if is_busy() else 0)
            with suppress(DiskTrouble):
                after = resume
                damaged, resume = await asyncio.to_thread(self.store.scrub, after)
                if damaged:
                    _report(damaged)
                    on_damage(damaged)
                await self._erase_strays(after, resume)

    async def _erase_strays(self, after: bytes, until: bytes) -> None:
        """A rebuilt index brings back what damage hid from an erase, or a spoilt copy of it."""
        digests = await asyncio.to_thread(self.store.digests, after)
        view, strays = self.signed_catalog.view(), []
        for digest in takewhile(until.__ge__, digests):
            if State.HELD in self._states:
                # A publish under way may hold a receipt for anything else, even for a revoked
                # file's attachment. Those are left to the replica's collector.
                stray = bool(view.tombstone(digest))
            else:
                stray = not (found := view.blob(digest)) or found[0] in _UNCACHED
                if found and found[0] is State.DELETED:  # the last copy, for an undo
                    stray = not view.setting(LOST_SETTINGS, digest.hex())
            if stray:
                strays.append(digest)
        if strays:
            await self.erase(strays)

    def close(self) -> None:
        self._writer.shutdown()
        self.store.close()


def _unused_parts(view: View, revoked: list[bytes]) -> list[bytes]:
    """The layers that only these images had."""
    if not any(any(view.projects(f"{it.name}/")) for it in ECOSYSTEMS.values() if it.by_digest):
        return []
    keys = (key for digest in revoked for key, it in view.entries_of(digest) if is_linked(it))
    leaves = (leaf for key in keys for leaf in view.at(own_key(key[:RELEASE_BYTES])))
    parts = {part for it in leaves if type(it) is Release and it.links for part in it.links.parts}
    return [it for it in parts if not view.blob(it)]


def _report(damaged: list[bytes]) -> None:
    if damaged:
        log.error("dropped %d damaged blobs, such as sha256:%s", len(damaged), damaged[0].hex())
