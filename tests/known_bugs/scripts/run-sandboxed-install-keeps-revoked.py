"""P3, RUN-14: Below `keel run`, a sandbox that mounts a Bun workspace at another path (`unshare -m`, as `bwrap --bind . /app` does)
runs `bun install` with exit 0 and no word, with a revoked package in place.

The cause: the install's destinations are noted by their paths in the installer's mounts, and read at the end in the gate's, where
they are absent and so clean. `sees_as` compares only the gate's mounts with the agent's.
Control: in the same sandbox, at the project's own path, it exits 3.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, control, loud_tarball, own_mounts, show, verdict
from install_kit import write
from product import run_check
from run_kit import js_project


def check(lab):
    victim, faults, app = loud_tarball(lab), [], lab.folder("app")
    member = {
        "apps/web/package.json": {
            "name": "web",
            "version": "1.0.0",
            "dependencies": {"victim": "1.0.0"},
        }
    }
    project, sandbox = (
        write(js_project(lab, workspaces=["apps/*"]), member),
        (*own_mounts(lab), "sh", "-ec"),
    )
    with bench(lab, victim) as here:
        machine = here.machine()
        machine.run("bun", "install", cwd=project).ok("cannot judge: the install")
        here.revoke(victim)
        control("its own path", machine.run(*sandbox, "bun install", cwd=project))
        result = show(
            "mounted",
            machine.run(*sandbox, f"mount --bind . {app}; cd {app}; bun install", cwd=project),
        )
        if not result.code and victim.installed_in(project / "apps/web"):
            faults.append("it exited 0 with the revoked package in place")
    return verdict(faults, "it was refused")


run_check(check, setup=False, limit=175)
