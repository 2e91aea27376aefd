"""Noticing the end of an installer that has no launcher, as when a script starts it by its path.

What it has laid is judged then, so that an outage later in the command does not take it out.
"""

from __future__ import annotations

import _thread
import time

from keelmirror.gate.outputs import start_of

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

_PAUSE = 0.5  # seconds. A command that ends with its installer is then judged only once


class BareInstalls:
    def __init__(self) -> None:
        self._running: dict[tuple[int, bytes], Callable[[], None]] = {}  # by process and start
        self._settling = _thread.allocate_lock()

    def follow(self, pid: int, judge: Callable[[], None]) -> None:
        self._running[key := (pid, start_of(pid))] = judge
        _thread.start_new_thread(self._watch, (key,))

    def settle(self) -> None:
        """Before the next program starts. One that starts meanwhile does not wait."""
        if self._running and self._settling.acquire(blocking=False):
            try:
                for key in [it for it in [*self._running] if _has_ended(*it)]:
                    self._running.pop(key)()
            except OSError:  # then it is judged at the command's end
                pass
            finally:
                self._settling.release()

    def _watch(self, key: tuple[int, bytes]) -> None:
        """For a command that goes on without starting anything."""
        while key in self._running:
            has_ended = _has_ended(*key)
            time.sleep(_PAUSE)
            if has_ended:
                self.settle()


def _has_ended(pid: int, began: bytes) -> bool:
    return not began or start_of(pid) != began
