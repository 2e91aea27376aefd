"""Holds if a Gradle by its path, with /usr/bin first on PATH and its own variables and home, gets
no revoked jar.

Control: with PATH left alone it gets none.
"""

from lib.ecosystems_kit import GROUP, artifact, central, gradle_project, jvm_machine, marks, remote, show, stop
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public = central(lab)
    artifact(public.folder, "victim:1.0")
    start = next((lab.checkout / ".venv/gradle").glob("env/bin/gradle"), lab.checkout / ".venv/gradle/gradle").resolve()
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={public.url}"]) as cluster:
        machine = jvm_machine(cluster, public.url)
        stop(cluster, f"pkg:maven/{GROUP}/victim@1.0")

        def got(path: str) -> tuple[int, list[str]]:
            project = gradle_project(lab, remote(public.url), f"{GROUP}:victim:1.0")
            own = f"PATH={path} JAVA_OPTS=-Xmx99m GRADLE_OPTS=-Xmx99m GRADLE_USER_HOME=$PWD/home"
            code = show(machine.run("sh", "-c", f"{own} {start} --no-daemon gather", cwd=project)).code
            return code, marks(project / "out")

        require(not got("$PATH")[1], "cannot judge: it gets the jar with PATH left alone")
        code, jars = got("/usr/bin:$PATH")
    require(not jars, figure := f"exit {code}, with the revoked jars {jars}")
    return figure


run_check(check)
