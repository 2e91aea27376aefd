"""Holds if `keel run -- mvn deploy` builds with no revoked jar from the host that it deploys to.

The company's parent POM names the team's repository as a source, and the project deploys to the
same host. A library needs victim 1.0, which that host has and which is revoked. `mvn compile` is
refused. Today `mvn deploy` is not: keel reads only the POMs on disk, takes the host for one that
is only deployed to, and passes all of Maven's connections to it on. The revoked jar is
downloaded and compiled against, and the release is uploaded: exit 0.
Controls: it compiles before the revocation, and `mvn compile` is refused after it.
"""

import shutil

from lib.ecosystems_kit import (
    GROUP,
    Served,
    artifact,
    central,
    deploys_to,
    jvm_machine,
    maven_project,
    needs,
    repositories,
    show,
    stop,
    tag,
)  # fmt: skip
from lib.product import REASON, Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public, team = central(lab), Served(lab)
    artifact(public.folder, "company:1", "<packaging>pom</packaging>" + repositories(team.url))
    for each in (public, team):
        artifact(each.folder, "victim:1.0")
        artifact(each.folder, "library:1.0", needs("victim:1.0"))
    more = tag("parent", "company:1", "<relativePath/>") + deploys_to(team.url) + needs("library:1.0")
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={public.url}"]) as cluster:
        machine, project = jvm_machine(cluster, public.url), maven_project(lab, more, ["victim"])
        machine.run("mvn", "-B", "-q", "compile", cwd=project).ok("cannot judge: before the revocation")
        shutil.rmtree(project / "target")
        stop(cluster, f"pkg:maven/{GROUP}/victim@1.0")
        control = show(machine.run("mvn", "-B", "-q", "compile", cwd=project))
        require(control.code and REASON in control.text, "cannot judge: `mvn compile` was not refused")
        result = show(machine.run("mvn", "-B", "-q", "deploy", cwd=project))
    built, sent = (project / "target/classes/App.class").exists(), any(".jar" in it for it in team.uploaded)
    figure = f"`mvn deploy` exits {result.code}; compiled against the revoked jar: {built}; uploaded: {sent}"
    require(result.code and not built, figure)
    return figure


run_check(check)
