"""What hedges and retries may cost, if 40,000 machines make them at once.

P5 needs every place to be asked before a refusal. Prompt answers widen a search's budget, so a
fleet that is merely stale is soon searched. Silence does so only once the timeout draws near.
"""

import math

FIRST_PLACES = 4  # may be asked at once, and after them one more each second
GUEST_CONNECTIONS = 4  # to another region, where a whole region's machines may turn at once
REPEATS_PER_SECOND = 4
LATE_SHARE = 0.4  # of the timeout without progress, after which all places are tried
LAST_SHARE = 0.9  # by which the busy ones have all been
BUSY_AT_ONCE = 12
LONGEST_BACKOFF = 30.0


def places(age: float, waited: float, prompt: int, refused: int) -> float:
    """Each prompt answer earns two more. The budget at most doubles in a second, so that a brief
    search stays small, and a fleet that slows under many searches is noticed. A connection that
    was refused has cost the other end nothing.
    """
    steady, doubling = FIRST_PLACES + age, FIRST_PLACES * 2 ** min(waited, 16)
    return refused + max(steady, min(steady + 2 * prompt, doubling))


def repeats(age: float) -> float:
    return FIRST_PLACES + REPEATS_PER_SECOND * age


def last_resort(share: float) -> float:
    """Of those not known to be busy, when this share of the timeout has passed in vain."""
    return 16 * 2 ** min((share - LATE_SHARE) * 10, 32) if share >= LATE_SHARE else 0


def busy_places(share: float, count: int) -> int:
    """Of so many busy ones. A second queue gains nothing in an overload, but a mirror that says
    "busy" may be stuck, or lying. A place in a queue costs a mirror no handshake.
    """
    return max(1, math.ceil(count * (share - LATE_SHARE) / (LAST_SHARE - LATE_SHARE)))


class Backoff:
    """For hedges that all of a client's jobs pay for together. Each makes the next wait longer,
    until one has won, or none has been wanted for a while.
    """

    def __init__(self, growth: float) -> None:
        self._growth, self._last, self._pause = growth, -math.inf, 0.0

    def spend(self, now: float) -> bool:
        if now < self._last + self._pause:
            return False
        pause = self._pause if now < self._last + 2 * LONGEST_BACKOFF else 0
        self._last, self._pause = now, min(LONGEST_BACKOFF, self._growth * (pause or 0.02))
        return True

    def refund(self) -> None:
        self._pause = 0
