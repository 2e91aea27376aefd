"""Dropping a store that does not answer."""

from types import SimpleNamespace

import pytest

from tests.support.authority import publish, status, upload
from tests.support.cluster import eventually
from tests.support.operating import admin
from tests.support.origin import buckets_on, offloaded, stores_file


@pytest.mark.option("admin set-stores --give-up-files")
def test_the_only_full_one_stays_unless_its_files_are_given_up(server, cluster_with, tmp_path):
    first, second, third, fourth = buckets_on([server] * 4)
    cluster, items = cluster_with([first, second]), [upload("small")]
    publish(cluster, items)
    offloaded(cluster, items)
    shut = SimpleNamespace(table=second.table | {"secret-key": "wrong"})
    admin(cluster, "set-stores", stores_file(tmp_path, [shut, third]))
    eventually(lambda: status(cluster, "authority-0").get("filled"), 180)
    path = stores_file(tmp_path, [third, fourth])
    for _ in range(2):
        assert "the only copies" in admin(cluster, "set-stores", path, code=1).stderr
    admin(cluster, "set-stores", path, "--give-up-files")
