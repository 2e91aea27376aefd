"""Whether the agent sees the same files as a process, which may have mounts of its own."""

import os
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from keelmirror.roots import real_path, split_root
from keelmirror.toolchains.installers.installer import Invocation


def sees_as(pid: int, mounts: str, paths: Iterable[str]) -> bool:
    """`mounts` names that process's mount namespace."""
    if mounts == os.readlink("/proc/self/ns/mnt"):
        return True
    return all(it.startswith("/proc/") or _is_same(f"/proc/{pid}/root", it) for it in paths)


class MountView:
    """The files as one process sees them."""

    def __init__(self, pid: int) -> None:
        self._root = self._top = ""  # the way to its root, and the kernel's name for that
        with suppress(OSError):  # it has ended
            self._top = os.readlink(f"/proc/{pid}/root").rstrip("/")
            if self._top or os.readlink(f"/proc/{pid}/ns/mnt") != os.readlink("/proc/self/ns/mnt"):
                self._root = f"/proc/{pid}/root"

    def reaching(self, call: Invocation) -> Invocation:
        """With paths by which the agent finds the files that the process means."""
        if not self._root:
            return call
        return call._replace(
            cwd=Path(self._root + str(call.cwd).removeprefix(self._top)),
            program=Path(self._reach(str(call.program))),
            arguments=[*map(self._reach, call.arguments)],
            env={name: self._reach(it) for name, it in call.env.items()},
        )

    def name_of(self, folder: Path) -> str:
        """The process's own, with no link above the folder itself."""
        parent = real_path(self._root + split_root(str(folder.parent))[1])
        return f"{split_root(parent)[1].rstrip('/')}/{folder.name}"

    def is_shared(self, path: str) -> bool:
        return not self._root or _is_same(self._root, path)

    def _reach(self, word: str) -> str:
        option, equals, path = word.partition("=") if word.startswith("-") else ("", "", word)
        if not path.startswith("/") or self.is_shared(path):
            return word
        return f"{option}{equals}{self._root}{path}"


def _is_same(root: str, path: str) -> bool:
    """A path that neither has is the same if the folder above it is."""
    while path.strip("/") and not (os.path.lexists(path) or os.path.lexists(root + path)):
        path = os.path.dirname(path)
    with suppress(OSError):
        return os.path.samefile(path, root + path)
    return False
