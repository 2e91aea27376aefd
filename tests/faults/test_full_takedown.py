"""A replica with no room for upstream's new page still holds what upstream has taken down."""

from tests.faults.test_disks import move_to
from tests.support.agent import RunningAgent
from tests.support.cluster import eventually
from tests.support.upstream import running_upstream


def test_a_takedown_is_held_on_a_full_disk(make_cluster, small_disk, tmp_path):
    with running_upstream(tmp_path) as upstream:
        bad, *_ = [upstream.add_python("lib", f"{number}.0") for number in range(1, 60)]
        cluster = make_cluster(mirrors=1, refresh=1, **upstream.options)
        cluster.wipe("mirror-0", "intake-0")
        cluster.cut_power("authority-0")
        disk = move_to(cluster, "authority-0", small_disk)
        cluster.start("mirror-0", "intake-0")
        assert RunningAgent(cluster).get("/pypi/simple/lib/").status == 200
        cluster.keel(*(fetch := ("fetch", "pkg:pypi/lib@1.0", "--to", "out")))
        with disk.full():
            del upstream.pypi["lib"][bad["filename"]]
            eventually(lambda: cluster.keel(*fetch, code=None).returncode == 3)
