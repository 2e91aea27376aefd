"""Below the gate, micromamba should not install a package whose bytes are revoked (P3, STOP-5).

The trigger: it has installed the package before, so its cache has an unpacked copy. After the archive's digest is revoked, it links
that copy into a new environment, exit 0. The script needs `micromamba` on the PATH, and gives it a channel in a folder.
The cause: `gate/marks.py` knows no folder of conda's, though `info/repodata_record.json` there has the digest.
Control: with an empty cache it exits 3.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import hashlib
import shutil
import tarfile

from gate2_kit import bench, control, show
from install_kit import write
from product import require, run_check

NAME = "victim-1.0-0.tar.bz2"


def check(lab):
    require(shutil.which("micromamba"), "cannot judge: no micromamba")
    index = {
        "name": "victim",
        "version": "1.0",
        "build": "0",
        "build_number": 0,
        "depends": [],
        "subdir": "noarch",
    }
    inside = write(
        lab.folder(),
        {"info/index.json": index, "info/files": "share/victim\n", "share/victim": "bad"},
    )
    ((channel := lab.folder()) / "noarch").mkdir()
    with tarfile.open(channel / "noarch" / NAME, "w:bz2") as archive:
        for name in ("info", "share"):
            archive.add(inside / name, name)
    data = (channel / "noarch" / NAME).read_bytes()
    index |= {
        "sha256": hashlib.sha256(data).hexdigest(),
        "md5": hashlib.md5(data).hexdigest(),
        "size": len(data),
    }
    write(
        channel, {"noarch/repodata.json": {"info": {"subdir": "noarch"}, "packages": {NAME: index}}}
    )
    with bench(lab) as here:
        warm, cold = here.machine(), here.machine()

        def create(machine):
            options = (
                "--no-rc",
                "-qy",
                "--override-channels",
                "-c",
                channel.as_uri(),
                "-p",
                (env := lab.folder() / "env"),
            )
            places = {
                "MAMBA_ROOT_PREFIX": str(machine.home / "mamba"),
                "CONDA_PKGS_DIRS": str(machine.home / "pkgs"),
            }
            return machine.run("micromamba", "create", *options, "victim", env=places), (
                env / "share/victim"
            ).exists()

        result, is_there = create(warm)
        require(
            result.ok("cannot judge: micromamba while it is allowed") and is_there,
            "cannot judge: it installed nothing",
        )
        here.revoke(f"sha256:{index['sha256']}")
        control("an empty cache", create(cold)[0])
        result, is_there = create(warm)
    require(
        not is_there,
        f"micromamba installed the revoked package from its cache, exit {show('a warm cache', result).code}",
    )
    return f"exit {result.code}"


run_check(check, setup=False, limit=175)
