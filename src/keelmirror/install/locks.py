"""Taking turns at a tree, from planning until the last script has ended.

A lock is one byte of the folder around the tree's real place, chosen by the tree's name. So it
needs no file, outlives a tree that is replaced, and does not hold up the tree's neighbours. Folders
take only shared locks, so a taker sets its own and then looks for another's.

The installs that a holder's scripts start use another byte, so they wait only for each other.
"""

import fcntl
import json
import os
import struct
import zlib
from collections.abc import Iterable, Mapping
from pathlib import Path

HELD = "KEEL_INSTALL_LOCKS"  # each tree once for every install around a script that holds it
_FLOCK = struct.Struct("hhqqi4x")


class Busy(Exception):
    """Another install has this tree."""

    def __init__(self, root: str) -> None:
        self.root = root


class TreeLocks:
    def __init__(self, env: Mapping[str, str]) -> None:
        self._inherited: list[str] = json.loads(env.get(HELD) or "[]")
        self._held: dict[str, list[int]] = {}

    @property
    def roots(self) -> list[str]:
        return [*self._held]

    def variables(self) -> dict[str, str]:
        """For what runs while these are held."""
        return {HELD: json.dumps([*self._inherited, *self._held])}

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
        level = self._inherited.count(root) << 33  # beyond the bytes of the level before
        places = {parent: level + 1 + zlib.crc32(os.fsencode(name))}
        if os.path.isdir(root):  # it may be a volume, which each container has in another folder
            places[root] = level
        is_free, held = True, self._held.setdefault(root, [])
        for folder, byte in places.items():
            held.append(fd := os.open(folder, os.O_RDONLY | os.O_DIRECTORY))
            fcntl.fcntl(fd, fcntl.F_OFD_SETLK, _FLOCK.pack(fcntl.F_RDLCK, 0, byte, 1, 0))
            other = fcntl.fcntl(fd, fcntl.F_OFD_GETLK, _FLOCK.pack(fcntl.F_WRLCK, 0, byte, 1, 0))
            is_free &= _FLOCK.unpack(other)[0] == fcntl.F_UNLCK
        return is_free

    @property
    def descriptors(self) -> list[int]:
        return [fd for held in self._held.values() for fd in held]

    def release(self) -> None:
        while self._held:
            for fd in self._held.popitem()[1]:
                os.close(fd)
