"""Open bugs of a fleet that is short of CPU."""

import os
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from itertools import count

import pytest

from tests.support.known_bugs import expect_fixed
from tests.support.packages import wheel

FEW, MANY, MACHINES = 10, 90, 40


def confine(cluster, cores):
    for process in (it for family in cluster.local.running().values() for it in family):
        with suppress(OSError):
            for thread in os.listdir(f"/proc/{process.pid}/task"):
                os.sched_setaffinity(int(thread), cores)


@contextmanager
def sharing_a_core(cluster, busy_loops):
    core = random.choice(sorted(cores := os.sched_getaffinity(0)))
    command = "taskset", "-c", str(core), "sh", "-c", "while :; do :; done"
    with ExitStack() as stack:
        stack.callback(confine, cluster, cores)
        confine(cluster, {core})
        for _ in range(busy_loops):
            loop = stack.enter_context(subprocess.Popen(command, start_new_session=True))
            stack.callback(loop.kill)
        yield


@pytest.mark.known_bug("fleet-saturated-installs-fail")
def test_fresh_machines_fetch_from_a_fleet_that_shares_a_busy_core(make_cluster, tmp_path):
    """Some exit 4 as stale, because "no mirror could ask the time".

    The time has short fixed deadlines, and each miss adds work. After 60 ms `RegionSigners.time`
    asks the replicas too, after 0.6 s `Stamper._from_anyone` asks three peers, after 1 s
    `Answerer._time_frame` drops the answer, and after 3 s `StampCollector.call` closes its
    connection, so that the next try needs a handshake. Each client dials all twelve mirrors.
    """
    cluster = make_cluster(authorities=3, mirrors=12, regions=2, tls=True, signers=False)
    files = [wheel(tmp_path, f"lib{n}", files={"pad": os.urandom(100_000)}) for n in range(10)]
    cluster.publish(*files)
    targets, serial = [f"pkg:pypi/lib{n}@1.0" for n in range(10)], count()

    def failure(delay=0, **options):
        time.sleep(delay)
        out = tmp_path / f"out{next(serial)}"
        options |= {"home": out.name, "config": cluster.client_file, "code": None, "timeout": 120}
        result = cluster.keel("fetch", *targets, "--to", out, **options)
        if result.returncode:
            return f"exit {result.returncode}: {result.output}"
        assert all((out / it.name).read_bytes() == it.read_bytes() for it in files)
        return None

    def failures_beside(busy_loops):
        with sharing_a_core(cluster, busy_loops), ThreadPoolExecutor(MACHINES) as pool:
            time.sleep(3)
            return [it for it in pool.map(failure, (n / 4 for n in range(MACHINES))) if it]

    for name in cluster.names("mirror"):  # so that each has the files
        assert not failure(env={"KEEL_MIRRORS": cluster.url(name)})
    assert not failures_beside(FEW)
    failed = failures_beside(MANY)
    assert set(cluster.local.running()) == set(cluster.names()) and not failure()
    expect_fixed(not failed, f"{len(failed)} of {MACHINES} have failed: {failed[:2]}")
