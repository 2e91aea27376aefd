"""Install reports while machines and mirrors of 0.5.0 work beside this release's."""

from tests.support.cluster import KEEL, running_cluster
from tests.support.installing import installed, lock
from tests.support.packages import npm_tarball
from tests.support.released import RELEASE_0_5_0, released_keel
from tests.support.reports import answer, await_places, install


def test_those_of_the_last_release_keep_working_and_are_named_as_gaps(releases, tmp_path):
    old, target = released_keel(releases, RELEASE_0_5_0), "pkg:npm/worm@1.0.0"
    with running_cluster(tmp_path / "site", program=old, authorities=1, workers=1) as cluster:
        cluster.stop("mirror-1")
        cluster.start("mirror-1")
        cluster.publish(bad := npm_tarball(tmp_path, "worm", "1.0.0"))
        first, second = (cluster.url(it) for it in ("mirror-0", "mirror-1"))
        install(cluster, lock(tmp_path / "a", bad), "old", "--no-agent", mirrors=[second], home="1")
        cluster.program = KEEL
        install(cluster, lock(tmp_path / "b", bad), "new", mirrors=[first, second], home="2")
        assert installed(tmp_path / "a") == installed(tmp_path / "b") == {"worm": "1.0.0"}

        await_places(cluster, {("new", "b")}, target)
        assert answer(cluster, target)["gaps"] == [
            "mirror-0: its release keeps no install records",
            "mirror-1: it has served machines of release 0.5.0, which report no installs",
            f"old fetched it and reported no install: {target}",
        ]
