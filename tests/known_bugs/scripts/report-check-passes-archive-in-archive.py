"""Holds if `keel check` does not exit 0 for an image's layer that carries a revoked archive.

docs/check.md: it exits "1 if something could not be read". A layer has one clean installed
package, and in /wheels a revoked npm tarball or sdist, as a build stage leaves it. Today the
inner archive is "skipped" and the exit code is 0, which is all that a CI gate looks at.
spec/installers.md admits the skip. Control: the same files, unpacked, exit 3.
"""

import tarfile
import zipfile

from lib.install_kit import sdist
from lib.product import REVOKED, Cluster, Lab, require, run_check, tarball, wheel


def check(lab: Lab) -> str:
    clean, bad = wheel(lab.folder(), "clean", "1.0"), [kind(lab.folder(), "victim", "1.0.0") for kind in (sdist, tarball)]
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(clean, *bad)
        cluster.revoke(*bad)
        machine, codes = cluster.client(), {}
        for package in bad:
            root = lab.folder("root")
            zipfile.ZipFile(clean.path).extractall(root / "usr/lib/python3.11/site-packages")
            (root / "wheels").mkdir()
            (root / "wheels" / package.path.name).write_bytes(package.data)
            with tarfile.open(layer := lab.folder() / "layer.tar.gz", "w:gz") as archive:
                archive.add(root, ".")
            machine.keel("check", root).expect(REVOKED, "cannot judge: the unpacked layer")
            result = machine.keel("check", layer)
            print(result.text)
            codes[package.path.name] = result.code
    figure = f"exit codes for a layer that carries a revoked file: {codes}"
    require(all(codes.values()), figure)
    return figure


run_check(check, setup=False)
