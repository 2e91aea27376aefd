"""Holds if Maven compiles against no revoked jar from a `file:` repository that only a library's
POM names.

Control: where the project names that repository, nothing is compiled.
"""

from lib.ecosystems_kit import GROUP, artifact, central, jvm_machine, maven_project, needs, repositories, show, stop
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public, disk = central(lab), lab.folder()
    for folder in (public.folder, disk):
        artifact(folder, "victim:1.0")
    artifact(public.folder, "top:1.0", needs("victim:1.0") + repositories(disk.as_uri()))
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={public.url}"]) as cluster:
        cluster.client().keel("fetch", f"pkg:maven/{GROUP}/victim@1.0", "--to", lab.folder())
        stop(cluster, f"pkg:maven/{GROUP}/victim@1.0")
        machine = jvm_machine(cluster, public.url)

        def build(more):
            project = maven_project(lab, needs("top:1.0") + more, ["victim"])
            result = show(machine.run("mvn", "-B", "-q", "compiler:compile", cwd=project, timeout=170))
            return result.code, (project / "target/classes/App.class").exists()

        require(not build(repositories(disk.as_uri()))[1], "cannot judge: the control has compiled")
        code, compiled = build("")
    require(not compiled, f"it has compiled against the revoked jar, and then exits {code}")
    return "it is refused before use"


run_check(check, setup=False)
