"""Holds if a malware record for a Maven artifact counts when its ecosystem names the artifact's
repository.

OSV's schema lets the ecosystem be `Maven:REPOSITORY-URL` for what is not on Maven Central, such
as a Gradle plug-in, and a `purl` is optional. Here that repository is the cluster's upstream.
Today such a record is taken for another ecosystem's: it holds nothing and raises no alert, and
the artifact installs.
Control: a record that says plain `Maven` holds its artifact.
"""

from lib.ecosystems_kit import GROUP, Served, artifact, feed, show
from lib.product import REVOKED, Cluster, Lab, require, run_check, wait_for


def check(lab: Lab) -> str:
    portal, records = Served(lab), []
    for name, ecosystem in (("control", "Maven"), ("stealer", f"Maven:{portal.url}")):
        artifact(portal.folder, f"{name}:1.0")
        affected = {"package": {"ecosystem": ecosystem, "name": f"{GROUP}:{name}"}, "versions": ["1.0"]}
        records.append({"id": f"MAL-2026-{name}", "summary": "Malicious code", "affected": [affected]})
    options = ["--upstream", f"maven={portal.url}", "--feed", feed(lab, *records)]
    with Cluster(lab, mirrors=1, arguments=options) as cluster:
        machine = cluster.client()

        def fetch(name):
            return machine.keel("fetch", f"pkg:maven/{GROUP}/{name}@1.0", "--to", lab.folder())

        wait_for(lambda: fetch("control").code == REVOKED, 40, "cannot judge: the control was not held")
        code = show(fetch("stealer")).code
        alerted = "MAL-2026-stealer" in show(cluster.admin.keel("review")).text
    figure = f"a fetch of the artifact that the record names exits {code}; `keel review` names it: {alerted}"
    require(code == REVOKED, figure)
    return figure


run_check(check)
