"""Holds if a Gradle build does not package a revoked jar that one of its subprojects has as a file
dependency.

The subproject `store` keeps a database driver in its `libs` folder, as `runtimeOnly files(...)`,
and the application depends on `store`. That jar is revoked. spec/installers.md says that file
dependencies are checked before use. Today the init script looks only at those of the
configuration that is being resolved, and not at what a project dependency brings. So the
application's distribution gets the revoked jar: exit 0.
Controls: it builds before the revocation, and the same line in the application itself is refused
after it.
"""

from lib.ecosystems_kit import GROUP, Served, artifact, gradle_project, jvm_machine, remote, show, stop, write
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public = Served(lab)
    victim, line = artifact(public.folder, "victim:1.0"), "dependencies { runtimeOnly files('libs/victim-1.0.jar') }"

    def packages_it(in_subproject):
        more = "dependencies { implementation project(':store') }" if in_subproject else line
        project = gradle_project(lab, remote(public.url), more=f"apply plugin: 'distribution'\n{more}\n{contents}")
        write(project / "settings.gradle", "rootProject.name = 'app'\ninclude 'store'\n")
        write(project / "store/build.gradle", f"plugins {{ id 'java-library' }}\n{line * in_subproject}\n")
        write(project / "store/src/main/java/Store.java", "class Store {}")
        write(project / ("store" * in_subproject) / "libs" / victim.name, victim.read_bytes())
        show(machine.run("gradle", "-q", "installDist", cwd=project), 10)
        return (project / "build/install/app" / victim.name).exists()

    contents = "distributions.main.contents { from configurations.runtimeClasspath }"
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={public.url}"]) as cluster:
        machine = jvm_machine(cluster, public.url)
        machine.keel("fetch", f"pkg:maven/{GROUP}/victim@1.0", "--to", lab.folder()).ok("cannot judge: a fetch")
        require(packages_it(False), "cannot judge: it does not build before the revocation")
        stop(cluster, f"pkg:maven/{GROUP}/victim@1.0")
        require(not packages_it(False), "cannot judge: the control was not refused")
        packaged = packages_it(True)
    figure = f"the application was packaged with its subproject's revoked jar: {packaged}"
    require(not packaged, figure)
    return figure


run_check(check)
