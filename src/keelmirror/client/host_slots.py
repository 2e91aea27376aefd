"""A limit on the commands that start downloading at once, on a host that is far short of cores.

Hundreds that share a core would each outlast their connections' timeouts and the age of their
beats, and then do the work again. The limit only orders work, and refuses none.
See journal/a-host-short-of-cpu.md.
"""

import asyncio
import errno
import os
import random
import socket
import time
from contextlib import ExitStack, closing, suppress
from itertools import product

from keelmirror.wire.core_wait import core_wait

SLOTS_PER_CORE = 4
STARVED_TIMES, STARVED_SECONDS = 6, 0.1  # a wait for a core: in this process's CPU time, and least
HELD_SECONDS = 1.0  # besides its holder's waits for a core. What lasts longer is not computing
RENEWED_SECONDS = 10  # after which all slots are new, since a holder may have been paused
LONGEST_SECONDS = 300  # of waiting, since any user of the host can take the slots
SHORTEST_PAUSE, LONGEST_PAUSE = 0.02, 0.6
GROUP_SECONDS = 0.25
GROUPS_SEEN = 12, 24, 48, 8, 6, 4, 3, 2  # by how much older. Looking for all would cost too much
NAME = "keel-slot"


def is_starved() -> bool:
    return core_wait() > max(STARVED_SECONDS, STARVED_TIMES * time.thread_time())


class _Queue:
    """Commands that began to wait at about the same moment are a group, and older groups go first.

    One of each group shows that it is waiting by a socket's name, which has the present second in
    it. So a command that is paused holds the others up for two seconds at most.
    """

    def __init__(self, began: float) -> None:
        self._group, self._cores = int(began / GROUP_SECONDS), min(os.sched_getaffinity(0))
        self._shown: socket.socket | None = None

    def _name(self, group: int, second: int) -> str:
        return f"\0{NAME}-queue-{self._cores}-{group}-{second}"

    def ahead(self, now: float) -> int:
        """About how many groups are. The one just before does not count, so no slot is idle."""
        with suppress(OSError), socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as probe:
            for count, age in product(GROUPS_SEEN, (1, 0)):
                if not probe.connect_ex(self._name(self._group - count, int(now) - age)):
                    return count
        return 0

    def stay(self, now: float) -> None:
        with suppress(OSError), ExitStack() as unless_first:
            shown = unless_first.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
            shown.bind(self._name(self._group, int(now)))
            unless_first.pop_all()
            self.close()
            self._shown = shown

    def close(self) -> None:
        if self._shown:
            self._shown.close()


class Slot:
    """An abstract socket's name, so it needs no file, and ends with its process."""

    def __init__(self) -> None:
        self._socket: socket.socket | None = None

    def take(self) -> bool:
        """It blocks. Says whether it had to wait."""
        began = at_front = time.monotonic()
        has_waited = False
        with closing(_Queue(began)) as queue:
            while True:
                if ahead := queue.ahead(now := time.monotonic()):
                    at_front, pause = now, min(ahead * GROUP_SECONDS / 4, LONGEST_PAUSE)
                elif self._try():
                    break
                else:
                    pause = min(SHORTEST_PAUSE + (now - at_front) / 4, LONGEST_PAUSE)
                if now - began >= LONGEST_SECONDS:
                    break
                queue.stay(now)
                time.sleep(pause * random.uniform(0.5, 1.5))
                has_waited = True
        return has_waited

    def _try(self) -> bool:
        """True too where the host has no such names."""
        cores, period = os.sched_getaffinity(0), int(time.monotonic() / RENEWED_SECONDS)
        try:
            self._socket = self._socket or socket.socket(socket.AF_UNIX)
        except OSError:
            return True
        for number in range(SLOTS_PER_CORE * len(cores)):
            try:
                self._socket.bind(f"\0{NAME}-{min(cores)}-{period}-{number}")
            except OSError as error:
                if error.errno == errno.EADDRINUSE:
                    continue
            return True
        return False

    def release_soon(self) -> None:
        """In the event loop, so that a long download or a build keeps nobody waiting."""

        def look() -> None:
            if (left := end - time.monotonic() + core_wait()) > SHORTEST_PAUSE:
                asyncio.get_running_loop().call_later(left, look)
            else:
                self.close()

        if self._socket:
            end = time.monotonic() - core_wait() + HELD_SECONDS
            look()

    def close(self) -> None:
        if self._socket:
            self._socket.close()
