"""The seccomp filter: which system calls are paused, in each ABI that a processor can run."""

from __future__ import annotations

import ctypes
import errno
import os
import struct

# Kinds of call. `openat2` has its flags in a structure, and the last is the other path of a rename.
READ, READ_HOW, START, EXEC, MAKE, MOVE, MOVE_FROM, ACCESS, CONFINE = range(9)
# An open with one of these reads nothing that was in a file before.
NOT_READING = os.O_WRONLY | os.O_TRUNC | os.O_EXCL | os.O_DIRECTORY | os.O_PATH
# With this a program's library marks a call that it judges by the gate's table: in an open's flags,
# or above the 32 bits of a folder's descriptor. The kernel heeds neither.
JUDGED = 1 << 30

# Each call's kind, and its arguments for the folder (-1 for the working one) and the path. A paused
# call can fail with EINTR, so these are as few as will do. See journal/the-gates-loop.md.
_CALLS = {
    "open": (READ, -1, 0),
    "openat": (READ, 0, 1),
    "openat2": (READ_HOW, 0, 1),
    "execve": (EXEC, -1, 0),
    "execveat": (EXEC, 0, 1),
    "mkdir": (MAKE, -1, 0),
    "mkdirat": (MAKE, 0, 1),
    "rename": (MOVE, -1, 1),
    "renameat": (MOVE, 2, 3),
    "renameat2": (MOVE, 2, 3),
    # A program sets up its first thread before it runs code of its own, or has a signal handler. On
    # x86 that stands in for `execve`. On ARM64 a static program needs no call for it.
    "arch_prctl, set_thread_area or set_tid_address": (START, -1, 0),
    # Only with R_OK, by which glibc's loader looks for its list. See preloading.py.
    "access": (ACCESS, -1, 0),
    "faccessat": (ACCESS, 0, 1),
}
X86_64, I386, ARM64, ARM = 0xC000003E, 0x40000003, 0xC00000B7, 0x40000028
_X32 = 0x40000000
# Their numbers in that order, and last that of `io_uring_setup`, whose opens no filter would see.
_X86_64 = (2, 257, 437, None, 322, 83, 258, 82, 264, 316, 158, 21, None, 425)
_X32_CALLS = (2, 257, 437, None, 545, 83, 258, 82, 264, 316, 158, None, None, 425)
_SET_THREAD = 0x1002  # the one use of `arch_prctl` that is paused
ABIS: dict[str, list[tuple[int, tuple[int | None, ...]]]] = {
    "x86_64": [
        (X86_64, _X86_64),
        (X86_64, tuple(it and _X32 | it for it in _X32_CALLS)),
        (I386, (5, 295, 437, None, 358, 39, 296, 38, 302, 353, 243, None, None, 425)),
    ],
    "aarch64": [
        (ARM64, (None, 56, 437, 221, 281, None, 34, None, 38, 276, 96, None, 48, 425)),
        (ARM, (5, 322, 437, 11, 387, 39, 323, 38, 329, 382, 256, None, None, 425)),
    ],
}
_SECCOMP = {"x86_64": 317, "aarch64": 277}
# A process loses the table by these, since its own filter might forbid the library's calls, and
# since its paths may mean other files: seccomp and prctl with that first argument, and chroot,
# pivot_root, mount, umount2, move_mount and setns.
_CONFINING: dict[int, dict[int, int | None]] = {
    X86_64: {317: 1, 157: 22, **dict.fromkeys((161, 155, 165, 166, 429, 308))},
    ARM64: {277: 1, 167: 22, **dict.fromkeys((51, 41, 40, 39, 429, 268))},
}
_OLDEST = (5, 9)  # which can hand a descriptor to a paused process

ALLOW, NOTIFY, FAIL = 0x7FFF0000, 0x7FC00000, 0x50000 | errno.ENOSYS
_LOAD, _IF_EQUAL, _IF_ANY, _RETURN = 0x20, 0x15, 0x45, 0x06
_NUMBER, _ARCH, _ARGUMENTS = 0, 4, 16  # offsets in struct seccomp_data
_RULE = struct.Struct("HBBI")
_SET_FILTER, _CHILD_SUBREAPER, _NO_NEW_PRIVILEGES = 1, 36, 38
_KEEP_SPECULATION, _NEW_LISTENER, _UNINTERRUPTED_ONCE_RECEIVED = 4, 8, 32

libc = ctypes.CDLL(None, use_errno=True)


class NoGate(Exception):
    """This machine cannot have one. The argument says why."""


def paused_calls(machine: str) -> list[tuple[int, int, int, int, int]]:
    """The ABI and the number of each, and what `_CALLS` has of it."""
    own = ABIS[machine][0][0]
    return [(own, number, CONFINE, -1, 0) for number in _CONFINING[own]] + [
        (arch, number, *call)
        for arch, numbers in ABIS[machine]
        for number, call in zip(numbers, _CALLS.values(), strict=False)
        if number is not None
    ]


def program(machine: str) -> list[tuple[int, int, int, int]]:
    """In classic BPF. The kernel skips it for each number that it always allows."""
    rules = []
    for arch in dict(ABIS[machine]):
        block = [(_LOAD, 0, 0, _NUMBER)]
        for _, number, kind, folder, path in (it for it in paused_calls(machine) if it[0] == arch):
            then = [(_RETURN, 0, 0, NOTIFY)]
            if kind == READ:
                flags = (_LOAD, 0, 0, _ARGUMENTS + 8 * (path + 1))
                then[:0] = flags, (_IF_ANY, 0, 1, NOT_READING | JUDGED), (_RETURN, 0, 0, ALLOW)
            elif kind == CONFINE and (adding := _CONFINING[arch][number]):
                use = (_LOAD, 0, 0, _ARGUMENTS)
                then[:0] = use, (_IF_EQUAL, 1, 0, adding), (_RETURN, 0, 0, ALLOW)
            elif kind == ACCESS:
                mode = (_LOAD, 0, 0, _ARGUMENTS + 8 * (path + 1))
                then[:0] = mode, (_IF_EQUAL, 1, 0, os.R_OK), (_RETURN, 0, 0, ALLOW)
            elif kind == START and arch == X86_64:
                use = (_LOAD, 0, 0, _ARGUMENTS)
                then[:0] = use, (_IF_EQUAL, 1, 0, _SET_THREAD), (_RETURN, 0, 0, ALLOW)
            if kind in (MAKE, MOVE, ACCESS) and folder >= 0 and arch in (X86_64, ARM64):
                mark = (_LOAD, 0, 0, _ARGUMENTS + 4)
                then[:0] = mark, (_IF_EQUAL, 0, 1, JUDGED), (_RETURN, 0, 0, ALLOW)
            block += (_IF_EQUAL, 0, len(then), number), *then
        for numbers in (numbers for each, numbers in ABIS[machine] if each == arch):
            block += (_IF_EQUAL, 0, 1, numbers[-1] or 0), (_RETURN, 0, 0, FAIL)
        block.append((_RETURN, 0, 0, ALLOW))
        rules += [(_LOAD, 0, 0, _ARCH), (_IF_EQUAL, 0, len(block), arch), *block]
    return [*rules, (_RETURN, 0, 0, FAIL)]


def packed_program() -> bytes:
    return b"".join(_RULE.pack(*it) for it in program(os.uname().machine))


def install() -> tuple[int, int, bool]:
    """Put this process, and all that it starts, below a new filter. Gives the listener, the flags
    that the kernel took, and whether the process had to give up gaining privileges.
    """
    machine, release = os.uname().machine, os.uname().release
    if machine not in ABIS or struct.calcsize("P") != 8:
        raise NoGate("keel has one only for a 64-bit Python on x86-64 or ARM64")
    code = ctypes.create_string_buffer(rules := packed_program())
    described = struct.pack("HP", len(rules) // _RULE.size, ctypes.addressof(code))
    flags = _KEEP_SPECULATION | _NEW_LISTENER | _UNINTERRUPTED_ONCE_RECEIVED
    may_gain_privileges = True
    while (listener := int(libc.syscall(_SECCOMP[machine], _SET_FILTER, flags, described))) < 0:
        error = ctypes.get_errno()
        if error == errno.EINVAL and flags & _UNINTERRUPTED_ONCE_RECEIVED:  # before Linux 5.19
            flags &= ~_UNINTERRUPTED_ONCE_RECEIVED
        elif error == errno.EACCES and may_gain_privileges:  # without CAP_SYS_ADMIN
            may_gain_privileges = False
            prctl(_NO_NEW_PRIVILEGES, 1)
        elif error == errno.EBUSY:
            raise NoGate("another program above this one has the only seccomp listener")
        else:
            raise NoGate(f"this kernel or sandbox gives no seccomp listener: {os.strerror(error)}")
    major, minor = ([*release.replace("-", ".").split("."), "0"])[:2]
    if (major + minor).isdecimal() and (int(major), int(minor)) < _OLDEST:
        os.close(listener)
        raise NoGate(f"it needs Linux {_OLDEST[0]}.{_OLDEST[1]}, and this is {release}")
    return listener, flags, not may_gain_privileges


def adopt_orphans() -> None:
    """Among this process's descendants."""
    prctl(_CHILD_SUBREAPER, 1)


def prctl(option: int, value: int) -> None:
    libc.prctl(option, *map(ctypes.c_ulong, (value, 0, 0, 0)))
