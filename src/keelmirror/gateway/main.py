"""A gateway's first process, which starts the workers and replaces any that ends or freezes."""

import logging
import mmap
import multiprocessing
import signal
import socket
import time
from collections.abc import Callable
from contextlib import suppress

from keelmirror.errors import KeelError
from keelmirror.gateway.draining import DRAIN_SECONDS
from keelmirror.gateway.worker import Settings, serve
from keelmirror.node import metrics
from keelmirror.node.process import LOG_FORMAT, end_with_parent, run_until_signal
from keelmirror.node.watchdog import START_SECONDS, WEDGED_SECONDS

LOOK_SECONDS = 0.5
START_LOOK_SECONDS = 0.02
_FORK = multiprocessing.get_context("fork")


def free_port(host: str, port: int) -> int:
    """Workers share their port, so they would not notice that another gateway has it."""
    try:
        family, *_, address = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
        with socket.socket(family) as probe:
            probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            probe.bind(address)
            return int(probe.getsockname()[1])
    except OSError as error:
        raise KeelError(f"cannot listen on {host}:{port}: {error.strerror}") from None


class _Worker:
    def __init__(self, settings: Settings, figures: int, row: int) -> None:
        self._pulse = mmap.mmap(-1, 1)  # the worker sets it, and each look clears it
        self.is_ready, self._silent = False, 0.0
        self.process = _FORK.Process(target=_work, args=(settings, self._pulse, figures, row))
        self.process.start()

    def is_alive(self, since_last_look: float) -> bool:
        """A silent one is killed. Looks are counted, so a pause of the whole gateway kills none."""
        self._silent += since_last_look
        if self._pulse[0]:
            self._pulse[0], self.is_ready, self._silent = 0, True, 0
        elif self._silent > (WEDGED_SECONDS if self.is_ready else START_SECONDS):
            logging.error("killing a worker that does not answer")
            self.process.kill()
            self._silent = 0
        return self.process.is_alive()


def run(settings: Settings, count: int, started: Callable[[], None]) -> None:
    """Until SIGTERM or SIGINT."""
    logging.basicConfig(level=logging.INFO, format=LOG_FORMAT)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    workers, figures = list[_Worker](), metrics.share(count)
    try:
        with suppress(KeyboardInterrupt):
            workers.extend(_Worker(settings, figures, at) for at in range(count))
            while not all(it.is_ready for it in workers):
                time.sleep(START_LOOK_SECONDS)
                if not all(it.is_alive(START_LOOK_SECONDS) for it in workers):
                    raise KeelError("the gateway could not start")
            started()
            while True:
                time.sleep(LOOK_SECONDS)
                for at, worker in enumerate(workers):
                    if not worker.is_alive(LOOK_SECONDS):
                        code = worker.process.exitcode
                        logging.error("a worker ended with %s, and is replaced", code)
                        workers[at] = _Worker(settings, figures, at)
    finally:
        for worker in workers:
            worker.process.terminate()
        deadline = time.monotonic() + DRAIN_SECONDS + WEDGED_SECONDS
        for worker in workers:
            worker.process.join(max(deadline - time.monotonic(), 0))
            worker.process.kill()


def _work(settings: Settings, pulse: mmap.mmap, figures: int, row: int) -> None:
    def set_pulse() -> None:
        pulse[0] = 1

    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    end_with_parent()
    metrics.join(figures, row)
    try:
        run_until_signal(serve(settings, set_pulse, is_first=row == 0))
    except KeelError as error:
        raise SystemExit(str(error)) from None
