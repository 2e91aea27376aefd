"""Holds if `keel check` of an image's list finds a revoked file that the list names by its hash or
by its name.

One wheel of a release is revoked by its digest, as a vendor's report gives it, and the sdist
stays. Today the list's hashes and its purl's `file_name` are dropped, and the entry counts as a
requirement that the sdist would meet: exit 0.
Controls: the environment that has the wheel is refused, and so is a list with a release that is
revoked whole.
"""

import json

from lib.intake_kit import checked
from lib.product import REVOKED, Lab, require, run_check, wheel
from lib.reportkit import sdist_tar, site, zipped


def cyclonedx(**fields: object) -> dict:
    return {"bomFormat": "CycloneDX", "specVersion": "1.5", "components": [{"type": "library", **fields}]}


def check(lab: Lab) -> str:
    folder = lab.folder()
    bad, whole = wheel(folder, "tables", "1.0"), wheel(folder, "whole", "1.0")
    (sdist := folder / "tables-1.0.tar.gz").write_bytes(zipped(sdist_tar(lab, "tables", "1.0")))
    purl = {"referenceCategory": "PACKAGE-MANAGER", "referenceType": "purl", "referenceLocator": bad.purl}
    package = {"name": "tables", "externalRefs": [purl], "checksums": [{"algorithm": "SHA256", "checksumValue": bad.sha256}]}
    lists = {
        "control": cyclonedx(purl=whole.purl),
        "CycloneDX hashes": cyclonedx(purl=bad.purl, hashes=[{"alg": "SHA-256", "content": bad.sha256}]),
        "file_name": cyclonedx(purl=f"{bad.purl}?file_name={bad.path.name}"),
        "SPDX checksums": {"spdxVersion": "SPDX-2.3", "SPDXID": "SPDXRef-DOCUMENT", "packages": [package]},
    }
    with site(lab) as s:
        s.cluster.publish(bad, sdist, whole)
        result, venv = s.python("pip", "tables")
        result.ok("cannot judge: pip install")
        s.cluster.revoke(f"sha256:{bad.sha256}", whole)
        require(checked(s.machine, venv)[0] == REVOKED, "cannot judge: the environment passes")
        passed = []
        for name, document in lists.items():
            (path := lab.folder() / "image.json").write_text(json.dumps(document))
            passed += [name] * (checked(s.machine, path)[0] == 0)
    require("control" not in passed, "cannot judge: no list is read")
    figure = f"{len(passed)} of 3 lists that name the revoked file are called clean: {passed}"
    require(not passed, figure)
    return figure


run_check(check)
