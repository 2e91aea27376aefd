"""The packages that installers have themselves put into keel's caches."""

from __future__ import annotations

import _thread
import os

from keelmirror.gate import marks

Arrived = tuple[str, int, int]  # a folder, its installer, and its ctime on arrival
_MOST = 50_000


class OwnCopies:
    def __init__(self) -> None:
        self._moving: dict[str, tuple[int, int]] = {}  # each target's installer and inode
        self._making: dict[str, int] = {}
        self._arrived, self._looking = list[Arrived](), _thread.allocate_lock()

    def moving(self, path: str, target: str, installer: int) -> None:
        """That may yet fail."""
        try:
            if len(self._moving) + len(self._arrived) < _MOST:
                self._moving[target] = installer, os.lstat(path).st_ino
        except OSError:
            return

    def making(self, modules: str, installer: int) -> None:
        """Yarn 1 unpacks a package into a new node_modules, and writes its note last."""
        if len(self._making) < _MOST:
            self._making[modules] = installer

    def maker_of(self, path: str) -> int:
        """The installer that is still unpacking the package around it, if any."""
        installer = self._making.get(modules := marks.tree_of(path), 0)
        return 0 if not installer or _whole_package_in(modules) else installer

    def settle(self, *, is_last_look: bool = False) -> None:
        """The last look is before any other program starts, which could write over them. One that
        has not arrived by then is compared as any other.
        """
        with self._looking:
            for modules, installer in [*self._making.items()]:
                if package := _whole_package_in(modules):
                    self.moving(package, package, installer)
                if package or is_last_look:
                    del self._making[modules]
            for target in [*self._moving]:
                installer, inode = self._moving.pop(target)
                try:
                    if (status := os.lstat(target)).st_ino == inode:
                        self._arrived.append((target, installer, status.st_ctime_ns))
                except OSError:
                    continue

    def take(self) -> list[Arrived]:
        self.settle()
        with self._looking:
            found, self._arrived = self._arrived, []
        return found


def _whole_package_in(modules: str) -> str:
    package = next(marks.installed(modules), "")
    return package if package and os.path.exists(f"{package}/.yarn-metadata.json") else ""
