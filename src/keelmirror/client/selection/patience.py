"""How long one call may still wait without progress."""

import time


class Patience:
    """All the waits of a call draw on it, so that together they keep to the timeout."""

    def __init__(self, timeout: float, wasted: float = 0) -> None:
        self.timeout = timeout
        self.wasted = wasted  # since the last progress, on something that it then did without
        self.gave_up, self.trouble = False, ""  # after the timeout, and why
        self.progressed = 0.0  # when any of its parts last did (monotonic): they share one link
        self.is_behind = False  # it gave up on mirrors whose catalog is older than this machine's
        self.is_catching_up = False  # or on mirrors that do not serve yet

    def extend(self, seconds: float) -> None:
        """After it has given up."""
        self.gave_up, self.wasted = False, max(0, self.timeout - seconds)

    def give_up(self, trouble: str) -> None:
        self.gave_up, self.trouble = True, trouble

    def deadline(self) -> float:
        """When the waits that follow must end together, if the last one ended just now."""
        return time.monotonic() + (0 if self.gave_up else self.timeout - self.wasted)

    def optional_seconds(self) -> float:
        """How long to wait for something that the call can do without."""
        return (self.timeout - self.wasted) / 3
