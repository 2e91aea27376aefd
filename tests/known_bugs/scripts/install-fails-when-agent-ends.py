"""Holds if `keel install` succeeds when the agent dies while the project's install scripts run (P5,
RUN-5).

The agent is killed, as for lack of memory during a native build. `keel run` starts another, npm
ends well and the tree is whole. Today keel then tells the first agent so, gets no answer, and
exits 1 with "the agent has ended".
Controls: without the kill it exits 0, and so does `keel run -- npm ci` with it.
"""

import json
import os
import signal
import threading

from lib.install_kit import npm_package, site, write
from lib.product import Lab, require, run_check, wait_for
from lib.reportkit import said


def check(lab: Lab) -> str:
    manifest = {"dependencies": {"needed": "1.0.0"}, "scripts": {"postinstall": "touch started; sleep 3"}}
    with site(lab, npm_package(lab.folder(), "needed")) as here:
        machine = here.machine()
        machine.client.run("true").ok("cannot judge: starting the agent")

        def outcome(*command: str, kills: bool):
            project = machine.lock(write(lab.folder("project"), {"package.json": manifest}))

            def kill() -> None:
                wait_for((project / "started").exists, 30, "cannot judge: the script did not start")
                os.kill(json.loads((machine.client.keel_home / "agent/state.json").read_text())["pid"], signal.SIGKILL)

            (killer := threading.Thread(target=kill if kills else None)).start()
            result = machine.client.keel(*command, cwd=project)
            killer.join()
            return result

        outcome("install", kills=False).ok("cannot judge: without the kill")
        outcome("run", "--", "npm", "ci", kills=True).ok("cannot judge: keel run with the kill")
        print(said(result := outcome("install", kills=True), 100))
    require(result.code == 0, f"keel install exits {result.code} although its scripts have succeeded")
    return "keel install exits 0"


run_check(check)
