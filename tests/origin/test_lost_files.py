"""Stores of a cluster that has lost a file in a restore."""

from tests.cluster.test_lost_bytes import restore
from tests.cluster.test_restores import on_replica
from tests.origin.test_dropping_stores import set_stores
from tests.support.authority import publish, upload
from tests.support.operating import admin
from tests.support.origin import arrives, buckets_on, stores_file


def test_a_lost_file_keeps_no_store_from_being_dropped(server, make_cluster, tmp_path):
    cluster, buckets = make_cluster(mirrors=1, max_age=18), buckets_on([server] * 3)
    publish(cluster, [kept := upload("kept")])
    on_replica(cluster, "backup", tmp_path / "backup")
    publish(cluster, [upload("lost")])
    restore(cluster, tmp_path / "backup")
    admin(cluster, "resend")
    set_stores(cluster, stores_file(tmp_path, buckets))
    for bucket in buckets:
        arrives(bucket, kept)
    set_stores(cluster, stores_file(tmp_path, buckets[1:]))
