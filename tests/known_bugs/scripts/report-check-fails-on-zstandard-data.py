"""Holds if `keel check` clears a sound project that has a data file compressed by Zstandard, which
is no archive.

Zarr's chunks have no suffix, and logs are also called .zstd. Today each is taken for a layer
that cannot be read: exit 1.
Control: without the file, and with the same bytes as data.zst, the check exits 0.
"""

from lib.install_kit import write
from lib.intake_kit import Upstream
from lib.product import Lab, require, run_check, tarball
from lib.reportkit import site

FRAME = b"\x28\xb5\x2f\xfd\x20\x04\x21\x00\x00" + b"1,2\n"  # one stored block


def check(lab: Lab) -> str:
    codes = {}
    with site(lab, plain=Upstream(lab, tarball(lab.folder(), "colours", "1.0.1"))) as s:
        for name in ("data.zst", "data.json.zstd", "data.zarr/c/0/0"):
            project = write(lab.folder(), {"package.json": {"dependencies": {"colours": "1.0.1"}}, name: ""})
            (project / name).write_bytes(FRAME)
            codes[name] = s.machine.keel("check", project).code
    require(not codes["data.zst"], "cannot judge: the control")
    require(not any(codes.values()), f"exit codes of a sound project with one data file: {codes}")
    return "the projects are cleared"


run_check(check)
