"""The client's files on disk. Nothing read from there is believed until it is hashed again."""

import asyncio
import logging
import os
import resource
import tempfile
import time
import weakref
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path, PosixPath
from typing import Protocol

from keelmirror.blobs.packs import HEADER
from keelmirror.blobs.spool import naming_disk_trouble
from keelmirror.blobs.store import BlobStore, DiskTrouble, Spool
from keelmirror.client.transfer.budget import FILES, Budget, Unit, remove_oldest
from keelmirror.client.transfer.fetched_ahead import FetchedAhead
from keelmirror.errors import BadAnswer
from keelmirror.verify import digests

Bytes = bytes | memoryview
Progress = Callable[[int, int], None]  # more files, and more bytes

_READ_BYTES = 1 << 18
_TOUCH_SECONDS = 1.0
_LOCK_SECONDS = 2.0  # after which a command does without caching


def _is_intact(path: Path, digest: bytes) -> bool:
    check = digests.RunningCheck(digest)
    with suppress(OSError, BadAnswer), path.open("rb", 0) as file:
        while part := file.read(_READ_BYTES):
            check.update(part)
        check.finish()
        return True
    return False


class HeldFile(PosixPath):
    """An open file's path, which outlasts its eviction for as long as this object lives."""

    @classmethod
    def of(cls, fd: int) -> "HeldFile":
        soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
        if fd > soft // 2:  # a lockfile may name any number of large files
            resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
        weakref.finalize(path := cls(f"/proc/self/fd/{fd}"), os.close, fd)
        return path


def _reserved(spool: Spool) -> Spool:
    with naming_disk_trouble(spool.path.parent):
        os.posix_fallocate(spool.fd, 0, max(spool.size, 1))
    return spool


class SharedSpace(Protocol):
    def erase_soon(self, revoked: Sequence[bytes]) -> None: ...
    def finish_erasing(self) -> None: ...
    async def make_room(self, size: int) -> None: ...


class Cache:
    shared: SharedSpace | None = None  # the host's cache, behind this one

    def __init__(self, home: Path, cache_bytes: int) -> None:
        self._budget = budget = Budget(home, cache_bytes)
        self.store = BlobStore(
            home / "blobs",
            durable=False,
            budget=max(budget.for_files(), 1),
            reserve=lambda: budget.reserve,
            patience=_LOCK_SECONDS,
        )
        self.ahead = FetchedAhead()
        self._used: set[bytes] = set()  # of which the store has not heard yet
        self._touch_due = 0.0
        self._to_erase: set[bytes] = (
            set()
        )  # revoked, and still here for want of the lock or of room

    def close(self) -> None:
        self._touch()
        self.erase(())
        if self.shared:
            self.shared.finish_erasing()
        if self._to_erase:
            logging.warning("keel: revoked files could not be erased from %s", self.store.folder)
        self.store.close()

    def put(self, blobs: Sequence[tuple[bytes, Bytes]]) -> None:
        if blobs and self._used:  # the write may evict
            self._touch()
        self.store.put_many(blobs)

    def units(self) -> list[Unit]:
        return [
            Unit(FILES, str(pack.id), pack.weight, used, partial(self.store.evict, pack.id))
            for pack, used in self.store.packs()
        ]

    def _evict_for(self, size: int) -> None:
        with suppress(DiskTrouble):
            while (lack := self._budget.shortfall(size)) > 0 and remove_oldest(self.units(), lack):
                pass

    async def make_room(self, size: int) -> None:
        """Before a `spool`, which cannot wait for the host's cache."""
        if self.shared and self._budget.shortfall(size) > 0:
            self._evict_for(size)
            if self._budget.shortfall(size) > 0:
                await self.shared.make_room(size)

    @contextmanager
    def spool(self, digest: bytes, size: int) -> Iterator[Spool]:
        """For a large file. If the cache cannot make room, it is a temporary file instead."""
        self._evict_for(size)
        with ExitStack() as stack:
            try:
                spool = _reserved(stack.enter_context(self.store.spool(digest, size)))
            except DiskTrouble as trouble:
                stack.close()
                try:
                    folder = Path(tempfile.gettempdir())
                    spool = stack.enter_context(Spool(folder, digest, size, lambda _: None))
                    _reserved(spool).path.unlink()
                except (DiskTrouble, OSError):
                    raise DiskTrouble(f"{trouble}; TMPDIR has no room either") from None
            yield spool

    def read(self, wanted: Sequence[bytes]) -> dict[bytes, Bytes]:
        """The small blobs that are here and intact."""
        found, damaged = self.ahead.take(wanted), []
        if not (wanted := [it for it in wanted if it not in found]):
            return found
        with suppress(DiskTrouble):
            for digest, frame in zip(wanted, self.store.frames(wanted), strict=True):
                if frame is not None:
                    content = bytes(frame[HEADER:])  # another process may erase the map
                    if digests.matches(content, digest):
                        found[digest] = content
                    else:
                        damaged.append(digest)
            if damaged:
                self.store.verify(damaged)
        self._used.update(found)
        if found and time.monotonic() >= self._touch_due:
            self._touch()
        return found

    def _touch(self) -> None:
        """In batches, since a write to the index costs more than reading a file does."""
        used, self._used = list(self._used), set()
        self._touch_due = time.monotonic() + _TOUCH_SECONDS
        with suppress(DiskTrouble):
            self.store.touch(used)

    async def intact(self, digest: bytes) -> Path | None:
        """The file of a large blob, if it is here and intact."""
        # Not by way of the index, which cannot even be opened on a full disk.
        try:
            path = HeldFile.of(os.open(self.store.own_file(digest), os.O_RDONLY))
        except (FileNotFoundError, NotADirectoryError):
            return None
        with suppress(OSError):
            os.utime(path)
        intact = await asyncio.to_thread(_is_intact, path, digest)
        with suppress(DiskTrouble):
            (self.store.touch if intact else self.store.verify)([digest])
        return path if intact else None

    def erase(self, revoked: Sequence[bytes]) -> None:
        """What cannot be erased now is tried again with each later call, and at the close."""
        if self.shared:
            self.shared.erase_soon(revoked)
        self.ahead.take(revoked)
        self._to_erase.update(revoked)
        with suppress(DiskTrouble):
            if (due := [*self._to_erase]) and len(self.store.missing(due)) < len(due):
                self.store.erase(due)
            self._to_erase.clear()
