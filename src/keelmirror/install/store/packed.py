"""Plain archives, which the store keeps as they came. Their files go straight into each tree.

A stored one is a file: two bytes of length, a sealed table without parts, and the archive.
"""

import hashlib
import os
import struct
import zlib
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import suppress

import deflate
import msgspec
from deflate import _deflate

from keelmirror.ecosystems import archive_files
from keelmirror.ecosystems.archive_files import MAX_IN_MEMORY, Content
from keelmirror.ecosystems.pins import open_regular
from keelmirror.errors import KeelError
from keelmirror.install.store.files import Placing
from keelmirror.install.store.package import Package, Part, StoreChanged, Table, read_table
from keelmirror.native import twinned

SUFFIX = ".tgz"  # for wheels too, so that an agent of 0.5.0 erases and prunes them
LARGEST_WHEEL = LARGEST_MEMBER = 64 << 20  # a member is inflated in memory
_LIBRARY = os.fsencode(_deflate.__file__)
# A tarball that inflates to more is unpacked, so that the size of a batch bounds its memory.
_ALLOWANCE, _RATIO = 1 << 20, 32
_SPAN = struct.Struct("5Q")  # a file's start, end, size and CRC, and one of these:
_UNCHECKED, _STORED, _DEFLATED = range(3)

Columns = tuple[bytes, bytes, bytes, bytes]  # a Part's first three, and a span for each file
Source = tuple[bytes, Table, memoryview, Collection[str]]  # a digest, and the hashes it is to have
# A tarball's tar, any SHA-512, the parts, and a wheel's empty folders with a zero after each.
Opened = tuple[bytes | None, bytes, list[Columns], str]


@twinned
def open_archives(
    library: bytes, jobs: tuple[tuple[Content, bool, int, bool], ...]
) -> list[Opened | None]:
    """A job is an archive, whether it is a wheel, a size, and whether to hash it. The size is a
    tarball's when inflated, or the most for one of a wheel's files.

    None unless it has only plain, distinct files. Only the twin can tell.
    """
    return [None] * len(jobs)


@twinned
def read_archives(jobs: tuple[tuple[bytes, bytes], ...], most: int) -> list[bytes | None]:
    """For each path and SHA-256, the whole file if it is sound. It notes their use.

    Without the twins there is nothing to open them with, so all count as missing.
    """
    return [None] * len(jobs)


@twinned
def write_archives(jobs: tuple[tuple[bytes, bytes, Content], ...]) -> None:
    """Each is a path, and two pieces. Likewise, there are none without the twins."""


def opened(archives: Sequence[tuple[memoryview, bool, Collection[str]]]) -> list[Opened | None]:
    """Each comes with whether it is a wheel, and the algorithms by which it is to be hashed."""

    def job(content: memoryview, is_wheel: bool, hashes: bool) -> tuple[Content, bool, int, bool]:
        if is_wheel:
            return content if len(content) <= LARGEST_WHEEL else b"", True, LARGEST_MEMBER, hashes
        size = int.from_bytes(content[-4:], "little")
        most = min(MAX_IN_MEMORY, _ALLOWANCE + _RATIO * len(content))
        return content, False, size * (size <= most and len(content) < MAX_IN_MEMORY // 2), hashes

    jobs = tuple(job(it, is_wheel, "sha512" in names) for it, is_wheel, names in archives)
    return open_archives(_LIBRARY, jobs) if jobs else []


class PackedPackage(Package):
    """It is in memory until it is released: a tarball inflated, and a wheel as it came. Each of
    a wheel's files is checked as it is inflated.
    """

    def __init__(
        self, path: str, digest: bytes, table: Table, content: memoryview, found: Opened
    ) -> None:
        tar, _, columns, empty = found
        self._content: Content = tar or content
        self._spans = [it[3] for it in columns]
        table.parts = [Part(*it[:3], b"", b"") for it in columns]
        table.empty_folders = sorted(empty.split("\0")[:-1])
        size = len(tar) if tar else sum(sum(memoryview(it[1]).cast("Q")) for it in columns)
        table.size = size + 1280 * sum(len(it[2]) for it in columns) + 4096
        # By part, the places of a wheel's files that no placing has had.
        self._unplaced: dict[int, set[int]] | None = None if tar else {}
        super().__init__(path, digest, table)

    def release(self) -> None:
        self._content = b""

    def is_sound(self) -> bool:
        self._content = self._content or self._read_again()
        return bool(self._content)

    def _read_again(self) -> Content:
        found = load(os.path.dirname(self.folder), {self.digest: ()})
        return next((it._content for it in found), b"")

    def _in_memory(self) -> Content:
        while not (content := self._content):
            if not self.is_sound():
                raise StoreChanged(self)
        return content

    def _placing(self, number: int, to: bytes, paths: bytes, actions: bytes, key: bytes) -> Placing:
        part = self.table.parts[number]
        if self._unplaced is not None:
            names = () if paths is part.paths else paths.split(b"\0")
            left = {at for at, it in enumerate(names) if not it}
            self._unplaced[number] = self._unplaced.get(number, left) & left
        members = self._spans[number] + part.executable
        return Placing(b"", to, paths, actions, self._in_memory(), members, key)

    def check_unplaced(self, *, are_all: bool = False) -> None:
        if self._unplaced is None:
            return
        for number, part in enumerate(self.table.parts):
            every = range(len(part.executable))
            for place in every if are_all else self._unplaced.get(number, every):
                self._member(self._in_memory(), number, place)
        self._unplaced = None

    def _span(self, number: int, place: int) -> tuple[int, ...]:
        return _SPAN.unpack_from(self._spans[number], place * _SPAN.size)

    def _member(self, content: Content, number: int, place: int) -> bytes:
        start, end, size, crc, kind = self._span(number, place)
        data: Content = content[start:end]
        with suppress(deflate.DeflateError):
            data = deflate.deflate_decompress(data, size + 1) if kind == _DEFLATED else data
            if len(data) == size and (kind == _UNCHECKED or deflate.crc32(data) == crc):
                return bytes(data)
        with suppress(OSError):
            os.unlink(self.folder)
        name = self.table.parts[number].paths.decode().split("\0")[place]
        raise KeelError(
            f"{self.table.archive.filename} cannot be installed: the archive is damaged or cut"
            f" short ({name!r} does not match its size and checksum)"
        )

    def read(self, path: str) -> bytes:
        self.paths_read.add(path)
        place = self._locate(path)
        return self._member(self._in_memory(), *place)

    def starts_with(self, path: str, start: bytes) -> bool:
        self.starts_read.add((path, start))
        first, end, _, _, kind = self._span(*self._locate(path))
        data = memoryview(self._in_memory())[first:end]
        with suppress(zlib.error):  # whoever places or reads it hears of that
            inflater = zlib.decompressobj(-zlib.MAX_WBITS)
            found = inflater.decompress(data, len(start)) if kind == _DEFLATED else data
            return found[: len(start)] == start
        return False

    def read_checked(self, paths: Collection[str]) -> dict[str, bytes]:
        if not (content := self._content or self._read_again()):
            raise StoreChanged(self)
        return {
            path: self._member(content, number, place)
            for number, part in enumerate(self.table.parts)
            for place, path in enumerate(part.paths.decode().split("\0"))
            if path in paths
        }

    def _attached(self, name: str) -> str:
        return super()._attached(name).replace(self.folder, self.folder.removesuffix(SUFFIX), 1)


def path_of(store: str, digest: bytes) -> str:
    return f"{store}/{digest.hex()}{SUFFIX}"


def _open_all(store: str, sources: Sequence[Source]) -> Iterator[PackedPackage | None]:
    all_found = opened(
        [
            (content, it.archive.ecosystem == "pypi", {*names} - it.hashes.keys())
            for _, it, content, names in sources
        ]
    )
    for (digest, table, content, algorithms), found in zip(sources, all_found, strict=True):
        if not found:
            yield None
            continue
        known = {"sha512": found[1]} | table.hashes
        for name in algorithms:
            table.hashes[name] = known.get(name) or hashlib.new(name, content).digest()
        package = PackedPackage(path_of(store, digest), digest, table, content, found)
        yield package if table.size <= archive_files.most_unpacked(len(content)) else None


def add(store: str, sources: Sequence[Source]) -> list[PackedPackage | None]:
    """None for each that is not plain, and so is not stored."""
    found, jobs = [*_open_all(store, sources)], []
    for (_, table, content, _), it in zip(sources, found, strict=True):
        if it:
            header = Table(table.archive, table.hashes, size=table.size).sealed()
            jobs.append((os.fsencode(it.folder), len(header).to_bytes(2) + header, content))
    if jobs:
        write_archives(tuple(jobs))
    return found


def load(store: str, algorithms: Mapping[bytes, Collection[str]]) -> Iterator[PackedPackage]:
    """Those of these digests that are stored and sound, each with those hashes."""
    jobs = tuple((os.fsencode(path_of(store, it)), it) for it in algorithms)
    sound = [
        (digest, table, memoryview(it)[2 + int.from_bytes(it[:2]) :], algorithms[digest])
        for digest, it in zip(algorithms, read_archives(jobs, MAX_IN_MEMORY), strict=True)
        if it and (table := _header(it))
    ]
    return filter(None, _open_all(store, sound))


def header_of(path: str) -> Table | None:
    with suppress(OSError, KeelError), open_regular(path) as file:
        return _header((length := file.read(2)) + file.read(int.from_bytes(length)))
    return None


def _header(stored: bytes) -> Table | None:
    try:
        return read_table(stored[2 : 2 + int.from_bytes(stored[:2])])
    except (KeelError, msgspec.DecodeError):
        return None
