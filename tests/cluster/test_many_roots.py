"""However many roots a cluster has had, an early configuration leads to the newest."""

import shutil

from keelmirror.cluster.operations import operating
from keelmirror.wire.messages import TIME_ROOT_BYTES, first_roots
from tests.support.operating import write_and_install


def test_mirrors_and_machines_follow_hundreds_of_roots(make_cluster):
    cluster = make_cluster(mirrors=2, workers=1)
    first = shutil.copy(cluster.client_file, cluster.base / "first.toml")
    with operating(cluster.folder, None, 120) as operator:
        for _ in range(260):
            operator.renew_root()
    cluster.wipe("mirror-1")
    cluster.restart("authority-0", "mirror-0", "mirror-1")
    write_and_install(cluster, config=first, home="fresh")


def test_an_answer_about_the_time_has_the_oldest_roots_that_fit():
    roots = [(version, bytes(TIME_ROOT_BYTES // 3)) for version in range(2, 9)]
    assert first_roots(roots) == roots[:3]
