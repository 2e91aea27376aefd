"""Files go to the stores, are checked when they come back, and are erased there."""

import asyncio
import http.client
import re
from pathlib import Path

import pytest

from keelmirror.authority.blobs.stores.bucket import PAGE, PART_BYTES
from keelmirror.authority.blobs.stores.store import MOST_SKIPPED_BYTES, ObjectStore
from keelmirror.authority.serving.stores.upkeep import SCRUB_AGES, StoreUpkeep
from keelmirror.node.signed_catalog import CatalogWriter
from keelmirror.verify.roots import Root
from keelmirror.wire import messages
from tests.support.authority import (
    blob,
    node_token,
    publish,
    revoke,
    stored,
    upload,
    warnings,
    write,
)
from tests.support.cluster import eventually
from tests.support.origin import arrives, buckets_on, leaves, lose, offloaded, settled, spoil
from tests.support.packages import wheel
from tests.support.seaweed import SeaweedBucket

NAME = "authority-0"
SMALL, LARGE = upload("small"), upload("large", size=2 << 20)
PARTS = upload("parts", size=2 * PART_BYTES + 5)


def part(cluster, item, first, last):
    path, headers = messages.BLOB + item.entry.digest.hex(), {"Range": f"bytes={first}-{last}"}
    return cluster.get(NAME, path, node_token(cluster), headers)


@pytest.mark.option("up --stores")
def test_files_leave_the_replicas_and_install_from_the_stores(server, cluster_with, tmp_path):
    buckets = buckets_on([server] * 2)
    cluster = cluster_with(buckets, 3, mirrors=3)
    file = wheel(tmp_path, "demo")
    package = cluster.publish(file)["files"][0]["package"]
    settled(cluster, publish(cluster, items := [SMALL, LARGE, PARTS]).version)
    offloaded(cluster, items)
    for bucket in buckets:
        assert all(bucket.read(item.entry.digest) == item.content for item in items)
    for name in cluster.names("authority"):
        assert all(blob(cluster, name, item) == (200, item.content) for item in items)
        with stored(cluster, name) as store:  # the wheel's attachments stay, and are stored too
            assert set(store.digests()) < buckets[0].keys().keys()
            assert len(store.digests()) == len(buckets[0].keys()) - 4 > 0
    assert part(cluster, PARTS, 5, PART_BYTES + 9) == (206, PARTS.content[5 : PART_BYTES + 10])
    cluster.keel("fetch", package, "--to", "out")
    assert (cluster.base / "out" / file.name).read_bytes() == file.read_bytes()
    assert "Object stores: region-0, region-1." in cluster.keel("status").stdout

    assert publish(cluster, items).changed == 0
    settled(cluster, publish(cluster, [copy := upload("copy", seed=SMALL.entry.filename)]).version)
    assert blob(cluster, NAME, copy) == (200, SMALL.content)


@pytest.mark.parametrize("harm", [spoil, lose])
def test_a_bad_or_lost_copy_is_never_sent_and_is_repaired(server, cluster_with, harm):
    near, _ = buckets = buckets_on([server] * 2)
    cluster = cluster_with(buckets)
    settled(
        cluster,
        publish(cluster, items := [SMALL, LARGE, ranged := upload("r", size=3 << 20)]).version,
    )
    offloaded(cluster, items)
    for item in items:
        harm(near, item)
    assert part(cluster, ranged, 0, 9) == (206, ranged.content[:10])
    for item in items:
        assert blob(cluster, NAME, item) == (200, item.content)
        arrives(near, item)
    offloaded(cluster, items)


def test_a_long_bad_copy_never_arrives_whole_and_a_client_gets_the_good_one(server, cluster_with):
    near, _ = buckets = buckets_on([server] * 2)
    cluster = cluster_with(buckets)
    settled(cluster, publish(cluster, [PARTS]).version)
    offloaded(cluster, [PARTS])
    spoil(near, PARTS)
    with pytest.raises((ConnectionError, http.client.IncompleteRead)):
        blob(cluster, NAME, PARTS)
    arrives(near, PARTS)
    settled(cluster)
    offloaded(cluster, [PARTS])
    spoil(near, PARTS)
    cluster.keel("fetch", "pkg:pypi/parts@1.0", "--to", "out")
    assert (cluster.base / "out" / PARTS.entry.filename).read_bytes() == PARTS.content


def test_what_both_stores_have_spoilt_comes_back_from_a_mirror(server, cluster_with):
    buckets = buckets_on([server] * 2)
    cluster = cluster_with(buckets)
    publish(cluster, [SMALL])
    cluster.keel("fetch", "pkg:pypi/small@1.0", "--to", "out")
    settled(cluster)
    offloaded(cluster, [SMALL])
    cluster.pause("mirror-0")
    for bucket in buckets:
        spoil(bucket, SMALL)
    assert blob(cluster, NAME, SMALL)[0] == 502
    cluster.resume("mirror-0")
    for bucket in buckets:
        arrives(bucket, SMALL)


@pytest.mark.parametrize("versioned", [False, True])
def test_an_audit_finds_the_lost_copies_in_a_long_listing(server, cluster_with, versioned):
    _, far = buckets = buckets_on([server] * 2, versioned)
    cluster = cluster_with(buckets)
    items = sorted((upload(f"p{n}") for n in range(PAGE + 20)), key=lambda it: it.entry.digest)
    settled(cluster, publish(cluster, items).version)
    victims = items[0], items[PAGE], items[PAGE + 1], items[-1]
    cluster.kill(NAME)
    for item in victims:
        lose(far, item)
    cluster.start(NAME)
    for item in victims:
        arrives(far, item)


async def test_the_scrub_reads_each_copy_in_its_turn(server, cluster_with):
    buckets = buckets_on([server] * 2)
    cluster = cluster_with(buckets)
    version = (await asyncio.to_thread(publish, cluster, items := [SMALL, LARGE])).version
    settled(cluster, version)
    cluster.kill(NAME)
    for item in items:
        spoil(buckets[1], item)
    config, doubted = cluster.node_config(NAME), []

    class Notes:
        doubt = doubted.append

    store = ObjectStore(config.stores[1], Root(config.root.encode()).cluster, config.max_age)
    upkeep = StoreUpkeep(store, await CatalogWriter.open(config), Notes, lambda: True)
    step = config.max_age * SCRUB_AGES / 5
    async with store.bucket:
        for turn in range(5):
            await upkeep.audit(1e9 + turn * step, 1e9 + (turn + 1) * step)
    assert sorted(it.size for it in doubted) == [item.entry.size for item in items]


@pytest.mark.parametrize("versioning", ["never", "Enabled", "Suspended"])
def test_a_revocation_erases_every_version_and_part(server, cluster_with, tmp_path, versioning):
    buckets = buckets_on([server] * 2, versioning != "never")
    cluster = cluster_with(buckets)
    cluster.publish(wheel(tmp_path, "demo"))
    settled(cluster, publish(cluster, [SMALL, LARGE]).version)
    for bucket in buckets:
        spoil(bucket, SMALL)
        bucket.call("create_multipart_upload", Key=bucket.keys()[SMALL.entry.digest])
        lose(bucket, SMALL)
        if versioning == "Suspended":
            bucket.call("put_bucket_versioning", VersioningConfiguration={"Status": versioning})
        assert bucket.traces(SMALL.entry.digest) >= (1 if versioning == "never" else 4)
    digests = buckets[0].keys().keys() - {LARGE.entry.digest} | {SMALL.entry.digest}
    write(cluster, revoke("pkg:pypi/small@1.0"))
    cluster.revoke("pkg:pypi/demo@1.0")
    assert len(digests) > 2  # with the wheel's attachments
    for bucket in buckets:
        for digest in digests:
            leaves(bucket, digest)
        assert bucket.read(LARGE.entry.digest) == LARGE.content


def test_a_locked_object_is_reported_and_holds_up_nothing(server, cluster_with):
    near, far = SeaweedBucket(server, "eu", lockable=True), SeaweedBucket(server, "us")
    cluster = cluster_with([near, far])
    settled(cluster, publish(cluster, [SMALL, LARGE]).version)
    key = near.keys()[SMALL.entry.digest]
    versions = near.call("list_object_versions", Prefix=key)["Versions"]

    def hold(state):
        for it in versions:
            fields = {"Key": key, "VersionId": it["VersionId"], "LegalHold": {"Status": state}}
            near.call("put_object_legal_hold", **fields)

    hold("ON")
    write(cluster, revoke("pkg:pypi/small@1.0"), revoke("pkg:pypi/large@1.0"))
    leaves(near, LARGE.entry.digest)
    eventually(lambda: "eu does not erase revoked bytes" in warnings(cluster, NAME))
    publish(cluster, [later := upload("later")])
    offloaded(cluster, [later])
    hold("OFF")
    leaves(near, SMALL.entry.digest)
    settled(cluster)


def test_clusters_that_share_buckets_do_not_erase_each_others_files(server, cluster_with):
    buckets = buckets_on([server] * 2)
    one, other = clusters = [cluster_with(buckets) for _ in range(2)]
    for cluster in clusters:
        settled(cluster, publish(cluster, [SMALL]).version)
        offloaded(cluster, [SMALL])
    write(one, revoke("pkg:pypi/small@1.0"))
    for bucket in buckets:
        eventually(lambda bucket=bucket: bucket.traces(SMALL.entry.digest) == 1)
    assert blob(other, NAME, SMALL) == (200, SMALL.content)


def test_a_very_large_file_takes_little_memory(server, cluster_with):
    cluster = cluster_with(buckets_on([server] * 2))
    item = upload("huge", size=MOST_SKIPPED_BYTES + (64 << 20))

    def peak():
        text = Path(f"/proc/{cluster.pid(NAME)}/status").read_text()
        return int(re.search(r"VmHWM:\s+(\d+) kB", text)[1]) << 10

    before = peak()
    settled(cluster, publish(cluster, [item]).version)
    offloaded(cluster, [item])
    assert blob(cluster, NAME, item) == (200, item.content)
    first = MOST_SKIPPED_BYTES + 7
    assert part(cluster, item, first, first + 99) == (206, item.content[first : first + 100])
    assert peak() - before < item.entry.size * 0.7
