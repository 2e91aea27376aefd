"""Choosing loopback ports that stay free while their node is down."""

import fcntl
import os
import random
import socket
import tempfile
from pathlib import Path

from keelmirror.errors import KeelError

LOWEST = 10000  # most services with a port of their own lie below


def free_ports(wanted: int) -> list[int]:
    """Ports that nobody listens on, and that the kernel never gives to an outgoing connection.

    They are handed out in turn, by a counter that all of this user's processes share. So another
    cluster does not get a port whose node has yet to start, or is down for a while.
    """
    first, last = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
    pool = [*range(LOWEST, first), *range(last + 1, 65536)] or list(range(LOWEST, 65536))
    with open(_counter(), "r+b", buffering=0) as counter:
        fcntl.flock(counter, fcntl.LOCK_EX)
        start = int.from_bytes(counter.read(4)) or random.randrange(len(pool))
        found: list[int] = []
        for position in range(start, start + len(pool)):
            if len(found) == wanted:
                os.pwrite(counter.fileno(), (position % len(pool) + len(pool)).to_bytes(4), 0)
                return found
            if _is_free(port := pool[position % len(pool)]):
                found.append(port)
    raise KeelError(f"there are not {wanted} free ports on loopback")


def _counter() -> int:
    path = f"/tmp/keel-ports-{os.getuid()}"  # not in TMPDIR: all jobs have the same ports
    try:
        return os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
    except OSError:  # someone else has the name, so start at random
        with tempfile.TemporaryFile() as file:
            return os.dup(file.fileno())


def _is_free(port: int) -> bool:
    with socket.socket() as probe:
        try:
            probe.bind(("127.0.0.1", port))
        except OSError:
            return False
    return True
