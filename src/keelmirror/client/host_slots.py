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

from keelmirror.wire.core_wait import core_wait

SLOTS_PER_CORE = 4
STARVED_TIMES, STARVED_SECONDS = 6, 0.1  # a wait for a core: in this process's CPU time, and least
HELD_SECONDS = 1.0  # besides its holder's waits for a core. What lasts longer is not computing
RENEWED_SECONDS = 10  # after which all slots are new, since a holder may have been paused
LONGEST_SECONDS = 300  # of waiting, since any user of the host can take the slots
SHORTEST_PAUSE, LONGEST_PAUSE = 0.02, 1.0
NAME = "keel-slot"


def is_starved() -> bool:
    return core_wait() > max(STARVED_SECONDS, STARVED_TIMES * time.thread_time())


class Slot:
    """An abstract socket's name, so it needs no file, and ends with its process."""

    def __init__(self) -> None:
        self._socket: socket.socket | None = None

    def take(self) -> bool:
        """It blocks. Says whether it had to wait."""
        began, has_waited = time.monotonic(), False
        while not self._try() and (waited := time.monotonic() - began) < LONGEST_SECONDS:
            time.sleep(min(SHORTEST_PAUSE + waited / 4, LONGEST_PAUSE) * random.uniform(0.5, 1.5))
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
