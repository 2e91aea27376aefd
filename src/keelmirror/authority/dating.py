"""When the latest holds, releases and publishes were saved, so that a command that had to wait for
the leader can tell which of them came after its start.
"""

import asyncio
import math
import time
from collections import deque
from collections.abc import Mapping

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

    def __init__(
        self, inherited: int = 0, applied: Mapping[int, float] = {}, allowance: float = 0
    ) -> None:
        """`inherited` is a version that an earlier term has planned, and this one has saved.

        `applied` says when this replica has applied the latest versions of earlier terms.
        `allowance` is the seconds by which another leader's clock may differ.
        """
        self._applied, self._allowance = dict(applied), allowance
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
            found, budget, next_date = [], RECALLED_BYTES, math.inf
            for version in range(min(first - 1, view.version), 0, -1):
                if budget <= 0 or not (delta := view.delta(version)):
                    break
                budget -= len(delta)
                if date := _date_in(delta, version):
                    next_date = min(next_date, date)  # a clock may have been put back
                    found.append((version, self._date_of(version, next_date)))
                    if len(found) >= RECENT or found[-1][1] < time.monotonic() - RECENT_SECONDS:
                        break
                if pace.due():
                    await pace.rest()
            self._recent = deque([*reversed(found), *self._recent], maxlen=RECENT)
            self._has_recalled = True

    def _date_of(self, version: int, wall: float) -> float:
        earlier = min(self._term_began, time.monotonic() - (time.time() - wall))
        return self._own.get(version, earlier)

    def are_ahead(self, plan: Overlay) -> bool:
        """Whether a clock has been put back since the last date. The next one corrects them."""
        return any(date > time.time() + self._allowance for _, date in _saved(plan)[-1:])

    def note(self, plan: Overlay) -> None:
        """Date the version that a plan makes."""
        wall = time.time()
        dates = [
            *((version, min(date, wall)) for version, date in _saved(plan)),
            (plan.version, wall),
        ]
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

    def least_ages(self, ages: list[tuple[int, float]]) -> list[tuple[int, float]]:
        """The same versions, each as young as it can be. An earlier leader's date is that of the
        plan and not of the commit, and its clock may have been slow.
        """
        now, least = time.monotonic(), []
        for version, age in ages:
            at_least = min(age, now - self._term_began)
            if version in self._applied:
                age = min(age, now - self._applied[version])
            else:
                age = max(age - self._allowance, at_least)
            least.append((version, age))
        return least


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
