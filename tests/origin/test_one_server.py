"""Buckets that are said to be in two regions, and have one address."""

from tests.support.authority import has_bytes, publish, status, upload, warnings
from tests.support.cluster import eventually
from tests.support.origin import arrives, buckets_on, stores_file

NAME = "authority-0"


def test_two_buckets_at_one_address_count_as_one_store(server, make_cluster, tmp_path):
    buckets = buckets_on([server] * 2)
    cluster = make_cluster(stores=stores_file(tmp_path, buckets, **{"many-regions": False}))
    publish(cluster, [kept := upload("kept")])
    for bucket in buckets:
        arrives(bucket, kept)
    eventually(lambda: not status(cluster, NAME).get("store_backlog"), 180)
    assert "has the same address" in warnings(cluster, NAME)
    assert has_bytes(cluster, NAME, kept)
