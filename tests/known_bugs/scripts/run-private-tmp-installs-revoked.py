"""`keel run -- uv sync` should refuse a revoked wheel also in a job that has mounts of its own (P3, RUN-1, GATE-1, GATE-6).

The trigger: the agent is running, and a job works in a folder that only its own mount namespace has, as a systemd service
with `PrivateTmp=yes` does. uv then installs the revoked wheel from the warm cache with exit 0, and it runs below the gate.
0.4.0 installs nothing there.
The cause: `launcher.place` leaves out the mount namespace, so the job uses an agent that cannot see its files. The gate sends
it plain paths, and `agent/gate.py`, `_read`, takes a folder that it cannot read for one without packages.
Control: the same job without a mount of its own exits 3.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, control, loud_wheel, own_mounts, ran, script, show
from install_kit import pyproject, write
from product import require, run_check


def check(lab):
    victim, unshare = loud_wheel(lab), own_mounts(lab)
    with bench(lab, victim) as here:
        machine, project = (
            here.machine(),
            write(lab.folder(), {"pyproject.toml": pyproject("victim==1.0")}),
        )
        script(machine, "uv sync", project).ok("cannot judge: uv sync while it is allowed")
        here.revoke(victim)

        def job(mount):
            work = lab.folder()
            steps = f"{mount} {work}; cd {work}; cp {project}/*.* .; {lab.keel} run -- uv sync --frozen; echo SYNCED"
            steps += f"; {lab.keel} run -- .venv/bin/python -c 'import victim'"
            return machine.plain(*unshare, "sh", "-ec", steps)

        control("no mount", job("true"))
        result = show("a folder of its own", job("mount -t tmpfs none"), 8)
    require(
        "SYNCED" not in result.out,
        f"uv sync installed the revoked wheel with exit 0{', and it ran' * ran(result)}",
    )
    return f"exit {result.code}"


run_check(check, setup=False, limit=175)
