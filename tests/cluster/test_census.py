"""Counting machines by their software."""

from random import Random
from unittest.mock import Mock

import pytest

from keelmirror import __version__
from keelmirror.mirror.access.census import CensusTaker
from keelmirror.wire.census import SAMPLE, Census
from keelmirror.wire.messages import decode
from tests.support.cluster import eventually
from tests.support.packages import wheel


@pytest.mark.parametrize("machines", [0, 1, SAMPLE - 1, 3 * SAMPLE, 40_000])
def test_a_machine_counts_once_however_many_mirrors_it_uses(machines):
    random, mirrors = Random(machines), [Census({}) for _ in range(12)]
    for _ in range(machines):
        name = random.getrandbits(64)
        for mirror in random.sample(mirrors, 3):
            mirror.note("new", name, 1)
    counted = Census.join(mirrors).counts().get("new", 0)
    assert counted == (machines if machines < SAMPLE else pytest.approx(machines, rel=0.15))
    assert all(len(it.samples.get("new", ())) < 2 * SAMPLE for it in mirrors)


def test_a_host_counts_for_each_release_that_its_users_have():
    census = Census({})
    for seen, software in enumerate(["old", "new"], 1):
        census.note(software, 7, seen)
    assert census.counts() == {"old": 1, "new": 1}


def test_status_counts_the_machines_of_every_mirror_and_worker(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=2, workers=3)
    cluster.publish(wheel(tmp_path))
    before = sum(cluster.status()["machines"].values())
    for number in range(6):
        env = {
            "KEEL_MACHINE": f"m{number % 5}",
            "KEEL_MIRRORS": cluster.url(f"mirror-{number % 2}"),
        }
        cluster.keel("fetch", "pkg:pypi/demo@1.0", "--to", "out", home=f"h{number}", env=env)
    eventually(lambda: cluster.status()["machines"] == {__version__: before + 5})
    assert f"{before + 5} with {__version__} (last at 2" in cluster.keel("status").stdout


async def test_no_worker_counts_fewer_machines_than_another_has_just_told(tmp_path):
    first, second = CensusTaker(tmp_path, Census), CensusTaker(tmp_path, Census)
    first.note("laptop", "new")
    for worker in (first, second):
        said = await worker.serve(Mock(query={}))
        assert decode(said.body, Census).counts() == {"new": 1}
