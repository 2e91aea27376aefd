"""A log of when programs such as cp and tar have run, for the gates of later commands.

A copy over an existing package makes no folder, so no gate hears of it. In an outage, its date
shows it. Each line has a process, its start and its end, and the last line on a process counts.
"""

from __future__ import annotations

import _thread
import os
import select
import time

from keelmirror.gate import telling
from keelmirror.gate.attributes import SETTERS
from keelmirror.gate.outputs import FILE_CLOCK, start_of

LOG = "run/copiers"  # in KEEL_HOME. The agent deletes it whenever it has a verdict
_COPIERS = {"git", "hg", "svn", "jj", "cp", "mv", "rsync", "tar", "bsdtar", "cpio", "unzip"}
_RENEWAL, _LEASE = 1000, 3 * 10**9  # ms, and ns. The gate may end before the program does
_TICK = 0.01  # seconds, the longest by which the dates of files lag


class Copiers:
    def __init__(self, home: str) -> None:
        self._log = f"{home}/{LOG}"
        self._running: dict[tuple[int, int], bytes] = {}
        self._ended = 0.0

    def follow(self, program: str, pid: int) -> None:
        """A program that is about to start."""
        self.settle()
        if (name := program.rpartition("/")[2]) in SETTERS:  # whose dates must not lie in a span
            time.sleep(max(0, self._ended + _TICK - time.monotonic()))
        if name in _COPIERS and (handle := telling.handle_of(pid)) >= 0:
            run = pid, time.clock_gettime_ns(FILE_CLOCK)
            self._running[run] = start_of(pid)
            self._write(run, _LEASE)
            _thread.start_new_thread(self._await_end, (handle, run))

    def settle(self) -> None:
        for run, began in [*self._running.items()]:
            if start_of(run[0]) != began:
                self._end(run)

    def _await_end(self, handle: int, run: tuple[int, int]) -> None:
        (ended := select.poll()).register(handle, select.POLLIN)
        while not ended.poll(_RENEWAL):
            self._write(run, _LEASE)
        os.close(handle)
        self._end(run)

    def _end(self, run: tuple[int, int]) -> None:
        if run in self._running:
            self._write(run, 0)
            self._ended = time.monotonic()
            self._running.pop(run, None)

    def _write(self, run: tuple[int, int], ahead: int) -> None:
        try:
            with open(self._log, "ab", 0, opener=lambda at, how: os.open(at, how, 0o600)) as log:
                log.write(b"\n%d %d %d" % (*run, time.time_ns() + ahead))
        except OSError:  # as on a full disk, which must not stop the program
            return


def spans_in(home: str) -> list[tuple[int, int]]:
    try:
        with open(f"{home}/{LOG}", "rb") as log:
            lines = [it.split() for it in log]
    except OSError:
        return []
    whole = (map(int, it) for it in lines if len(it) == 3 and all(map(bytes.isdigit, it)))
    ends = {(pid, began): end for pid, began, end in whole}
    return [(began, end) for (_, began), end in ends.items()]
