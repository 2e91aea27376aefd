"""Python imports this at start-up. A link names the seconds by which it moves the wall clock, and
the time since boot.
"""

import os
import time

_true_ns, _true_clock_ns = time.time_ns, time.clock_gettime_ns


def _offset_ns(position):
    return int(float([*os.readlink(os.environ["WRONG_CLOCK"]).split(), 0][position]) * 1e9)


def _time_ns():
    return _true_ns() + _offset_ns(0)


def _clock_ns(clock):
    return _true_clock_ns(clock) + (_offset_ns(1) if clock == time.CLOCK_BOOTTIME else 0)


time.time_ns, time.clock_gettime_ns = _time_ns, _clock_ns
time.time = lambda: _time_ns() / 1e9
