"""Deleting and freeing under kills, beside publishes of the same bytes, and across restores."""

import asyncio
import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from threading import Event

import pytest

from keelmirror.blobs.store import BlobStore
from keelmirror.client.writer import Writer
from keelmirror.cluster.operations import operating
from keelmirror.wire.writes import Delete, Publish, Write
from tests.deleting.commands import delete, fetch, is_deleted, keep_deleted, prune
from tests.support.authority import blob, has_bytes, healthy, leader, publish, status, upload, write
from tests.support.cluster import eventually
from tests.support.origin import arrives, buckets_on, leaves, offloaded, settled, stores_file
from tests.support.packages import wheel
from tests.support.seaweed import seaweeds
from tests.support.terminal import answering_late


def is_all_freed(cluster):
    return not cluster.keel("list", "--json").json["deleted_bytes"]


def test_a_publish_of_bytes_that_are_being_freed_is_never_lost_while_replicas_die(make_cluster):
    cluster, ended = make_cluster(authorities=3, mirrors=1, max_age=18), Event()
    keep_deleted(cluster, 0)
    rounds = [0] * 4

    def churn(lane):
        """Each file has the bytes of the one that was deleted just before."""
        chance, kept = random.Random(lane), []
        while not ended.is_set():
            n = rounds[lane] = rounds[lane] + 1
            first, second = (upload(f"{it}{lane}", str(n), seed=f"{lane} {n}") for it in "ab")
            version = publish(cluster, [first]).version
            write(cluster, Delete(f"pkg:pypi/a{lane}@{n}", 1, version))
            ended.wait(chance.uniform(0, 1.3))
            publish(cluster, [item := chance.choice([first, second])])
            kept.append(item)
        return kept

    def some_more():
        goal = [it + 2 for it in rounds]
        eventually(
            lambda: any(it.done() for it in lanes) or all(map(int.__ge__, rounds, goal)), 300
        )

    with ThreadPoolExecutor(4) as pool:
        lanes = [pool.submit(churn, lane) for lane in range(4)]
        try:
            for turn in range(4):
                some_more()
                cluster.restart(f"authority-{turn // 2}" if turn % 2 else leader(cluster))
            some_more()
        finally:
            ended.set()
    kept = [item for it in lanes for item in it.result()]
    eventually(lambda: is_all_freed(cluster))
    version = publish(cluster, [upload("last")]).version
    for name in cluster.names("authority"):
        healthy(cluster, name, version)
        assert all(blob(cluster, name, it) == (200, it.content) for it in kept)


def test_a_large_deletion_ends_whole_although_its_leader_dies(make_cluster):
    cluster = make_cluster(authorities=3, mirrors=1, max_age=18)
    items = [upload(f"old{n % 50}", str(n), size=20) for n in range(6000)]
    version, first = publish(cluster, items).version, leader(cluster)
    with ThreadPoolExecutor() as pool:
        pruning = pool.submit(prune, cluster, "pypi/old", 1, "--timeout", 120)
        eventually(lambda: pruning.done() or status(cluster, first)["version"] > version, 120)
        cluster.restart(first)
    assert len(pruning.result()["deleted"]) == 5950
    assert {it["versions"] for it in cluster.keel("list", "--json").json["projects"]} == {1}

    keep_deleted(cluster, 0)
    cluster.restart(leader(cluster))
    eventually(lambda: is_all_freed(cluster), 120)
    cluster.wipe("authority-1")
    cluster.start("authority-1")
    healthy(cluster, "authority-1", publish(cluster, [upload("last")]).version)
    here = [has_bytes(cluster, "authority-1", it) for it in (*items[:50], *items[-50:])]
    assert here == [False] * 50 + [True] * 50


@pytest.mark.parametrize("witness", ["mirror", "none"])
def test_a_restore_takes_freed_bytes_for_no_loss_and_kept_ones_along(cluster, tmp_path, witness):
    def restore(backup):
        cluster.wipe(*(["authority-0"] if witness == "mirror" else cluster.names()))
        absent = [f"--without={it}" for it in cluster.names("mirror") if witness == "none"]
        cluster.keel("restore", backup, *config, *absent)
        cluster.up()
        healthy(cluster, "authority-0", 1)

    config = "--config", cluster.deployment.node_file("authority-0")
    freed, kept = (upload(it, size=2 << 20) for it in ("freed", "kept"))
    publish(cluster, [freed, kept, upload("live")])
    cluster.keel("backup", backup := tmp_path / "backup", *config)
    keep_deleted(cluster, 0)
    cluster.publish(wheel(tmp_path, "brief"))  # which the first backup lacks, with its manifest
    delete(cluster, "pkg:pypi/freed@1.0", "pkg:pypi/brief@1.0")
    eventually(lambda: is_all_freed(cluster))
    keep_deleted(cluster, 3600)
    delete(cluster, "pkg:pypi/kept@1.0")
    if witness == "none":
        cluster.keel("backup", backup, *config)
        with closing(BlobStore(backup / "blobs", durable=False)) as store:
            assert store.missing([freed.entry.digest, kept.entry.digest]) == [freed.entry.digest]

    restore(backup)
    assert is_deleted(cluster, "pkg:pypi/freed@1.0") and is_deleted(cluster, "pkg:pypi/kept@1.0")
    assert is_deleted(cluster, "pkg:pypi/brief@1.0")
    assert not has_bytes(cluster, "authority-0", freed)
    delete(cluster, "--undo", "pkg:pypi/kept@1.0")
    fetch(cluster, "pkg:pypi/kept@1.0")
    assert not cluster.status()["warnings"]


def test_nothing_is_freed_while_a_node_that_may_know_of_an_undo_is_away(cluster, tmp_path):
    config, late = ("--config", cluster.deployment.node_file("authority-0")), "mirror-1"
    publish(cluster, [wanted := upload("wanted"), unwanted := upload("unwanted")])
    delete(cluster, "pkg:pypi/wanted@1.0", "pkg:pypi/unwanted@1.0")
    cluster.keel("backup", backup := tmp_path / "backup", *config)
    healthy(cluster, late, delete(cluster, "--undo", "pkg:pypi/wanted@1.0")["version"])
    cluster.stop(late)
    cluster.wipe(*(others := [it for it in cluster.names() if it != late]))
    cluster.keel("restore", backup, *config, *(f"--without={it}" for it in cluster.names("mirror")))
    cluster.start(*others)
    keep_deleted(cluster, 0, "--timeout=3", code=1)
    eventually(lambda: f"freed until {late} is back" in str(cluster.status()["warnings"]))
    assert has_bytes(cluster, "authority-0", unwanted)

    cluster.start(late)
    eventually(lambda: is_all_freed(cluster), 120)
    assert has_bytes(cluster, "authority-0", wanted)
    fetch(cluster, "pkg:pypi/wanted@1.0")


def test_the_keeping_time_starts_again_at_a_restore(cluster, tmp_path):
    config = "--config", cluster.deployment.node_file("authority-0")
    publish(cluster, [item := upload("wanted")])
    delete(cluster, "pkg:pypi/wanted@1.0")
    time.sleep(20)
    cluster.keel("backup", backup := tmp_path / "backup", *config)
    cluster.wipe("authority-0")
    began = time.monotonic()
    cluster.keel("restore", backup, *config)
    cluster.up()
    keep_deleted(cluster, 20)
    assert has_bytes(cluster, "authority-0", item) or time.monotonic() - began > 19
    eventually(lambda: is_all_freed(cluster))


def test_the_steps_for_a_full_disk_free_the_bytes(cluster):
    for name in "abc":
        publish(cluster, [upload(name)])
        delete(cluster, f"pkg:pypi/{name}@1.0")
        with operating(cluster.folder, None, 120) as operator:  # quicker than two commands
            operator.set_keep_deleted(0)
            operator.set_keep_deleted(3600)
        assert is_all_freed(cluster)


def test_a_keeping_time_that_could_not_be_set_is_not_set_later(cluster):
    publish(cluster, [upload("a")])
    cluster.stop("authority-0")
    keep_deleted(cluster, 0, "--timeout=1", code=1)
    cluster.start("authority-0")
    assert "No change" in cluster.keel("admin", "resume", "--dir", cluster.folder).stdout
    assert "after 7 days" in cluster.keel("delete", "pkg:pypi/a@1.0", "--yes").stdout


def test_an_undo_does_not_claim_what_was_freed_at_its_prompt(cluster):
    publish(cluster, [upload("a")])
    delete(cluster, target := "pkg:pypi/a@1.0")
    op = Delete(target, 1, 0, undo=True)
    assert answering_late(cluster, ["delete", "--undo", target], lambda: keep_deleted(cluster, 0))
    assert write(cluster, op).overtaken == [0]


def test_the_stores_keep_deleted_bytes_until_they_are_freed(make_cluster, tmp_path):
    with seaweeds(tmp_path, 1) as servers:
        buckets = buckets_on(servers * 2)
        stores = stores_file(tmp_path, buckets, capacity=10 << 20)
        cluster, item = (
            make_cluster(mirrors=1, max_age=18, stores=stores),
            upload("big", size=2 << 20),
        )
        settled(cluster, publish(cluster, [item]).version)
        offloaded(cluster, [item])
        settled(cluster, delete(cluster, "pkg:pypi/big@1.0")["version"])
        free = f'keel_space_free_bytes{{place="store {buckets[0].table["name"]}"}} 8.388608e+06'
        eventually(lambda: free in cluster.get("authority-0", "/metrics")[1].decode(), 120)
        delete(cluster, "--undo", "pkg:pypi/big@1.0")
        fetch(cluster, "pkg:pypi/big@1.0")

        keep_deleted(cluster, 0)
        delete(cluster, "pkg:pypi/big@1.0")
        for bucket in buckets:
            leaves(bucket, item.entry.digest)
        settled(cluster, publish(cluster, [item]).version)
        for bucket in buckets:
            arrives(bucket, item)
        assert has_bytes(cluster, "authority-0", item)  # in case a delete is still on its way


def test_a_publish_that_is_sent_again_leaves_a_later_deletion_alone(cluster):
    def send_again(sent_at):
        async def send():
            async with Writer(cluster.admin_config, 120) as writer:
                resent = Write([Publish(item.entry)], sent_at=sent_at)
                await writer._on_leader(lambda url, dog: writer._send(url, resent, dog))

        asyncio.run(send())

    before = write(cluster).version
    publish(cluster, [item := upload("leaked")])
    deleted = delete(cluster, target := "pkg:pypi/leaked@1.0")["version"]
    send_again(before)
    assert is_deleted(cluster, target)
    send_again(deleted)  # another command's, whose first attempt was not saved
    fetch(cluster, target)


def test_a_deletion_waits_for_a_replica_as_long_as_it_is_told(cluster):
    publish(cluster, [upload("a")])
    cluster.stop("authority-0")
    began = time.monotonic()
    delete(cluster, "pkg:pypi/a@1.0", "--timeout=6", code=1)
    assert time.monotonic() - began > 5
    with ThreadPoolExecutor() as pool:
        deleting = pool.submit(delete, cluster, "pkg:pypi/a@1.0", "--timeout=200")
        cluster.start("authority-0")
    assert deleting.result()["deleted"]


def test_a_replica_frees_nothing_after_its_start_until_the_mirrors_follow_it(make_cluster):
    """Its disk may be a snapshot from before an undo, of which only they know."""
    cluster = make_cluster(mirrors=1)
    publish(cluster, [item := upload("a")])
    delete(cluster, "pkg:pypi/a@1.0")
    cluster.stop("authority-0", "mirror-0")
    time.sleep(20)
    began = time.monotonic()
    cluster.start("authority-0")
    keep_deleted(cluster, 20, "--timeout=3", code=None)
    assert has_bytes(cluster, "authority-0", item) or time.monotonic() - began > 19
    cluster.start("mirror-0")
    eventually(lambda: not has_bytes(cluster, "authority-0", item))


def test_a_restore_gets_deleted_bytes_from_a_mirror_and_no_undo_claims_lost_ones(
    make_cluster, tmp_path
):
    cluster = make_cluster(mirrors=1, max_age=300)  # which keeps the mirror from checking its cache
    config = "--config", cluster.deployment.node_file("authority-0")
    cluster.keel("backup", backup := tmp_path / "backup", *config)
    publish(cluster, [cached := upload("cached"), upload("lost", size=2 << 20)])
    fetch(cluster, "pkg:pypi/cached@1.0")
    targets = "pkg:pypi/cached@1.0", "pkg:pypi/lost@1.0"
    healthy(cluster, "mirror-0", delete(cluster, *targets)["version"])
    cluster.wipe("authority-0")
    cluster.keel("restore", backup, *config)
    cluster.up()
    eventually(lambda: has_bytes(cluster, "authority-0", cached), 120)
    eventually(lambda: delete(cluster, "--undo", targets[0], code=None).get("restored"))
    fetch(cluster, targets[0], home="fresh")
    assert "lost" in delete(cluster, "--undo", targets[1], code=1)["message"]
    cluster.keel("backup", backup, *config)
