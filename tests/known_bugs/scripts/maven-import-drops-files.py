"""Holds if `keel import` of a Maven repository brings in each artifact under its address there, or
names it and exits 1.

docs/intake.md: "`import` publishes every file", and "a file that cannot be imported is named at
the end, with exit code 1". The folder has what old repositories have: a vendor's jar that was
uploaded without a POM, which Maven uses with a warning; a vendor's jar filed under the group
`thirdparty` with the vendor's own POM; and a group's list of plug-in prefixes. Today the import
exits 0 and names nothing. The first and the last are dropped, and the second is filed under the
vendor's public name, which it thereby takes over.
Control: an ordinary artifact in the same folder is served.
"""

from pathlib import Path

from lib.ecosystems_kit import artifact, pom, show, write
from lib.product import Cluster, Lab, get, require, run_check


def check(lab: Lab) -> str:
    old = lab.folder("old")
    artifact(old, "com.acme:billing:1.0")
    artifact(old, "com.acme:driver:1.0").with_suffix(".pom").unlink()
    write(artifact(old, "thirdparty:parser:1.0").with_suffix(".pom"), pom("com.vendor:parser:1.0"))
    plugin = "<plugin><prefix>billing</prefix><artifactId>billing</artifactId></plugin>"
    write(old / "com/acme/maven-metadata.xml", f"<metadata><plugins>{plugin}</plugins></metadata>")
    odd = "com/acme/driver/1.0/driver-1.0.jar", "thirdparty/parser/1.0/parser-1.0.jar", "com/acme/maven-metadata.xml"
    with Cluster(lab, mirrors=1) as cluster:
        result, machine = show(cluster.admin.keel("import", old)), cluster.client()
        machine.run("true").ok("cannot judge: the agent")

        def is_served(path):
            return get(f"{machine.agent_url}/maven/{path}", timeout=20)[0] == 200

        require(is_served("com/acme/billing/1.0/billing-1.0.jar"), "cannot judge: nothing was imported")
        lost = [it for it in odd if not (is_served(it) or (result.code and Path(it).stem in result.text))]
    figure = f"the import exits {result.code}, and {len(lost)} of 3 files are neither served nor named {lost}"
    require(not lost, figure)
    return figure


run_check(check)
