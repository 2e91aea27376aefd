"""Taking turns at a tree, from planning until the last script has ended.

A lock is one byte of the folder around the tree's real place, chosen by the tree's name. So it
needs no file, outlives a tree that is replaced, and does not hold up the tree's neighbours. Folders
take only shared locks, so a taker sets its own and then looks for another's.

The installs that a holder's scripts start use the next byte, so they wait only for each other. A
script may outlive that holder, so the holder also locks a random byte, its mark, to show that it is
still there.
"""

import fcntl
import json
import os
import struct
import zlib
from collections.abc import Iterable, Mapping
from pathlib import Path

from keelmirror.install.ancestors import HELD

_FLOCK = struct.Struct("hhqqi4x")
_LEVELS = 1 << 16  # of installs within scripts, each with a byte
_FIRST_MARK = (1 << 56) + int.from_bytes(
    os.urandom(7)
)  # of this process, beyond every tree's bytes


class Busy(Exception):
    """Another install has this tree."""

    def __init__(self, root: str) -> None:
        self.root = root


class TreeLocks:
    def __init__(self, env: Mapping[str, str]) -> None:
        self._inherited: list[tuple[str, int]] = json.loads(env.get(HELD) or "[]")
        self._held: dict[str, list[int]] = {}

    @property
    def roots(self) -> list[str]:
        return [*self._held]

    def variables(self) -> dict[str, str]:
        """For what runs while these are held."""
        for root, mark in self._marks(self._held):
            self._lock(root, os.path.dirname(root), mark)
        return self.variables_for(self._held)

    def variables_for(self, roots: Iterable[str]) -> dict[str, str]:
        """What `variables` will give in this process, once it holds these."""
        return {HELD: json.dumps([*self._inherited, *self._marks(roots)])}

    def _marks(self, roots: Iterable[str]) -> list[tuple[str, int]]:
        return [(it, mark) for mark, it in enumerate(roots, _FIRST_MARK + len(self._inherited))]

    def take(self, root: Path | str) -> None:
        """It never waits. Whoever meets Busy must release all, so that no two wait in a circle."""
        if (real := os.path.realpath(root)) not in self._held:
            os.makedirs(os.path.dirname(real), exist_ok=True)
            if not self._set(real):
                raise Busy(real)

    def share(self, roots: Iterable[str]) -> None:
        """Hold those that the agent has taken for this command, whatever becomes of the agent."""
        for root in roots:
            self._set(root)

    def _set(self, root: str) -> bool:
        """Gives whether nobody else has it."""
        parent, name = os.path.split(root)
        places = {parent: (1 + zlib.crc32(os.fsencode(name))) * _LEVELS}
        if os.path.isdir(root):  # it may be a volume, which each container has in another folder
            places[root] = 0
        is_free, level = True, self._level(root)
        for folder, first in places.items():
            fd = self._lock(root, folder, first + level)
            is_free &= not _is_locked(fd, first + level, _LEVELS - level)  # nor a deeper level
        return is_free

    def _level(self, root: str) -> int:
        """The one below the innermost install around this that still holds the tree."""
        marks = enumerate((mark for path, mark in self._inherited if path == root), 1)
        fd = os.open(os.path.dirname(root), os.O_RDONLY | os.O_DIRECTORY)
        try:
            return max((level for level, mark in marks if _is_locked(fd, mark, 1)), default=0)
        finally:
            os.close(fd)

    def _lock(self, root: str, folder: str, byte: int) -> int:
        self._held.setdefault(root, []).append(fd := os.open(folder, os.O_RDONLY | os.O_DIRECTORY))
        fcntl.fcntl(fd, fcntl.F_OFD_SETLK, _FLOCK.pack(fcntl.F_RDLCK, 0, byte, 1, 0))
        return fd

    @property
    def descriptors(self) -> list[int]:
        return [fd for held in self._held.values() for fd in held]

    def release(self) -> None:
        while self._held:
            for fd in self._held.popitem()[1]:
                os.close(fd)


def _is_locked(fd: int, start: int, length: int) -> bool:
    """By way of another descriptor."""
    other = fcntl.fcntl(fd, fcntl.F_OFD_GETLK, _FLOCK.pack(fcntl.F_WRLCK, 0, start, length, 0))
    return bool(_FLOCK.unpack(other)[0] != fcntl.F_UNLCK)
