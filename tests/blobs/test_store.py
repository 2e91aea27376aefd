"""What the blob store gives back, erases and evicts."""

import hashlib
import os
import shutil

import pytest

from keelmirror.blobs.store import INLINE_LIMIT, BlobStore
from keelmirror.errors import BadAnswer
from tests.support.blobs import blob, blobs, on_disk


@pytest.fixture(params=[True, False], ids=["durable", "cache"])
def store(request, tmp_path):
    store = BlobStore(tmp_path / "blobs", durable=request.param)
    yield store
    store.close()


@pytest.mark.parametrize("size", [0, 1, 5000, INLINE_LIMIT])
def test_a_small_blob_comes_back_as_its_wire_frame(store, size):
    digest, data = blob("a", size)
    assert store.frames([digest]) == [None]
    store.put_many([(digest, data)])
    assert store.frames([digest, bytes(32)]) == [b"B" + size.to_bytes(4) + data, None]
    assert store.read(digest) == data
    assert store.missing([bytes(32), digest]) == [bytes(32)]
    assert store.path(digest) is None


def test_a_large_blob_is_a_file(store):
    digest, data = blob("a", INLINE_LIMIT + 1)
    store.put_many([(digest, data)])
    assert store.path(digest).read_bytes() == data
    assert store.frames([digest]) == [None]
    assert store.sizes([digest]) == [len(data)]


def test_putting_a_blob_again_takes_no_more_space(store):
    items = [*blobs(3000, 10), blob("large", INLINE_LIMIT + 1)]
    store.put_many(items + items)
    usage = store.usage()
    store.put_many(items)
    assert store.usage() == usage == (3001, 3000 * 15 + INLINE_LIMIT + 1)


@pytest.mark.parametrize("size", [0, 100, INLINE_LIMIT + 1])
def test_a_spool_is_readable_while_it_grows_and_stored_on_commit(store, size):
    digest, data = blob("a", size)
    with store.spool(digest, size) as spool:
        spool.write(data[:50])
        assert spool.path.read_bytes() == data[:50]
        spool.write(data[50:])
        assert store.missing([digest])
        spool.commit()
    assert store.sizes([digest]) == [size]
    assert store.verify([digest]) == []
    assert not spool.path.exists()


@pytest.mark.parametrize("sent", [b"wrong", b"righ", b"right and more"])
def test_a_spool_refuses_wrong_bytes(store, sent):
    digest = hashlib.sha256(b"right").digest()
    with pytest.raises(BadAnswer), store.spool(digest, 5) as spool:
        spool.write(sent)
        spool.commit()
    assert store.missing([digest])
    assert not spool.path.exists()


def test_erased_bytes_leave_the_disk_and_other_stores_views(store):
    small, large, other = blob("s", 9000), blob("l", INLINE_LIMIT + 1), blob("o", 9000)
    store.put_many([small, other, large])
    second = BlobStore(store.folder, durable=False)
    epoch, view = second.epoch(), second.read(small[0])
    store.erase([small[0], large[0], bytes(32)])
    assert view == bytes(9000)
    assert second.epoch() != epoch
    assert second.missing([small[0], large[0], other[0]]) == [small[0], large[0]]
    assert not on_disk(store.folder, small[1]) and not on_disk(store.folder, large[1])
    assert store.read(other[0]) == other[1]
    store.put_many([small])
    assert second.read(small[0]) == small[1]


def test_digests_come_in_key_order_from_any_point(store):
    items = blobs(50, 10)
    store.put_many(items)
    ordered = sorted(digest for digest, _ in items)
    assert store.digests() == ordered
    assert store.digests(ordered[9], 5) == ordered[10:15]


def test_short_lived_users_share_a_pack_and_leave_nothing_open(tmp_path):
    before = len(os.listdir("/proc/self/fd"))
    for item in blobs(30, 100):
        store = BlobStore(tmp_path, durable=False)
        store.put_many([item])
        assert store.read(item[0]) == item[1]
        store.close()
    assert len(list(tmp_path.glob("*.pack"))) == 1
    assert len(os.listdir("/proc/self/fd")) <= before


def test_hot_blobs_survive_a_sweep_within_the_budget(tmp_path):
    budget = 8 << 20
    store = BlobStore(tmp_path, durable=False, budget=budget)
    hot = [*blobs(100, 10_000, "hot"), blob("large hot", INLINE_LIMIT + 1)]
    cold = [*blobs(100, 10_000, "cold"), blob("large cold", INLINE_LIMIT + 1)]
    store.put_many(hot + cold)
    store.touch([digest for digest, _ in hot])
    for step in range(50):
        store.put_many(blobs(100, 10_000, f"sweep {step}"))
        assert store.usage().bytes <= budget
    assert store.missing(digest for digest, _ in hot) == []
    assert store.verify([digest for digest, _ in hot]) == []
    assert len(store.missing(digest for digest, _ in cold)) == len(cold)
    files = [path for path in tmp_path.rglob("*") if ".index" not in path.name]
    assert sum(path.stat().st_blocks * 512 for path in files) < budget * 1.1


def test_blobs_that_are_no_longer_used_make_way_for_new_hot_ones(tmp_path):
    store = BlobStore(tmp_path, durable=False, budget=1 << 20)
    for step in range(40):
        items = blobs(10, 10_000, f"step {step}")
        store.put_many(items)
        store.touch([digest for digest, _ in items])
    assert store.missing(digest for digest, _ in items) == []
    assert len(store.missing(digest for digest, _ in blobs(10, 10_000, "step 0"))) == 10


def test_a_blob_larger_than_the_budget_stays_until_the_next_arrives(tmp_path):
    store = BlobStore(tmp_path, durable=False, budget=100_000)
    digest, data = blob("large", INLINE_LIMIT + 1)
    store.put_many([(digest, data)])
    assert store.path(digest)
    store.put_many(blobs(1, 10))
    assert store.path(digest) is None


def test_a_cache_leaves_its_reserve_of_the_disk_free(tmp_path):
    whole_disk = shutil.disk_usage(tmp_path).total
    store = BlobStore(tmp_path, durable=False, budget=16 << 20, reserve=lambda: whole_disk)
    store.put_many(blobs(100, 100_000))
    assert 0 < store.usage().bytes < 2 << 20  # only the newest pack
