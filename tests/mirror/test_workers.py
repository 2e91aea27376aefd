"""All of a mirror's processes fetch misses: each miss once, and nothing that stays once revoked."""

import asyncio
import os
import signal
from pathlib import Path

import pytest

from keelmirror.disk import locked
from keelmirror.mirror.fill.dispatch import Dispatcher
from keelmirror.mirror.tasks import Tasks
from tests.support.blobs import on_disk
from tests.support.cluster import eventually
from tests.support.mirrors import LARGE, File, contents, files

M0 = "mirror-0"


def listeners(cluster):
    port = f":{int(cluster.url(M0).rpartition(':')[2]):04X}"
    rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
    return sum(row[1].endswith(port) and row[3] == "0A" for row in rows)


def worker_of(cluster):
    pid = cluster.pid(M0)
    children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    (worker,) = (it for it in children if "worker" in Path(f"/proc/{it}/cmdline").read_text())
    return int(worker)


def waits_for(pid, lock):
    rows = map(str.split, Path("/proc/locks").read_text().splitlines())
    inode = f":{lock.stat().st_ino}"
    return any(row[1] == "->" and row[5] == str(pid) and row[6].endswith(inode) for row in rows)


def is_stopped(pid):
    return all("\tT (" in it.read_text() for it in Path(f"/proc/{pid}/task").glob("*/status"))


class Process:
    def __init__(self):
        self.asked = []

    async def small(self, digests, direct):
        self.asked += digests
        yield [(digest, None) for digest in digests]


async def test_a_miss_goes_to_the_first_process_that_needs_it_while_that_lives():
    dispatcher, first, second = Dispatcher(Tasks()), Process(), Process()

    async def ask(asker, *digests):
        arrivals = dispatcher.small(asker, list(digests), False)
        return {digest async for arrived in arrivals for digest, _ in arrived}

    assert await ask(first, b"a", b"b") == {b"a", b"b"}
    assert await ask(second, b"b", b"c") == {b"b", b"c"}
    dispatcher.forget(first)
    assert await ask(second, b"a") == {b"a"}
    assert (first.asked, second.asked) == ([b"a", b"b", b"b"], [b"c", b"a"])


async def test_each_miss_is_fetched_once_whichever_processes_are_asked(start):
    cluster, probe = await start(mirrors=1, workers=3)
    small, large = files("once", 400), files("once-large", 3, LARGE)
    await probe.publish(small + large, [M0])
    eventually(lambda: listeners(cluster) == 3)
    lists = [small[at : at + 100] for at in range(0, 400, 10)]
    fetched = asyncio.gather(*(probe.fetch(M0, each) for each in lists))
    got = await asyncio.gather(*(probe.get(M0, file.path) for file in large * 10))
    assert got == [file.data for file in large * 10]
    assert [each.blobs for each in await fetched] == list(map(contents, lists))
    assert probe.metric(M0, "blobs_fetched") == 403


@pytest.mark.parametrize("size", [1000, LARGE])
async def test_a_workers_write_that_an_erase_has_overtaken_is_erased_too(start, size):
    cluster, probe = await start(mirrors=1, workers=2, max_age=3600)  # so that no scrub helps
    marker, some, store = File("marker"), files("overtaken", 30, size), cluster.data(M0) / "blobs"
    await probe.publish([marker, *some], [M0])
    await probe.fetch(M0, [marker])
    eventually(lambda: listeners(cluster) == 2)
    worker = worker_of(cluster)
    with locked(store / "lock"):
        asking = asyncio.gather(*(probe.get(M0, it.path) for it in some), return_exceptions=True)
        await asyncio.to_thread(eventually, lambda: waits_for(worker, store / "lock"))
        with locked(store / "spool.lock"):  # which the erase needs too
            os.kill(worker, signal.SIGSTOP)
            eventually(lambda: is_stopped(worker))
    try:
        await probe.stop("revoke", [*some, marker])
        eventually(lambda: not probe.held(M0, [*some, marker]))
    finally:
        os.kill(worker, signal.SIGCONT)
    await asking
    eventually(lambda: not waits_for(worker, store / "lock"))
    eventually(lambda: not any(on_disk(store, file.data) for file in some))


async def test_a_frozen_worker_is_replaced(start):
    cluster, probe = await start(mirrors=1, workers=2)
    await probe.publish(some := files("thawed", 20), [M0])
    eventually(lambda: listeners(cluster) == 2)
    os.kill(frozen := worker_of(cluster), signal.SIGSTOP)
    try:
        eventually(lambda: not Path(f"/proc/{frozen}").exists(), 90)
    except BaseException:
        os.kill(frozen, signal.SIGCONT)
        raise
    eventually(lambda: listeners(cluster) == 2)
    for file in some:
        assert cluster.get(M0, file.path)[0] == 200
