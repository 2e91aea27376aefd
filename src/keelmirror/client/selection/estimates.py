"""How long a place is expected to take over a job, whether it is at it or has yet to begin.

Bytes that come give a pace, and with it the time that is left. Silence alone cannot tell a frozen
mirror from one that has a queue or is fetching a miss. A hint can, in one round trip, and it also
tells among how many a mirror shares its cores and its link.
"""

import math
from collections.abc import Callable, Iterable

from keelmirror.client.selection.budget import GUEST_CONNECTIONS, Backoff
from keelmirror.client.selection.endpoints import SUSPECT_SECONDS, Endpoint
from keelmirror.client.selection.jobs import Attempt, Job
from keelmirror.wire.early import width

GRACE = 0.25  # seconds of silence that a miss or a queue explains
OPENING_GRACE = 0.1  # and where neither does: within the beat and proof of a mirror that has room
HEDGE_GROWTH, LONGEST_HEDGE = 0.5, 1.0  # a later attempt gets this share of the silence before it
SETUP = 0.02  # seconds that starting elsewhere takes, besides round trips
FIRST_WINDOW = 14_600
OPENING_TRIPS = 10  # until a new connection's window no longer sets its pace
LIKELY_PACE = 8 << 20  # bytes a second of an idle mirror, unless this client has seen more
FEW = 8  # other downloads, which leave a mirror room
CROWD = 16  # other downloads, beside which one is taken to get half of that pace
CROWDED = 48  # and from which on many other machines are leaving too
DOWNLOAD_SECONDS = 0.005  # that each of them delays a new one
QUEUE_SECONDS = 0.05  # in the queue of a mirror that says it is busy, at least
# Beyond this size, a region should fetch one copy of a file, and not one for each machine.
# So each further MiB from another region counts as a second.
ONE_COPY_BYTES, LONGEST_TOLL = 16 << 20, 200


class Estimates:
    """One for each client, since all its jobs share one link and learn from each other."""

    def __init__(self, round_trip: Callable[[Endpoint], float], *, eager: bool) -> None:
        """Unless `eager`, the order of the mirrors is the user's, and is kept for longer."""
        self.round_trip, self.eager = round_trip, eager
        # On a slow link every place is slow, and in an overload every connection is silent.
        self.trials, self.redials = Backoff(6), Backoff(3)
        self.starved_until = 0.0  # while this process lacks a core, more places add to its work
        self._lost: dict[Endpoint, tuple[float, float]] = {}  # seconds, and when that was seen

    # A place that has yet to begin.

    def setup(self, left: int, round_trip: float) -> float:
        """For TCP, TLS and the request, and to open the windows."""
        windows = FIRST_WINDOW * min(width(round_trip), GUEST_CONNECTIONS)
        return SETUP + round_trip * (3 + math.log2(1 + left / windows))

    def toll(self, job: Job, left: int, place: Endpoint) -> float:
        return max(0, left - ONE_COPY_BYTES) / (1 << 20) * (job.is_large and place.is_far)

    def queue(self, place: Endpoint) -> float:
        is_busy = place.hint and place.hint.busy
        return QUEUE_SECONDS + place.load() * DOWNLOAD_SECONDS if is_busy else 0

    def fresh(self, job: Job, left: int, place: Endpoint, pace: float = LIKELY_PACE) -> float:
        sending = left / pace * (1 + place.load() / CROWD) + self.toll(job, left, place)
        return self.setup(left, self.round_trip(place)) + self.queue(place) + sending

    def risk(self, place: Endpoint, now: float) -> float:
        """The seconds that it is likely to waste. One bad mirror says nothing of its region."""
        lately = now - SUSPECT_SECONDS
        lost = {it: seconds for it, (seconds, at) in self._lost.items() if at > lately}
        if place not in lost and self._is_proven(place, now):
            return 0
        others = sorted(seconds for it, seconds in lost.items() if it.region == place.region)[:-1]
        return max(2 * lost.get(place, 0), 2.0 ** min(len(others), 8) * sum(others))

    def _is_proven(self, place: Endpoint, now: float) -> bool:
        return max(place.delivered, place.heard * bool(place.pace)) > now - SUSPECT_SECONDS

    def first(self, job: Job, places: Iterable[Endpoint], now: float) -> Endpoint:
        """The first in line, unless another of this client's jobs has just found a better one."""
        usual, *others = places
        mute = usual.mute_for(now) * self.eager
        if usual.load() < CROWDED and mute < SETUP and not self.risk(usual, now):
            return usual
        left = job.bytes_left()
        proven = [it for it in others if self._is_proven(it, now) and not it.is_busy(now)]
        if mute >= SETUP + 2 * self.round_trip(usual) and any(it.answers_udp for it in proven):
            usual = proven[0]
        return min([usual, *proven], key=lambda it: self.fresh(job, left, it) + self.risk(it, now))

    def note_lost(self, place: Endpoint, seconds: float, now: float) -> None:
        self._lost[place] = seconds, now

    def note_won(self, place: Endpoint) -> None:
        self._lost.pop(place, None)

    # An attempt that is under way.

    def is_quiet(self, attempt: Attempt, now: float) -> bool:
        """Whether it is time to ask for hints."""
        soon = SETUP + 3 * self.round_trip(attempt.place)
        return now - attempt.heard >= (min(soon, GRACE) if self.eager else GRACE)

    def grace(self, attempt: Attempt, now: float) -> float:
        place = attempt.place
        has_room = place.load() < FEW and not place.is_busy(now)
        is_due = self.eager and attempt.stream and attempt.is_opening and has_room
        return OPENING_GRACE if is_due else GRACE

    def stall(self, attempt: Attempt, rival: Endpoint | None, longest: float, now: float) -> float:
        """For how much longer it is likely to be silent, if the job's `longest` silence is so.

        A `rival` that has just answered shows that hints get through, and what a well mirror says.
        """
        place, quiet = attempt.place, now - attempt.heard
        earned = min(HEDGE_GROWTH * (longest - quiet), LONGEST_HEDGE)
        allowed = max(self.grace(attempt, now), earned)
        travel = self.round_trip(place) * (1 if attempt.stream else 3)
        seconds = longest if quiet >= allowed + travel else 0
        if rival and (self.eager or quiet >= GRACE):
            mute = max(0, min(place.mute_for(now), quiet) - 2 * self.round_trip(place))
            seconds = max(seconds, mute * mute / SETUP)
            if not attempt.stream:  # it is in a queue
                is_worse = place.is_busy(now) or 0 < place.health() < rival.health()
                queued = (place.load() - 2 * rival.load()) * DOWNLOAD_SECONDS
                seconds = max(seconds, (quiet - travel) / 2 * is_worse)
                seconds = max(seconds, queued * (place.load() >= CROWDED))
        return seconds

    def opening(self, left: int, attempt: Attempt, now: float) -> float:
        """For how much longer its round trips alone will keep it."""
        return self.setup(left, self.round_trip(attempt.place)) - (now - attempt.started)

    def switch(self, job: Job, left: int, place: Endpoint, rival: Endpoint) -> float:
        """What starting anew at the rival would cost."""
        toll = min(max(0, self.toll(job, left, rival) - self.toll(job, left, place)), LONGEST_TOLL)
        return self.setup(left, self.round_trip(rival)) + self.queue(rival) + toll

    def opened(self, attempt: Attempt) -> float:
        """From when its pace is the place's own."""
        return attempt.started + OPENING_TRIPS * self.round_trip(attempt.place) + (not self.eager)

    def idle_pace(self, place: Endpoint) -> float:
        """A place that is crowded shows only a part of what this client's link carries."""
        return max(LIKELY_PACE, place.pace * (1 + place.load() / CROWD))

    def is_slow(
        self, job: Job, left: int, attempt: Attempt, rival: Endpoint | None, now: float
    ) -> bool:
        """Whether bytes come, and the rival would take under half as long. Without one, an idle
        neighbour stands in.
        """
        place = attempt.place
        if not (attempt.counted and place.pace) or now < self.opened(attempt):
            return False
        pace, own = self.idle_pace(place), attempt.left(job, left) / place.pace
        if rival:
            return own + 2 * self.toll(job, left, place) > 2 * self.fresh(job, left, rival, pace)
        return own > 2 * (SETUP + left / pace)
