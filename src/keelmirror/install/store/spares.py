"""Spare folders: a package's files as a tree would have them, ready for one rename.

No tree has a link to a spare's files, so their ctimes show any change, and nothing is read again.
Only the process that made a spare knows those times. So none outlives a power cut or a restore.
"""

import os
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from threading import Lock
from typing import NamedTuple

import msgspec

from keelmirror.disk import replace_file
from keelmirror.install.store import files
from keelmirror.install.store.files import Placing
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
        if not any(placement[1:]):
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
        self._folders: dict[Selection, list[bytes]] = {}
        self.filled: list[Placing] = []
        for number, selection in enumerate(use.selections):
            self._folders.setdefault(selection, []).append(b"/%d" % number)
            self.filled += package.placings(Placement("", *selection), f"{folder}/{number}", mode)
        _ = self.top_names  # which takes an install a while
        contents = ((path, package.read(path)) for path in use.read if path in package)
        self._contents = {path: it for path, it in contents if len(it) <= KEPT_READ_BYTES}

    def fill(self) -> None:
        files.link_files(tuple(self.filled))
        self.filled = [it._replace(tar=b"", members=b"") for it in self.filled]
        [self.stamp] = stamps_of([self])

    def placings(self, placement: Placement, to: str, mode: int) -> Iterator[Placing]:
        return self._package.placings(placement, to, mode)

    def release(self) -> None:
        self._package.release()

    def is_sound(self) -> bool:
        return self._package.is_sound()

    def move(self, to: str) -> files.Move:
        """What the caller is to do with the folder around its spares, so their ctimes stay."""
        old, self._place = self._place, os.fsencode(to)
        self.filled = [it._replace(to=self._place + it.to[len(old) :]) for it in self.filled]
        return files.Move(old, self._place)

    def take_spare(self, placement: Placement) -> bytes | None:
        if folders := self._folders.get(Selection.of(placement)):
            return self._place + folders.pop()
        self._check()
        return None

    def read(self, path: str) -> bytes:
        self.paths_read.add(path)
        if path in self._contents:
            return self._contents[path]
        self._locate(path)
        self._check()
        return self._package.read(path)

    def path(self, path: str) -> str:
        location = super().path(path)
        self._check()
        return location

    def _check(self) -> None:
        if not (self._is_checked or self.is_sound()):
            raise StoreChanged(self)
        self._is_checked = True


def stamps_of(spares: Sequence[SparePackage], *, renew: bool = False) -> list[list[int]]:
    stamp = files.renew_files if renew else files.stamp_files
    stamps = iter(stamp(tuple(placing for it in spares for placing in it.filled)))
    return [[next(stamps) for _ in it.filled] for it in spares]


class Spares:
    """Those that this process has made, by digest."""

    def __init__(self) -> None:
        self.ready: dict[bytes, SparePackage] = {}
        self.installs = 0  # under way. None is made meanwhile
        self.making = Lock()
        self.used: list[str] = []  # folders with what installs have left of them, to be removed

    def take(self, digests: Iterable[bytes], to: str = "") -> list[SparePackage]:
        """Those that nothing has changed. They first go `to` where no cleaner of a home looks.

        Their files get the current time, or they would look unchanged to tools such as make.
        """
        with self.making:
            spares = [self.ready.pop(it) for it in digests if it in self.ready]
        if to and spares:
            with suppress(OSError):  # one that has not arrived has no stamp
                files.move_folders(
                    tuple(it.move(f"{to}/{SPARES}/{it.digest.hex()}") for it in spares)
                )
        stamps = zip(spares, stamps_of(spares, renew=True) if spares else (), strict=True)
        return [it for it, stamp in stamps if it.stamp == stamp]
