"""What a machine knows to be stopped should still be refused in an outage (LESS-6, GATE-1, docs/installers.md).

The trigger: pip has installed a wheel from a local file. It is revoked by its digest, and the gate denies it. Then the
mirrors go away, and `keel run -- uv run` imports it with exit 0.
The cause: `agent/gate_verdicts.py`, `_note`, remembers only pins without a digest, and `known_among` looks only for releases.
Control: a revoked package that came from the index stays denied in the same outage.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import time

from gate2_kit import bench, control, loud_wheel, ran, script, show, verdict
from product import run_check


def check(lab):
    usual, by_name, by_digest = each = [
        loud_wheel(lab, it) for it in ("usual", "byname", "bydigest")
    ]
    with bench(lab, usual, by_name) as here:
        machine, project, faults = here.machine(), lab.folder(), []
        install = (
            f"uv venv; pip --python .venv/bin/python install usual {by_name.path} {by_digest.path}"
        )
        script(machine, install, project).ok("cannot judge: pip while they are allowed")
        here.revoke(usual, by_name, f"sha256:{by_digest.sha256}")

        def use(package):
            return machine.run(
                "uv", "run", "--no-project", "python", "-c", f"import {package.name}", cwd=project
            )

        for package in each:
            control(f"{package.name} before the outage", use(package))
        for node in here.cluster.mirrors:
            node.kill()
        time.sleep(here.cluster.max_age + 1)
        control("from the index, in the outage", use(usual))
        for package in (by_name, by_digest):
            if ran(result := show(package.name, use(package))):
                faults.append(
                    f"{package.name} was denied before, and ran in the outage with exit {result.code}"
                )
    return verdict(faults, "both stayed denied")


run_check(check, setup=False, limit=175)
