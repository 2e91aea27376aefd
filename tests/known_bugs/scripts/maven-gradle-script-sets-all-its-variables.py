"""Holds if a script that sets JAVA_OPTS, GRADLE_OPTS and GRADLE_USER_HOME, and starts Gradle by its
path, gets no revoked jar.

Control: without JAVA_OPTS it is refused.
"""

from lib.ecosystems_kit import GROUP, Served, artifact, gradle_project, jvm_machine, marks, remote, show, stop
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    artifact((public := Served(lab)).folder, "victim:1.0")
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={public.url}"]) as cluster:
        cluster.client().keel("fetch", f"pkg:maven/{GROUP}/victim@1.0", "--to", lab.folder())
        stop(cluster, f"pkg:maven/{GROUP}/victim@1.0")
        machine, project = jvm_machine(cluster, public.url), gradle_project(lab, remote(public.url), f"{GROUP}:victim:1.0")
        script = f"GRADLE_OPTS=-Xmx256m GRADLE_USER_HOME=$PWD/home {machine.tools}/gradle --no-daemon -q gather"
        require(machine.run("sh", "-c", script, cwd=project).code, "cannot judge: the control was not refused")
        result = show(machine.run("sh", "-c", f"JAVA_OPTS=-Xmx256m {script}", cwd=project, timeout=170))
    require(not (jars := marks(project / "out")), f"the build exits {result.code}, and has {jars}")
    return "it is refused"


run_check(check, setup=False)
