"""Looking into another user's process, where root lacks CAP_SYS_PTRACE, as in Docker.

The kernel shows a process to its own user. So one thread of the gate takes that user's ids for the
length of one call. The C library would change every thread's, so these are plain system calls.
"""

from __future__ import annotations

import ctypes
import os

from keelmirror.gate.kernel import libc, prctl

_SET_IDS = {"x86_64": (117, 119), "aarch64": (147, 149)}  # setresuid and setresgid
_CAPABILITIES_3, _SET_DUMPABLE = 0x20080522, 4

Ids = tuple[int, int]  # a user and a group


def ids_of(pid: int) -> Ids | None:
    """None if taking them would not help."""
    try:
        with open(f"/proc/{pid}/status", "rb") as file:
            status = file.read()
    except OSError:
        return None
    user, group = (int(status.partition(it)[2].split()[0]) for it in (b"\nUid:", b"\nGid:"))
    return None if os.geteuid() or (user, group) == (0, os.getegid()) else (user, group)


def take(ids: Ids | None) -> None:
    """For this thread, or its own ids again. It keeps its capabilities, and so finds every file."""
    user, group = ids or (os.geteuid(), os.getegid())
    header, capabilities = (ctypes.c_uint32 * 2)(_CAPABILITIES_3), (ctypes.c_uint32 * 6)()
    set_user, set_group = _SET_IDS[os.uname().machine]
    libc.capget(header, capabilities)
    libc.syscall(set_group, ctypes.c_uint32(group), -1, -1)
    libc.syscall(set_user, ctypes.c_uint32(user), -1, -1)
    libc.setfsgid(ctypes.c_uint32(group))
    libc.setfsuid(ctypes.c_uint32(user))
    libc.capset(header, capabilities)
    prctl(_SET_DUMPABLE, 1)  # which each change clears. The agent reads the gate's descriptors
