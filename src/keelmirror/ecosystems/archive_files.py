"""The files of an archive as the store takes them, and the rules for any ecosystem's paths."""

from collections.abc import Callable, Iterable, Sequence
from hashlib import sha256
from mmap import MADV_DONTNEED, mmap
from typing import NamedTuple

from keelmirror.errors import KeelError

MAX_MEMBERS = 1_000_000
UNPACKED_ALLOWANCE = 2 << 30  # an archive may unpack to this much, plus MAX_RATIO times its size
MAX_RATIO = 100
MAX_IN_MEMORY = 256 << 20  # more than this is inflated to a file
STREAMED_BYTES = 32 << 20  # a larger file is written piece by piece
MAX_PATH_BYTES, MAX_NAME_BYTES = 1024, 255

Content = bytes | bytearray | memoryview


class ArchiveFiles(NamedTuple):
    """Its regular files, in columns. Each path is tidy, and stays inside the package."""

    paths: Sequence[str]
    sizes: Sequence[int]
    executable: Sequence[int]  # true or false, or an `executable_code`
    read: Callable[[Sequence[int]], list[Content]]  # by their places, from any thread
    empty_folders: Sequence[str] = ()  # where an installer makes them
    stream: Callable[[int], Iterable[Content]] | None = None  # one file, in little memory

    def pieces(self, place: int) -> Iterable[Content]:
        return self.stream(place) if self.stream else self.read([place])

    def _digest(self, place: int) -> bytes:
        state = sha256()
        for piece in self.pieces(place):
            state.update(piece)
        return state.digest()

    def distinct(self) -> Sequence[int]:
        """The place of one file for each path. Raises KeelError if two of them conflict."""
        places = {path: place for place, path in enumerate(self.paths)}
        if both := folders_of([*places, *self.empty_folders]) & places.keys():
            raise KeelError(f"{min(both)!r} is both a file and a folder")
        if len(places) == len(self.paths):
            return range(len(places))
        for place, path in enumerate(self.paths):
            if (last := places[path]) != place and (
                self.sizes[place] != self.sizes[last] or self._digest(place) != self._digest(last)
            ):
                raise KeelError(f"it holds {path!r} twice, with different contents")
        return list(places.values())


def unmap_pages(content: memoryview) -> None:
    """What has been read of a file's mapping counts as this process's memory until then."""
    if isinstance(content.obj, mmap) and memoryview(content.obj).readonly:
        content.obj.madvise(MADV_DONTNEED)


def pieces_of(content: memoryview, size: int = 4 << 20) -> Iterable[memoryview]:
    for at in range(0, len(content), size):
        yield content[at : at + size]
        unmap_pages(content)


def executable_code(mode: int) -> int:
    """0 if nobody may execute a file, 1 if everybody may, and otherwise its x bits with a 2."""
    return {0: 0, 0o111: 1}.get(bits := mode & 0o111, bits | 2)


def folders_of(paths: Iterable[str]) -> set[str]:
    """All that lie above them."""
    folders: set[str] = set()
    while paths := {path.rpartition("/")[0] for path in paths} - folders:
        folders |= paths
    return folders


def tidy_path(name: str) -> str:
    """Without empty parts and `.`. Raises KeelError if the name is unsafe or too long."""
    parts = name.split("/")
    if name.startswith("/") or ".." in parts:
        raise KeelError(f"the path {name[:300]!r} leads out of the package")
    if "\\" in name or "\0" in name:
        raise KeelError(f"installers disagree on where {name[:300]!r} goes")
    if (size := len(name.encode())) > MAX_NAME_BYTES and (
        size > MAX_PATH_BYTES or any(len(part.encode()) > MAX_NAME_BYTES for part in parts)
    ):
        raise KeelError(
            f"the path {name[:100]!r}... is over the limit of {MAX_PATH_BYTES:,} bytes,"
            f" or {MAX_NAME_BYTES} for one name"
        )
    if "" in parts or "." in parts:
        return "/".join(part for part in parts if part not in ("", "."))
    return name


def most_unpacked(size: int) -> int:
    return UNPACKED_ALLOWANCE + MAX_RATIO * size


def check_limits(size: int, files: int, unpacked: int) -> None:
    if files > MAX_MEMBERS:
        raise KeelError(f"it holds more than the limit of {MAX_MEMBERS:,} files")
    if unpacked > (limit := most_unpacked(size)):
        raise KeelError(f"it unpacks to more than {limit:,} bytes, the limit for its size")
