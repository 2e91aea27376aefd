"""Making a program that the gate has paused at its start run another in its place.

None of its own code has run, and none will. So its stack is free for the new arguments, and the
instructions after the paused call can be overwritten with an `execve`. The kernel gives the process
its own copy of that page, as it does for a debugger's breakpoint.
"""

from __future__ import annotations

import os
import struct

_WORD, _STACK_FIELD, _ALIGNED = 8, 25, ~15
_ROOM = 100_000  # bytes. The kernel leaves 128 KiB below the arguments


def _x86_64(path: int, argv: int, env: int) -> bytes:
    loads = b"\x48\xbf%b\x48\xbe%b\x48\xba%b" % tuple(
        struct.pack("Q", it) for it in (path, argv, env)
    )
    # mov eax, execve; syscall; mov edi, 126; mov eax, exit_group; syscall
    return loads + bytes.fromhex("b83b000000 0f05 bf7e000000 b8e7000000 0f05")


def _aarch64(path: int, argv: int, env: int) -> bytes:
    loads = (0x58000000 | (8 + at) << 5 | at for at in range(3))  # ldr x0 to x2, from the end
    # mov x8, execve; svc 0; mov x0, 126; mov x8, exit_group; svc 0
    calls = 0xD2801BA8, 0xD4000001, 0xD2800FC0, 0xD2800BC8, 0xD4000001
    return struct.pack("8I3Q", *loads, *calls, path, argv, env)


# With the calls at which a 64-bit program starts: its first thread's, and Go's first open.
_MACHINES = {"x86_64": (_x86_64, (158, 2, 257)), "aarch64": (_aarch64, (96, 56))}


def replace(pid: int, first: list[bytes], more_env: list[bytes], program: bytes = b"") -> bool:
    """The command `first` runs, with the program's own words after it, or else that `program`
    with just those. The variables replace any of the same names.
    False if the kernel forbids that, and the program is then as it was.
    """
    code_for, starts = _MACHINES[os.uname().machine]
    try:
        with open(f"/proc/{pid}/syscall", "rb") as file:
            number, *_, resumed = file.read().split()
        with open(f"/proc/{pid}/stat", "rb") as file:
            stack = int(file.read().rpartition(b")")[2].split()[_STACK_FIELD])
        with open(f"/proc/{pid}/environ", "rb") as file:
            names = [it.partition(b"=")[0] for it in file.read().split(b"\0")]
        if int(number) not in starts:
            return False
        with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
            fd = memory.fileno()
            (count,) = struct.unpack("Q", os.pread(fd, _WORD, stack))
            own = zip(_pointers(fd, stack + _WORD * (count + 2)), names, strict=False)
            replaced = {it.partition(b"=")[0] for it in more_env}
            env = [pointer for pointer, name in own if name not in replaced]
            argv = stack + _WORD * (1 - len(first))
            texts = [it + b"\0" for it in (*first, *more_env, program or first[0])]
            size = sum(map(len, texts)) + _WORD * (len(env) + len(more_env) + 1)
            if size > _ROOM:
                return False
            start = at = (argv - size) & _ALIGNED
            at += _WORD * (len(env) + len(more_env) + 1)
            places = [(at := at + len(it)) - len(it) for it in texts]
            block = _packed([*env, *places[len(first) : -1], 0]) + b"".join(texts)
            os.pwrite(fd, code_for(places[-1], argv, start), int(resumed, 16))
            os.pwrite(fd, block.ljust(argv - start, b"\0") + _packed(places[: len(first)]), start)
    except (OSError, ValueError):
        return False
    return True


def _packed(pointers: list[int]) -> bytes:
    return struct.pack(f"{len(pointers)}Q", *pointers)


def _pointers(memory: int, address: int) -> list[int]:
    """Up to the first null."""
    found: list[int] = []
    while True:
        block = os.pread(memory, 512 * _WORD, address + _WORD * len(found))
        for (pointer,) in struct.iter_unpack("Q", block):
            if not pointer:
                return found
            found.append(pointer)
