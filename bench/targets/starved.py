"""Fresh machines that fetch from a fleet which shares one core with many busy loops."""

import math
import os
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from keelmirror.errors import KeelError
from tests.support.cluster import Cluster, running_cluster
from tests.support.packages import wheel

MACHINES, PER_SECOND = 40, 4


def confine(cluster: Cluster, cores: set[int]) -> None:
    for process in (it for family in cluster.local.running().values() for it in family):
        with suppress(OSError):
            for thread in os.listdir(f"/proc/{process.pid}/task"):
                os.sched_setaffinity(int(thread), cores)


@contextmanager
def sharing_a_core(cluster: Cluster, busy_loops: int) -> Iterator[None]:
    core = max(cores := os.sched_getaffinity(0))
    command = "taskset", "-c", str(core), "sh", "-c", "while :; do :; done"
    with ExitStack() as stack:
        stack.callback(confine, cluster, cores)
        confine(cluster, {core})
        for _ in range(busy_loops):
            loop = stack.enter_context(subprocess.Popen(command, start_new_session=True))
            stack.callback(loop.kill)
        yield


def measure(folder: Path, busy_loops: int) -> list[float]:
    """The seconds of each `keel fetch`. A refusal is an infinite wait."""
    files = [wheel(folder, f"lib{n}", files={"pad": os.urandom(100_000)}) for n in range(10)]
    targets = [f"pkg:pypi/lib{n}@1.0" for n in range(10)]

    def fetch(name: str, delay: float = 0, **env: str) -> float:
        time.sleep(delay)
        out, began = folder / f"out-{name}", time.monotonic()
        options = {"home": name, "config": cluster.client_file, "code": None, "timeout": 120}
        if cluster.keel("fetch", *targets, "--to", out, env=env, **options).returncode:
            return math.inf
        if any((out / it.name).read_bytes() != it.read_bytes() for it in files):
            raise KeelError("a fetch got wrong bytes")
        return time.monotonic() - began

    (base := folder / "cluster").mkdir()
    with running_cluster(base, authorities=3, mirrors=12, regions=2, tls=True) as cluster:
        cluster.publish(*files)
        for name in cluster.names("mirror"):  # so that each has the files
            fetch(f"filling-{name}", KEEL_MIRRORS=cluster.url(name))
        with sharing_a_core(cluster, busy_loops), ThreadPoolExecutor(MACHINES) as pool:
            time.sleep(3)
            return [*pool.map(lambda n: fetch(f"fresh-{n}", n / PER_SECOND), range(MACHINES))]
