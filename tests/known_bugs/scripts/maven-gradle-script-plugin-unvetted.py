"""Holds if a revoked jar does not load through the `buildscript` block of a script that a Gradle
build applies.

`apply from: 'gradle/tools.gradle'` is a usual way to share build logic, and such a script has
its own `buildscript` repositories. Here that is the office's mirror, which is no upstream and
still has the revoked victim 1.0. Today keel's init script does not report those repositories, so
the agent passes the download on, and the jar is loaded into the build: exit 0. It also stays in
the vetted cache, which is never searched for files that the agent did not serve. So the plain
project of the control now gets the revoked jar too. The manual admits neither.
Control: on another machine, the same repository in a project's own `repositories` is refused.
"""

from lib.ecosystems_kit import GROUP, Served, artifact, gradle_project, jvm_machine, marks, remote, show, stop, write
from lib.product import REASON, Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public, office = Served(lab), Served(lab)
    for each in (public, office):
        artifact(each.folder, "victim:1.0")

    def plain_project_gets_it(machine):
        project = gradle_project(lab, remote(office.url), f"{GROUP}:victim:1.0")
        result = show(machine.run("gradle", "-q", "gather", cwd=project))
        require(marks(project / "out") or REASON in result.text, "cannot judge: it fails for another reason")
        return bool(marks(project / "out"))

    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={public.url}"]) as cluster:
        stop(cluster, f"pkg:maven/{GROUP}/victim@1.0")
        require(not plain_project_gets_it(jvm_machine(cluster, public.url)), "cannot judge: the control installs")
        machine = jvm_machine(cluster, public.url)
        project = gradle_project(lab, remote(public.url), more="apply from: 'gradle/tools.gradle'")
        write(
            project / "gradle/tools.gradle",
            f"buildscript {{\n  repositories {{ {remote(office.url)} }}\n"
            f"  dependencies {{ classpath '{GROUP}:victim:1.0' }}\n}}\n"
            "println 'loaded ' + getClass().classLoader.loadClass('lib.victim').name\n",
        )
        loaded = "loaded lib.victim" in show(machine.run("gradle", "-q", "gather", cwd=project)).text
        kept = plain_project_gets_it(machine)
    figure = f"the script loaded the revoked jar: {loaded}; a plain project then gets it from the cache: {kept}"
    require(not (loaded or kept), figure)
    return figure


run_check(check)
