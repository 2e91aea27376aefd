"""Holds if `keel check` finds a revoked Go module in a list of packages as Syft and Trivy write
them.

docs/check.md says to check an image "as Syft or a similar tool lists it". Syft puts all of a
module's path after its third element into the package URL's subpath (`.../jwt@v5.2.1#v5`), and
Trivy writes the path in lower case, as the purl specification asked. Both give the true path as
the component's `name`. Exit 3 is right, and exit 1 (not understood) is no false all-clear. Today
each list passes with exit 0.
Control: the same list with the path spelled as in go.mod exits 3.
"""

import json

from lib.ecosystems_kit import Served, module, show, stop, write
from lib.product import REVOKED, Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    proxy = Served(lab)
    spellings = {
        "example.test/team/jwt/v5@v5.2.1": "example.test/team/jwt@v5.2.1#v5",
        "example.test/team/sdk/service/store@v1.4.0": "example.test/team/sdk@v1.4.0#service/store",
        "example.test/BigName/toml@v1.3.2": "example.test/bigname/toml@v1.3.2",
    }
    for release in spellings:
        module(proxy.folder, release)

    def checked(release, purl):
        name, _, version = release.partition("@")
        component = {"type": "library", "name": name, "version": version, "purl": f"pkg:golang/{purl}"}
        listed = {"bomFormat": "CycloneDX", "specVersion": "1.6", "components": [component]}
        return machine.keel("check", write(lab.folder() / "image.cdx.json", json.dumps(listed)))

    with Cluster(lab, mirrors=1, arguments=["--upstream", f"golang={proxy.url}"]) as cluster:
        machine = cluster.client()
        stop(cluster, *(f"pkg:golang/{it}" for it in spellings))
        for release in spellings:
            checked(release, release).expect(REVOKED, "cannot judge: the plain spelling")
        passed = [purl for release, purl in spellings.items() if show(checked(release, purl)).code == 0]
    figure = f"{len(passed)} of 3 lists with a revoked module pass with exit 0 {passed}"
    require(not passed, figure)
    return figure


run_check(check)
