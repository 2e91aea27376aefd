"""The open bugs of the core that have no script."""

import pytest

from tests.support import authority
from tests.support.cluster import eventually
from tests.support.known_bugs import expect_fixed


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
