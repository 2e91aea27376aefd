"""Holds if a Gradle build gets no revoked jar from a repository that it declares as `ivy` (P3).

The office's repository is no upstream, and still has the very bytes of the revoked victim 1.0.
Today keel's init script reports only Maven repositories, so the agent passes the download on and
the build exits 0. docs/maven.md admits that Ivy repositories are "not judged before use". It may
refuse the jar or the repository.
Control: on another machine, the same server declared as `maven` is refused.
"""

from lib.ecosystems_kit import GROUP, Served, artifact, gradle_project, jvm_machine, marks, remote, show, stop, write
from lib.product import REASON, Cluster, Lab, require, run_check

DESCRIPTOR = (
    f'<ivy-module version="2.0"><info organisation="{GROUP}" module="victim" revision="1.0" status="release"/>'
    '<publications><artifact name="victim" type="jar" ext="jar"/></publications></ivy-module>'
)


def check(lab: Lab) -> str:
    public, office = Served(lab), Served(lab)
    artifact(public.folder, "victim:1.0")
    jar = artifact(office.folder, "victim:1.0")
    write(office.folder / GROUP / "victim/1.0/ivy-1.0.xml", DESCRIPTOR)
    write(office.folder / GROUP / "victim/1.0/victim-1.0.jar", jar.read_bytes())
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={public.url}"]) as cluster:
        cluster.client().keel("fetch", f"pkg:maven/{GROUP}/victim@1.0", "--to", lab.folder())
        stop(cluster, f"pkg:maven/{GROUP}/victim@1.0")

        def build(source):
            project = gradle_project(lab, source, f"{GROUP}:victim:1.0")
            result = jvm_machine(cluster, public.url).run("gradle", "-q", "gather", cwd=project, timeout=200)
            return show(result), marks(project / "out")

        result, jars = build(remote(office.url))
        require(REASON in result.text and not jars, "cannot judge: the control is not refused")
        result, jars = build(remote(office.url).replace("maven", "ivy", 1))
    figure = f"with an Ivy repository the build exits {result.code}, and has the revoked jars {jars}"
    require(not jars, figure)
    return figure


run_check(check)
