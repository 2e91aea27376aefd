"""The open bugs of the core that have no script."""

import asyncio
import copy
import threading
import time

import pytest

from keelmirror.client.shared_cache import SharedCache
from keelmirror.client.shared_folder import SharedFolder
from tests.consensus.director import Director
from tests.consensus.promises import Violation
from tests.faults import test_restored_machines as restored
from tests.support import authority
from tests.support.cluster import eventually
from tests.support.faults import WrongClock
from tests.support.fetching import publish
from tests.support.known_bugs import expect_fixed
from tests.support.liar import Replays, lying_mirror


@pytest.mark.known_bug("time-restored-vm-believes-lying-mirror")
def test_a_restored_machine_takes_nothing_revoked_from_a_mirror_that_replays(
    make_cluster, tmp_path
):
    publish(cluster := make_cluster(mirrors=1, max_age=90), tmp_path, "bad")
    clock = WrongClock(cluster, restored.HOME)
    with lying_mirror(cluster) as liar:
        liar.lie = Replays(time_too=True)
        restored.fetch(cluster, liar.url, 0)
        liar.lie.frozen, paused = True, time.monotonic()
        cluster.revoke(restored.BAD)
        cluster.kill("mirror-0")  # so that the liar relays no time either
        time.sleep(90)
        codes = []
        for _ in range(3):
            clock.set(missed := paused - time.monotonic(), timer=missed)
            codes.append(restored.fetch(cluster, liar.url, None, 10).returncode)
    expect_fixed(all(codes), f"90 s after the revocation, fetches exit {codes}")


@pytest.mark.known_bug("authority-replica-restored-with-memory-forgets")
def test_a_replica_that_is_restored_with_its_memory_loses_no_write():
    world = Director(3)
    a, b, c = world.nodes
    world.run(1000)
    memory, disk, marker = copy.deepcopy(vars(b.state)), b.backup(), b.marker
    world.split(c)
    world.write()
    a.crash()
    world.split(a)
    world.run(1000)
    vars(b.state).update(memory)
    (b.header, b.entries, b.catalog), b.marker = disk, marker
    world.heal()
    try:
        world.runners = [c]
        world.run(20_000)
    except Violation as violation:
        expect_fixed(False, str(violation))


@pytest.mark.known_bug("shared-hung-folder-stalls-agent")
async def test_a_hung_shared_cache_holds_up_no_other_request(tmp_path, monkeypatch):
    loop, turned, enter, saw = (
        asyncio.get_running_loop(),
        threading.Event(),
        SharedFolder.__enter__,
        [],
    )

    def hang(folder):
        loop.call_soon_threadsafe(turned.set)
        turned.wait()
        return enter(folder)

    async def fetch(*_):
        saw.append("the folder was given up before the event loop had another turn")

    monkeypatch.setattr(SharedFolder, "__enter__", hang)
    await SharedCache(tmp_path, 1 << 20, 6).obtain([], None, fetch)
    await asyncio.to_thread(turned.wait, 120)
    expect_fixed(not saw, saw)


@pytest.mark.known_bug("mirror-cut-off-lacks-bytes")
def test_a_mirror_with_a_fresh_beat_serves_a_file_that_only_the_replicas_have(make_cluster):
    cluster = make_cluster(mirrors=1, max_age=3600)
    version = authority.publish(cluster, [file := authority.upload("far")]).version
    authority.healthy(cluster, "mirror-0", version)
    eventually(
        lambda: cluster.keel("fetch", "pkg:pypi/no@1", "--to", "out", code=None).returncode == 5,
        120,
    )
    cluster.kill("authority-0", "mirror-0")
    with authority.stored(cluster, "mirror-0") as store:
        store.erase([file.entry.digest])
    cluster.start("mirror-0")
    result = cluster.keel("fetch", "pkg:pypi/far@1.0", "--to", "out", "--timeout", 5, code=None)
    expect_fixed(not result.returncode, result.output)
