"""The catalog on disk: versions, records, indexes, copies and damage."""

import asyncio
import os
import random

import msgspec
import pytest

from keelmirror.catalog import bulk, store
from keelmirror.errors import BadAnswer
from keelmirror.node.process import process_pool
from keelmirror.node.signed_catalog import is_sound
from keelmirror.verify.leaves import Blob, State, Tombstone, encode_value, tombstone_key
from keelmirror.verify.proofs import verify
from keelmirror.verify.records import encode_delta
from keelmirror.wire.messages import encode
from tests.support.catalogs import entry, new_catalog, prove, write

DIGEST = b"d" * 32


def many(count):
    return {k: v for n in range(count) for k, v in entry(f"p{n % 300}", f"1.{n}").items()}


def test_a_view_stays_as_it_was_and_a_draft_is_unseen_until_committed(tmp_path):
    catalog = new_catalog(tmp_path, entry("a", "1"))
    before, draft = catalog.view(), catalog.begin()
    draft.apply(encode_delta(entry("b", "1")))
    assert catalog.view() is before
    draft.commit(b"mark")
    assert (len(before), len(catalog.view()), catalog.view().mark) == (1, 2, b"mark")
    assert catalog.view().record.previous == before.record.hash


def test_a_record_doubts_what_was_stopped_and_releases_that_grew(tmp_path):
    catalog = new_catalog(tmp_path, entry("a", "1", digest=DIGEST))
    assert write(catalog, entry("a", "2")).record.doubted() == set()
    assert write(catalog, entry("a", "1", "more.tgz")).record.doubted() == {DIGEST[:8]}
    for state in (State.HELD, State.REVOKED):
        view = write(catalog, entry("a", "1", digest=DIGEST, state=state))
        assert view.record.doubted() == {DIGEST[:8]}


def test_bytes_are_allowed_while_any_entry_allows_them_and_no_tombstone_exists(tmp_path):
    manifest = Blob(b"m" * 32, 7)
    catalog = new_catalog(tmp_path, entry("a", "1", digest=DIGEST, state=1, manifest=manifest))
    assert catalog.view().blob(DIGEST) == (State.HELD, 10)
    assert catalog.view().blob(manifest.digest) == (State.HELD, 7)
    assert catalog.view().blob(DIGEST[:31] + b"x") is None
    assert write(catalog, entry("b", "1", digest=DIGEST)).blob(DIGEST) == (State.ALLOWED, 10)
    view = write(catalog, {tombstone_key(DIGEST): Tombstone(DIGEST, "bad")})
    assert view.blob(DIGEST)[0] is State.REVOKED
    assert list(view.tombstones(view.version - 1)) == [DIGEST]
    assert list(view.tombstones(view.version)) == []


def test_a_delta_cannot_carry_a_leaf_that_the_root_does_not_cover(tmp_path):
    ((key, leaf),) = entry("a", "1").items()
    forged = msgspec.structs.replace(leaf, digest=DIGEST)
    draft = new_catalog(tmp_path).begin()
    with pytest.raises(BadAnswer):
        draft.apply(encode([(key, encode_value(leaf)), (key, encode_value(forged))]))
    draft.abort()


def test_old_versions_are_forgotten(tmp_path, monkeypatch):
    monkeypatch.setattr(store, "KEPT_VERSIONS", 3)
    view = new_catalog(tmp_path, *(entry("a", str(n)) for n in range(6))).view()
    assert [version for version in range(1, 8) if view.delta(version)] == [5, 6, 7]
    assert view.touched(2) is None


def copy(view, folder, parts, workers=None):
    loader = bulk.Loader(folder, view.record, workers)
    try:
        for part in parts:
            loader.add(encode(part))
        loader.finish(b"", None)
    except BadAnswer:
        loader.abandon()
        raise


def test_a_copy_replaces_a_catalog_only_if_it_matches_the_root(tmp_path):
    view = new_catalog(tmp_path / "from", many(5000)).view()
    other = new_catalog(tmp_path / "to", entry("kept", "1"))
    parts = list(bulk.parts(view))
    for wrong in (parts[:-1], [parts[0][1:], *parts[1:]], [parts[0], *parts]):
        with pytest.raises(BadAnswer):
            copy(view, tmp_path / "to", wrong)
        assert len(other.view()) == 1
    copy(view, tmp_path / "to", parts)
    assert list(other.view().rows()) == list(view.rows())
    assert asyncio.run(is_sound(tmp_path / "to"))
    assert len(list((tmp_path / "to").glob("generation-*"))) == 1


@pytest.mark.parametrize("dies", [False, True])
def test_workers_build_the_same_copy_and_may_die(tmp_path, monkeypatch, dies):
    monkeypatch.setattr(bulk, "PART_LEAVES", 100)
    monkeypatch.setattr(bulk, "PARTS_WITHOUT_WORKERS", 2)
    view, pools = new_catalog(tmp_path / "from", many(5000)).view(), []

    def workers():
        pools.append(pool := process_pool(2))
        if dies:
            pool.submit(os._exit, 1)
        return pool

    parts = list(bulk.parts(view))
    for wrong in (parts[:-1], [*parts[:9], parts[9][::-1], *parts[10:]], [*parts, parts[-1]]):
        with pytest.raises(BadAnswer):
            copy(view, tmp_path / "to", wrong, workers)
    copy(view, tmp_path / "to", parts, workers)
    assert list(store.Catalog(tmp_path / "to").view().rows()) == list(view.rows())
    assert asyncio.run(is_sound(tmp_path / "to")) and len(pools) == 4


def test_tombstones_are_proved_and_audited_in_a_grown_catalog_and_in_its_copy(tmp_path):
    rng, catalog = random.Random(3), new_catalog(tmp_path / "grown", many(2000))
    digests = [rng.randbytes(32) for _ in range(30_000)]
    for part in range(3):
        view = write(catalog, {tombstone_key(d): Tombstone(d, "") for d in digests[part::4]})
    copy(view, tmp_path / "copy", bulk.parts(view))
    keys = [tombstone_key(digest) for digest in digests[:2000]]
    expected = [[Tombstone(d, "")] * (n % 4 < 3) for n, d in enumerate(digests[:2000])]
    for folder, each in (("grown", catalog), ("copy", store.Catalog(tmp_path / "copy"))):
        answers = verify(view.record.root, keys, prove(each.view(), keys), {})
        assert [answer.leaves for answer in answers] == expected
        assert asyncio.run(is_sound(tmp_path / folder))
    topmost = view.branch(keys[0]).siblings[:32]
    path = tmp_path / "copy" / "current" / "data.mdb"
    each.close()
    path.write_bytes(path.read_bytes().replace(topmost, bytes(32)))
    assert not asyncio.run(is_sound(tmp_path / "copy"))


def test_a_flipped_bit_in_a_leaf_or_a_node_is_found(tmp_path):
    catalog = new_catalog(tmp_path, many(600))
    view, rng = catalog.view(), random.Random(2)
    key, leaf = next(view.leaves())
    traces = [key, leaf.digest, view.branch(key).siblings[:32]]
    catalog.close()
    path = tmp_path / "current" / "data.mdb"
    sound = path.read_bytes()
    assert asyncio.run(is_sound(tmp_path))
    for trace in traces:
        damaged = bytearray(trace)
        damaged[rng.randrange(len(trace))] ^= 1 << rng.randrange(8)
        path.write_bytes(sound.replace(trace, damaged))
        assert not asyncio.run(is_sound(tmp_path))
    path.write_bytes(sound[: len(sound) // 2])
    assert not asyncio.run(is_sound(tmp_path))


def test_every_digest_is_found_while_its_index_row_waits_and_afterwards(tmp_path):
    catalog, rng, written = new_catalog(tmp_path), random.Random(5), {}
    for version in range(300):
        leaves = {}
        for number in range(rng.choice([1, 1, 1, 150]) if version < 160 else 1):
            leaves |= entry(f"p{version}", f"1.{number}")
        view, written = write(catalog, leaves), written | leaves
        if version % 50 == 49:
            catalog.close()
            assert asyncio.run(is_sound(tmp_path))
            catalog = store.Catalog(tmp_path)
            assert catalog.view().backlog == view.backlog
            for key, leaf in written.items():
                assert catalog.view().entries_of(leaf.digest) == [(key, leaf)]
    assert not any(catalog.view().backlog.cells)
