"""Spare folders: a package's files as a tree would have them, ready for one rename.

No tree has a link to a spare's files, so their ctimes show any change, and nothing is read again.
Only the process that made a spare knows those times. So none outlives a power cut or a restore.
"""

import os
from collections.abc import Collection, Iterable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from threading import Lock
from typing import NamedTuple

import msgspec

from keelmirror.disk import replace_file
from keelmirror.install.store import files
from keelmirror.install.store.files import Placed, Placing
from keelmirror.install.store.package import Package, StoreChanged
from keelmirror.install.trees.layout import Placement

SPARES, LAST_INSTALL = "spares", "last-install"  # in the store's folder
FEWEST_FILES = 1000  # in a tree that is worth them
KEPT_READ_BYTES = 1 << 20


class Selection(NamedTuple):
    """A Placement, wherever it goes."""

    source: str
    skip: frozenset[str]
    executable: frozenset[str]

    @classmethod
    def of(cls, placement: Placement) -> "Selection":
        if not (placement.skip or placement.executable or placement.source):
            return _WHOLE
        return cls(placement.source, frozenset(placement.skip), frozenset(placement.executable))


_WHOLE = Selection("", frozenset(), frozenset())


class PackageUse(msgspec.Struct, array_like=True, gc=False):
    """What a layout did with a package, and is likely to do again."""

    digest: bytes
    size: int
    selections: list[Selection]
    read: set[str]
    algorithms: list[str] = []
    starts: set[tuple[str, bytes]] = set()  # of files, which it has asked about


class TreeUse(msgspec.Struct, array_like=True):
    root: bytes
    packages: list[PackageUse]


def uses_of(packages: Iterable[Package]) -> list[PackageUse]:
    """Empty if they have few files."""
    placed = [it for it in dict.fromkeys(packages) if it.placements]
    if sum(len(part.executable) for it in placed for part in it.table.parts) < FEWEST_FILES:
        return []
    return [
        PackageUse(
            it.digest,
            it.table.size,
            [*map(Selection.of, it.placements)],
            it.paths_read,
            [*it.hashes],
            it.starts_read,
        )
        for it in placed
    ]


def leave_uses(home: Path, trees: Sequence[TreeUse]) -> None:
    """For the agent, which may have yet to start."""
    with suppress(OSError, UnicodeError):
        replace_file(home / "store" / LAST_INSTALL, msgspec.msgpack.encode(trees), sync=False)


def take_uses(home: Path) -> list[TreeUse]:
    with suppress(OSError, msgspec.DecodeError):
        content = (path := home / "store" / LAST_INSTALL).read_bytes()
        path.unlink()
        return msgspec.msgpack.decode(content, type=list[TreeUse])
    return []


class SparePackage(Package):
    """Its stored files are checked only if a layout wants more than was prepared."""

    def __init__(self, package: Package, use: PackageUse, folder: str, mode: int) -> None:
        super().__init__(package.folder, package.digest, package.table)
        self.stamp, self._is_checked = list[int](), False
        self._place, self._package = os.fsencode(folder), package
        self._numbers: dict[Selection, list[int]] = {}  # of its folders
        self._placings: list[list[Placing]] = []
        self.filled: list[Placing] = []  # one for each folder
        self.renewed: Sequence[Placed] = ()  # likewise
        for number, selection in enumerate(use.selections):
            self._numbers.setdefault(selection, []).append(number)
            to = f"{folder}/{number}"
            self._placings.append([*package.placings(Placement("", *selection), to, mode)])
        _ = self.top_names  # which takes an install a while
        contents = ((path, package.read(path)) for path in use.read if path in package)
        self._contents = {path: it for path, it in contents if len(it) <= KEPT_READ_BYTES}
        self._starts = {it: package.starts_with(*it) for it in use.starts if it[0] in package}

    def fill(self) -> None:
        while self._placings:
            if None in files.link_files(tuple(placings := self._placings.pop(0))):
                self._package.check_unplaced(are_all=True)
            # In this order each folder comes once.
            paths = sorted(filter(None, b"\0".join(it.paths for it in placings).split(b"\0")))
            self.filled.append(Placing(b"", placings[0].to, b"\0".join(paths), b""))
        self._package.check_unplaced()
        self.stamp = [it[0] for it in files.stamp_files(tuple(self.filled))]

    def placings(
        self, placement: Placement, to: str, mode: int, key: bytes = b""
    ) -> Iterator[Placing]:
        return self._package.placings(placement, to, mode, key)

    def release(self) -> None:
        self._package.release()

    def is_sound(self) -> bool:
        return self._package.is_sound()

    def move(self, folder: bytes) -> files.Move:
        """What the caller is to do with the folder around its spares, so their ctimes stay."""
        old, self._place = self._place, b"%s/%s" % (folder, self._place[-64:])
        return files.Move(old, self._place)

    def to_renew(self, key: bytes) -> list[Placing]:
        return [
            Placing(b"", b"%s/%d" % (self._place, number), it.paths, b"", b"", b"", key)
            for number, it in enumerate(self.filled)
        ]

    def take_spare(self, placement: Placement) -> tuple[bytes, int, int] | None:
        if numbers := self._numbers.get(Selection.of(placement)):
            return b"%s/%d" % (self._place, number := numbers.pop()), *self.renewed[number][1:]
        self._check()
        return None

    def read(self, path: str) -> bytes:
        self.paths_read.add(path)
        if path in self._contents:
            return self._contents[path]
        self._locate(path)
        self._check()
        return self._package.read(path)

    def starts_with(self, path: str, start: bytes) -> bool:
        self.starts_read.add((path, start))
        if (path, start) in self._starts:
            return self._starts[path, start]
        self._check()
        return self._package.starts_with(path, start)

    def read_checked(self, paths: Collection[str]) -> dict[str, bytes]:
        return self._package.read_checked(paths)

    def _attached(self, name: str) -> str:
        return self._package._attached(name)

    def _check(self) -> None:
        if not (self._is_checked or self.is_sound()):
            raise StoreChanged(self)
        self._is_checked = True


class Spares:
    """Those that this process has made, by digest."""

    def __init__(self) -> None:
        self.ready: dict[bytes, SparePackage] = {}
        self.installs = 0  # under way. None is made meanwhile
        self.not_before = 0.0  # monotonic. Nor is one while an install's scripts may be running
        self.making = Lock()
        self.used: list[str] = []  # folders with what installs have left of them, to be removed

    def gather(self, digests: Collection[bytes], folder: str, to: str) -> None:
        """If most are about to be taken, move the `folder` of all at once, and the others back."""
        with self.making, suppress(OSError):  # one that is lost on the way has no stamp
            others = [it for digest, it in self.ready.items() if digest not in digests]
            if 2 * len(others) < len(self.ready):
                os.rename(folder, to := f"{to}/{SPARES}")
                there, here = os.fsencode(to), os.fsencode(folder)
                for it in self.ready.values():
                    it.move(there)
                os.mkdir(folder)
                files.move_folders(tuple(it.move(here) for it in others))

    def take(self, digests: Iterable[bytes], to: str = "", key: bytes = b"") -> list[SparePackage]:
        """Those that nothing has changed. They first go `to` where no cleaner of a home looks.

        Their files get the current time, or they would look unchanged to tools such as make.
        """
        with self.making:
            spares = [self.ready.pop(it) for it in digests if it in self.ready]
        there = os.fsencode(f"{to}/{SPARES}")
        moves = (it.move(there) for it in spares if to)
        with suppress(OSError):  # one that has not arrived has no stamp
            files.move_folders(tuple(it for it in moves if it.folder != it.to))
        jobs = tuple(placing for it in spares for placing in it.to_renew(key))
        renewed = iter(files.renew_files(jobs) if jobs else ())
        for it in spares:
            it.renewed = [next(renewed) for _ in it.filled]
        return [it for it in spares if it.stamp == [each[0] for each in it.renewed]]
