"""How a process finds the gate above it, whatever its environment, and talks to it."""

from __future__ import annotations

import errno
import marshal
import os

TYPE_CHECKING = False
if TYPE_CHECKING:
    import socket
    from collections.abc import Sequence
    from typing import Any
else:  # its wrapper takes milliseconds to build enums
    import _socket as socket

# An open relative to this descriptor, which no process can have, gives a socket to the gate.
JOINING = -0x6B65656C
# Of processes, as `ps -e` shows them.
GATE_NAME, KEEPER_NAME, OWN_NAME = b"keel (gate)", b"keel (keeper)", b"keel (own)"
NO_GATE = "KEEL_NO_GATE"
_HEAD, _INT, MOST_DESCRIPTORS = 4, 4, 250


class Channel:
    """Messages and descriptors, between two of keel's processes of one user."""

    def __init__(self, fd: int) -> None:
        self.fd, self._socket = fd, socket.socket(socket.AF_UNIX, socket.SOCK_STREAM, 0, fd)

    @classmethod
    def pair(cls) -> tuple[Channel, Channel]:
        one, other = socket.socketpair()
        return cls(one.detach()), cls(other.detach())

    def send(self, *message: Any, fds: Sequence[int] = ()) -> bool:
        """False if the other side has gone."""
        body, numbers = (
            marshal.dumps(message, 2),
            b"".join(it.to_bytes(_INT, "little") for it in fds),
        )
        rights = [(socket.SOL_SOCKET, socket.SCM_RIGHTS, numbers)] if fds else []
        try:
            self._socket.sendmsg([len(body).to_bytes(_HEAD, "big")], rights, socket.MSG_NOSIGNAL)
            self._socket.sendall(body, socket.MSG_NOSIGNAL)
        except OSError:
            return False
        return True

    def receive(self) -> tuple[Any, ...]:
        """The descriptors come last, if there are any. Only "gone" if the other side has."""
        space = socket.CMSG_SPACE(_INT * MOST_DESCRIPTORS)
        try:
            head, rights, _, _ = self._socket.recvmsg(_HEAD, space, socket.MSG_CMSG_CLOEXEC)
            size, body = int.from_bytes(head, "big"), b""
            while len(body) < size and (more := self._socket.recv(size - len(body))):
                body += more
            message = marshal.loads(body)
        except (OSError, EOFError):
            return ("gone",)
        return (*message, *(fd for *_, numbers in rights for fd in memoryview(numbers).cast("i")))

    def has_message(self) -> bool:
        try:
            self._socket.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT)
        except OSError as error:
            return error.errno != errno.EAGAIN
        return True

    def close(self) -> None:
        self._socket.close()

    def detach(self) -> int:
        return self._socket.detach()


def join() -> Channel | None:
    """None if there is no gate above this process."""
    try:
        return Channel(os.open("keel", os.O_RDONLY, dir_fd=JOINING))
    except OSError:
        return None


def stand_aside() -> None:
    """Keel's own commands have their own verdicts, and must read a stopped file to report it. The
    gate knows them by their name, which their threads and forks inherit and an exec ends.
    """
    if gate := join():
        gate.close()
        take_name(OWN_NAME)


def take_name(name: bytes) -> None:
    with open("/proc/self/comm", "wb") as file:
        file.write(name)


def name_of(pid: int) -> bytes:
    """Empty if it has ended."""
    try:
        with open(f"/proc/{pid}/comm", "rb", buffering=0) as file:
            return file.read(32)[:-1]
    except OSError:
        return b""
