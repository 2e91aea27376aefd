"""Surges against the order of callers, on simulated time. A turn takes a tenth of a second."""

import math
from random import Random

import pytest

from keelmirror.node.caller_queue import CallerQueue

TURN, TIMEOUT, USUAL = 0.1, 30, 0.3


def surge(seed, times, seconds):
    """Each caller's arrival, and when it had been served. One that times out first never is."""
    rng, arrivals, at = Random(seed), [], 0
    while at < seconds + 40:
        arrivals.append(at := at + rng.expovariate((times if at < seconds else USUAL) / TURN))
    now, ends = 0, dict.fromkeys(arrivals, math.inf)
    queue = CallerQueue(lambda arrived: now > arrived + TIMEOUT)
    while arrivals or queue:
        while arrivals and arrivals[0] <= now:
            queue.add(arrivals[0], arrivals.pop(0))
        served, now = queue.take_next(now), now + TURN
        if served and now <= served + TIMEOUT:
            ends[served] = now
    return ends


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize(("times", "seconds"), [(3, 10), (5, 10), (5, 120)])
def test_no_turn_is_wasted_and_waits_are_normal_soon_after_a_surge(seed, times, seconds):
    ends = surge(seed, times, seconds)
    assert sum(end < seconds + 15 for end in ends.values()) > 0.97 * (seconds + 15) / TURN
    assert max(end - at for at, end in ends.items() if at > seconds + 3) < 1


@pytest.mark.parametrize("seed", range(10))
def test_nobody_times_out_if_the_turns_that_newcomers_leave_can_clear_the_backlog(seed):
    """It is 16 s of work, and in the 30 s after the surge they leave 21."""
    assert math.inf not in surge(seed, 3, 8).values()


@pytest.mark.parametrize("seed", range(10))
def test_nobody_starves_in_a_mild_overload(seed):
    """Its whole backlog is about 7 s of work."""
    assert math.inf not in surge(seed, 1.15, 45).values()


def test_a_fallback_gets_in_beside_a_queue_that_never_empties():
    queue = CallerQueue(lambda _: False)
    for _ in range(5):
        queue.add("new", 0)
    served = []
    for turn in range(100):
        queue.add("new", turn * TURN)
        if turn == 50:
            queue.add("fallback", turn * TURN, late=True)
        served.append(queue.take_next(turn * TURN))
    assert "fallback" in served[50:52]
