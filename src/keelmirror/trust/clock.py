"""This machine's clocks."""

import time
from functools import cache
from pathlib import Path


class Clock:
    """All times are in milliseconds."""

    def wall(self) -> int:
        return time.time_ns() // 1_000_000

    def since_boot(self) -> int:
        """Never set back, and goes on while the machine sleeps."""
        return time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1_000_000

    @staticmethod
    @cache
    def boot() -> str:
        """Differs after every start of the machine."""
        return Path("/proc/sys/kernel/random/boot_id").read_text().strip()


SYSTEM = Clock()
