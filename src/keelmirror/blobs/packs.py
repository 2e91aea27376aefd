"""Pack files: runs of wire frames, appended with system calls and read through memory maps."""

import mmap
import os
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

from keelmirror.disk import sync_folder

INLINE_LIMIT = 1 << 20
HEADER = 5
BLOB, ERASED = b"BX"

_MAPS_KEPT = 128  # each holds a file descriptor
_BUFFERS_PER_WRITE = 1024  # IOV_MAX

Bytes = bytes | bytearray | memoryview


def header(size: int, tag: int = BLOB) -> bytes:
    return (tag << 32 | size).to_bytes(HEADER)


def write_all(fd: int, buffers: Sequence[Bytes], offset: int) -> None:
    for first in range(0, len(buffers), _BUFFERS_PER_WRITE):
        group = buffers[first : first + _BUFFERS_PER_WRITE]
        end = offset + sum(map(len, group))
        offset += os.pwritev(fd, group, offset)
        while offset < end:  # after a short write, the next one names the cause
            offset += os.pwrite(fd, b"".join(group)[offset - end :], offset)


def _release_pages(fd: int, start: int, stop: int) -> None:
    """Give back the whole pages in a run of zeros, where the system can."""
    start, stop = start + -start % mmap.PAGESIZE, stop - stop % mmap.PAGESIZE
    if start < stop and hasattr(mmap, "MADV_REMOVE"):
        with suppress(OSError), mmap.mmap(fd, stop - start, offset=start) as pages:
            pages.madvise(mmap.MADV_REMOVE)


class PackFiles:
    """The packs in one folder. Writers hold the store's lock."""

    def __init__(self, folder: Path, *, durable: bool) -> None:
        self._folder = folder
        self._durable = durable
        self._maps: dict[int, memoryview] = {}
        self._inodes: dict[int, int] = {}

    def _path(self, pack: int) -> str:
        return f"{self._folder}/{pack}.pack"

    def on_disk(self) -> list[int]:
        stems = (path.stem for path in self._folder.glob("*.pack"))
        return sorted(int(stem) for stem in stems if stem.isdecimal())

    def length(self, pack: int) -> int:
        try:
            return os.stat(self._path(pack)).st_size
        except FileNotFoundError:
            return 0

    def has_tail(self, pack: int, length: int, *, anywhere: bool) -> bool:
        """Whether a record begins right after the first `length` bytes, or `anywhere` later."""
        with suppress(FileNotFoundError), open(self._path(pack), "rb", buffering=0) as file:
            file.seek(length)
            while part := file.read(INLINE_LIMIT if anywhere else HEADER):
                if (is_filled := part != bytes(len(part))) or not anywhere:
                    return is_filled
        return False

    def written(self, pack: int) -> float:
        """When it last was, in seconds since 1970."""
        return os.stat(self._path(pack)).st_mtime

    def forget_maps(self) -> None:
        """Each map is closed when the last view into it goes."""
        self._maps = {}

    def forget_removed(self) -> None:
        """Keep the other maps: a new one costs a page fault for every few blobs read."""
        kept = {}
        for pack, view in list(self._maps.items()):
            with suppress(OSError, KeyError):
                status = os.stat(self._path(pack))
                if status.st_ino == self._inodes[pack] and status.st_size >= len(view):
                    kept[pack] = view
        self._maps, self._inodes = kept, {pack: self._inodes.get(pack, 0) for pack in kept}

    def map(self, pack: int) -> memoryview:
        try:
            with open(self._path(pack), "rb", buffering=0) as file:
                view = memoryview(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))
                self._inodes[pack] = os.fstat(file.fileno()).st_ino
        except (FileNotFoundError, ValueError):  # evicted, or empty
            return memoryview(b"")
        if len(self._maps) >= _MAPS_KEPT:
            self.forget_maps()
        self._maps[pack] = view
        return view

    def standing(self, frames: Mapping[bytes, memoryview]) -> dict[bytes, memoryview]:
        """Those of some earlier frames that are neither erased nor in a map that was forgotten."""
        maps = {id(view.obj) for view in list(self._maps.values())}
        return {
            key: view for key, view in frames.items() if id(view.obj) in maps and view[0] == BLOB
        }

    def frame(self, pack: int, start: int, size: int) -> memoryview | None:
        """The record at this place, unless it is gone or erased."""
        end = start + HEADER + size
        view = self._maps.get(pack)
        if view is None or end > len(view):
            view = self.map(pack)
        if end > len(view) or view[start : start + HEADER] != header(size):
            return None
        return view[start:end]

    @contextmanager
    def _writing(self, pack: int, *, sync: bool) -> Iterator[int]:
        fd = os.open(self._path(pack), os.O_RDWR | os.O_CREAT, 0o600)
        try:
            yield fd
            if sync:
                os.fsync(fd)
        finally:
            os.close(fd)

    def append(self, pack: int, length: int, contents: Iterable[Bytes]) -> None:
        """Write records after the `length` bytes that the index knows of."""
        buffers = [part for content in contents for part in (header(len(content)), content)]
        end = length + sum(map(len, buffers))
        if self.has_tail(pack, length, anywhere=False):
            self.trim(pack, length)  # what a killed writer left in a cache
        with self._writing(pack, sync=self._durable) as fd:
            write_all(fd, buffers, length)
            if os.fstat(fd).st_size == end:
                # A hole to grow into, so that readers map a growing pack only a few times.
                with suppress(OSError):
                    os.ftruncate(fd, end * 2)
        if self._durable and not length:
            sync_folder(self._folder)

    def copy_to_end(self, pack: int, contents: Sequence[bytes]) -> list[int]:
        """Returns where each new record starts. A cache can fetch again, and makes none."""
        starts: list[int] = []
        for content in contents if self._durable else ():
            starts.append(self.length(pack))
            with self._writing(pack, sync=True) as fd:
                write_all(fd, [header(len(content)), content], starts[-1])
        return starts

    def trim(self, pack: int, length: int) -> None:
        """Remove whatever follows the indexed records. No reader looks there."""
        with suppress(FileNotFoundError):
            if os.stat(self._path(pack)).st_size > length:
                os.truncate(self._path(pack), length)

    def wipe(self, pack: int, places: Iterable[tuple[int, int]]) -> None:
        """Overwrite records, given by start and size. Every map of the pack sees the zeros.

        A cache syncs them too: a power cut could keep the bytes and lose the row that finds them.
        """
        if length := self.length(pack):
            with self._writing(pack, sync=True) as fd:
                for start, size in (place for place in places if place[0] < length):
                    write_all(fd, [header(size, ERASED), bytes(size)], start)
                    if self._durable:  # its packs are never evicted
                        _release_pages(fd, start + HEADER, start + HEADER + size)

    def sync(self, pack: int) -> None:
        if self._durable:
            sync_folder(Path(self._path(pack)))  # which syncs a file just as well
            sync_folder(self._folder)

    def remove(self, pack: int) -> None:
        with suppress(FileNotFoundError):
            os.unlink(self._path(pack))
