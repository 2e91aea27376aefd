"""A clock that is wrong on schedule."""

from bench.replay.schedule import RunClock, active
from bench.workload import Fault
from keelmirror.trust.clock import Clock


class SkewedClock(Clock):
    def __init__(self, skews: list[Fault], run: RunClock) -> None:
        self._skews, self._run = skews, run

    def wall(self) -> int:
        offset = sum(skew.offset for skew in active(self._skews, self._run.now))
        return super().wall() + round(offset * 1000)
