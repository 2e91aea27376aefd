"""The order in which a node serves callers that it cannot serve at once.

journal/finishing-what-is-begun.md compares it with other orders.
"""

from bisect import insort
from collections import deque
from collections.abc import Callable
from operator import itemgetter
from typing import Generic, TypeVar

from keelmirror.node.metrics import QUEUE_WAIT

T = TypeVar("T")

NEW_SECONDS = 1
BURST = 16  # turns by which new callers may be ahead of their half


class CallerQueue(Generic[T]):
    """New callers go first, in order of arrival, so waits are normal as soon as an overload ends.
    Hedges, retries and those that have waited a second are the backlog, which goes oldest first.
    Apart from a short burst, new callers get only every second turn while the backlog waits.

    Once the oldest gives up, those behind it are about to, and would be served in vain. That turn
    goes to the other end of the backlog.
    """

    def __init__(self, has_left: Callable[[T], bool]) -> None:
        """A caller of which `has_left` says so is forgotten."""
        self._has_left = has_left
        self._new: deque[tuple[float, T]] = deque()
        self._backlog: deque[tuple[float, T, bool]] = deque()  # since when, and if it came late
        self._ahead = 0  # new callers' recent turns, less the backlog's

    def __len__(self) -> int:
        return len(self._new) + len(self._backlog)

    def add(self, caller: T, since: float, *, late: bool = False) -> None:
        if late:
            insort(self._backlog, (since, caller, True), key=itemgetter(0))
        else:
            self._new.append((since, caller))

    def longest_wait(self, now: float) -> float:
        new, backlog = self._new, self._backlog
        return now - min(new[0][0] if new else now, backlog[0][0] if backlog else now)

    def take_next(self, now: float) -> T | None:
        while self._new and self._new[0][0] < now - NEW_SECONDS:
            insort(self._backlog, (*self._new.popleft(), False), key=itemgetter(0))
        new_first = self._take_new, self._take_from_backlog
        for take in new_first if self._ahead < BURST else reversed(new_first):
            if found := take():
                QUEUE_WAIT.observe(now - found[0])
                return found[1]
        self._ahead = 0
        return None

    def _take_new(self) -> tuple[float, T] | None:
        while self._new:
            since, caller = self._new.popleft()
            if not self._has_left(caller):
                self._ahead = min(self._ahead + 1, BURST)
                return since, caller
        return None

    def _take_from_backlog(self) -> tuple[float, T] | None:
        backlog, hopeless = self._backlog, False
        while backlog and self._has_left(backlog[0][1]):
            hopeless |= not backlog.popleft()[2]  # a hedge leaves when another has served it
        while backlog:
            since, caller, _ = backlog.pop() if hopeless else backlog.popleft()
            if not self._has_left(caller):
                self._ahead = max(self._ahead - 1, 0)
                return since, caller
        return None

    def take_oldest(self) -> T:
        """The one to turn away when there is no more room."""
        return (self._backlog or self._new).popleft()[1]
