"""Holds if `keel check` of an image finds what it finds in the same files unpacked, or says that it
did not look.

docs/check.md: it reads "the packages inside an image's layer". Today it exits 0 without a word
for a layer that pnpm filled, whose files are hard links to its store, and for Python packages
with an .egg-info or in an .egg, as setup.py installs them. Controls: each unpacked layer is
refused, and so is a layer with a .dist-info.
"""

import hashlib
import json

from lib.intake_kit import Upstream, checked
from lib.product import REVOKED, Lab, require, run_check, tarball, wheel
from lib.reportkit import site, tar_of, zipped

SITE = "usr/local/lib/python3.9/site-packages"
METADATA = {
    "dist-info": "stealer-1.0.dist-info/METADATA",
    "egg-info": "stealer-1.0-py3.9.egg-info/PKG-INFO",
    "egg": "stealer-1.0-py3.9.egg/EGG-INFO/PKG-INFO",
}


def check(lab: Lab) -> str:
    bad = tarball(lab.folder(), "stealer", "1.0.0"), wheel(lab.folder(), "stealer", "1.0")
    roots = {name: lab.folder("root") for name in (*METADATA, "pnpm")}
    for name, path in METADATA.items():
        (file := roots[name] / SITE / path).parent.mkdir(parents=True)
        file.write_text("Metadata-Version: 2.1\nName: stealer\nVersion: 1.0\n")
    with site(lab, plain=Upstream(lab, *bad)) as s:
        (app := roots["pnpm"] / "usr/src/app").mkdir(parents=True)
        (app / "package.json").write_text(json.dumps({"dependencies": {"stealer": "1.0.0"}}))
        store = roots["pnpm"] / "root/.local/share/pnpm/store"
        s.run("pnpm10", "install", "--store-dir", store, "--package-import-method", "hardlink", cwd=app, keel=False).ok(
            "cannot judge"
        )
        for name in ("package.json", "pnpm-lock.yaml"):  # a build stage has them from an earlier layer
            (app / name).unlink()
        s.cluster.revoke(*bad)
        base = tar_of({"usr/local/lib/node_modules/npm/package.json": '{"name": "npm", "version": "10.0.0"}'})
        passed = []
        for name, root in roots.items():
            require(checked(s.machine, root)[0] == REVOKED, f"cannot judge: {name} is not found unpacked")
            lab.sh("tar", "--sort=name", "-cf", layer := lab.folder() / "layer", "-C", root, ".").ok("cannot judge: tar")
            (blobs := lab.folder("image") / "blobs/sha256").mkdir(parents=True)
            for data in map(zipped, (base, layer.read_bytes())):
                (blobs / hashlib.sha256(data).hexdigest()).write_bytes(data)
            code, text = checked(s.machine, blobs.parents[1])
            print(name, code, text)
            passed += [name] * (code == 0 and "skipped" not in text)
    require("dist-info" not in passed, "cannot judge: no layer is read")
    figure = f"{len(passed)} of 3 images with a revoked package installed are called clean: {passed}"
    require(not passed, figure)
    return figure


run_check(check)
