"""For checks of overload: nodes on a crowded core, and a crowd of callers that paces itself by a mirror's capacity."""

import contextlib
import http.client
import os
import random
import ssl
import subprocess
import threading
import time
import urllib.parse
from collections.abc import Iterator

from product import Node, Package


def some_core() -> int:
    return random.choice(sorted(os.sched_getaffinity(0)))


def confine(nodes: list[Node], cores: set[int]) -> None:
    for pid in (pid for node in nodes for pid in node.processes()):
        with contextlib.suppress(OSError):
            for thread in os.listdir(f"/proc/{pid}/task"):
                os.sched_setaffinity(int(thread), cores)


@contextlib.contextmanager
def crowded_core(nodes: list[Node], rivals: int) -> Iterator[int]:
    """These nodes share one core with so many busy loops."""
    confine(nodes, {(core := some_core())})
    command = "taskset", "-c", str(core), "sh", "-c", "while :; do :; done"
    loops = [subprocess.Popen(command, start_new_session=True) for _ in range(rivals)]
    try:
        yield core
    finally:
        for loop in loops:
            loop.kill()
            loop.wait()
        confine(nodes, os.sched_getaffinity(0))


class Crowd:
    """Callers that each dial a mirror with TLS, take one file and leave. They wait as long as it takes.

    For each that is served, `times` new ones come. So that is the load, as a multiple of the mirror's capacity.
    """

    def __init__(self, mirror: Node, package: Package, times: float, first: int = 12) -> None:
        self._mirror, self._package, self._times, self._first = mirror, package, times, first
        self._tls = ssl._create_unverified_context()
        self._lock, self._due, self._is_on = threading.Lock(), 0.0, True
        self.served = self.waiting = self.most_waiting = 0

    def __enter__(self) -> "Crowd":
        self._began = time.monotonic()
        self._add(self._first)
        return self

    def __exit__(self, *_: object) -> None:
        self._is_on = False
        self.rate = self.served / (time.monotonic() - self._began)

    def _add(self, more: float) -> None:
        with self._lock:
            count, self._due = divmod(self._due + more, 1)
            count = int(count) if self._is_on and self.waiting < 900 else 0
            self.waiting += count
            self.most_waiting = max(self.most_waiting, self.waiting)
        for _ in range(count):
            threading.Thread(target=self._call, daemon=True).start()

    def _call(self) -> None:
        address, right = urllib.parse.urlsplit(self._mirror.url).netloc, False
        connection = http.client.HTTPSConnection(address, timeout=120, context=self._tls)
        with (
            contextlib.suppress(OSError, http.client.HTTPException),
            contextlib.closing(connection),
        ):
            path = f"/blobs/sha256/{self._package.sha256}"
            connection.request(
                "GET", path, headers={"Authorization": f"Bearer {self._mirror.token}"}
            )
            right = connection.getresponse().read() == self._package.data
        with self._lock:
            self.served, self.waiting = self.served + right, self.waiting - 1
        self._add(self._times * right)
