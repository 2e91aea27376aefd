"""Holds if revoking an upstream's snapshot leaves the builds that upstream makes afterwards
installable.

docs/maven.md: "stopping `1.5-SNAPSHOT` stops all its builds so far". The team's repository, an
upstream, has a bad build 1. The snapshot is revoked, and then a fixed build 2 is deployed there,
with a later timestamp. Today the name 1.5-SNAPSHOT is revoked as well, which is for good, so no
later build of it ever installs.
Controls: build 1 installs before the revocation, and not after it.
"""

import time

from lib.ecosystems_kit import (
    GROUP,
    Served,
    gradle_project,
    jvm_machine,
    marks,
    pom,
    remote,
    show,
    stop,
    write,
    zipped,
)  # fmt: skip
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    team = Served(lab)

    def deploy(number, mark):
        stamp, folder = time.strftime("%Y%m%d.%H%M%S", time.gmtime()), team.folder / "org/example/core/1.5-SNAPSHOT"
        write(folder / f"core-1.5-{stamp}-{number}.pom", pom("core:1.5-SNAPSHOT"))
        zipped(folder / f"core-1.5-{stamp}-{number}.jar", {"mark": mark})
        newest = f"<snapshot><timestamp>{stamp}</timestamp><buildNumber>{number}</buildNumber></snapshot>"
        write(folder / "maven-metadata.xml", f"<metadata><versioning>{newest}</versioning></metadata>")

    def consumed():
        project = gradle_project(lab, remote(team.url), f"{GROUP}:core:1.5-SNAPSHOT")
        show(machine.run("gradle", "-q", "gather", "--refresh-dependencies", cwd=project), 2)
        return marks(project / "out")

    deploy(1, "bad")
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={team.url}"]) as cluster:
        machine = jvm_machine(cluster, team.url)
        require(consumed() == ["bad"], "cannot judge: build 1 does not install")
        stop(cluster, f"{GROUP}:core:1.5-SNAPSHOT")
        require(consumed() == [], "cannot judge: the revoked build installs")
        deploy(2, "fixed")
        time.sleep(cluster.max_age)
        got = consumed()
    figure = f"once upstream has a fixed build, a project that depends on the snapshot gets {got}"
    require(got == ["fixed"], figure)
    return figure


run_check(check)
