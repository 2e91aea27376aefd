"""Holds if a build gets a valid jar while another runs whose `file:` repository has a revoked jar
of that name (P5).

Control: it gets the jar once the other has ended.
"""

import hashlib
import time
from concurrent.futures import ThreadPoolExecutor

from lib.ecosystems_kit import artifact, central, jvm_machine, maven_project, needs, repositories, show, write
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    repository, folder, gate = central(lab), lab.folder("repository"), lab.folder("gate")
    artifact(repository.folder, "lib:1")
    bad = artifact(folder, "lib:1", mark="planted")
    javac = write(gate / "javac", f"#!/bin/sh\ntouch {gate}/begun\nuntil [ -e {gate}/free ]; do sleep 0.1; done\n")
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={repository.url}"]) as cluster:
        cluster.revoke(f"sha256:{hashlib.sha256(bad.read_bytes()).hexdigest()}")
        client, mvn = jvm_machine(cluster, repository.url), ("mvn", "-q", "-B", "compiler:compile")
        app, other = maven_project(lab, needs("lib:1"), ["lib"]), maven_project(lab, repositories(folder.as_uri()))
        with ThreadPoolExecutor() as threads:
            slow = threads.submit(client.run, *mvn, "-Dmaven.compiler.fork", f"-Dmaven.compiler.executable={javac}", cwd=other)
            try:
                while not ((gate / "begun").exists() or slow.done()):
                    time.sleep(0.1)
                beside = show(client.run(*mvn, cwd=app), 2)
            finally:
                (gate / "free").touch()
        client.run(*mvn, cwd=app).ok("cannot judge: the build alone")
    require(beside.code == 0, "the valid build is refused while the other runs")
    return "the valid build works"


run_check(check, setup=False)
