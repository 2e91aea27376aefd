"""Open bugs of merging what a restore has left out."""

import time

import pytest

from tests.cluster.test_restores import on_replica
from tests.support.authority import leader, status
from tests.support.cluster import eventually
from tests.support.known_bugs import expect_fixed
from tests.support.packages import wheel

LATE = "mirror-1"


@pytest.mark.known_bug("authority-merge-of-huge-catalog")
def test_a_late_merge_of_52000_files_ends_under_one_leader(make_cluster, tmp_path):
    """The leader is deposed some 15 s into the merge, and so often is each next one.

    Its loop goes through thousands of missing blobs without a rest (`NodeSource.small`,
    `BlobInventory.small`), while the merge's thread competes for the interpreter at each lookup.
    This shows best on a busy machine.
    """
    cluster = make_cluster(authorities=3, mirrors=2, max_age=10)
    cluster.publish(wheel(tmp_path, "first"))
    on_replica(cluster, "backup", tmp_path / "backup")
    for number in range(52_000):
        wheel(tmp_path / "many", f"p{number % 2000}", f"{number}.0")
    first = leader(cluster)
    cluster.publish(tmp_path / "many")
    assert leader(cluster) == first, "publishing them has cost the leader its lead too"
    version = status(cluster, first)["version"]
    for name in cluster.names("mirror"):
        eventually(lambda name=name: status(cluster, name).get("version", 0) >= version)

    cluster.kill(*cluster.names())
    cluster.wipe(*(lost := [name for name in cluster.names() if name != LATE]))
    without = (f"--without={name}" for name in cluster.names() if name != "authority-0")
    on_replica(cluster, "restore", tmp_path / "backup", *without)
    cluster.start(*lost)
    leaders = [leader(cluster)]
    before = status(cluster, leaders[0])["version"]
    cluster.start(LATE, wait=False)
    deadline, merged = time.monotonic() + 75, False
    while not merged and len(leaders) == 1 and time.monotonic() < deadline:
        time.sleep(0.5)
        if (now := leader(cluster)) != leaders[-1]:
            leaders.append(now)
        merged = status(cluster, LATE).get("version", 0) > before
    expect_fixed(merged and len(leaders) == 1, f"merged in 75 s: {merged}. Leaders: {leaders}")
