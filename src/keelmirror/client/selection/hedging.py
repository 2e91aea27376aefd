"""Whether another place is expected to finish a job sooner than one that is at it.

Silence alone cannot tell a frozen mirror from one that has a queue or is fetching a miss. A hint
can, in one round trip. Bytes that do come give a pace, and with it the time that is left.
"""

import math
from collections.abc import Callable

from keelmirror.client.selection.endpoints import Endpoint
from keelmirror.client.selection.jobs import Attempt, Job

OUTRUN = 0.02  # seconds by which a live mirror's hint may come after its neighbour's
QUEUED = 0.05  # of waiting for a busy or ailing mirror, while a neighbour is well
TICK = 0.25  # of silence that nothing explains
HEDGE_GROWTH, LONGEST_HEDGE = 1.5, 1.0  # of that silence, with each further attempt
GONE = 2.0  # without bytes or hints, before a large file is taken from another region
SETUP, TRIPS = 0.03, 6  # the seconds, and the round trips, that starting elsewhere takes
FAST_ENOUGH = 4 << 20  # bytes a second from one place, above which no other is tried
PACE_SECONDS = 0.04  # over which a pace is taken, at least
OPENING_TRIPS = 10  # until a new connection's window no longer sets its pace
TRIAL_SECONDS, LONGEST_REST = 1.0, 30.0


class Hedging:
    """One for each client, since all its races share one link and one event loop."""

    def __init__(self, distance: Callable[[str], float], *, eager: bool) -> None:
        """Unless `eager`, the order of the mirrors is the user's, and is kept for longer."""
        self._distance, self._eager = distance, eager
        # When this process's own loop last ran late. Silence is then its own fault, and asking
        # more places would only add to the work that it cannot keep up with.
        self.starved = -math.inf
        self.lagged = -math.inf  # likewise, by only a few hundredths of a second
        # When the last trial was, and the rest after it: within the region, and beyond it.
        self._trials = dict.fromkeys((False, True), (-math.inf, TRIAL_SECONDS))

    def is_quiet(self, attempt: Attempt, now: float) -> bool:
        """Whether it is time to ask for hints."""
        soon = SETUP + 3 * self._distance(attempt.place.url)
        return now - attempt.heard >= (min(soon, TICK) if self._eager else TICK)

    def has_stalled(
        self, job: Job, attempt: Attempt, rival: Endpoint, now: float, *, ready: bool, hedges: int
    ) -> bool:
        """`ready` says that the rival has just told that it can help, and is not busy."""
        place, quiet = attempt.place, now - attempt.heard
        mute = min(place.mute_for(now), quiet)
        if job.is_large and _leaves_region(place, rival):
            return mute >= GONE
        further = rival.round_trip if _leaves_region(place, rival) else 0
        if ready and (quiet >= TICK or (self._eager and not hedges)):
            if mute >= OUTRUN + 2 * max(self._distance(place.url), rival.round_trip) + further:
                return True
            is_worse = place.is_busy(now) or 0 < place.health() < rival.health()
            if is_worse and not attempt.stream and quiet >= QUEUED + TRIPS * further:
                return True
        allowed = min(max(TICK, LONGEST_HEDGE), TICK * HEDGE_GROWTH ** min(hedges, 8))
        excused = min(self.starved, attempt.started + 5 * LONGEST_HEDGE)
        return now - max(attempt.heard, excused) >= allowed + min(TRIPS * further, LONGEST_HEDGE)

    def is_slow(self, job: Job, attempt: Attempt, now: float) -> bool:
        """Whether bytes come, but at a pace at which the rest takes longer than a new start."""
        place = attempt.place
        opening = OPENING_TRIPS * self._distance(place.url) + TRIAL_SECONDS * (not self._eager)
        if not attempt.counted or now < max(attempt.started + opening, self.starved + 1):
            return False
        if now - self.lagged < 2 * PACE_SECONDS:  # the pace may be this process's own
            return False
        return 0 < place.pace < FAST_ENOUGH and _gain(job, place, 0) > SETUP

    def wins_trial(self, job: Job, place: Endpoint, rival: Endpoint, now: float) -> bool:
        """Whether to try a rival beside a slow place. On a slow link every place is slow, so
        trials come ever more rarely, unless one has just shown the rival to be faster.
        """
        leaves = _leaves_region(place, rival)
        if rival.is_busy(now) or _gain(job, place, rival.round_trip * leaves) <= SETUP:
            return False
        if job.is_large and leaves and place.pace > FAST_ENOUGH / 256:
            return False
        if rival.pace > 2 * place.pace and now - rival.heard < TRIAL_SECONDS:
            return True
        last, rest = self._trials[rival.is_far]
        if now < max(last + rest, sum(self._trials[False])):  # a far one holds up no neighbour's
            return False
        is_new = now > last + 2 * LONGEST_REST
        self._trials[rival.is_far] = now, TRIAL_SECONDS if is_new else min(3 * rest, LONGEST_REST)
        return True


def _leaves_region(place: Endpoint, rival: Endpoint) -> bool:
    return rival.is_far and not place.is_far


def _gain(job: Job, place: Endpoint, round_trip: float) -> float:
    """The seconds that a fast place so far away would save."""
    left = job.bytes_left()
    return left / place.pace - (SETUP + TRIPS * round_trip + left / (2 * FAST_ENOUGH))
