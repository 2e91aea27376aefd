"""One folder of the store: a package's files, and the table that vouches for them."""

import errno
import os
import re
import time
from array import array
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import cached_property, partial
from pathlib import Path
from typing import Any, Self

import msgspec

from keelmirror.disk import locked, replace_file, seal, unseal
from keelmirror.ecosystems.archive_files import STREAMED_BYTES, ArchiveFiles, tidy_path
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError
from keelmirror.install.store import files
from keelmirror.install.store.files import FILE_COST, Check, Placing
from keelmirror.install.trees.layout import Placement, StoredFile

FORMAT = 1
TABLE, UNFINISHED = "table", "."
PART_BYTES = 4 << 20
_LOCK_SECONDS = 30
_TOP = re.compile(rb"\0([^/\0]+)")

Map = Callable[[Callable[[Any], Any], Sequence[Any]], Any]


class Part(msgspec.Struct, array_like=True, gc=False):
    """The files that one thread takes on. Each part but the first has a folder inside the first."""

    paths: bytes
    sizes: bytes
    executable: bytes
    key: bytes
    tag: bytes


class Table(msgspec.Struct, array_like=True, gc=False):
    archive: Target
    hashes: dict[str, bytes]  # of the archive
    mode: int = 0  # what the umask left of 0o777
    size: int = 0  # on disk, about
    parts: list[Part] = []
    empty_folders: Sequence[str] = ()

    def sealed(self) -> bytes:
        return seal(FORMAT, msgspec.msgpack.encode(self))


_tables = msgspec.msgpack.Decoder(Table)


def read_table(sealed: bytes) -> Table:
    return _tables.decode(unseal(FORMAT, sealed, TABLE))


class StoreChanged(KeelError):
    def __init__(self, package: "Package | None" = None) -> None:
        what = f"the stored {package.table.archive}" if package else "the store"
        super().__init__(f"{what} changed during the install: try again")


class StoreFull(KeelError):
    """Its disk has no room."""


def store_error(what: str, error: OSError) -> KeelError:
    is_full = error.errno in (errno.ENOSPC, errno.EDQUOT)
    return (StoreFull if is_full else KeelError)(f"cannot {what}: {error.strerror}")


class Package:
    def __init__(self, folder: str, digest: bytes, table: Table) -> None:
        self.folder, self.digest, self.table, self.hashes = folder, digest, table, table.hashes
        self.known_at = time.time_ns()  # its files are checked or written after this
        self.is_new = False  # this install has written its files
        self.placements: list[Placement] = []  # so far, like the next
        self.paths_read: set[str] = set()
        self.starts_read: set[tuple[str, bytes]] = set()

    @classmethod
    def load(cls, folder: str, digest: bytes) -> Self | None:
        """Its files are yet to be checked."""
        try:
            with open(f"{folder}/{TABLE}", "rb", buffering=0) as file:
                return cls(folder, digest, read_table(file.read()))
        except (OSError, KeelError, msgspec.DecodeError):
            return None

    @classmethod
    def write(
        cls, folder: str, digest: bytes, table: Table, archive: ArchiveFiles, spread: Map = map
    ) -> Self:
        """Fill in the table, and put it at `folder` in one step, unless a sound one is there."""
        places, parent = archive.distinct(), os.path.dirname(folder)
        # A rename within one folder takes no lock that the whole file system shares.
        made = cls(unfinished(parent), digest, table)
        os.mkdir(made.folder)
        try:
            table.mode = os.stat(made.folder).st_mode & 0o777
            table.size = sum(archive.sizes) + 2048 * len(places) + 8192
            table.empty_folders = archive.empty_folders
            parts = list(enumerate(_parts(places, archive.sizes)))
            table.parts = list(spread(partial(made._write_part, archive), parts))
            with open(f"{made.folder}/{TABLE}", "xb") as file:
                file.write(table.sealed())
            return made._move_to(folder)
        except BaseException:
            remove(made.folder)
            raise

    def _write_part(self, archive: ArchiveFiles, part: tuple[int, Sequence[int]]) -> Part:
        number, places = part
        if number:
            os.mkdir(self._folder_of(number))
        key, runs = os.urandom(files.KEY_BYTES), bytes([archive.executable[it] for it in places])
        if places and archive.sizes[places[0]] > STREAMED_BYTES:  # which has a part to itself
            tag = files.write_pieces(
                self._folder_of(number), key, map(archive.pieces, places), runs
            )
        else:
            tag = files.write_files(self._folder_of(number), key, archive.read(places), runs)
        return Part(
            "\0".join([archive.paths[it] for it in places]).encode(),
            array("Q", [archive.sizes[it] for it in places]).tobytes(),
            runs,
            key,
            tag,
        )

    def _move_to(self, folder: str) -> Self:
        try:
            os.rename(self.folder, folder)
        except OSError as error:
            if error.errno not in (errno.ENOTEMPTY, errno.EEXIST):
                raise
            deadline = time.monotonic() + _LOCK_SECONDS
            with locked(Path(os.path.dirname(folder), "replacing.lock"), deadline=deadline):
                # Another run may be placing a sound one, which therefore stays.
                other, own = self.load(folder, self.digest), self.table.archive.ecosystem
                if other and other.table.archive.ecosystem == own and other.is_sound():
                    other.hashes.update(self.hashes)
                    replace_file(Path(folder, TABLE), other.table.sealed(), sync=False, mode=0o666)
                else:
                    other = None
                    discard(folder)
            if not other:
                return self._move_to(folder)
            remove(self.folder)  # which can take long on a busy disk, so not under the lock
            return other
        self.folder, self.is_new = folder, True
        return self

    def _folder_of(self, part: int) -> bytes:
        return os.fsencode(f"{self.folder}/part-{part}" if part else self.folder)

    def checks(self) -> list[Check]:
        return [
            Check(self._folder_of(number), it.key, it.tag, it.sizes, it.executable, self.table.mode)
            for number, it in enumerate(self.table.parts)
        ]

    def is_sound(self) -> bool:
        return all(files.check_files(tuple(self.checks())))

    def take_spare(self, placement: Placement) -> tuple[bytes, int, int] | None:
        """A folder that has just those files and is the caller's to move, with its inode and the
        terms of its stamp, as in `Placed`.
        """
        return None

    def placings(
        self, placement: Placement, to: str, mode: int, key: bytes = b""
    ) -> Iterator[Placing]:
        """`mode` is what the umask leaves now, and `key` that of the stamps.

        Only a new package is linked. A file that has been in a tree may keep that tree's owner,
        access lists and open descriptors, which no check of its bytes shows.
        """
        action = files.LINK if self.is_new and mode == self.table.mode else files.COPY
        for number, part in enumerate(self.table.parts):
            paths, actions = part.paths, bytearray([action]) * len(part.executable)
            for path in placement.executable:
                if (place := _place_in(part, path)) is not None and not part.executable[place]:
                    actions[place] = files.COPY_EXECUTABLE
            if placement.skip or placement.source:
                paths = _chosen(paths, placement)
            if paths.strip(b"\0") or not number:
                yield self._placing(number, os.fsencode(to), paths, bytes(actions), key)

    def _placing(self, number: int, to: bytes, paths: bytes, actions: bytes, key: bytes) -> Placing:
        return Placing(self._folder_of(number), to, paths, actions)

    def check_unplaced(self, *, are_all: bool = False) -> None:
        """Raises KeelError if a file that no placing has had is damaged in the archive."""

    def release(self) -> None:
        """Free what it has in memory of its files."""

    @cached_property
    def files(self) -> Sequence[StoredFile]:
        return [
            StoredFile(path, size, bool(executable))
            for it in self.table.parts
            for path, size, executable in zip(
                it.paths.decode().split("\0"), array("Q", it.sizes), it.executable, strict=False
            )
        ]

    @cached_property
    def top_names(self) -> Collection[str]:
        return {
            it.decode() for part in self.table.parts for it in set(_TOP.findall(b"\0" + part.paths))
        }

    @property
    def paths(self) -> Sequence[str]:
        joined = b"\0".join(it.paths for it in self.table.parts)
        return joined.decode().split("\0") if joined else []

    def read_checked(self, paths: Collection[str]) -> dict[str, bytes]:
        found: dict[str, bytes] = {}
        for part, check in zip(self.table.parts, self.checks(), strict=True):
            wanted = {
                at: it for at, it in enumerate(part.paths.decode().split("\0")) if it in paths
            }
            try:
                contents = files.read_checked(check, wanted) if wanted else {}
            except FileNotFoundError:
                contents = None
            if contents is None:
                raise StoreChanged(self)
            found |= {wanted[at]: it for at, it in contents.items()}
        return found

    @property
    def empty_folders(self) -> Sequence[str]:
        return self.table.empty_folders

    def partial_modes(self) -> Mapping[str, int]:
        return {
            path: 0o666 | code
            for part in self.table.parts
            if part.executable.strip(b"\0\1")
            for path, code in zip(part.paths.decode().split("\0"), part.executable, strict=True)
            if code > 1
        }

    def named(self, name: str) -> list[str]:
        if not any(name.encode() in part.paths for part in self.table.parts):
            return []
        return [it for it in self.paths if it.rpartition("/")[2] == name]

    def __contains__(self, path: str) -> bool:
        return any(_place_in(part, path) is not None for part in self.table.parts)

    def _locate(self, path: str) -> tuple[int, int]:
        """Its part, and its place in that."""
        for number, part in enumerate(self.table.parts):
            if (place := _place_in(part, path)) is not None:
                return number, place
        raise KeyError(path)

    def path(self, path: str) -> str:
        number, place = self._locate(path)
        return f"{os.fsdecode(self._folder_of(number))}/{place}"

    def read(self, path: str) -> bytes:
        self.paths_read.add(path)
        with open(self.path(path), "rb", buffering=0) as file:
            return file.read()

    def starts_with(self, path: str, start: bytes) -> bool:
        self.starts_read.add((path, start))
        with open(self.path(path), "rb") as file:
            return file.read(len(start)) == start

    def _attached(self, name: str) -> str:
        return f"{self.folder}/attached-{name.replace('/', '-')}"

    def attachment(self, name: str) -> "Package | None":
        found = Package.load(self._attached(name), self.digest)
        return found if found and found.is_sound() else None

    def attach(self, name: str, files: Mapping[str, bytes]) -> "Package":
        contents = list(files.values())
        archive = ArchiveFiles(
            [tidy_path(path) for path in files],
            [len(it) for it in contents],
            [False] * len(contents),
            lambda places: [contents[it] for it in places],
        )
        table = Table(self.table.archive, {})
        try:
            os.makedirs(os.path.dirname(folder := self._attached(name)), exist_ok=True)
            return Package.write(folder, self.digest, table, archive)
        except OSError as error:
            raise store_error(f"write to {self.folder}", error) from None


def _parts(places: Sequence[int], sizes: Sequence[int]) -> Iterator[Sequence[int]]:
    start, cost = 0, 0
    if sum(sizes) + FILE_COST * len(places) > PART_BYTES:
        for at, place in enumerate(places):
            if cost and cost + sizes[place] > PART_BYTES:
                yield places[start:at]
                start, cost = at, 0
            cost += sizes[place] + FILE_COST
    yield places[start:]


def _place_in(part: Part, path: str) -> int | None:
    name = path.encode(errors="surrogatepass")
    if not name or b"\0" in name or name not in part.paths:
        return None
    at = (b"\0%s\0" % part.paths).find(b"\0%s\0" % name)
    return None if at < 0 else part.paths.count(0, 0, at)


def _chosen(paths: bytes, placement: Placement) -> bytes:
    source = placement.source and f"{placement.source.rstrip('/')}/"
    skip, folders = set(placement.skip), tuple(it for it in placement.skip if it.endswith("/"))
    if not (source or folders) and len(skip) < 10:
        joined = b"\0%s\0" % paths
        for name in skip:
            joined = joined.replace(b"\0%s\0" % name.encode(errors="surrogatepass"), b"\0\0")
        return joined[1:-1] if len(joined) < len(paths) + 2 else paths
    return "\0".join(
        [
            ""
            if it in skip or it.startswith(folders) or not it.startswith(source)
            else it[len(source) :]
            for it in paths.decode().split("\0")
        ]
    ).encode()


def unfinished(parent: str) -> str:
    """A new name, of the kind that pruning clears away."""
    return f"{parent}/{UNFINISHED}{os.urandom(8).hex()}"


def discard(folder: str) -> None:
    """It is gone in one step, and then its space is freed."""
    trash = unfinished(os.path.dirname(folder))
    with suppress(FileNotFoundError):
        try:
            os.rename(folder, trash)
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.EDQUOT, errno.EXDEV):
                raise
            trash = folder  # a full disk, or an image's lower layer. Half of one fails its check
        remove(trash)


def remove(folder: str) -> None:
    import shutil

    try:
        os.unlink(folder)  # an archive
    except OSError:
        shutil.rmtree(folder, ignore_errors=True)
