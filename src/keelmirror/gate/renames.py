"""Following folders that a command renames, and telling when it copies one instead."""

from __future__ import annotations

import os

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Mapping

_MOST_MOVERS = 10_000


class Renames:
    """Those that one command has tried. Any of them may have failed."""

    def __init__(self) -> None:
        self._moves: dict[str, dict[str, int]] = {}  # from where, to where, and when it last was
        self.count = 0

    def note(self, source: str, target: str) -> None:
        self.count += 1
        self._moves.setdefault(source, {})[target] = self.count

    def follow(self, paths: Mapping[str, int]) -> set[str]:
        """With all the names that they may have by now. Each comes with the `count` of its time."""
        found = dict(paths)
        pending = [*found] if self._moves else []
        while pending:
            above = path = pending.pop()
            while above:
                for target, count in [*self._moves.get(above, {}).items()]:
                    moved = target + path[len(above) :]
                    if found[path] < count < found.get(moved, count + 1):
                        found[moved] = count
                        pending.append(moved)
                above = above.rpartition("/")[0]
        return {*found}


class Movers:
    """Where a rename fails, as between file systems or out of an image's layer, a program may copy
    instead. That gives it no more than the rename would have, and pip removes files so.
    """

    def __init__(self) -> None:
        self._made: dict[int, str] = {}  # each thread's last
        self._tried: dict[int, tuple[str, str, tuple[int, int] | None]] = {}
        self._copying: dict[int, str] = {}

    def made(self, path: str, pid: int) -> None:
        if len(self._made) > _MOST_MOVERS:
            oldest = next(iter([*self._made]))
            for table in (self._made, self._tried, self._copying):
                table.pop(oldest, None)
        self._made[pid] = path
        source, target, _ = self._tried.get(pid, ("", "", None))
        if path == target:
            self._copying[pid] = source

    def moving(self, path: str, pid: int) -> str:
        """Gives the target, of which the loop has told just before."""
        self._copying.pop(pid, None)
        self._tried[pid] = path, (target := self._made.get(pid, "")), _identity(path)
        self._made[pid] = ""
        return target

    def is_copying(self, path: str, pid: int) -> bool:
        """A file may be read once. A folder's may, once its thread has made the folder's target."""
        source, _, identity = self._tried.get(pid, ("", "", None))
        if not (identity and f"{path}/".startswith(f"{source}/") and _identity(source) == identity):
            return False
        return bool(self._tried.pop(pid, None)) if path == source else pid in self._copying


def _identity(path: str) -> tuple[int, int] | None:
    """A rename that succeeds changes it, also if it is undone."""
    try:
        status = os.lstat(path)
    except OSError:
        return None
    return status.st_ino, status.st_ctime_ns
