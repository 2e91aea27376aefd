"""Bounds on the memory of archives that wait to be unpacked, and of those that are inflated.

A disk can be slower than a link. Not reading from that would bound the first too, but would look
like a slow mirror.
"""

import os
import weakref
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from threading import Condition, Lock

from keelmirror.client.transfer.cache import Bytes
from keelmirror.errors import KeelError
from keelmirror.verify import digests
from keelmirror.verify.leaves import Entry
from keelmirror.wire.frames import INLINE_LIMIT

IN_MEMORY_BYTES = 20 << 20
FILE_BYTES = 16 << 20  # of one nameless file, which goes once all in it are unpacked
COPIED_BYTES = 128 << 10  # a smaller archive would keep all that arrived with it in memory
# Of large tarballs at one time, unless it is only one. Each planned archive takes some of that.
INFLATED_BYTES, LEAST_INFLATED_BYTES, PLANNED_BYTES = 144 << 20, 64 << 20, 48 << 10
USUAL_RATIO = 4

Contents = Mapping[Entry, Bytes | Path]


class _Nameless:
    def __init__(self, folder: str) -> None:
        self.fd, self.size = os.open(folder, os.O_TMPFILE | os.O_RDWR | os.O_EXCL, 0o600), 0
        weakref.finalize(self, os.close, self.fd)

    def read(self, places: Mapping[Entry, int]) -> Contents:
        found = {entry: os.pread(self.fd, entry.size, at) for entry, at in places.items()}
        for entry, content in found.items():
            if not digests.matches(content, entry.digest):
                raise KeelError(f"{entry.filename} changed during the install: try again")
        return found


class Backlog:
    def __init__(self, folder: str) -> None:
        self._folder, self._lock = folder, Lock()
        self._in_memory = 0
        self._file: _Nameless | None = None

    def keep(self, contents: Contents) -> Callable[[], Contents] | None:
        """What gives them back, once. None if they are to be put aside."""
        small = {k: it for k, it in contents.items() if k.size <= INLINE_LIMIT}
        size = sum(it.size for it, content in small.items() if not isinstance(content, Path))
        if size == sum(it.size for it in contents) and self._in_memory + size > IN_MEMORY_BYTES:
            return None
        with self._lock:
            self._in_memory += size
        kept = {
            entry: bytes(it) if entry.size < COPIED_BYTES and not isinstance(it, Path) else it
            for entry, it in contents.items()
        }

        def give_back() -> Contents:
            with self._lock:
                self._in_memory -= size
            return kept

        return give_back

    def put_aside(self, contents: Contents) -> Callable[[], Contents]:
        """It waits for the disk. Where that has no room, they stay in memory after all."""
        with suppress(OSError):
            with self._lock:
                if not self._file or self._file.size > FILE_BYTES:
                    self._file = _Nameless(self._folder)
                file, places = self._file, {}
                for entry in contents:
                    places[entry], file.size = file.size, file.size + entry.size
            written = (
                not isinstance(it, Path) and os.pwrite(file.fd, it, places[entry]) == entry.size
                for entry, it in contents.items()
            )
            if all(written):
                return partial(file.read, places)
        return lambda: contents


def stated_size(tarball: Bytes | Path) -> int:
    """Once it is inflated, by gzip's last field. 0 unless it is in memory."""
    return 0 if isinstance(tarball, Path) else int.from_bytes(tarball[-4:], "little")


class Inflating:
    def __init__(self, archives: int = 0) -> None:
        self._size, self._changed = 0, Condition()
        self._most = max(LEAST_INFLATED_BYTES, INFLATED_BYTES - PLANNED_BYTES * archives)

    @staticmethod
    def is_large(entry: Entry) -> bool:
        return entry.ecosystem == "npm" and entry.size > INLINE_LIMIT

    @contextmanager
    def room_for(self, entry: Entry, stated: int = 0) -> Iterator[None]:
        size = min(stated if stated >= entry.size else USUAL_RATIO * entry.size, self._most)
        with self._changed:
            self._changed.wait_for(lambda: self._size + size <= self._most)
            self._size += size
        try:
            yield
        finally:
            with self._changed:
                self._size -= size
                self._changed.notify_all()
