"""Open bugs of deleting."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.known_bugs import expect_fixed
from tests.support.packages import wheel


@pytest.mark.known_bug("delete-gives-up-before-its-timeout")
def test_a_deletion_waits_for_the_replicas_to_return(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1)
    cluster.publish(wheel(tmp_path, "old"))
    cluster.kill(*(replicas := cluster.names("authority")))
    with ThreadPoolExecutor(1) as pool:
        words = "delete", "pkg:pypi/old@1.0", "--yes", "--timeout", 120
        deleting = pool.submit(cluster.keel, *words, code=None)
        time.sleep(20)
        cluster.start(*replicas)
        expect_fixed(deleting.result().returncode == 0, deleting.result().output)
