"""Callers who have waited so long that they are served in order of age, or they would give up."""

from collections import defaultdict, deque
from typing import Generic, TypeVar

T = TypeVar("T")


class Overdue(Generic[T]):
    """They have every second turn, so that newcomers stay quick, and all that those leave."""

    def __init__(self) -> None:
        # In order of arrival, by the seconds that they had waited before they came.
        self._queues: defaultdict[int, deque[tuple[float, T]]] = defaultdict(deque)
        self._had_turn = False

    def __len__(self) -> int:
        return sum(map(len, self._queues.values()))

    def add(self, caller: T, arrived: float, waited: int = 0) -> None:
        self._queues[waited].append((arrived, caller))

    def has_turn(self, newcomers: bool) -> bool:
        """Ask once for each turn."""
        self._had_turn = bool(self._queues) and not (newcomers and self._had_turn)
        return self._had_turn

    def take_oldest(self) -> T:
        return self._take(min(self._queues, key=lambda waited: self._queues[waited][0][0] - waited))

    def take_arrived_before(self, moment: float) -> list[T]:
        taken = []
        for waited, queue in list(self._queues.items()):
            while queue and queue[0][0] < moment:
                taken.append(self._take(waited))
        return taken

    def _take(self, waited: int) -> T:
        _, caller = self._queues[waited].popleft()
        if not self._queues[waited]:
            del self._queues[waited]
        return caller
