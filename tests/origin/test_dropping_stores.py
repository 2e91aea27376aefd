"""Dropping a store that does not answer."""

import re
import time
from types import SimpleNamespace

import pytest

from keelmirror.cluster.store_changes import ASK_SECONDS
from tests.support.authority import publish, status, upload
from tests.support.cluster import eventually
from tests.support.operating import admin
from tests.support.origin import buckets_on, offloaded, stores_file


def set_stores(cluster, *words, code=0):
    """Again if it has changed nothing, after waiting for a replica that may have stalled."""
    for _ in range(4):
        start, done = time.monotonic(), admin(cluster, "set-stores", *words, code=None)
        is_unanswered = re.search("no leader confirms|no majority of the replicas", done.stderr)
        if not (is_unanswered and time.monotonic() - start > ASK_SECONDS):
            break
    assert done.returncode == code, done.output
    return done


@pytest.mark.option("admin set-stores --give-up-files")
def test_the_only_full_one_stays_unless_its_files_are_given_up(server, cluster_with, tmp_path):
    first, second, third, fourth = buckets_on([server] * 4)
    cluster, items = cluster_with([first, second]), [upload("small")]
    publish(cluster, items)
    offloaded(cluster, items)
    shut = SimpleNamespace(table=second.table | {"secret-key": "wrong"})
    set_stores(cluster, stores_file(tmp_path, [shut, third]))
    eventually(lambda: status(cluster, "authority-0").get("filled"), 180)
    path = stores_file(tmp_path, [third, fourth])
    for _ in range(2):
        assert "the only copies" in set_stores(cluster, path, code=1).stderr
    set_stores(cluster, path, "--give-up-files")
