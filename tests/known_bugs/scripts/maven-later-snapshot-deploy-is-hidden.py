"""Holds if the snapshot that was deployed last is the one that builds get.

Two builds of nightly 2.0-SNAPSHOT overlap: the one that started first is slower (it is paused
here), and deploys last, as build 2. Maven stamps a snapshot with the time at which its build
started, by its own machine's clock. Today the agent makes maven-metadata.xml from the highest
stamp and drops the one that Maven uploads. So that deploy exits 0, and everybody goes on getting
build 1. Right is build 2.
Control: the same two deploys to a plain repository give build 2.
"""

import os
import signal
import subprocess
import time

from lib.ecosystems_kit import (
    GROUP,
    Served,
    central,
    deploys_to,
    gradle_project,
    jvm_machine,
    marks,
    maven_project,
    remote,
    token_of,
    write,
)  # fmt: skip
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public, plain = central(lab), Served(lab)
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={public.url}"]) as cluster:
        machine = jvm_machine(cluster, public.url, token_of(cluster))
        machine.run("true").ok("cannot judge: starting the agent")

        def after_two_deploys(url):
            def project(mark):
                folder = maven_project(lab, deploys_to(url), coordinates="nightly:2.0-SNAPSHOT")
                write(folder / "src/main/resources/mark", mark)
                return folder

            slow = subprocess.Popen(
                ["mvn", "-B", "deploy"], cwd=project("build 2"), env=machine.env, text=True,
                stdout=subprocess.PIPE, stderr=subprocess.STDOUT, start_new_session=True,
            )  # fmt: skip
            next(it for it in slow.stdout if "Building" in it)
            os.killpg(slow.pid, signal.SIGSTOP)
            time.sleep(1.5)
            machine.plain("mvn", "-B", "-q", "deploy", cwd=project("build 1")).ok("cannot judge: the quick deploy")
            os.killpg(slow.pid, signal.SIGCONT)
            said = slow.stdout.read()
            require(slow.wait() == 0 and "-2.jar" in said, "cannot judge: the slow deploy did not save build 2")
            user = gradle_project(lab, remote(url), f"{GROUP}:nightly:2.0-SNAPSHOT")
            machine.plain("gradle", "-q", "gather", cwd=user).ok("cannot judge: a build that uses it")
            return marks(user / "out")

        require(after_two_deploys(plain.url) == ["build 2"], "cannot judge: the plain repository")
        got = after_two_deploys(f"{machine.agent_url}/maven/")
    figure = f"after build 2 was deployed with exit 0, a consumer gets {got}; from a plain repository, build 2"
    require(got == ["build 2"], figure)
    return figure


run_check(check, setup=False)
