"""Writing on the standard error of a process below the gate."""

from __future__ import annotations

import os

from keelmirror.gate.kernel import libc

_PIDFD_OPEN, _PIDFD_GETFD = 434, 438


def handle_of(pid: int) -> int:
    """A descriptor that can be read once the process has ended. Negative if it has gone."""
    return int(libc.syscall(_PIDFD_OPEN, pid, 0))


def stream_of(pid: int) -> int:
    """Its very descriptor if the kernel allows, as a socket or a log needs. Negative for none."""
    if (process := handle_of(pid)) >= 0:
        stream = int(libc.syscall(_PIDFD_GETFD, process, 2, 0))
        os.close(process)
        if stream >= 0:
            return stream
    try:
        return os.open(f"/proc/{pid}/fd/2", os.O_WRONLY | os.O_APPEND | os.O_NONBLOCK | os.O_NOCTTY)
    except OSError:
        return -1


def write(stream: int, lines: list[str]) -> None:
    """And close it."""
    if stream >= 0:
        try:
            if lines:
                os.write(stream, "".join(f"{it}\n" for it in lines).encode(errors="replace"))
        except OSError:
            pass
        finally:
            os.close(stream)


def tell(pid: int, lines: list[str]) -> bool:
    """False if it has ended. The kernel may hide it, and then its parent is told."""
    try:
        own, parent = ids_of(pid)
    except OSError:
        return False
    write(stream if (stream := stream_of(own)) >= 0 else stream_of(parent), lines)
    return True


def ids_of(pid: int) -> tuple[int, int]:
    """Of a thread's process, and of that one's parent."""
    with open(f"/proc/{pid}/status", "rb", buffering=0) as file:
        status = file.read()
    own, parent = (
        int(status.partition(it)[2].split(None, 1)[0]) for it in (b"\nTgid:", b"\nPPid:")
    )
    return own, parent
