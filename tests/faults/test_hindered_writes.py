"""Writes while a replica, or the operator's mirror, is alive but of little use."""

import subprocess
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from keelmirror.authority.blobs.origin import SYNC_BYTES
from tests.support.authority import healthy, leader, publish, upload, warnings
from tests.support.cluster import eventually
from tests.support.faults import SlowDisk
from tests.support.maven import GROUP, Repository


def slow_blob_stores(cluster):
    replicas = cluster.names("authority")
    disks = {name: SlowDisk(cluster, name) for name in replicas}
    for name in replicas:
        cluster.prefixes[name] += ("SLOW_BELOW=/blobs/",)
    cluster.restart(*replicas)
    return disks


def test_an_operator_who_cannot_reach_the_leader_revokes_through_a_follower(make_cluster, tmp_path):
    cluster, library = make_cluster(authorities=3, mirrors=1, tls=True), tmp_path / "no_route.so"
    source = Path(__file__).with_name("no_route.c")
    subprocess.run(["cc", "-shared", "-fPIC", source, "-o", library, "-ldl"], check=True)
    publish(cluster, [upload("bad")])
    cut = {"LD_PRELOAD": str(library), "NO_ROUTE": cluster.url(leader(cluster)).rpartition(":")[2]}
    assert cluster.revoke("pkg:pypi/bad@1.0", "--timeout", 60, env=cut)["file_count"] == 1


def test_a_leader_whose_store_of_files_hangs_gives_way(make_cluster):
    disks = slow_blob_stores(cluster := make_cluster(authorities=3, mirrors=1, signers=0))
    for name in disks:
        healthy(cluster, name)
    disks[stalled := leader(cluster)].set(3600)
    publish(cluster, [upload("lib")])
    eventually(lambda: "has not answered" in warnings(cluster, stalled))


def test_a_large_upload_is_synced_as_it_arrives(make_cluster):
    """So no one sync takes longer than the writer waits for progress."""

    def spooled():
        return [it.stat().st_size for it in cluster.data(name).glob("blobs/spool/*")]

    ((name, disk),) = slow_blob_stores(cluster := make_cluster(mirrors=1, signers=0)).items()
    disk.set(3600)
    with ThreadPoolExecutor() as pool:
        publishing = pool.submit(publish, cluster, [upload("model", size=4 * SYNC_BYTES)])
        try:
            eventually(lambda: sum(spooled()) >= SYNC_BYTES)
            wait([publishing], 3)
            assert sum(spooled()) < 2 * SYNC_BYTES
        finally:
            disk.set(0)
        publishing.result()


def test_a_snapshots_stop_reaches_builds_that_a_cut_off_mirror_lacks(make_cluster, valve, tmp_path):
    def deploy(number):
        folder = tmp_path / str(number)
        Repository(folder).add("lib", f"1-20240102.030405-{number}")
        cluster.publish(*folder.rglob("*.pom"), *folder.rglob("*.jar"))

    cluster = make_cluster(mirrors=1, signers=0, max_age=600)
    uplink = valve(cluster.url("authority-0"))
    deploy(1)
    cluster.detour("mirror-0", {"authority-0": uplink.url})
    cluster.keel("fetch", f"pkg:maven/{GROUP}/lib@1-20240102.030405-1", "--to", "out")
    uplink.holds = "all"
    deploy(2)
    cluster.keel("release", f"pkg:maven/{GROUP}/lib@1-SNAPSHOT", code=4)
    assert cluster.revoke(f"pkg:maven/{GROUP}/lib@1-SNAPSHOT")["changed"]
    builds = (f"pkg:maven/{GROUP}/lib@1-20240102.030405-{it}" for it in (1, 2))
    states = [it["state"] for it in cluster.keel("review", "--json", *builds).json["targets"]]
    assert states == ["revoked", "revoked"]


def test_a_snapshot_is_stopped_without_any_mirror(make_cluster, tmp_path):
    cluster, names = make_cluster(mirrors=1), ("revoked", "held")
    for name in names:
        Repository(tmp_path / "built").add(name, "1-20240102.030405-1")
    cluster.publish(*tmp_path.glob("built/**/*.pom"), *tmp_path.glob("built/**/*.jar"))
    cluster.kill("mirror-0")
    cluster.revoke(f"pkg:maven/{GROUP}/revoked@1-SNAPSHOT")
    cluster.keel("hold", f"pkg:maven/{GROUP}/held@1-SNAPSHOT", "--reason", "suspect")
    builds = (f"pkg:maven/{GROUP}/{it}@1-20240102.030405-1" for it in names)
    states = [it["state"] for it in cluster.keel("review", "--json", *builds).json["targets"]]
    assert states == [*names]
