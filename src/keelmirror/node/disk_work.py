"""Timing writes that run in threads, since a disk that hangs gives no error."""

import threading
import time
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")


class DiskWork:
    def __init__(self) -> None:
        self._began: dict[int, float] = {}  # by thread

    def run(self, work: Callable[..., T], *arguments: object) -> T:
        self._began[thread := threading.get_ident()] = time.monotonic()
        try:
            return work(*arguments)
        finally:
            del self._began[thread]

    def oldest(self) -> float | None:
        """When the longest of those under way began."""
        return min(self._began.copy().values(), default=None)
