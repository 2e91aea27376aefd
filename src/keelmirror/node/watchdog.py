"""Turning a wait that can never end into a crash, after which the node is started again.

LMDB keeps its mutexes in a file. After one flipped bit there it waits for an owner that never was,
and only a start without any of the old processes sets them anew. Both watches count their own
ticks, so that time spent paused counts as one second.
"""

import asyncio
import logging
import os
import signal
import threading
import time
from contextlib import suppress
from pathlib import Path

log = logging.getLogger(__name__)

WEDGED_SECONDS = 20
START_SECONDS = 120  # for a new worker's first answer
IDLE_CPU = 0.0001  # of a core; a thread that waits for one page after another uses more


def watch_loop() -> None:
    """From now on, abort if the running loop stops turning while no thread does any work."""
    loop, thread, turned = asyncio.get_running_loop(), threading.get_ident(), threading.Event()

    def others_cpu() -> float:
        return time.process_time() - time.thread_time()

    def watch() -> None:
        still = 0
        with suppress(RuntimeError):  # the loop is closed
            while still < WEDGED_SECONDS:
                turned.clear()
                loop.call_soon_threadsafe(turned.set)
                before = others_cpu()
                time.sleep(1)
                still = 0 if turned.is_set() or others_cpu() - before > IDLE_CPU else still + 1
            signal.pthread_kill(thread, signal.SIGABRT)  # so that its stack is what is recorded

    threading.Thread(target=watch, name="wedged", daemon=True).start()


async def watch_audit(pid: int) -> None:
    """Abort if an audit stays asleep: waiting for a core or for the disk is another state."""
    still, before = 0, None
    with suppress(OSError):  # it has ended
        while still < WEDGED_SECONDS:
            await asyncio.sleep(1)
            fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
            state, cpu = fields[0], fields[11:13]
            still, before = still + 1 if state == b"S" and cpu == before else 0, cpu
        log.critical("the catalog's locks are stuck")
        os.abort()
