"""Settings for a process that does one install and ends."""

import fcntl
import os
import sys
from contextlib import suppress

from keelmirror.native import twinned

_DESCRIPTORS = 255


@twinned
def keep_memory() -> None:
    """Take memory in huge pages, and use again what was freed. Only the twin can."""


def tune_process() -> None:
    """Before it has threads, and before most imports."""
    sys.setswitchinterval(0.0005)  # the loop needs the GIL for each read from a socket
    keep_memory()
    with suppress(OSError):  # with threads, each growth of this table stalls the loop for 20 ms
        os.close(fcntl.fcntl(2, fcntl.F_DUPFD, _DESCRIPTORS))
