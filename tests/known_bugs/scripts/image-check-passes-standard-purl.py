"""`keel check` should find a revoked image in an SBOM that names it as the package URL standard does.

That form has only the last part of the name, and the repository as a qualifier:
pkg:oci/web@sha256%3AHEX?repository_url=HOST/team/web. keel counts it as read, skips nothing, and says that nothing is revoked.
Cause: _release (machine/sbom.py) drops the qualifiers, and so asks about the repository `web`. read_sbom does not ask about the
digest that the version is, although a revocation stops an image under every name.
"""

import json
import sys
from pathlib import Path
from urllib.parse import quote

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import HOST, Registry, agent_of, cluster_for, pull
from product import REVOKED, run_check, wait_for


def check(lab):
    upstream, name = Registry(lab), f"{HOST}/team/web"
    bad, good = upstream.image("team/web", "1"), upstream.image("team/web", "2")
    with cluster_for(lab, upstream) as cluster:
        here = agent_of(machine := cluster.client())
        for tag in "12":
            pull(lab, f"{here}/{name}:{tag}")[0].ok("cannot judge: a first pull")
        cluster.revoke(f"pkg:oci/{name}@1")
        wait_for(lambda: not pull(lab, f"{here}/{name}:1")[1], 30, "cannot judge: no refusal")

        def checked(purl):
            component = {"type": "container", "name": name, "purl": purl}
            (file := lab.folder() / "bom.cdx.json").write_text(
                json.dumps(
                    {"bomFormat": "CycloneDX", "specVersion": "1.5", "components": [component]}
                )
            )
            return machine.keel("check", file)

        def standard(image):
            return f"pkg:oci/web@{quote(image)}?arch=amd64&repository_url={quote(name, safe='')}"

        checked(f"pkg:oci/{name}@{bad}").expect(REVOKED, "cannot judge: keel's own spelling")
        checked(standard(good)).ok("an allowed image")
        checked(standard(bad)).expect(REVOKED, "an SBOM with a revoked image passes")
    return "the revoked image is found"


run_check(check)
