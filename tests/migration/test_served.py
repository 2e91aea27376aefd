"""The record of an installers' cache, as 0.3.0 and 0.4.0 wrote it."""

import msgspec
import pytest

from keelmirror.agent.caches.caches import HEADER, InstallerCache
from keelmirror.ecosystems.targets import Target


@pytest.mark.parametrize(("number", "carriers"), [(2, []), (3, [[["outer", "1.0.0", 7, False]]])])
def test_an_earlier_record_still_vouches_for_its_folder(tmp_path, number, carriers):
    file = Target("npm", "lib", "1.0.0", "lib-1.0.0.tgz")
    (kept := tmp_path / "vetted/npm/kept").mkdir(parents=True)
    line = msgspec.json.encode([file, [b"12345678", 100, *carriers]])
    (record := tmp_path / "npm.served").write_bytes(b"keel served %d\n" % number + line + b"\n")
    for _ in range(2):
        assert InstallerCache(tmp_path, "npm").has_served(file) and kept.exists()
        assert record.read_bytes().startswith(HEADER)


@pytest.mark.parametrize("had_a_stop", [False, True])
def test_a_cache_of_format_4_starts_anew_if_it_may_keep_a_stopped_package(tmp_path, had_a_stop):
    (kept := tmp_path / "vetted/npm/kept").mkdir(parents=True)
    if had_a_stop:
        kept.with_name("evicted").touch()
    (tmp_path / "npm.served").write_bytes(b"keel served 4\n")
    InstallerCache(tmp_path, "npm")
    assert kept.exists() != had_a_stop
