"""Timers that run slower while a process is kept from its core.

A starved node would take its own delays for its peers' failures, and answer them with new
connections and further requests. Its polls would use up the little time that it gets. No promise
rests on a timer of a mirror or a signer. See journal/work-that-waiting-causes.md.
"""

import asyncio
from collections.abc import Callable
from typing import Any

from keelmirror.node.tls import Loop
from keelmirror.wire.core_wait import core_waits

LOOK_SECONDS = 1
USUAL_WAIT_SECONDS = 0.05  # for a core, each time that the loop needs one
MOST_STRETCH, MOST_ADDED_SECONDS = 30, 20


class StretchingLoop(Loop):
    def __init__(self, ca: str = "") -> None:
        super().__init__(ca)
        self.stretch = 1.0
        self.call_soon(self._look, *core_waits())

    def _look(self, waited_before: float, turns_before: int) -> None:
        waited, turns = core_waits()
        wait = (waited - waited_before) / max(1, turns - turns_before)
        wanted = min(max(wait / USUAL_WAIT_SECONDS, 1) ** 2, MOST_STRETCH)
        self.stretch = (self.stretch + wanted) / 2
        super().call_later(LOOK_SECONDS, self._look, waited, turns)

    def call_later(
        self, delay: float, callback: Callable[..., object], *arguments: object, **options: Any
    ) -> asyncio.TimerHandle:
        added = min(delay * (self.stretch - 1), MOST_ADDED_SECONDS)
        return super().call_later(delay + added, callback, *arguments, **options)
