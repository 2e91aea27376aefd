"""A file rests on the stores alone only if two different buckets, in two regions, have it."""

import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from keelmirror.authority.blobs.stores.bucket import PART_BYTES
from keelmirror.errors import KeelError
from tests.support.authority import has_bytes, publish, status, stored, upload, warnings
from tests.support.cluster import eventually
from tests.support.gateway import gateway_to
from tests.support.origin import arrives, buckets_on, leaves, offloaded, settled, stores_file
from tests.support.packages import wheel

NAME = "authority-0"
EARLY, LATE = upload("early"), upload("late")


def unavailable(*_):
    return 503, {}, b""


def beats_pass(cluster, count):
    index = status(cluster, NAME)["index"]
    eventually(lambda: status(cluster, NAME)["index"] >= index + count, 120, "beats")


def holders(cluster, item):
    return sum(has_bytes(cluster, name, item) for name in cluster.names("authority"))


def test_one_bucket_under_two_addresses_counts_as_one_store(server, cluster_with, tmp_path):
    only, other = buckets_on([server] * 2)
    with gateway_to(only) as gateway:
        alias = SimpleNamespace(table=gateway.table | {"name": "alias", "region": "region-1"})
        cluster = cluster_with([only, alias], 3)
        publish(cluster, [EARLY])
        for name in cluster.names("authority"):
            eventually(lambda name=name: "alias is the same bucket" in warnings(cluster, name))
        arrives(only, EARLY)
        beats_pass(cluster, 5)
        assert holders(cluster, EARLY) == 3
        cluster.keel("status", "--strict", code=1)
        cluster.keel(
            "up", "--dir", cluster.folder, "--stores", stores_file(tmp_path, [only, other])
        )
        offloaded(cluster, [EARLY])


def test_a_second_address_of_its_own_regions_bucket_confirms_no_publish(server, cluster_with):
    with gateway_to(only := buckets_on([server])[0]) as gateway:
        alias = SimpleNamespace(table=gateway.table | {"name": "alias", "region": "region-1"})
        cluster = cluster_with([only, alias])
        eventually(lambda: "is the same bucket" in warnings(cluster, NAME))
        with pytest.raises(KeelError, match=r"loss of a region\s.*is the same bucket"):
            publish(cluster, [EARLY])


def test_an_empty_replica_fetches_just_the_files_that_are_in_one_store(server, cluster_with):
    near, far = buckets_on([server] * 2)
    with gateway_to(far) as gateway:
        cluster = cluster_with([near, gateway], 3)
        publish(cluster, [EARLY])
        offloaded(cluster, [EARLY])
        gateway.instead = unavailable
        version = publish(cluster, [LATE]).version
        arrives(near, LATE)
        for name in ("authority-1", "authority-2"):
            cluster.wipe(name)
            cluster.start(name)
            eventually(lambda name=name: status(cluster, name).get("whole", 0) >= version, 120)
            assert has_bytes(cluster, name, LATE)
            assert not has_bytes(cluster, name, EARLY)


def test_known_bytes_that_one_store_has_are_published_to_a_majority(server, cluster_with):
    near, far = buckets_on([server] * 2)
    with gateway_to(far) as gateway:
        cluster = cluster_with([near, gateway], 3)
        settled(cluster, publish(cluster, [EARLY]).version)
        offloaded(cluster, [EARLY])
        gateway.instead = unavailable
        assert publish(cluster, [upload("again", seed=EARLY.entry.filename)]).changed
        assert holders(cluster, EARLY) >= 2


def test_a_slow_publish_keeps_the_manifest_that_it_shares_with_a_revoked_file(
    server, cluster_with, tmp_path
):
    near, far = buckets_on([server] * 2)
    old, fixed = (wheel(tmp_path, "app", version) for version in ("1.0", "1.1"))
    large = wheel(tmp_path, "data", files={"data": upload("x", size=PART_BYTES).content})
    with gateway_to(far) as gateway, ThreadPoolExecutor() as pool:
        cluster = cluster_with([near, gateway], max_age=10)
        settled(cluster, cluster.publish(old)["version"])
        before = set(far.keys())
        cluster.revoke("pkg:pypi/app@1.0")
        for digest in before:
            leaves(far, digest)
        audited = threading.Event()

        def hold_back(method, path):
            if "partNumber=1" in path:
                audited.wait(120)

        gateway.instead = hold_back
        published = pool.submit(cluster.publish, fixed, large)
        [manifest] = eventually(lambda: before & far.keys().keys(), 120, "the manifest is stored")
        gateway.requests.clear()
        beats_pass(cluster, 27)  # 15 s, for the scrub and the audit
        deleted = [it for it in gateway.requests if it[0] == "DELETE" and manifest.hex() in it[1]]
        audited.set()
        published.result()
        assert not deleted
        with stored(cluster, NAME) as store:
            assert not store.missing([manifest])
        assert far.read(manifest) is not None
