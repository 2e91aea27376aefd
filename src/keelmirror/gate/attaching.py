"""Having a running shell install the filter, by tracing it for a few system calls.

That takes no help from the shell, so any will do. The kernel must let a child trace its parent,
which Yama forbids by default on Ubuntu. bash and zsh then have `_shell.c`.
"""

from __future__ import annotations

import ctypes
import os
import struct
import time

from keelmirror.gate.kernel import libc

TYPE_CHECKING = False
if TYPE_CHECKING:
    import socket
else:  # its wrapper takes milliseconds to build enums
    import _socket as socket

_GET_REGISTERS, _SET_REGISTERS, _DETACH, _TO_NEXT_CALL = 12, 13, 17, 24
_SEIZE, _INTERRUPT, _GET_MASK, _SET_MASK = 0x4206, 0x4207, 0x420A, 0x420B
_MARK_CALLS, _AT_CALL, _INTERRUPTED, _ANY_CHILD = 1, 0x85, 0x8005, 0x40000000
# Places in x86-64's user_regs_struct, and the numbers of its calls.
_RAX, _ORIG_RAX, _RIP, _RSP, _ARGUMENTS, _REGISTERS = 10, 15, 16, 19, (14, 13, 12, 7, 9), 27
_CLOSE, _SOCKET, _CONNECT, _SENDMSG, _PRCTL, _RESTART, _SECCOMP = 3, 41, 42, 46, 157, 219, 317
_RESTARTS, _RESTARTS_WITH_STATE = (-512, -513, -514), -516
_SYSCALL, _RED_ZONE, _TRIES = b"\x0f\x05", 128, 500
_SET_FILTER, _NO_NEW_PRIVILEGES = 1, 38


class Traced:
    """A process that is stopped in a system call, which it makes again once it is let go."""

    def __init__(self, pid: int) -> None:
        """Raises OSError if it cannot be traced."""
        self._pid, self._own = pid, (ctypes.c_long * _REGISTERS)()
        if os.uname().machine != "x86_64":
            raise OSError("it is done only on x86-64")
        self._memory = os.open(f"/proc/{pid}/mem", os.O_RDWR)
        for _ in range(_TRIES):  # until it waits for this process
            self._ptrace(_SEIZE, 0, _MARK_CALLS)
            self._ptrace(_INTERRUPT)
            stop = os.waitpid(pid, _ANY_CHILD)[1] >> 8
            self._ptrace(_GET_REGISTERS, 0, ctypes.addressof(self._own))
            before = os.pread(self._memory, len(_SYSCALL), self._own[_RIP] - len(_SYSCALL))
            if stop == _INTERRUPTED and self._own[_ORIG_RAX] >= 0 and before == _SYSCALL:
                break
            self._ptrace(_DETACH, 0, stop if stop < _AT_CALL else 0)  # with the signal that it got
            time.sleep(0.01)
        else:
            raise OSError("it is in no system call")
        self._mask, every = ctypes.c_long(), ctypes.c_long(-1)
        self._ptrace(_GET_MASK, 8, ctypes.addressof(self._mask))
        self._ptrace(_SET_MASK, 8, ctypes.addressof(every))
        self._free = self._own[_RSP] - _RED_ZONE

    def put(self, data: bytes) -> int:
        """Its address, on the unused part of the stack."""
        self._free = (self._free - len(data)) & ~15
        os.pwrite(self._memory, data, self._free)
        return int(self._free)

    def call(self, number: int, *arguments: int) -> int:
        registers = type(self._own)(*self._own)
        registers[_RAX], registers[_ORIG_RAX] = number, -1
        registers[_RIP] -= len(_SYSCALL)
        for at, place in enumerate(_ARGUMENTS):
            registers[place] = arguments[at] if at < len(arguments) else 0
        self._ptrace(_SET_REGISTERS, 0, ctypes.addressof(registers))
        for _ in ("entry", "exit"):
            self._ptrace(_TO_NEXT_CALL)
            while os.waitpid(self._pid, _ANY_CHILD)[1] >> 8 != _AT_CALL:
                self._ptrace(_TO_NEXT_CALL)
        self._ptrace(_GET_REGISTERS, 0, ctypes.addressof(registers))
        if (result := int(registers[_RAX])) < 0:
            raise OSError(-result, os.strerror(-result))
        return result

    def let_go(self) -> None:
        own = self._own
        if own[_RAX] in (*_RESTARTS, _RESTARTS_WITH_STATE):
            own[_RAX] = own[_ORIG_RAX] if own[_RAX] in _RESTARTS else _RESTART
            own[_RIP] -= len(_SYSCALL)
        own[_ORIG_RAX] = -1
        self._ptrace(_SET_REGISTERS, 0, ctypes.addressof(own))
        self._ptrace(_SET_MASK, 8, ctypes.addressof(self._mask))
        self._ptrace(_DETACH)
        os.close(self._memory)

    def _ptrace(self, request: int, address: int = 0, data: int = 0) -> None:
        if libc.ptrace(*map(ctypes.c_long, (request, self._pid, address, data))) < 0:
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def install_in(pid: int, flags: int, drops_privileges: bool, rules: bytes) -> int:
    """As `kernel.install`, in that process. The filter comes last of all that can fail."""
    inbox = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    inbox.setsockopt(socket.SOL_SOCKET, socket.SO_PASSCRED, 1)
    inbox.bind("")
    address = struct.pack("H", socket.AF_UNIX) + inbox.getsockname()
    shell, opened = Traced(pid), list[int]()
    try:
        opened.append(outbox := shell.call(_SOCKET, socket.AF_UNIX, socket.SOCK_DGRAM))
        shell.call(_CONNECT, outbox, shell.put(address), len(address))
        program = shell.put(struct.pack("HP", len(rules) // 8, shell.put(rules)))
        if drops_privileges:
            shell.call(_PRCTL, _NO_NEW_PRIVILEGES, 1)
        opened.append(listener := shell.call(_SECCOMP, _SET_FILTER, flags, program))
        head = socket.CMSG_LEN(4), socket.SOL_SOCKET, socket.SCM_RIGHTS
        rights = struct.pack("Niii4x", *head, listener)
        message = struct.pack("PIPNPNi4x", 0, 0, 0, 0, shell.put(rights), len(rights), 0)
        shell.call(_SENDMSG, outbox, shell.put(message), socket.MSG_DONTWAIT)
    finally:
        try:
            for fd in opened:
                shell.call(_CLOSE, fd)
        finally:
            shell.let_go()
    while True:  # anybody can send to it
        got = {kind: data for _, kind, data in inbox.recvmsg(1, 256)[1]}
        if struct.unpack_from("i", got[socket.SCM_CREDENTIALS])[0] == pid:
            return int.from_bytes(got[socket.SCM_RIGHTS], "little")
