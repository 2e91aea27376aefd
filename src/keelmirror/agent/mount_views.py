"""Whether the agent sees the same files as a process, which may have mounts of its own."""

import os
from collections.abc import Iterable
from contextlib import suppress


def sees_as(pid: int, mounts: str, paths: Iterable[str]) -> bool:
    """`mounts` names that process's mount namespace."""
    if mounts == os.readlink("/proc/self/ns/mnt"):
        return True
    return all(it.startswith("/proc/") or _is_same(f"/proc/{pid}/root", it) for it in paths)


def _is_same(root: str, path: str) -> bool:
    """A path that neither has is the same if the folder above it is."""
    while path != "/" and not (os.path.lexists(path) or os.path.lexists(root + path)):
        path = os.path.dirname(path)
    with suppress(OSError):
        return os.path.samefile(path, root + path)
    return False
