"""The open bugs of the core that have no script."""

import asyncio
import copy
import os
import threading
import time

import pytest

from keelmirror.client.sharing.shared_cache import SharedCache
from keelmirror.client.sharing.shared_folder import SharedFolder
from keelmirror.client.writer import Writer
from keelmirror.errors import Rejected
from tests.cluster import test_lost_bytes as lost
from tests.consensus.director import Director
from tests.consensus.promises import Violation
from tests.faults import test_restored_machines as restored
from tests.support import authority, cargo
from tests.support.agent import RunningAgent
from tests.support.cluster import eventually, run
from tests.support.faults import WrongClock
from tests.support.fetching import publish
from tests.support.known_bugs import expect_fixed
from tests.support.liar import Replays, lying_mirror
from tests.support.packages import npm_tarball
from tests.support.tools import CARGO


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
async def test_erasing_from_a_hung_shared_cache_holds_up_no_other_request(tmp_path, monkeypatch):
    loop, turned, enter = asyncio.get_running_loop(), threading.Event(), SharedFolder.__enter__

    def hang(folder):
        loop.call_soon_threadsafe(turned.set)
        turned.wait()
        return enter(folder)

    monkeypatch.setattr(SharedFolder, "__enter__", hang)
    is_erased = SharedCache(tmp_path, 1 << 20, 6).erase([bytes(32)])  # as a refusal does
    await asyncio.to_thread(turned.wait, 120)
    expect_fixed(is_erased, "the folder was given up before the event loop had another turn")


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


HASTY_COLLECTOR = """
from keelmirror.authority.serving import receipts
receipts.KEPT_ENTRIES = 4
from keelmirror.authority.serving import inventory
inventory.COLLECT_AGES = 0.1
"""


@pytest.mark.known_bug("authority-collection-outruns-long-upload")
def test_an_upload_that_takes_several_collections_is_published(make_cluster, tmp_path, monkeypatch):
    """With a collection every second, and not every hour."""
    cluster = make_cluster(mirrors=1, max_age=10)
    (tmp_path / "sitecustomize.py").write_text(HASTY_COLLECTOR)
    cluster.prefixes["authority-0"] = "env", f"PYTHONPATH={tmp_path}"
    cluster.restart("authority-0")
    send, earlier = Writer._send_blobs, []

    def is_kept():
        with authority.stored(cluster, "authority-0") as store:
            return not store.missing(earlier[-1:])

    async def slowly(writer, url, sources, sent):
        for blob, source in sources.items():
            until = time.monotonic() + 100
            while earlier and is_kept() and time.monotonic() < until:
                await asyncio.sleep(0.2)
            await send(writer, url, {blob: source}, sent)
            earlier.append(blob.digest)

    monkeypatch.setattr(Writer, "_send_blobs", slowly)
    try:
        authority.publish(cluster, [*map(authority.upload, ("first", "second"))])
    except Rejected as error:
        expect_fixed(False, str(error))


@pytest.mark.known_bug("authority-lost-npm-version-is-called-absent")
def test_latest_does_not_go_back_from_a_lost_npm_version(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1)
    cluster.publish(npm_tarball(tmp_path, "lib", "1.0.0"))
    lost.on_replica(cluster, "backup", tmp_path / "backup")
    cluster.publish(npm_tarball(tmp_path, "lib", "2.0.0"))
    lost.restore(cluster, tmp_path / "backup")
    tags = RunningAgent(cluster).get("/npm/lib").json["dist-tags"]
    expect_fixed(tags["latest"] != "1.0.0", tags)


@pytest.mark.known_bug("authority-lost-npm-version-is-called-absent")
def test_cargo_does_not_go_back_from_a_lost_version(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1, max_age=90)
    cluster.publish(cargo.crate(tmp_path, "lib", "1.0.0"))
    lost.on_replica(cluster, "backup", tmp_path / "backup")
    cluster.publish(cargo.crate(tmp_path, "lib", "1.1.0"))
    lost.restore(cluster, tmp_path / "backup")
    index = f"sparse+{RunningAgent(cluster).url}/cargo/"
    (tmp_path / "config.toml").write_text(cargo.replacing("own", registry=index))
    env = os.environ | {"CARGO_HOME": str(tmp_path)}
    cargo.project(tmp_path / "any", {"lib": "1"})
    result = run([CARGO, "generate-lockfile"], env=env, cwd=tmp_path / "any", code=None)
    expect_fixed(result.returncode, result.output)
