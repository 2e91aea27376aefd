"""Computing in other processes, and using the results in order."""

from collections import deque
from collections.abc import Callable
from concurrent.futures import BrokenExecutor, Executor, Future
from contextlib import suppress

Workers = Callable[[], Executor | None]
Job = Callable[[], bytes]
AHEAD = 12  # jobs whose results may be in memory
PATIENCE = 10  # seconds, for one result. A job takes a fraction of one


class Pipeline:
    """Without workers, or once one has died or stalled, it does the jobs itself."""

    def __init__(self, workers: Workers | None, jobs_without: int) -> None:
        """They are started only if the first stage has more than so many jobs."""
        self._workers, self._jobs_without = workers, jobs_without
        self._pool: Executor | None = None
        self._line = deque[tuple[Job, Future[bytes] | None, Callable[[bytes], None]]]()

    def add(self, job: Job, use: Callable[[bytes], None]) -> None:
        self._jobs_without -= 1
        result = None
        with suppress(BrokenExecutor, OSError):
            if self._workers and self._jobs_without == -1:
                self._pool = self._workers()
            result = self._pool.submit(job) if self._pool else None
        self._line.append((job, result, use))
        self._use_all_but(AHEAD if result else 0)

    def end_stage(self) -> None:
        self._workers = None
        self._use_all_but(0)

    def _use_all_but(self, count: int) -> None:
        while len(self._line) > count:
            job, result, use = self._line.popleft()
            data = None
            try:
                data = result.result(PATIENCE) if result and self._pool else None
            except (BrokenExecutor, TimeoutError):  # a pool waits for ever for half a result
                self.close()
            use(job() if data is None else data)

    def close(self) -> None:
        if self._pool:
            self._pool.shutdown(wait=False, cancel_futures=True)
        self._pool = None
