"""Running a server as the whole of a process."""

import asyncio
import gc
import logging
import os
import resource
import signal
import threading
from collections.abc import Callable, Coroutine
from contextlib import suppress
from typing import TYPE_CHECKING, Any

import uvloop

if TYPE_CHECKING:
    from concurrent.futures import ProcessPoolExecutor

LOG_FORMAT = "%(asctime)s %(levelname)s %(message)s"
COLLECT_SECONDS = 10
BACKGROUND_NICE = 10  # nine such processes weigh as much as the node


def run_until_signal(
    work: Coroutine[Any, Any, None], loop: Callable[[], uvloop.Loop] = uvloop.new_event_loop
) -> None:
    """Run until the work ends, or until SIGTERM or SIGINT."""
    logging.basicConfig(level=logging.INFO, format=LOG_FORMAT)
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))

    async def until_stopped() -> None:
        task = asyncio.create_task(work)
        for number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(number, task.cancel)
        await asyncio.wait([task])
        if not task.cancelled():
            task.result()

    gc.freeze()  # modules are never garbage, and searching them makes a full collection a pause
    uvloop.run(until_stopped(), loop_factory=loop)


def run_in_background(pid: int) -> None:
    """Call it as a child starts, since its imports take long on a busy machine.

    The kernel shares cores out by sessions or control groups, so children use up a node's share.
    """
    with suppress(OSError):  # it has ended
        os.setpriority(os.PRIO_PROCESS, pid, os.getpriority(os.PRIO_PROCESS, 0) + BACKGROUND_NICE)


def processor_time(pid: int) -> int:
    """In clock ticks. Raises OSError once it has ended."""
    with open(f"/proc/{pid}/stat", "rb") as file:
        return sum(map(int, file.read().rpartition(b")")[2].split()[11:13]))


def process_pool(most: int) -> "ProcessPoolExecutor":
    from concurrent.futures import ProcessPoolExecutor
    from multiprocessing import get_context

    class Pool(ProcessPoolExecutor):
        def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
            """Without `wait`, a frozen worker or half a result must not hold up the exit."""
            workers, results = self._processes, self._result_queue
            super().shutdown(wait, cancel_futures=cancel_futures)
            if results and not wait:
                for worker in [*workers.values()]:
                    worker.kill()
                results._writer.close()  # type: ignore[attr-defined]  # ends the pool's reading

    count = min(most, len(os.sched_getaffinity(0)))
    return Pool(count, get_context("spawn"), _start_worker)


def _start_worker() -> None:
    gc.set_threshold(100_000)  # its jobs make many small objects, and few cycles
    end_with_parent()


def end_with_parent() -> None:
    """For a pool's worker, which would outlive a parent that is killed."""
    from multiprocessing import parent_process

    def watch() -> None:
        if parent := parent_process():
            parent.join()
        os._exit(1)

    signal.signal(signal.SIGINT, signal.SIG_DFL)
    threading.Thread(target=watch, daemon=True).start()


async def collect_by_the_clock() -> None:
    """Look for garbage cycles now and then, rather than after every 700 new objects.

    A large write keeps a million objects alive, and Python would go through them again and again.
    The timer is for a quiet process, where a cycle could hold on to an old version of the catalog.
    """
    gc.freeze()
    gc.set_threshold(1_000_000)
    while True:
        await asyncio.sleep(COLLECT_SECONDS)
        gc.collect()
