"""Whatever is answered in a store's place costs one request, and passes for nothing."""

import asyncio

import msgspec
import pytest

from keelmirror.authority.blobs.stores.bucket import PART_BYTES, Bucket
from keelmirror.authority.serving.stores import main
from keelmirror.config import StoreConfig
from keelmirror.errors import Damaged
from tests.support.authority import (
    blob,
    leader,
    others,
    publish,
    revoke,
    status,
    upload,
    warnings,
    write,
)
from tests.support.cluster import eventually
from tests.support.gateway import gateway_to
from tests.support.origin import arrives, buckets_on, leaves, offloaded, settled
from tests.support.seaweed import SeaweedBucket

NAME, DIGEST = "authority-0", bytes(32)
PAGE = b"<html><body><p>Back soon.</p></body></html>"
ODD = {
    "redirect": (302, {"Location": "/maintenance"}, b""),
    "page": (200, {"Content-Type": "text/html"}, PAGE),
    "text": (200, {}, b"back soon"),
    "empty": (200, {}, b""),
    "not found": (404, {}, PAGE),
}


async def listed(bucket):
    return [page async for page in bucket.listing()]


CALLS = {
    "probe": Bucket.probe,
    "has_versions": Bucket.has_versions,
    "listing": listed,
    "erase": lambda bucket: bucket.erase(DIGEST, False),
    "erase versions": lambda bucket: bucket.erase(DIGEST, True),
    "abort_uploads": lambda bucket: bucket.abort_uploads(lambda *_: True),
    "put parts": lambda bucket: bucket.put(DIGEST, PART_BYTES + 1, lambda *_: b"x", lambda: None),
}


@pytest.fixture
async def behind(server):
    with gateway_to(SeaweedBucket(server, "eu")) as gateway:
        async with (bucket := Bucket(msgspec.convert(gateway.table, StoreConfig), "cluster")):
            yield gateway, bucket


@pytest.mark.parametrize("answer", ODD)
async def test_an_answer_that_is_not_s3s_fails_the_call_at_once(behind, answer):
    gateway, bucket = behind
    gateway.instead = lambda *_: ODD[answer]
    for name, call in CALLS.items():
        gateway.requests.clear()
        with pytest.raises(ConnectionError):
            await call(bucket)
        assert len(gateway.requests) <= 2, name  # botocore tries once more if it is not XML


@pytest.mark.parametrize("length", [None, "many"])
async def test_a_size_that_cannot_be_read_fails_the_request(behind, length):
    gateway, bucket = behind
    gateway.instead = lambda *_: (200, {"Content-Length": length}, b"")
    with pytest.raises(ConnectionError):
        await bucket.size(DIGEST)


@pytest.mark.parametrize("token", ["", "<NextContinuationToken>same</NextContinuationToken>"])
async def test_a_listing_that_leads_to_no_next_page_fails(behind, token):
    gateway, bucket = behind
    page = f"<ListBucketResult><IsTruncated>true</IsTruncated>{token}</ListBucketResult>".encode()
    gateway.instead = lambda _, path: (
        (200, {}, page) if "list-type" in path and len(gateway.requests) < 10 else None
    )
    with pytest.raises(ConnectionError, match="no next page"):
        await listed(bucket)


async def test_a_copy_under_a_delete_marker_is_listed_as_lost(behind):
    gateway, bucket = behind
    await bucket.put(DIGEST, 1, lambda *_: b"x", lambda: None)
    gateway.bucket.call("put_bucket_versioning", VersioningConfiguration={"Status": "Enabled"})
    gateway.bucket.call("delete_object", Key=f"cluster/{DIGEST.hex()}")
    assert await listed(bucket) == [{DIGEST: None}]


@pytest.mark.parametrize("answer", ["redirect", "page"])
def test_a_replica_outlasts_a_stores_maintenance_and_catches_up(server, cluster_with, answer):
    near, far = buckets_on([server] * 2)
    with gateway_to(near) as gateway:
        cluster = cluster_with([gateway, far])
        settled(cluster, publish(cluster, [bad := upload("bad")]).version)
        pid, gateway.instead = cluster.pid(NAME), lambda *_: ODD[answer]
        publish(cluster, [parts := upload("parts", size=PART_BYTES + 1)], timeout=60)
        write(cluster, revoke("pkg:pypi/bad@1.0"), timeout=60)
        eventually(lambda: "region-0 is down" in warnings(cluster, NAME))
        leaves(far, bad.entry.digest)
        cluster.keel("status", "--strict", code=1)
        gateway.instead = lambda *_: None
        leaves(near, bad.entry.digest)
        arrives(near, parts)
        offloaded(cluster, [parts])
        assert blob(cluster, NAME, parts) == (200, parts.content)
        assert cluster.pid(NAME) == pid


async def test_failed_work_starts_again_but_damage_reaches_the_replica(monkeypatch):
    monkeypatch.setattr(main, "RESTART_SECONDS", 0)
    errors = [Damaged("the catalog"), KeyError("a field")]

    async def chore():
        raise errors.pop()

    with pytest.raises(Damaged):
        await asyncio.wait_for(main._restarting(chore), 60)


def test_a_store_whose_listing_fails_is_warned_of_until_an_audit_passes(server, cluster_with):
    near, far = buckets_on([server] * 2)
    page = b"<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"
    with gateway_to(near) as gateway:
        cluster, audits = cluster_with([gateway, far], max_age=10), []
        settled(cluster)  # so that the first warning is not one of its start

        def endless(_, path):
            if "list-type" not in path or "max-keys=1&" in path + "&":
                return None
            audits.append(path)
            return 200, {}, page

        gateway.instead = endless
        eventually(lambda: warnings(cluster, NAME))
        while len(audits) < 4:  # between two, it takes writes again
            assert warnings(cluster, NAME)
        gateway.instead = lambda *_: None
        eventually(lambda: not warnings(cluster, NAME))


def test_an_empty_replica_lists_the_stores_and_asks_for_few_files(server, cluster_with):
    near, far = buckets_on([server] * 2)
    with gateway_to(near) as gateway:
        cluster = cluster_with([gateway, far], authorities=3)
        version = publish(cluster, [upload(f"lib{it}") for it in range(300)]).version
        settled(cluster)
        name = others(cluster, leader(cluster))[0]
        cluster.wipe(name)
        gateway.requests.clear()
        cluster.start(name)
        eventually(lambda: status(cluster, name).get("whole", 0) >= version, 120)
        assert sum(method == "HEAD" for method, _ in gateway.requests) < 100


def test_a_count_lists_a_store_although_its_first_listing_fails(server, cluster_with):
    near, far = buckets_on([server] * 2)
    with gateway_to(near) as gateway, gateway_to(near) as own:
        cluster = cluster_with([gateway, far], authorities=3)
        version = publish(cluster, [upload(f"lib{it}") for it in range(300)]).version
        settled(cluster)
        cluster.wipe(name := others(cluster, leader(cluster))[0])
        first, second = cluster.node_config(name).stores
        cluster.configure(name, stores=(msgspec.structs.replace(first, url=own.url), second))
        failures = [ODD["page"]]
        own.instead = lambda _, path: "versioning" in path and failures and failures.pop()
        cluster.start(name)
        eventually(lambda: status(cluster, name).get("whole", 0) >= version, 120)
        assert not failures and sum(method == "HEAD" for method, _ in own.requests) < 100


def test_a_count_asks_no_store_for_each_file_that_has_yet_to_reach_it(server, cluster_with):
    near, far = buckets_on([server] * 2)
    with gateway_to(near) as gateway, gateway_to(near) as own:
        cluster = cluster_with([gateway, far], authorities=3, regions=3)
        settled(cluster)
        for each in (gateway, own):
            each.instead = lambda method, path: method == "PUT" and ODD["page"]
        version = publish(cluster, [upload(f"lib{it}") for it in range(300)]).version
        cluster.wipe(name := others(cluster, leader(cluster))[0])
        first, second = cluster.node_config(name).stores
        cluster.configure(name, stores=(msgspec.structs.replace(first, url=own.url), second))
        cluster.start(name)
        eventually(lambda: status(cluster, name).get("whole", 0) >= version, 120)
        assert sum(method == "HEAD" for method, _ in own.requests) < 100
