"""The record of an installers' cache, as 0.3.0 wrote it."""

import msgspec

from keelmirror.agent.caches import HEADER, InstallerCache
from keelmirror.ecosystems.targets import Target


def test_a_record_of_format_2_still_vouches_for_its_folder(tmp_path):
    file = Target("npm", "lib", "1.0.0", "lib-1.0.0.tgz")
    (kept := tmp_path / "vetted/npm/kept").mkdir(parents=True)
    line = msgspec.json.encode([file, [b"12345678", 100]])
    (record := tmp_path / "npm.served").write_bytes(b"keel served 2\n" + line + b"\n")
    for _ in range(2):
        assert InstallerCache(tmp_path, "npm").has_served(file) and kept.exists()
        assert record.read_bytes().startswith(HEADER)
