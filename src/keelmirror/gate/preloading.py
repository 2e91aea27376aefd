"""Adding `_restart.c` to each program below the gate, by way of glibc's /etc/ld.so.preload.

The gate answers the loader's calls for that list and for the library with descriptors of its own.
LD_PRELOAD would be lost below `env -i`, hide a script's default for it, and make the loader
complain below `chroot` and in a 32-bit program. See journal/restarting-paused-calls.md.
"""

from __future__ import annotations

import os

from keelmirror.gate.kernel import libc
from keelmirror.gate.telling import ids_of

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

LIST = "/etc/ld.so.preload"
# No such file exists. AddressSanitizer ends a program unless its first library has such a name.
LIBRARY = "/keel-gate/restart-before-libasan.so"
TABLE = "/keel-gate/table"  # nor this, which that library opens
_CLOSE_ON_EXEC = 1


class Preloader:
    def __init__(self, library: str, table: Callable[[], int]) -> None:
        """It is held open, so keel may be upgraded or deleted meanwhile."""
        self._library, self._label = os.open(library, os.O_RDONLY), _label_of("self")
        self._loading = set[int]()  # those that were told of the list, and have yet to open it
        self._table, self._confined = table, set[int]()

    def has_list(self, pid: int) -> bool:
        """Not for `ldd`, which runs the loader itself, or for what AppArmor or SELinux confines."""
        program = os.readlink(f"/proc/{pid}/exe").rpartition("/")[2]
        if program.startswith("ld-") or _label_of(pid) != self._label:
            return False
        self._loading.add(pid)
        return True

    def supply(self, pid: int, name: str) -> int:
        """A new descriptor of one of the three files, or -1 if the call is to go on."""
        if name == LIBRARY:
            return os.open(f"/proc/self/fd/{self._library}", os.O_RDONLY)
        if name == TABLE:
            return os.dup(self._table()) if self._may_share(pid) else -1
        if pid not in self._loading:
            return -1
        self._loading.discard(pid)
        if (fd := int(libc.memfd_create(b"ld.so.preload", _CLOSE_ON_EXEC))) >= 0:
            os.pwrite(fd, _read(f"/proc/{pid}/root{LIST}") + f"\n{LIBRARY}\n".encode(), 0)
        return fd

    def note_confined(self, pid: int) -> None:
        """That thread is about to add a seccomp filter, or to change its root or its mounts."""
        self._confined.add(ids_of(pid)[0])

    def _may_share(self, pid: int) -> bool:
        """With a process of the gate's own user, to which paths mean the same, and which has no
        filter of its own.
        """
        own, theirs = _facts_of("self"), _facts_of(pid)
        links = (f"/proc/{{}}/{it}" for it in ("root", "ns/mnt", "ns/user"))
        return (
            theirs[b"Uid"] == own[b"Uid"]
            and int(theirs[b"Seccomp_filters"]) == int(own[b"Seccomp_filters"]) + 1
            and int(theirs[b"Tgid"]) not in self._confined
            and all(os.readlink(it.format(pid)) == os.readlink(it.format("self")) for it in links)
        )


def _facts_of(pid: int | str) -> dict[bytes, bytes]:
    with open(f"/proc/{pid}/status", "rb", buffering=0) as file:
        status = file.read(1 << 14)
    names = b"Uid", b"Tgid", b"Seccomp_filters"
    return {it: status.partition(b"\n%b:" % it)[2].partition(b"\n")[0] or b"0" for it in names}


def _label_of(pid: int | str) -> bytes:
    return _read(f"/proc/{pid}/attr/current")


def _read(path: str) -> bytes:
    try:
        with open(path, "rb", buffering=0) as file:
            return file.read()
    except OSError:
        return b""
