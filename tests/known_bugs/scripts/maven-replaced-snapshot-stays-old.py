"""Holds if a build does not get last week's snapshot in silence once its upstream has replaced the
file.

sbt, Ivy and repositories with non-unique snapshots write widgets-1.0-SNAPSHOT.jar anew for each
build. keel may serve the new bytes, or refuse, or keep the admitted ones and raise the alert
that spec/intake.md promises for changed bytes. Today every machine gets the first bytes for
good, also with `-U`, with exit 0 and no alert: intake never reads an admitted Maven file's
checksum again. A release whose bytes are swapped upstream raises no alert either.
Controls: plain Maven gets the new snapshot, and a crate whose bytes change at the same time
raises an alert.
"""

import os
import time

from lib.ecosystems_kit import Index, artifact, central, empty_class, jvm_machine, maven_project, needs, repositories, zipped
from lib.product import Cluster, Lab, require, run_check, wait_for


def check(lab: Lab) -> str:
    public, index = central(lab), Index(lab)
    jars = artifact(public.folder, "widgets:1.0-SNAPSHOT"), artifact(public.folder, "swapped:1.0")
    index.add("witness")
    wanted = repositories(public.url) + needs("widgets:1.0-SNAPSHOT", "swapped:1.0")
    options = ["--upstream", f"maven={public.url}", "--upstream", f"cargo={index.url}", "--refresh", 2]
    with Cluster(lab, mirrors=1, arguments=options) as cluster:
        first, second = (jvm_machine(cluster, public.url) for _ in range(2))
        build = "mvn", "-B", "-q", "-U", "compile"
        first.run(*build, cwd=maven_project(lab, wanted, ["widgets"])).ok("cannot judge: the first build")
        first.keel("fetch", "pkg:cargo/witness@1.0.0", "--to", lab.folder()).ok("cannot judge: the crate")
        for jar in jars:
            zipped(jar, {"lib/fixed.class": empty_class("fixed")})
        (index.folder / "wi/tn/witness").unlink()
        index.add("witness", mark="other bytes")
        wait_for(lambda: "witness" in cluster.admin.keel("review").text, 60, "cannot judge: no alert for the crate", 1)
        time.sleep(cluster.max_age)
        second.plain(*build, cwd=maven_project(lab, wanted, ["fixed"])).ok("cannot judge: plain Maven")
        stale = second.run(*build, cwd=maven_project(lab, wanted, ["widgets"])).code == 0
        time.sleep(cluster.max_age)
        print(review := cluster.admin.keel("review").text)
    told = [it in review for it in ("widgets", "swapped")]
    figure = (
        f"a new machine builds with the old snapshot: {stale}; an alert names it: {told[0]}, and the swapped release: {told[1]}"
    )
    require((not stale or told[0]) and told[1], figure)
    return figure


run_check(check, setup=not os.path.exists(".venv/bin/keel"))
