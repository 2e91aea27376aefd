"""A copy of a catalog that fails leaves nothing on the disk."""

import os

from keelmirror.catalog import bulk
from tests.support.catalogs import entry, new_catalog


def generations(folder):
    return sorted(it.name for it in folder.glob("generation-*"))


def test_one_whose_disk_is_full_is_removed(tmp_path):
    record, before = new_catalog(tmp_path, entry("a", "1")).view().record, generations(tmp_path)
    loader = bulk.Loader(tmp_path, record)
    with open("/dev/full", "wb") as full:
        os.dup2(full.fileno(), loader._spills[0].fileno())
    loader._spills[0].write(b"buffered")
    loader.abandon()
    assert generations(tmp_path) == before


def test_one_that_was_killed_is_removed_before_the_next(tmp_path):
    record, before = new_catalog(tmp_path, entry("a", "1")).view().record, generations(tmp_path)
    (tmp_path / "generation-killed").mkdir()
    bulk.Loader(tmp_path, record).abandon()
    assert generations(tmp_path) == before
