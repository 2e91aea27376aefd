"""Timers that run slower while a process is kept from its core.

A starved node would take its own delays for its peers' failures, and answer them with new
connections and further requests. Its polls would use up the little time that it gets. No promise
rests on a timer of a mirror or a signer. See journal/work-that-waiting-causes.md.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

from keelmirror.node.tls import Loop

LOOK_SECONDS = 1
USUAL_WAIT_SECONDS = 0.05  # for a core, each time that the loop needs one
MOST_STRETCH, MOST_ADDED_SECONDS = 30, 20


def _waits() -> tuple[float, int]:
    """The seconds for which this thread has waited for a core, and how often it has got one."""
    with suppress(OSError):
        _, waited, turns = Path("/proc/thread-self/schedstat").read_bytes().split()
        return int(waited) / 1e9, int(turns)
    return 0, 0


class StretchingLoop(Loop):
    def __init__(self, ca: str = "") -> None:
        super().__init__(ca)
        self.stretch = 1.0
        self.call_soon(self._look, *_waits())

    def _look(self, waited_before: float, turns_before: int) -> None:
        waited, turns = _waits()
        wait = (waited - waited_before) / max(1, turns - turns_before)
        wanted = min(max(wait / USUAL_WAIT_SECONDS, 1) ** 2, MOST_STRETCH)
        self.stretch = (self.stretch + wanted) / 2
        super().call_later(LOOK_SECONDS, self._look, waited, turns)

    def call_later(
        self, delay: float, callback: Callable[..., object], *arguments: object, **options: Any
    ) -> asyncio.TimerHandle:
        added = min(delay * (self.stretch - 1), MOST_ADDED_SECONDS)
        return super().call_later(delay + added, callback, *arguments, **options)
