"""Holds if Maven compiles against no revoked jar that a library's POM names by a path on the
machine (P3).

A library has a dependency of the scope `system`, as for a vendor's driver, and that jar is
revoked. Today only the project's own POMs are read, so the build exits 0. docs/maven.md admits
it. Controls: it builds before the revocation, and the same dependency in the project's own POM
is refused after it.
"""

from lib.ecosystems_kit import GROUP, artifact, central, jvm_machine, maven_project, needs, show, stop, tag, write
from lib.product import REASON, Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public = central(lab)
    jar = write(lab.folder("opt") / "driver.jar", artifact(public.folder, "victim:1.0").read_bytes())
    scope = f"<scope>system</scope><systemPath>{jar}</systemPath>"
    system = f"<dependencies>{tag('dependency', 'vendor:driver:1', scope)}</dependencies>"
    artifact(public.folder, "library:1.0", system)
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={public.url}"]) as cluster:
        machine = jvm_machine(cluster, public.url)

        def build(more: str):
            return machine.run("mvn", "-B", "-q", "compile", cwd=maven_project(lab, more, ["victim"]))

        build(needs("library:1.0")).ok("cannot judge: a build before the revocation")
        stop(cluster, f"pkg:maven/{GROUP}/victim@1.0")
        require(REASON in build(system).text, "cannot judge: the project's own dependency was not refused")
        result = show(build(needs("library:1.0")))
    figure = f"a build that compiles only with the revoked jar exits {result.code}"
    require(result.code, figure)
    return figure


run_check(check, setup=False)
