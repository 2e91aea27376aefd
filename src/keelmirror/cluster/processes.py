"""Finding the processes of nodes on this machine by their command lines, and stopping them.

A recorded pid says nothing: the node may have been restarted by hand, and its pid reused.
"""

import os
import signal
import time
from collections.abc import Collection, Iterable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from keelmirror.cluster.topology import ROLES
from keelmirror.errors import KeelError

GRACE_SECONDS = 10
KILL_SECONDS = 60
GUARD = "keelmirror.cluster.guard"


class NodeProcess(NamedTuple):
    pid: int
    parent: int
    started: int  # with the pid, this is unique
    state: str

    @classmethod
    def of(cls, pid: int) -> "NodeProcess | None":
        """The process with this pid, unless it has ended."""
        try:
            fields = _read(pid, "stat").rpartition(b")")[2].split()
        except OSError:
            return None
        # A zombie whose other threads are still on their way out still holds its ports and locks.
        if not fields or (fields[0] in b"ZX" and int(fields[17]) <= 1):
            return None
        return cls(pid, int(fields[1]), int(fields[19]), fields[0].decode())

    def is_running(self) -> bool:
        now = NodeProcess.of(self.pid)
        return now is not None and now.started == self.started

    def send(self, number: int) -> None:
        if self.is_running():
            with suppress(ProcessLookupError):
                os.kill(self.pid, number)


def find(configs: Collection[Path], *, guards: bool = False) -> dict[Path, list[NodeProcess]]:
    """For each node.toml that is in use: its node's process, then the others that serve it.

    With `guards`, the process that would restart the node comes before them.
    """
    everyone = [NodeProcess.of(int(name)) for name in os.listdir("/proc") if name.isdecimal()]
    children: dict[int, list[NodeProcess]] = {}
    matches: dict[Path, list[NodeProcess]] = {}
    for process in sorted(filter(None, everyone), key=lambda each: each.started):
        children.setdefault(process.parent, []).append(process)
        if (config := _config_of(process.pid, guards)) and config in configs:
            matches.setdefault(config, []).append(process)
    found = {}
    for config, named in matches.items():
        pids = {process.pid for process in named}
        found[config] = family = [process for process in named if process.parent not in pids]
        for process in family:  # which grows meanwhile
            family += children.get(process.pid, [])
    return found


def _config_of(pid: int, guards: bool) -> Path | None:
    """The configuration of a process whose arguments end in `ROLE --config PATH`."""
    try:
        words = os.fsdecode(_read(pid, "cmdline")).split("\0")[:-1]
        if words and words[-1].startswith("--config="):
            words[-1:] = words[-1].split("=", 1)
        if len(words) < 4 or words[-2] != "--config" or words[-3] not in ROLES:
            return None
        if GUARD in words and not guards:
            return None
        path = Path(words[-1])
        return (path if path.is_absolute() else os.readlink(f"/proc/{pid}/cwd") / path).resolve()
    except OSError:
        return None


def _read(pid: int, name: str) -> bytes:
    """Without a Path or a buffer, which take most of the time of a search of all processes."""
    with open(f"/proc/{pid}/{name}", "rb", buffering=0) as file:
        return file.readall()


def stop(processes: Iterable[NodeProcess], *, gently: bool = True) -> None:
    """End processes, paused ones too, and return once they are gone."""
    left = list(processes)
    steps = [(signal.SIGTERM, GRACE_SECONDS)] * gently + [(signal.SIGKILL, KILL_SECONDS)]
    for number, seconds in steps:
        for process in left:
            process.send(number)
        for process in left:
            process.send(signal.SIGCONT)
        deadline = time.monotonic() + seconds
        while (left := [each for each in left if each.is_running()]) and (
            time.monotonic() < deadline
        ):
            time.sleep(0.01)
    if left:
        raise KeelError(f"process {left[0].pid} does not end, even after SIGKILL")
