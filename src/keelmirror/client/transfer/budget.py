"""One disk budget for all that can be pruned in a home."""

import os
import shutil
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from keelmirror.disk import replace_file

FILES = "files"  # the kind of the client's own store
RESERVE_BYTES = 256 << 20


class Unit(NamedTuple):
    """Something that is removed whole, and can be fetched or built again."""

    kind: str
    name: str
    size: int  # bytes on disk
    used: float  # when it last was, in seconds since 1970
    remove: Callable[[], bool]  # False if it is in use, and was left alone


class Budget:
    """The store of files keeps to its share by itself. `prune` holds all kinds to the whole."""

    def __init__(self, home: Path, cache_bytes: int) -> None:
        self._home, self._others = home, home / "others-bytes"
        size = shutil.disk_usage(self._nearest()).total
        self.reserve = min(RESERVE_BYTES, size // 10)  # of the disk, which it leaves free
        self.size = min(cache_bytes, size - self.reserve)

    def _nearest(self) -> Path:
        """The home may not exist yet."""
        return next(filter(os.path.exists, (self._home, *self._home.absolute().parents)))

    def for_files(self) -> int:
        """What the other kinds left when they were last measured."""
        with suppress(OSError, ValueError):
            return max(self.size - int(self._others.read_bytes()), self.size // 4)
        return self.size

    def shortfall(self, coming: int = 0) -> int:
        """How many bytes the disk lacks, for these and its reserve."""
        return coming + self.reserve - shutil.disk_usage(self._nearest()).free

    def prune(self, units: Callable[[], Iterable[Unit]], size: int | None = None) -> list[Unit]:
        """Remove the least recently used down to a size, or the budget. Returns what is left."""
        size, left = self.size if size is None else size, list(units())
        # Files that were used again outlive their unit once, in another.
        for _ in range(3):
            if not remove_oldest(left, max(sum(it.size for it in left) - size, self.shortfall())):
                break
            left = list(units())
        others = sum(unit.size for unit in left if unit.kind != FILES)
        with suppress(OSError):
            replace_file(self._others, b"%d" % others, sync=False)
        return left


def remove_oldest(units: Iterable[Unit], size: int) -> bool:
    """Until this many bytes are gone. Says whether any are."""
    removed = False
    for unit in sorted(units, key=lambda unit: unit.used):
        if size <= 0:
            break
        if unit.remove():
            size, removed = size - unit.size, True
    return removed
