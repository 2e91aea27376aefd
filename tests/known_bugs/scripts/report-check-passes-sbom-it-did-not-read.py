"""Holds if `keel check` does not clear a list of packages of which it has judged none.

docs/check.md: it exits 1 "if something could not be read or nothing was found". Today a list
whose entries have no purl gives "Read 0 packages" and exit 0. In a folder, an SPDX 2 list is
passed over without a word if it is wrapped as GitHub's export and Docker's attestations wrap it,
is XML, or was saved as UTF-16. Control: the plain list is refused.
"""

import json

from lib.intake_kit import checked
from lib.product import Cluster, Lab, require, run_check, tarball


def check(lab: Lab) -> str:
    bad = tarball(lab.folder(), "stealer", "1.0.0")
    purl = {"referenceCategory": "PACKAGE-MANAGER", "referenceType": "purl", "referenceLocator": bad.purl}
    head, package = {"SPDXID": "SPDXRef-DOCUMENT", "spdxVersion": "SPDX-2.3"}, {"name": "stealer", "versionInfo": "1.0.0"}
    spdx = head | {"packages": [package | {"externalRefs": [purl]}]}
    statement = {"_type": "https://in-toto.io/Statement/v0.1", "predicateType": "https://spdx.dev/Document", "subject": []}
    xml = (
        "<Document><SPDXID>SPDXRef-DOCUMENT</SPDXID><spdxVersion>SPDX-2.3</spdxVersion><packages><name>stealer</name><externalRefs>"
        "<Document><SPDXID>SPDXRef-DOCUMENT</SPDXID><spdxVersion>SPDX-2.3</spdxVersion><packages><name>stealer</name><externalRefs>"
        f"<referenceType>purl</referenceType><referenceLocator>{bad.purl}</referenceLocator></externalRefs></packages></Document>"
    )
    lists = {
        "control.spdx.json": json.dumps(spdx).encode(),
        "exported.spdx.json": json.dumps({"sbom": spdx}).encode(),
        "attested.spdx.json": json.dumps(statement | {"predicate": spdx}).encode(),
        "windows.spdx.json": json.dumps(spdx).encode("utf-16"),
        "image.spdx.xml": xml.encode(),
    }
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(bad)
        cluster.revoke(bad)
        client, passed = cluster.client(), []
        for name, data in lists.items():
            ((folder := lab.folder()) / name).write_bytes(data)
            (folder / "requirements.txt").write_text("sound==1.0\n")
            code, text = checked(client, folder)
            passed += [name] * (code == 0 and name not in text)
        (path := lab.folder() / "no-purls.spdx.json").write_text(json.dumps(head | {"packages": [package]}))
        passed += [path.name] * (checked(client, path)[0] == 0)
    require("control.spdx.json" not in passed, "cannot judge: no list is read")
    figure = f"{len(passed)} of 5 lists with a revoked package give exit 0: {passed}"
    require(not passed, figure)
    return figure


run_check(check)
