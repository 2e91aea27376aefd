"""Holds if a revoked jar does not load through the `initscript` block of a Gradle init script (P3).

Companies put their plug-ins on every machine that way, in ~/.gradle/init.d or with `-I`. Here
the block names the office's mirror, which is no upstream and still has the revoked victim 1.0.
Today keel's own init script does not report those repositories, so the agent passes the download
on, and the jar is loaded: exit 0. The manual does not admit it.
Control: on another machine, the same repository in a project's own `repositories` is refused.
"""

from lib.ecosystems_kit import GROUP, Served, artifact, gradle_project, jvm_machine, marks, remote, show, stop, write
from lib.product import REASON, Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public, office = Served(lab), Served(lab)
    for each in (public, office):
        artifact(each.folder, "victim:1.0")
    script = (
        f"initscript {{\n  repositories {{ {remote(office.url)} }}\n"
        f"  dependencies {{ classpath '{GROUP}:victim:1.0' }}\n}}\n"
        "println 'loaded ' + getClass().classLoader.loadClass('lib.victim').name\n"
    )
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={public.url}"]) as cluster:
        stop(cluster, f"pkg:maven/{GROUP}/victim@1.0")

        def build(machine, project, *options):
            return show(machine.run("gradle", "-q", *options, "gather", cwd=project, timeout=200))

        project = gradle_project(lab, remote(office.url), f"{GROUP}:victim:1.0")
        result = build(jvm_machine(cluster, public.url), project)
        require(REASON in result.text and not marks(project / "out"), "cannot judge: the control is not refused")
        machine = jvm_machine(cluster, public.url)
        write(machine.home / ".gradle/init.d/company.gradle", script)
        result = build(machine, gradle_project(lab, remote(public.url)))
    loaded = "loaded lib.victim" in result.text
    figure = f"the build exits {result.code}; the init script loaded the revoked jar: {loaded}"
    require(not loaded, figure)
    return figure


run_check(check)
