"""Which install a task works for, so that all the calls of one install share one answer.

Moments are counted here, and not read from a clock: the answer is for when the clocks are wrong.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from itertools import count

NO_INSTALL = 0  # the beginning of work that releases nothing, and so needs no answer

_moments = count(NO_INSTALL + 1)
_began: ContextVar[int | None] = ContextVar("began", default=None)


def moment() -> int:
    """Later than any that this process has had."""
    return next(_moments)


def began() -> int:
    """When this task's install did. Outside of one, each call is an install of its own."""
    return moment() if (known := _began.get()) is None else known


def begin(at: int | None = None) -> None:
    """The rest of this task, and the tasks that it starts, are one install."""
    _began.set(moment() if at is None else at)


@contextmanager
def part_of(install: int) -> Iterator[None]:
    """As `begin`, for a block."""
    token = _began.set(install)
    try:
        yield
    finally:
        _began.reset(token)
