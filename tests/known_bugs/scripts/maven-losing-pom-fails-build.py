"""Holds if a Maven project that has moved to the good version builds, whatever a library's POM
still names.

The project depends on victim 1.1 itself, and on a library that names victim 1.0. Maven chooses
1.1, and no byte of 1.0's jar is used. Then 1.0 is revoked. Today the build fails on 1.0's POM,
until every such project has been given a `dependencyManagement` block. docs/maven.md admits it;
the brief says that only freshness failures may cause refusals.
Controls: it builds before the revocation, and a project that does get 1.0 is refused after it.
"""

from lib.ecosystems_kit import GROUP, artifact, central, jvm_machine, maven_project, needs, show, stop
from lib.product import REASON, Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public = central(lab)
    for coordinates, more in (("victim:1.0", ""), ("victim:1.1", ""), ("library:1.0", needs("victim:1.0"))):
        artifact(public.folder, coordinates, more)
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={public.url}"]) as cluster:
        machine, build = jvm_machine(cluster, public.url), ("mvn", "-B", "-q", "compile")
        good = maven_project(lab, needs("victim:1.1", "library:1.0"), ["victim"])
        machine.run(*build, cwd=good).ok("cannot judge: a build before the revocation")
        stop(cluster, f"pkg:maven/{GROUP}/victim@1.0")
        bad = machine.run(*build, cwd=maven_project(lab, needs("library:1.0"), ["victim"]))
        require(bad.code and REASON in bad.text, "cannot judge: the revoked version was not refused")
        result = show(machine.run(*build, cwd=good))
    figure = f"a build that uses only victim 1.1 exits {result.code} once 1.0 is revoked"
    require(result.code == 0, figure)
    return figure


run_check(check)
