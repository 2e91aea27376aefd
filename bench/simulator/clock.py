"""An event loop whose time passes only where it would wait."""

import asyncio
import gc
import random
import selectors
from collections.abc import Coroutine
from contextlib import closing
from typing import Any, TypeVar
from unittest.mock import patch

T = TypeVar("T")
START = 1000.0  # the product takes 0 for "never"
OVERSLEEP = 0.0001  # no real timer is exact


class SkippingLoop(asyncio.SelectorEventLoop):
    now, oversleep = START, 0.0

    def __init__(self) -> None:
        selector = selectors.DefaultSelector()
        selector.select = self._skip  # type: ignore[method-assign,assignment]  # it has no sockets
        super().__init__(selector)

    def _skip(self, seconds: float | None) -> list[Any]:
        if seconds is None:
            raise RuntimeError("every task waits for another")
        self.now += seconds and seconds + self.oversleep
        return []

    def time(self) -> float:
        return self.now


def run(work: Coroutine[None, None, T], seed: int) -> T:
    """Meanwhile the whole process has the virtual clock, and the seed's random numbers."""
    state, thresholds = random.getstate(), gc.get_threshold()
    gc.set_threshold(500_000)  # a fleet has millions of objects
    random.seed(seed)
    try:
        with closing(SkippingLoop()) as loop, patch("time.monotonic", loop.time):
            loop.oversleep = OVERSLEEP
            return loop.run_until_complete(work)
    finally:
        random.setstate(state)
        gc.set_threshold(*thresholds)
