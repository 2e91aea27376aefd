"""Holds if a release whose files upstream has deleted is held, also while upstream's list of
versions still names it.

maven-metadata.xml is a file that deploys write, and deleting a version's folder often leaves it
as it was. spec/intake.md: upstream "removes a release or a file", and "it is held". Today intake
looks for the files only of versions that the list leaves out. So one artifact whose folder is
gone, and one whose jar is gone, install for good with no alert. So does a Go module's version
whose files are gone, while @v/list has it.
Control: a version that is deleted at the same time, and taken off the list too, is held.
"""

import os
import shutil
import time

from lib.ecosystems_kit import GROUP, Served, artifact, module
from lib.product import REVOKED, Cluster, Lab, require, run_check, wait_for


def check(lab: Lab) -> str:
    maven, go = Served(lab), Served(lab)
    jars = {it: artifact(maven.folder, f"{it}:1.0") for it in ("unlisted", "folder", "jar")}
    for name in jars:
        artifact(maven.folder, f"{name}:1.1")
    for version in ("v1.0.0", "v1.1.0"):
        module(go.folder, f"example.test/library@{version}")
    purls = {it: f"pkg:maven/{GROUP}/{it}@1.0" for it in jars} | {"module": "pkg:golang/example.test/library@v1.0.0"}
    options = ["--upstream", f"maven={maven.url}", "--upstream", f"golang={go.url}", "--refresh", 2]
    with Cluster(lab, mirrors=1, arguments=options) as cluster:

        def fetch(name: str) -> int:
            return cluster.client().keel("fetch", purls[name], "--to", lab.folder()).code

        require(not any(map(fetch, purls)), "cannot judge: a fetch before the deletion")
        shutil.rmtree(jars["unlisted"].parent)
        artifact(maven.folder, "unlisted:1.1")  # which writes the list anew
        shutil.rmtree(jars["folder"].parent)
        jars["jar"].unlink()
        for file in go.folder.glob("example.test/library/@v/v1.0.0.*"):
            file.unlink()
        wait_for(lambda: fetch("unlisted") == REVOKED, 60, "cannot judge: the unlisted version was not held", every=2)
        time.sleep(2 * cluster.max_age)
        codes = {it: fetch(it) for it in ("folder", "jar", "module")}
        print(cluster.admin.keel("review").text)
    served = [name for name, code in codes.items() if code == 0]
    figure = f"{len(served)} of 3 releases that upstream has deleted are still delivered: {', '.join(served) or 'none'}"
    require(not served, figure)
    return figure


run_check(check, setup=not os.path.exists(".venv/bin/keel"))
