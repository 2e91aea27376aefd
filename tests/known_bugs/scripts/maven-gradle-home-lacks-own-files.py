"""Holds if a Gradle build can read a file that the user keeps in `~/.gradle`.

The user's init.gradle applies `company.gradle` from `gradle.gradleUserHomeDir`. Nothing is
stopped. Today keel's own GRADLE_USER_HOME has links to six fixed names and to init.d only, so
every build fails: the script "does not exist". Right is exit 0.
Controls: it builds without keel, and under keel before there is such a script.
"""

from lib.ecosystems_kit import GROUP, Served, artifact, gradle_project, jvm_machine, remote, show, write
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public = Served(lab)
    artifact(public.folder, "good:1.0")
    project = gradle_project(lab, remote(public.url), f"{GROUP}:good:1.0")
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={public.url}"]) as cluster:
        machine = jvm_machine(cluster, public.url)
        machine.run("gradle", "-q", "gather", cwd=project).ok("cannot judge: a build with no init script")
        write(machine.home / ".gradle/company.gradle", "println 'company rules'\n")
        write(machine.home / ".gradle/init.gradle", "apply from: new File(gradle.gradleUserHomeDir, 'company.gradle')\n")
        machine.plain("gradle", "-q", "gather", cwd=project).ok("cannot judge: a build without keel")
        result = show(machine.run("gradle", "-q", "gather", cwd=project), 9)
    figure = f"the build exits 0 without keel, and {result.code} under it"
    require(result.code == 0, figure)
    return figure


run_check(check, setup=False)
