"""Holds if a machine still installs while the disk of its KEEL_HOME is full, and the project's has
room (FLT-7).

docs/reliability.md: when "a client's disk is full", it "saves its state in place, and installs
without caching". That is so for `keel fetch`. Today `keel install` fails with "cannot store ...:
No space left on device", and so does an installer under `keel run`. KEEL_HOME is on a small file
system in memory, in a mount namespace of its own.
Controls: all three work before it is filled, and `keel fetch` does afterwards.
"""

import os
import sys
from pathlib import Path

from lib.install_kit import npm_package, site, verdict, write
from lib.product import Lab, require, run_check
from lib.reportkit import said


def check(lab: Lab) -> str:
    packages = [npm_package(lab.folder(), f"needed-{number}") for number in range(6)]
    with site(lab, *packages) as here:
        lab.sh("mount", "-t", "tmpfs", "-o", "size=16m", "none", disk := lab.folder("disk")).ok("cannot judge: mount")
        machine = here.machine(KEEL_HOME=str(disk / "keel"))

        def project(package) -> Path:
            return machine.lock(write(lab.folder("project"), {"package.json": {"dependencies": {package.name: "1.0.0"}}}))

        def results(one, two, three) -> dict:
            return {
                "keel fetch": machine.client.fetch(one).result,
                "keel run -- npm ci": machine.client.run("npm", "ci", cwd=project(two)),
                "keel install": machine.install(project(three)),
            }

        for name, result in results(*packages[:3]).items():
            result.ok(f"cannot judge: {name} with room")
        lab.sh("sh", "-c", f"cat /dev/zero > {disk}/filler")
        require(os.statvfs(disk).f_bavail == 0, "cannot judge: the disk is not full")
        full = results(*packages[3:])
        full.pop("keel fetch").ok("cannot judge: keel fetch on the full disk")
        (disk / "filler").unlink()
        machine.client.stop_agent()
        lab.sh("umount", "-l", disk)
    for name, result in full.items():
        print(f"{name}: {said(result, 200)}")
    return verdict([name for name, it in full.items() if it.code], len(full), "installs fail while KEEL_HOME's disk is full")


if "OWN_MOUNTS" not in os.environ:
    user = [] if os.getuid() == 0 else ["--map-root-user"]
    os.execvpe("unshare", ["unshare", "--mount", *user, sys.executable, __file__], os.environ | {"OWN_MOUNTS": "1"})
run_check(check)
