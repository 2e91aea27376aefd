"""When the latest holds, releases and publishes were saved, so that a command that had to wait for
the leader can tell which of them came after its start.
"""

import asyncio
import time
from collections import deque

from keelmirror.authority.overlay import Overlay
from keelmirror.catalog.view import View
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.verify.leaves import Setting, decode_leaves, setting_key
from keelmirror.verify.records import decode_delta
from keelmirror.wire.messages import decode, encode

SETTING = "decisions", "latest"  # their versions, each with its leader's wall clock
KEPT = 64
RECENT = 4096  # of a term's own dates are also kept exactly, in memory
RECENT_SECONDS = 300
RECALLED_BYTES = 32 << 20  # of earlier terms' deltas are read for their exact dates


class DecisionDates:
    """For one term. Wall clocks date only what earlier leaders have saved."""

    def __init__(self, inherited: int = 0) -> None:
        """`inherited` is a version that an earlier term has planned, and this one has saved."""
        self._term_began = time.monotonic()
        self._own = {inherited: self._term_began}  # by version
        self._recent: deque[tuple[int, float]] = deque(maxlen=RECENT)
        self._recalling, self._has_recalled = asyncio.Lock(), False

    async def recall(self, view: View, pace: TimeSlicer) -> None:
        """Once, add the exact dates of what earlier leaders have lately saved."""
        async with self._recalling:
            if self._has_recalled or time.monotonic() - self._term_began > RECENT_SECONDS:
                return
            first = self._recent[0][0] if self._recent else view.version + 1
            found, budget = [], RECALLED_BYTES
            for version in range(min(first - 1, view.version), 0, -1):
                if budget <= 0 or not (delta := view.delta(version)):
                    break
                budget -= len(delta)
                if date := _date_in(delta, version):
                    found.append((version, self._date_of(version, date)))
                    if len(found) >= RECENT or found[-1][1] < time.monotonic() - RECENT_SECONDS:
                        break
                if pace.due():
                    await pace.rest()
            self._recent = deque([*reversed(found), *self._recent], maxlen=RECENT)
            self._has_recalled = True

    def _date_of(self, version: int, wall: float) -> float:
        earlier = min(self._term_began, time.monotonic() - (time.time() - wall))
        return self._own.get(version, earlier)

    def note(self, plan: Overlay) -> None:
        """Date the version that a plan makes."""
        dates = [*_saved(plan), (plan.version, time.time())]
        self._own[plan.version] = now = time.monotonic()
        self._recent.append((plan.version, now))
        while self._recent[0][1] < now - RECENT_SECONDS:
            self._recent.popleft()
        if len(dates) > KEPT:
            # A record stands for the forgotten ones after it, so none is taken for earlier.
            at = min(range(1, KEPT - 1), key=lambda at: _error_of_joining(dates, at))
            (first, earlier), (second, date) = dates[at : at + 2]
            dates[at : at + 2] = [(first, max(earlier, date))]
            if second in self._own:
                self._own[first] = self._own.pop(second)
        plan.put_setting(*SETTING, encode(dates))

    def committed(self) -> None:
        """The version that was noted last counts from now: a majority may have taken long."""
        version, _ = self._recent.pop()
        self._own[version] = now = time.monotonic()
        self._recent.append((version, now))

    def ages(self, plan: Overlay) -> list[tuple[int, float]]:
        """Versions, and how many seconds ago each was made."""
        now = time.monotonic()
        dates = [(version, self._date_of(version, date)) for version, date in _saved(plan)]
        if self._recent:
            first, date = self._recent[0]
            dates = [(version, min(it, date)) for version, it in dates if version < first]
        return [(version, now - date) for version, date in (*dates, *self._recent)]


def _error_of_joining(dates: list[tuple[int, float]], at: int) -> float:
    """How much too late a record and the next would date a decision, as a share of its age."""
    before, joined, now = dates[at - 1][1], dates[at + 1][1], dates[-1][1]
    return abs(joined - before) / (abs(now - joined) + 0.001)


def _date_in(delta: bytes, version: int) -> float | None:
    """A version's own record is joined to no other in the delta that makes it."""
    value = dict(decode_delta(delta)).get(setting_key(*SETTING))
    for leaf in decode_leaves(value) if value else ():
        if type(leaf) is Setting and (leaf.group, leaf.name) == SETTING:
            return dict(decode(leaf.value, list[tuple[int, float]])).get(version)
    return None


def _saved(plan: Overlay) -> list[tuple[int, float]]:
    saved = plan.setting(*SETTING)
    return decode(saved, list[tuple[int, float]]) if saved else []
