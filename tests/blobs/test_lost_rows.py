"""A durable store claims nothing before it is synced, and cuts nothing off on its index's word."""

import errno
import os
import random
import shutil
from contextlib import closing
from hashlib import sha256

import pytest

from keelmirror.blobs import store as store_module
from keelmirror.blobs.state import SharedState
from keelmirror.blobs.store import INLINE_LIMIT, BlobStore, DiskTrouble
from tests.support.blobs import blob, blobs, on_disk

LARGE = blob("large", INLINE_LIMIT + 1)
FIRST_WRITES = {
    "small": lambda store: store.put_many(blobs(3, 700, "later")),
    "large": lambda store: store.put_many([blob("later", INLINE_LIMIT + 1)]),
    "erase": lambda store: store.erase([bytes(32)]),
    "scrub": lambda store: store.scrub(),
}


def after_a_crash(store, folder, flip_at):
    """A copy of an open store, with one bit flipped in the log of its index."""
    log = next(shutil.copytree(store.folder, folder).glob("*.index-wal"))
    content = bytearray(log.read_bytes())
    content[flip_at] ^= 1
    log.write_bytes(content)
    return closing(BlobStore(folder, durable=True))


def log_size(store):
    return next(store.folder.glob("*.index-wal")).stat().st_size


@pytest.mark.parametrize("first", FIRST_WRITES)
@pytest.mark.parametrize("seed", range(6))
def test_a_flipped_bit_in_the_index_log_costs_no_blob(tmp_path, monkeypatch, first, seed):
    monkeypatch.setattr(store_module, "PACK_LIMIT", 9000 if seed % 2 else 1 << 30)
    items, chance = [*blobs(24, 1000), LARGE], random.Random(seed)
    chance.shuffle(items)
    with closing(BlobStore(tmp_path / "live", durable=True)) as store:
        store.set_note(b"")
        empty = log_size(store)
        for item in items:
            store.put_many([item])
        store.erase([(erased := items.pop(chance.randrange(len(items))))[0]])
        at = empty + 500 if seed < 2 else chance.randrange(empty, log_size(store))
        crashed = after_a_crash(store, tmp_path / "copy", at)
    with crashed as store:
        FIRST_WRITES[first](store)
        store.scrub()
        digests = [digest for digest, _ in items]
        assert store.verify(digests) == store.missing(digests) == []
        assert store.missing([erased[0]])


@pytest.mark.parametrize("item", [blob("small", 1000), LARGE], ids=["small", "large"])
def test_a_blob_whose_row_is_lost_is_erased_and_its_neighbour_is_not(tmp_path, item):
    with closing(BlobStore(tmp_path / "live", durable=True)) as store:
        store.put_many(blobs(1, 10))
        at = log_size(store) + 100
        store.put_many([item, neighbour := blob("neighbour", 1000)])
        crashed = after_a_crash(store, tmp_path / "copy", at)
    with crashed as store:
        store.erase([item[0]])
        assert not on_disk(store.folder, item[1])
        assert store.read(neighbour[0]) == neighbour[1]


@pytest.mark.parametrize("earlier", ["none", "lost", "kept"])
def test_a_large_blob_counts_only_once_its_name_is_synced(tmp_path, monkeypatch, earlier):
    store, fsync = BlobStore(tmp_path, durable=True), os.fsync
    store.put_many(blobs(1, 10) + [LARGE] * (earlier != "none"))
    if earlier == "lost":
        store.path(LARGE[0]).unlink()

    def failing(fd):
        if "/large" in os.readlink(f"/proc/self/fd/{fd}").removeprefix(str(tmp_path)):
            raise OSError(errno.EIO, "Input/output error")
        fsync(fd)

    with monkeypatch.context() as patch:
        patch.setattr(os, "fsync", failing)
        with pytest.raises(DiskTrouble), store.spool(LARGE[0], len(LARGE[1])) as spool:
            spool.write(LARGE[1])
            spool.commit()
        assert bool(store.missing([LARGE[0]])) == (earlier != "kept")
    monkeypatch.delattr(SharedState, "rebuild")  # which would hash every pack
    store.scrub()
    assert not store.missing([LARGE[0]])


def test_a_cache_syncs_an_erasure_before_it_forgets_the_row(tmp_path, monkeypatch):
    store, synced = BlobStore(tmp_path, durable=False), []
    store.put_many([item := blob("bad", 1000)])

    def record(fd):
        synced.append((on_disk(tmp_path, item[1]), store.digests(), os.fstat(fd).st_ino))

    monkeypatch.setattr(os, "fsync", record)
    store.erase([item[0]])
    assert synced == [(False, [item[0]], (tmp_path / "1.pack").stat().st_ino)]


def test_a_write_spares_the_rowless_blobs_behind_a_zeroed_header(tmp_path):
    with closing(BlobStore(tmp_path / "live", durable=True)) as store:
        store.put_many(blobs(1, 10))
        at = log_size(store) + 100
        store.put_many([blob("damaged", 1000), sound := blob("sound", 1000)])
        with (tmp_path / "live/1.pack").open("r+b") as pack:
            pack.seek(15)
            pack.write(bytes(16))
        crashed = after_a_crash(store, tmp_path / "copy", at)
    with crashed as store:
        store.put_many([blob("new", 20_000)])
        assert store.read(sound[0]) == sound[1]


@pytest.mark.parametrize("tag", b"BX")
@pytest.mark.parametrize("later", [0, 2])
def test_a_rebuild_keeps_a_blob_that_ends_like_a_record(tmp_path, tag, later):
    content = random.Random(1).randbytes(1024) + bytes([tag, 0, 0, 0, 3]) + b"end"
    items = [(sha256(content).digest(), content), *blobs(later, 1000)]
    with closing(BlobStore(tmp_path, durable=True)) as store:
        store.put_many(items)
    for _ in range(2):
        (tmp_path / "state").unlink()
        with closing(BlobStore(tmp_path, durable=True)) as store:
            store.erase([*{*store.digests()} - dict(items).keys()])  # as a replica's collector does
            assert [(digest, store.read(digest)) for digest, _ in items] == items
