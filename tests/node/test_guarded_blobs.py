"""A write that fails keeps no version of the catalog open."""

import weakref
from types import SimpleNamespace

import pytest

from keelmirror.blobs.store import DiskTrouble
from keelmirror.node import guarded_blobs
from keelmirror.node.guarded_blobs import GuardedBlobStore
from keelmirror.verify.leaves import Tombstone, tombstone_key
from tests.support.catalogs import entry, new_catalog, write


def full_disk(*_):
    raise DiskTrouble("no space left")


@pytest.mark.parametrize("size", ["small", "large"])
async def test_a_full_disks_error_holds_no_view_however_long_it_is_kept(tmp_path, size):
    catalog, digest = new_catalog(tmp_path, entry("demo", "1")), bytes(32)
    guarded = GuardedBlobStore(catalog, SimpleNamespace(put_many=full_disk))
    view = weakref.ref(catalog.view())
    with pytest.raises(DiskTrouble) as raised:
        if size == "small":
            await guarded.keep([(digest, b"content")])
        else:
            await guarded.commit(SimpleNamespace(digest=digest, commit=full_disk))
    assert view() is catalog.view()
    write(catalog, entry("demo", "2"))
    assert raised.tb and view() is None


async def test_an_erasure_that_fails_does_not_spare_later_ones(tmp_path, monkeypatch):
    def erase(digests):
        erased.update(digests)
        full_disk()

    monkeypatch.setattr(guarded_blobs, "ERASE_BATCH", 2)
    erased, digests = set(), {bytes([it]) * 32 for it in range(7)}
    catalog = new_catalog(tmp_path, {tombstone_key(it): Tombstone(it, "malware") for it in digests})
    node = SimpleNamespace(view=catalog.view, config=SimpleNamespace(max_age=90))
    with pytest.raises(DiskTrouble):
        await GuardedBlobStore(node, SimpleNamespace(erase=erase)).erase_revoked()
    assert erased == digests
