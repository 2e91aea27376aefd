"""Holds if Bun installs no revoked package under `keel run`, however a script ordinarily starts it.

An option before the command, as in `bun --silent install`, makes keel take it for a script that
installs nothing. And after `export PATH=~/.bun/bin:$PATH`, which is Bun's own set-up line, no
shim sees it. docs/installers.md names that second gap. If the script also sets the usual
NO_PROXY=localhost,127.0.0.1, that Bun puts files into the vetted cache that the agent never
noted, so that even a Bun which is started by name installs them after the stop. Today all of
these exit 0.
Control: a plain `bun install` of each project is refused.
"""

import shutil

from lib.product import Cluster, Lab, StaticRegistry, require, run_check, tarball
from lib.run_kit import fresh_checkout, js_project, machine, programs, revoke

OWN = 'export PATH="$0:$PATH"'
EXEMPT = f"{OWN} NO_PROXY=localhost,127.0.0.1; bun install"
CASES = {  # whether the tarball is in the project, a script before the stop, and one after it
    "an option first": (True, "bun install", "bun --silent install"),
    "its own PATH": (True, "bun install", f"{OWN}; bun install"),
    "its own PATH and NO_PROXY": (False, EXEMPT, EXEMPT),
    "by name, after that": (False, EXEMPT, "bun remove other"),
}


def check(lab: Lab) -> str:
    bad, other = (tarball(lab.folder(), name, "1.0.0") for name in ("bad", "other"))
    registry, own, jobs, got = StaticRegistry(lab, [bad, other]), programs(lab, bun="bun"), [], []
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(bad, other)
        for name, (local, first, then) in CASES.items():
            needs = {"bad": "file:bad.tgz" if local else "1.0.0", "other": "1.0.0"}
            client, project = machine(cluster, registry, own), js_project(lab, dependencies=needs)
            shutil.copy(bad.path, project / "bad.tgz")
            client.run("sh", "-c", first, own, cwd=project).ok(f"cannot judge: {name}")
            fresh_checkout(project)
            jobs.append((name, client, then, project))
        revoke(cluster, bad)
        for name, client, then, project in jobs:
            client.run("bun", "install", cwd=project).expect(3, f"cannot judge: the control of {name}")
            print(name, "exit", client.run("sh", "-c", then, own, cwd=project).code)
            got += [name] if bad.installed_in(project) else []
    figure = f"Bun installed a revoked package in {len(got)} of {len(CASES)} ways {got}"
    require(not got, figure)
    return figure


run_check(check)
