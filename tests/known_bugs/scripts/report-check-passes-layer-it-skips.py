"""Holds if `keel check` does not exit 0 for an image whose revoked package is in a layer that it
could not read (CHK-1).

docs/check.md: it reads "the packages inside an image's layer", and exits "1 if something could
not be read". Each image here has a small layer with a clean package, and a second layer with a
revoked package installed in it. That one is over 256 MiB, as many applications' are, or is
compressed by Zstandard. Today it is "skipped" and the exit code is 0, which is all that a CI
gate looks at. It may exit 3 or 1. Control: with the same files in a small gzip layer it exits 3.
"""

import hashlib
import os
import shutil
import tarfile
import zipfile
from pathlib import Path

from lib.product import REVOKED, Cluster, Lab, require, run_check, wheel


def check(lab: Lab) -> str:
    clean, bad = (wheel(lab.folder(), name, "1.0") for name in ("clean", "victim"))

    def layer(package, mode: str = "w:gz", padding: int = 0) -> Path:
        zipfile.ZipFile(package.path).extractall((root := lab.folder("root")) / "usr/lib/python3.11/site-packages")
        (root / "model.bin").write_bytes(os.urandom(1 << 20) * padding)
        with tarfile.open(path := lab.folder() / "layer", mode) as archive:
            archive.add(root, ".")
        shutil.rmtree(root)
        return path

    def zstandard(path: Path) -> Path:
        """One frame with one block that is stored as it is."""
        data = path.read_bytes()
        frame = b"\x28\xb5\x2f\xfd\xa0" + len(data).to_bytes(4, "little")
        path.write_bytes(frame + (len(data) << 3 | 1).to_bytes(3, "little") + data)
        return path

    def code_with(path: Path) -> int:
        (blobs := lab.folder("image") / "blobs/sha256").mkdir(parents=True)
        for it in (layer(clean), path):
            with it.open("rb") as file:
                it.rename(blobs / hashlib.file_digest(file, "sha256").hexdigest())
        result = machine.keel("check", blobs.parents[1])
        print(f"exit {result.code}:", " ".join(result.text.split())[-200:])
        return result.code

    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(clean, bad)
        cluster.revoke(bad)
        machine = cluster.client()
        require(code_with(layer(bad)) == REVOKED, "cannot judge: a small gzip layer is not refused")
        cases = {"a large layer": layer(bad, "w", 260), "a Zstandard layer": zstandard(layer(bad, "w"))}
        passed = [name for name, path in cases.items() if code_with(path) == 0]
    figure = f"{len(passed)} of 2 layers with a revoked package in them pass with exit 0 {passed}"
    require(not passed, figure)
    return figure


run_check(check, setup=False)
