"""Holds if a shell from `keel setup` installs no revoked package when its agent cannot start (P3,
RUN-8).

The disk of KEEL_HOME is full, as happens on build agents, and the machine has been restarted.
Today `keel setup --env` then prints an error and no variables, and `eval` of nothing succeeds,
also under `set -e`. So a login shell, and a CI step with the manual's line, go on without keel,
and npm installs the revoked package from its registry, with exit 0. Any shell that stops, or in
which the install fails, will do. KEEL_HOME is on a small file system in memory, in a mount
namespace of its own. Control: with room on that disk, both are refused.
"""

import os
import shutil
import sys
import time

from lib.install_kit import npm_package, site, verdict, write
from lib.product import REVOKED, Lab, require, run_check
from lib.reportkit import said


def check(lab: Lab) -> str:
    bad = npm_package(lab.folder(), "bad")
    shells = {
        "a login shell": ["sh", "-ec", '. "$HOME/.profile"; npm ci'],
        "a CI step": ["bash", "-euo", "pipefail", "-c", f'eval "$({lab.keel} setup --env)"; npm ci'],
    }
    with site(lab, bad) as here:
        lab.sh("mount", "-t", "tmpfs", "-o", "size=16m", "none", disk := lab.folder("disk")).ok("cannot judge: mount")
        machine = here.machine(KEEL_HOME=str(disk / "keel"))
        project = machine.lock(write(lab.folder("project"), {"package.json": {"dependencies": {"bad": "1.0.0"}}}))
        machine.client.keel("setup", "--yes").ok("cannot judge: keel setup")
        here.cluster.revoke(bad)
        time.sleep(here.cluster.max_age)
        for name, command in shells.items():
            machine.plain(*command, cwd=project).expect(REVOKED, f"cannot judge: {name} with room")
        machine.client.keel("agent", "--stop").ok("cannot judge: stopping the agent")
        lab.sh("sh", "-c", f"cat /dev/zero > {disk}/filler")
        require(os.statvfs(disk).f_bavail == 0, "cannot judge: the disk is not full")
        faults = []
        for name, command in shells.items():
            shutil.rmtree(project / "node_modules", ignore_errors=True)
            print(f"{name}: {said(result := machine.plain(*command, cwd=project), 200)}")
            faults += [name] * (result.code == 0 and bad.installed_in(project))
        (disk / "filler").unlink()
        machine.client.keel("agent", "--stop")
        lab.sh("umount", "-l", disk)
    return verdict(faults, len(shells), "shells install the revoked package with exit 0")


if "OWN_MOUNTS" not in os.environ:
    user = [] if os.getuid() == 0 else ["--map-root-user"]
    os.execvpe("unshare", ["unshare", "--mount", *user, sys.executable, __file__], os.environ | {"OWN_MOUNTS": "1"})
run_check(check)
