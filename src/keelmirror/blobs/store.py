"""The content-addressed store of replicas, mirrors and clients, shared by processes and threads.

Writers take turns under one file lock and append to a shared pack; readers take no lock. Bytes are
written before the index names them and wiped before it forgets them, and a blob counts as present
only if the index and the disk agree. So a crash at any point leaves no false claim.

SQLite takes damage in its log for a torn write, and drops the newer rows in silence. So a durable
store enters what its packs have beyond the index before it writes to them or cuts them.
"""

import functools
import hashlib
import os
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Concatenate, NamedTuple, ParamSpec, TypeVar

from keelmirror.blobs.index import OWN_FILE, Index, Pack, Row
from keelmirror.blobs.packs import HEADER, INLINE_LIMIT, Bytes, PackFiles
from keelmirror.blobs.rebuild import HEX_DIGEST, index_pack, own_files
from keelmirror.blobs.spool import DiskTrouble, Spool, naming_disk_trouble, remove_abandoned
from keelmirror.blobs.state import SharedState
from keelmirror.disk import sync_folder
from keelmirror.errors import Damaged

__all__ = ["INLINE_LIMIT", "BlobStore", "DiskTrouble", "Scrubbed", "Spool", "Usage"]

PACK_LIMIT = 256 << 20
PACKS_PER_BUDGET = 16  # eviction frees a pack at a time
PROTECTED_SHARE = 0.75
ROOM_SECONDS = 5

P = ParamSpec("P")
T = TypeVar("T")


class Usage(NamedTuple):
    blobs: int
    bytes: int  # on disk, without the index; an erased record counts until its pack is evicted


class Scrubbed(NamedTuple):
    damaged: list[bytes]
    resume: bytes  # where the next step starts; empty once a pass is complete


def _healing(
    method: Callable[Concatenate["BlobStore", P], T],
) -> Callable[Concatenate["BlobStore", P], T]:
    """Rebuild the index and try again if the method finds it damaged."""

    @functools.wraps(method)
    def run(store: "BlobStore", /, *args: P.args, **kwargs: P.kwargs) -> T:
        with naming_disk_trouble(store.folder):
            index = store._state.current()
            try:
                return method(store, *args, **kwargs)
            except Damaged:
                with store._state.lock():
                    if store._state.current() is index:
                        store._state.rebuild()
                return method(store, *args, **kwargs)

    return run


class BlobStore:
    """Blobs by SHA-256. Reads do not hash; `verify` and `scrub` do.

    With `durable`, a write is on disk when it returns. With a `budget` in bytes, the store is a
    cache, which also shrinks to leave `reserve` bytes of the disk free. Any method raises
    DiskTrouble if the disk is full or failing, or if a lock is not had within `patience` seconds.
    """

    def __init__(
        self,
        folder: Path,
        *,
        durable: bool,
        budget: int | None = None,
        reserve: Callable[[], int] | None = None,
        patience: float | None = None,
    ) -> None:
        self.folder = folder
        self._durable = durable
        self._budget, self._reserve = budget, reserve
        self._room, self._room_until = 0, 0.0
        self._pack_limit = min(PACK_LIMIT, budget // PACKS_PER_BUDGET) if budget else PACK_LIMIT
        self._packs = PackFiles(folder, durable=durable)
        self._state = SharedState(
            folder, self._packs, self._fill, durable=durable, patience=patience
        )
        self._compared: Index | None = None  # the one that has been compared with every pack

    def close(self) -> None:
        self._state.close()

    # Reading

    @_healing
    def frames(self, digests: Sequence[bytes]) -> list[memoryview | None]:
        """The wire frames of small blobs. None for a blob that is missing or large."""
        frame = self._packs.frame
        return [
            frame(row.pack, row.start, row.size) if row and row.start != OWN_FILE else None
            for row in self._find(digests)
        ]

    @_healing
    def standing(self, frames: Mapping[bytes, memoryview]) -> dict[bytes, memoryview]:
        """Those of an earlier epoch's frames that are sure to be right in this one."""
        return self._packs.standing(frames) if self._state.index else {}

    def just_stored(self, digests: Iterable[bytes]) -> list[bytes]:
        """Those that this object wrote so lately that it needs no lookup to know they are here."""
        if not self._state.index or self.epoch() != self._state.seen:
            return []
        return [row.digest for row in self._state.index.recent(digests) if row]

    def read(self, digest: bytes) -> memoryview | None:
        """The content of a small blob."""
        frame = self.frames([digest])[0]
        return None if frame is None else frame[HEADER:]

    def path(self, digest: bytes) -> Path | None:
        """The file of a large blob. It can be evicted or erased before it is opened."""
        path = self._own_file(digest)
        return path if path.exists() else None

    @_healing
    def sizes(self, digests: Sequence[bytes]) -> list[int | None]:
        """None for a blob that is missing."""
        return [row.size if row and self._present(row) else None for row in self._find(digests)]

    def missing(self, digests: Iterable[bytes]) -> list[bytes]:
        asked = list(digests)
        return [d for d, size in zip(asked, self.sizes(asked), strict=True) if size is None]

    @_healing
    def digests(self, after: bytes = b"", limit: int = 1000) -> list[bytes]:
        """The next digests in key order, from the index alone."""
        return (
            [row.digest for row in self._state.index.after(after, limit)]
            if self._state.index
            else []
        )

    @_healing
    def usage(self) -> Usage:
        if not self._state.index:
            return Usage(0, 0)
        return Usage(
            self._state.index.count(), sum(pack.weight for pack in self._state.index.packs())
        )

    @_healing
    def content_bytes(self) -> int:
        """Without the room that erased blobs have left in packs."""
        return self._state.index.size() if self._state.index else 0

    @_healing
    def packs(self) -> list[tuple[Pack, float]]:
        """What eviction goes by, each with the time of its newest file."""
        index, found = self._state.index, []
        for pack in index.packs() if index else ():
            newest = 0.0
            with suppress(FileNotFoundError):
                if pack.length:
                    newest = self._packs.written(pack.id)
                elif index:
                    files = (self._own_file(row.digest) for row in index.in_pack(pack.id))
                    newest = max((file.stat().st_mtime for file in files), default=0)
            found.append((pack, newest))
        return found

    @_healing
    def note(self) -> bytes:
        """What was last given to `set_note`. It is lost with any row that was written before it."""
        return self._state.index.note() if self._state.index else b""

    @_healing
    def looks_complete(self) -> bool:
        """Whether the files are as long as the index says. It reads no blob and no row of one."""
        if not (index := self._state.index):
            return False
        before, large = index.packs(), 0
        for path in self.folder.glob(f"large/*/{HEX_DIGEST}"):
            with suppress(FileNotFoundError):
                large += path.stat().st_size
        # Blobs may have been added or erased meanwhile.
        least = min(sum(p.weight - p.length for p in packs) for packs in (before, index.packs()))
        return large >= least and all(self._packs.length(p.id) >= p.length for p in before)

    def epoch(self) -> bytes:
        """A token that changes when any process erases, moves or evicts a blob.

        Whoever keeps views reads it before getting them, and drops them when it differs. An old
        view is safe to read, but it may show zeros, and it keeps an evicted pack's space in use.
        """
        return self._state.epoch()

    @_healing
    def unmap_evicted(self) -> None:
        """Every lookup does so too. Until then, an evicted pack's space stays in use."""

    def capacity(self, weight: int) -> int:
        """The bytes that a cache of this weight may have, by its budget and its disk."""
        assert self._budget is not None
        with naming_disk_trouble(self.folder):
            return (
                min(self._budget, self._disk_room(weight, self._reserve))
                if self._reserve
                else self._budget
            )

    def own_file(self, digest: bytes) -> str:
        """Where a large blob is if it is here."""
        name = digest.hex()
        return f"{self.folder}/large/{name[:2]}/{name}"

    def _own_file(self, digest: bytes) -> Path:
        return Path(self.own_file(digest))

    def _find(self, digests: Sequence[bytes]) -> list[Row | None]:
        if set(map(len, digests)) - {32}:
            raise ValueError("a digest has 32 bytes")
        return self._state.index.find(digests) if self._state.index else [None] * len(digests)

    def _present(self, row: Row) -> bool:
        if row.start != OWN_FILE:
            return self._packs.frame(row.pack, row.start, row.size) is not None
        try:
            return self._own_file(row.digest).stat().st_size == row.size
        except FileNotFoundError:
            return False

    # Writing

    @contextmanager
    def _writing(self) -> Iterator[Index]:
        with self._state.writing() as index:
            if self._durable and self._index_packs(index, every=self._compared is not index):
                self._state.announce()
            self._compared = index
            yield index

    @_healing
    def put_many(self, items: Sequence[tuple[bytes, Bytes]]) -> None:
        """Store (digest, content) pairs that the caller has hashed."""
        small = {digest: data for digest, data in items if len(data) <= INLINE_LIMIT}
        if small:
            with self._writing() as index:
                rows = [row for row in self._find(list(small)) if row]
                for row in rows:
                    if self._present(row):
                        del small[row.digest]
                self._wipe([row for row in rows if row.digest in small])  # damaged headers
                self._add(index, [(digest, len(data), data) for digest, data in small.items()])
                self._evict(index)
        for digest, data in items:
            if len(data) > INLINE_LIMIT and self.missing([digest]):
                with self.spool(digest, len(data)) as spool:
                    spool.write(data)
                    spool.commit()

    def spool(self, digest: bytes, size: int) -> Spool:
        """Start taking a blob of any size in pieces."""
        folder = self.folder / "spool"
        with naming_disk_trouble(self.folder):
            self._state.make_folder()
            folder.mkdir(0o700, exist_ok=True)
            with self._state.named_lock("spool.lock"):
                remove_abandoned(folder)
                return Spool(folder, digest, size, self._keep)

    @_healing
    def _keep(self, spool: Spool) -> None:
        if spool.size <= INLINE_LIMIT:
            self.put_many([(spool.digest, os.pread(spool.fd, spool.size, 0))])
            return
        target = self._own_file(spool.digest)
        if self._durable:
            os.fsync(spool.fd)
        with self._writing() as index:
            if spool.path.exists():  # not so when this runs again after a rebuild
                row = self._find([spool.digest])[0]
                if not (self._durable or row):
                    # In a cache the row comes first, so no crash leaves a file outside the budget.
                    self._add(index, [(spool.digest, spool.size, None)])
                elif self._durable and row and not self._present(row):
                    self._drop(index, [row])  # it would vouch for the new name before its sync
                target.parent.mkdir(0o700, parents=True, exist_ok=True)
                os.replace(spool.path, target)
            if self._durable:
                self._index_large(index, [spool.digest])
            self._evict(index)

    @_healing
    def set_note(self, content: bytes) -> None:
        """Keep a few bytes in a durable store's index."""
        with self._writing() as index:
            index.set_note(content)

    @_healing
    def touch(self, digests: Sequence[bytes]) -> None:
        """Report that blobs were used again, which saves them from their next eviction."""
        if self._budget is not None and self._state.index and digests:
            with self._state.writing() as index:
                index.mark_hot(digests)

    @_healing
    def shrink(self) -> None:
        """Evict what the budget and the disk no longer have room for, as a write would."""
        if self._state.index:
            with self._state.writing() as index:
                self._evict(index)

    @_healing
    def evict(self, pack: int) -> bool:
        """Drop a pack now, but for its blobs that were touched. False if it had gone."""
        with self._state.writing() as index:
            packs = index.packs()
            if victim := next((each for each in packs if each.id == pack), None):
                self._evict_pack(index, victim, packs)
            return victim is not None

    @_healing
    def erase(self, digests: Sequence[bytes]) -> None:
        """Take blobs off the disk, and out of every process's views of it."""
        if not self._state.index:
            return
        with self._state.writing() as index:
            with suppress(FileNotFoundError), self._state.named_lock("spool.lock"):
                remove_abandoned(self.folder / "spool")
            if self._durable:  # first what takes no room, since the disk may be full
                self._drop(index, [row for row in self._find(digests) if row])
                for digest in digests:  # a killed writer may have left a file without a row
                    with suppress(FileNotFoundError):
                        os.unlink(self.own_file(digest))
        with self._writing() as index:
            for pack in self._open_packs(index.packs()):
                self._packs.trim(pack.id, pack.length)  # a killed writer may have left a copy
            self._drop(index, [row for row in self._find(digests) if row])

    @_healing
    def verify(self, digests: Sequence[bytes]) -> list[bytes]:
        """Hash these blobs. Drop and return the ones that are damaged."""
        suspects = [row.digest for row in self._find(digests) if row and not self._intact(row)]
        if not suspects:
            return []
        with self._state.writing() as index:  # look again: they may have been moved meanwhile
            damaged = [row for row in self._find(suspects) if row and not self._intact(row)]
            self._drop(index, damaged)
        return [row.digest for row in damaged]

    @_healing
    def scrub(self, after: bytes = b"", max_bytes: int = 16 << 20) -> Scrubbed:
        """One step of verifying the whole store, in key order."""
        if self._state.index and not after:
            self._state.index.check()
            self._index_hidden()
        step = []
        for row in self._state.index.after(after, 1000) if self._state.index else []:
            step.append(row.digest)
            max_bytes -= row.size
            if max_bytes <= 0:
                break
        return Scrubbed(self.verify(step), step[-1] if step else b"")

    def _index_hidden(self) -> None:
        """Enter what is on disk and has no row, after a kill or damage to the index's log."""
        large = list(own_files(self.folder))
        doubted = [d for d, row in zip(large, self._find(large), strict=True) if not row]
        with self._state.writing() as index:
            if self._index_packs(index, every=True):
                self._state.announce()
            self._index_large(index, doubted)

    def _index_packs(self, index: Index, *, every: bool) -> bool:
        """Enter the records that the index lacks, in every pack or the open ones. False if none."""
        known = {pack.id: pack for pack in index.packs()}
        if every:
            packs = [known.get(it) or Pack(it, False, 0, 0) for it in self._packs.on_disk()]
        else:
            packs = list(self._open_packs(list(known.values())))
        has_tail = partial(self._packs.has_tail, anywhere=every)
        behind = [it for it in packs if it.id not in known or has_tail(it.id, it.length)]
        for pack in behind:
            index_pack(index, self._packs, pack)
        return bool(behind)

    def _index_large(self, index: Index, digests: Sequence[bytes]) -> None:
        """Give a row to each of these that has a file and none. Their names are synced first."""
        files = {digest: path for digest in digests if (path := self.path(digest))}
        if self._durable:
            folders = {folder for path in files.values() for folder in path.parents[:3]}
            for folder in sorted(folders, reverse=True):
                sync_folder(folder)
        new = (d for d, row in zip(files, index.find(list(files)), strict=True) if not row)
        self._add(index, [(digest, files[digest].stat().st_size, None) for digest in new])

    def _intact(self, row: Row) -> bool:
        if row.start != OWN_FILE:
            frame = self._packs.frame(row.pack, row.start, row.size)
            return frame is not None and hashlib.sha256(frame[HEADER:]).digest() == row.digest
        try:
            with self._own_file(row.digest).open("rb") as file:
                return hashlib.file_digest(file, "sha256").digest() == row.digest
        except FileNotFoundError:
            return False

    def _wipe(self, rows: Sequence[Row]) -> None:
        places = defaultdict(list)
        for row in rows:
            if row.start != OWN_FILE:
                places[row.pack].append((row.start, row.size))
                continue
            with suppress(FileNotFoundError):
                self._own_file(row.digest).unlink()
        for pack, records in places.items():
            self._packs.wipe(pack, records)
        if rows:
            self._state.announce()

    def _drop(self, index: Index, rows: Sequence[Row]) -> None:
        if not rows:
            return
        self._wipe(rows)
        freed: dict[int, int] = defaultdict(int)
        for row in rows:
            if row.start == OWN_FILE:
                freed[row.pack] += row.size
        packs = [p._replace(weight=p.weight - freed[p.id]) for p in index.packs() if p.id in freed]
        index.change(remove=[row.digest for row in rows], packs=packs)

    @staticmethod
    def _open_packs(packs: Sequence[Pack]) -> Iterable[Pack]:
        """The newest pack of each kind, which is the one that grows."""
        return {pack.protected: pack for pack in packs}.values()

    def _add(
        self,
        index: Index,
        blobs: Sequence[tuple[bytes, int, Bytes | None]],
        *,
        protected: bool = False,
    ) -> None:
        """Append and index (digest, size, content), where a large blob has no content."""
        pending = list(reversed(blobs))
        while pending:
            packs = index.packs()
            pack = next((p for p in self._open_packs(packs) if p.protected == protected), None)
            # In a pack that was cut short, growth would complete the torn record with zeros.
            if (
                not pack
                or pack.weight > self._pack_limit
                or self._packs.length(pack.id) < pack.length
            ):
                if pack:
                    self._packs.trim(pack.id, pack.length)
                last = max([0, *(each.id for each in packs), *self._packs.on_disk()])
                pack = Pack(last + 1, protected, 0, 0)
                index.change(packs=[pack])
            rows, contents, length, weight = [], [], pack.length, pack.weight
            while pending and weight <= self._pack_limit:
                digest, size, content = pending.pop()
                rows.append(Row(digest, pack.id, OWN_FILE if content is None else length, size))
                weight += size
                if content is not None:
                    contents.append(content)
                    length += HEADER + size
                    weight += HEADER
            try:
                if contents:
                    self._packs.append(pack.id, pack.length, contents)
                index.change(add=rows, packs=[pack._replace(length=length, weight=weight)])
            except OSError:
                self._packs.trim(pack.id, pack.length)  # give a full disk its space back
                raise

    def _evict(self, index: Index) -> None:
        """Keep to the budget with two queues of packs, as in S3-FIFO.

        New blobs enter the unprotected queue, and move to the protected one if they were touched
        by the time they reach its end. A sweep of one-off reads flushes only the first queue.
        """
        while self._budget is not None:
            packs = index.packs()
            weight = sum(pack.weight for pack in packs)
            if weight <= (budget := self.capacity(weight)):
                return
            # The newest arrival stays, even if it is larger than the budget: its reader is coming.
            fresh = [pack for pack in packs if not pack.protected][:-1]
            kept = [pack for pack in packs if pack.protected]
            crowded = sum(pack.weight for pack in kept) > budget * PROTECTED_SHARE
            queue = kept if crowded or not fresh else fresh
            if not queue:
                return
            self._evict_pack(index, queue[0], packs)

    def _disk_room(self, weight: int, reserve: Callable[[], int]) -> int:
        # Not measured each time: an evicted pack's space returns only when its views have gone.
        if time.monotonic() > self._room_until:
            disk = os.statvfs(self.folder if self._state.index else self.folder.parent)
            self._room = weight + disk.f_bavail * disk.f_frsize - reserve()
            self._room_until = time.monotonic() + ROOM_SECONDS
        return max(self._room, 0)

    def _evict_pack(self, index: Index, victim: Pack, packs: Sequence[Pack]) -> None:
        rows = index.in_pack(victim.id)
        survivors: list[tuple[bytes, int, Bytes | None]] = []
        for row in rows:
            if row.hot and row.start == OWN_FILE:
                survivors.append((row.digest, row.size, None))
            elif row.hot and (frame := self._packs.frame(row.pack, row.start, row.size)):
                survivors.append((row.digest, row.size, frame[HEADER:]))
        with suppress(OSError):  # on a full disk, freeing the pack matters more
            if survivors and victim.protected and victim in self._open_packs(packs):
                index.change(packs=[Pack(packs[-1].id + 1, True, 0, 0)])  # somewhere to move to
            self._add(index, survivors, protected=True)
        rows = index.in_pack(victim.id) if survivors else rows
        self._wipe([row for row in rows if row.start == OWN_FILE])
        self._packs.remove(victim.id)
        self._state.announce()
        index.change(remove=[row.digest for row in rows], drop_pack=victim.id)

    def _fill(self, index: Index) -> None:
        """Enter all that is on disk into an empty index."""
        self._index_packs(index, every=True)
        for folder in self.folder.glob("large/*"):
            self._index_large(index, [bytes.fromhex(it.name) for it in folder.glob(HEX_DIGEST)])
