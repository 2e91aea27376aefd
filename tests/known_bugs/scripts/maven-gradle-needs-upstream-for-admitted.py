"""Holds if a Gradle build whose files are all admitted works while upstream is down.

docs/intake.md: "An admitted file installs while upstream and intake are both down". The build
depends on an artifact whose packaging is `pom`, as every plug-in marker is. Gradle asks whether
it has a jar, and goes on after a 404. One machine has built it. Then upstream answers 503. Today
the catalog has not kept that there is no such jar, so a second machine gets 503 for it, Gradle
gives up on the repository, and the build fails.
Control: during the outage another machine gets the admitted jar when it names it directly.
"""

import time

from lib.ecosystems_kit import GROUP, Served, artifact, gradle_project, jvm_machine, marks, needs, remote, show
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public = Served(lab)
    artifact(public.folder, "library:1.0")
    artifact(public.folder, "starter:1.0", "<packaging>pom</packaging>" + needs("library:1.0"))

    def builds(machine, name):
        project = gradle_project(lab, remote(public.url), f"{GROUP}:{name}:1.0")
        show(machine.run("gradle", "-q", "gather", cwd=project, timeout=150), 16)
        return marks(project / "out") == ["library:1.0"]

    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={public.url}"]) as cluster:
        require(builds(jvm_machine(cluster, public.url), "starter"), "cannot judge: the first build")
        public.status = 503
        time.sleep(2.5 * cluster.max_age)  # until nobody remembers upstream's last answer
        require(builds(jvm_machine(cluster, public.url), "library"), "cannot judge: the admitted jar")
        worked = builds(jvm_machine(cluster, public.url), "starter")
    figure = f"a build that needs only admitted files works while upstream is down: {worked}"
    require(worked, figure)
    return figure


run_check(check)
