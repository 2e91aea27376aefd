"""Holds if a shell from `keel setup` installs no revoked package after its agent was killed.

The caches are shut only by an agent that ends in good order. After a SIGKILL, as for lack of
memory, they stay open for ever, and such a shell has no launcher to start another agent. Today a
uv or a Bun that comes before the shims on PATH then installs a revoked package from keel's own
cache, and exits 0. An agent that is paused does the same, once the kernel has broken its lease
after 45 s. docs/installers.md says that the caches "appear empty" without fresh metadata.
Control: after `keel agent --stop` in place of the kill, neither installs it.
"""

import json
import os
import signal

from lib.product import Cluster, Lab, StaticRegistry, _descendants, require, run_check, tarball, wheel
from lib.run_kit import fresh_checkout, js_project, machine, programs, revoke

PROJECT = '[project]\nname = "app"\nversion = "1"\nrequires-python = ">=3.9"\ndependencies = ["bad"]\n'
SHELL = '. ./exports; PATH="$0:$PATH"; '  # as an activated environment, or a tool's own set-up line


def check(lab: Lab) -> str:
    python, js = wheel(lab.folder(), "bad", "1.0"), tarball(lab.folder(), "bad", "1.0.0")
    registry, own = StaticRegistry(lab, [python, js]), programs(lab, uv="uv", bun="bun")
    shells = {}
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(python, js)
        for ending in ("stopped", "killed"):
            shells[ending] = client, project = machine(cluster, registry, own), js_project(lab, js)
            (project / "pyproject.toml").write_text(PROJECT)
            (project / "exports").write_text(client.keel("setup", "--env").ok("cannot judge: setup").out)
            client.plain("sh", "-c", SHELL + "uv sync && bun install", own, cwd=project).ok("cannot judge")
            fresh_checkout(project)
            if ending == "stopped":
                client.keel("agent", "--stop").ok("cannot judge: stopping the agent")
            else:
                pid = json.loads((client.keel_home / "agent/state.json").read_text())["pid"]
                require(pid in _descendants(os.getppid()), "cannot judge: the agent was not found")
                os.kill(pid, signal.SIGKILL)
        revoke(cluster, python, js)
        got = {}
        for ending, (client, project) in shells.items():
            client.plain("sh", "-c", SHELL + "uv sync --frozen; bun install", own, cwd=project)
            found = {"uv": python.installed_in(project / ".venv"), "bun": js.installed_in(project)}
            got[ending] = [name for name, it in found.items() if it]
    require(not got["stopped"], f"cannot judge: {got['stopped']} installed it after a stop in good order too")
    figure = f"{len(got['killed'])} of 2 installers took a revoked package from a killed agent's caches {got['killed']}"
    require(not got["killed"], figure)
    return figure


run_check(check)
