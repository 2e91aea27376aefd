"""When programs were downloading what the proxy cannot read, so that their files can be told from
a command's own work. It matters only while there is no verdict, in which the latter may run.
"""

import asyncio
import math
import os
import time
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from keelmirror.agent.base.callers import Process
from keelmirror.gate.outputs import DOWNLOADERS, FILE_CLOCK

_TO_SAVE = 2 * 10**9  # ns, in which a program that goes on writes what it has received


@dataclass(eq=False)
class _Tunnel:
    lineage: set[int]
    cwd: Path
    began: int
    ended: float = math.inf


_tunnels = deque[_Tunnel](maxlen=10_000)


@contextmanager
def noted(process: Process) -> Iterator[None]:
    """The gate sees the files of curl and wget by itself, and git's are sources."""
    if (call := process.call).name in DOWNLOADERS or call.name.startswith("git-"):
        yield
        return
    tunnel = _Tunnel(
        {it.pid for it in process.lineage}, call.cwd, time.clock_gettime_ns(FILE_CLOCK)
    )
    _tunnels.append(tunnel)
    try:
        yield
    finally:
        tunnel.ended = time.time_ns()
        with suppress(OSError):  # it has ended
            _prolong(tunnel, os.pidfd_open(process.pid))


def _prolong(tunnel: _Tunnel, process: int) -> None:
    def end() -> None:
        timer.cancel()
        loop.remove_reader(process)
        os.close(process)
        tunnel.ended = time.time_ns()

    loop, tunnel.ended = asyncio.get_running_loop(), math.inf
    timer = loop.call_later(_TO_SAVE / 1e9, end)
    loop.add_reader(process, end)


def may_have_brought(file: Path, top: int) -> bool:
    """Whether it was written meanwhile, by a program below that process or an earlier one here."""
    with suppress(OSError):
        dates = (status := file.stat()).st_mtime_ns, status.st_ctime_ns
        return any(
            top in it.lineage or (it.ended < math.inf and file.is_relative_to(it.cwd))
            for it in _tunnels
            if any(it.began <= date <= it.ended for date in dates)
        )
    return False
