"""How long this thread has had work and no core, which is no peer's fault."""

import os
from contextlib import suppress


def core_waits() -> tuple[float, int]:
    """The seconds, and how often it has got one. A kernel that does not count them gives zeros."""
    with suppress(OSError, ValueError):
        descriptor = os.open("/proc/thread-self/schedstat", os.O_RDONLY)
        try:
            _, waited, turns = os.read(descriptor, 100).split()
        finally:
            os.close(descriptor)
        return int(waited) / 1e9, int(turns)
    return 0, 0


def core_wait() -> float:
    return core_waits()[0]
