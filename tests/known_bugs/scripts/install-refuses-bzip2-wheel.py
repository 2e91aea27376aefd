"""A listed wheel that pip installs should install, by keel or through pip (P5, INS-8).

Its files are compressed with bzip2. `keel install -r` exits 1, and does not hand it over. The manual's list of refused archives lacks this case.
Cause: unpack_wheel (machine/pypi/unpacking.py) raises a plain error for a method that it does not read.
Control: pip installs it, and keel installs the same wheel with deflate.
"""

import sys
import zipfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import any_wheel, site, write
from product import run_check


def packed(lab, name, method):
    wheel = any_wheel(lab.folder(), name)
    with zipfile.ZipFile(wheel.path) as archive:
        members = {it: archive.read(it) for it in archive.namelist()}
    with zipfile.ZipFile(wheel.path, "w", method) as archive:
        for member in members.items():
            archive.writestr(*member)
    return wheel


def check(lab):
    wheels = packed(lab, "usual", zipfile.ZIP_DEFLATED), packed(lab, "dense", zipfile.ZIP_BZIP2)
    with site(lab, *wheels) as here:
        machine = here.machine("uv")
        usual, dense = (
            write(lab.folder(), {"requirements.txt": f"{it.name}==1.0 --hash=sha256:{it.sha256}\n"})
            for it in wheels
        )
        machine.install(usual).ok("cannot judge: keel's control")
        machine.plain(
            "pip", "install", "--target", lab.folder(), "-r", dense / "requirements.txt"
        ).ok("cannot judge: pip")
        machine.install(dense).ok("a wheel with bzip2")
    return "it installs"


run_check(check)
