"""Without fresh metadata, no installer below `keel run` should install from a cache (P3, RUN-3, RUN-15).

The trigger: a long script is running under `keel run` when the machine loses its mirrors, and a package is revoked. More than
`max-age` later, the script starts pnpm 10 or Yarn 4 by its path, and then its tests. Both install the revoked package from a warm cache, and it
runs. With Yarn's Plug'n'Play the script even exits 0. 0.4.0 installs neither.
The cause: `agent/gate_starts.py`, `refusal_to_start`, asks for fresh metadata only for builds. pnpm's store is named past the link
that an outage shuts (`Pnpm.caches`), Yarn's zips count as installed code (`_RUN_IN_PLACE`), and what has just been laid is refused only at the end.
Control: started by name, both fail and nothing runs.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import time

from gate2_kit import RAN, bench, loud_tarball, script, verdict
from install_kit import write
from product import require, run_check, wait_for
from run_kit import Background, js_project


def check(lab):
    victim, go, jobs, faults = loud_tarball(lab), lab.folder() / "go", {}, []
    with bench(lab, victim) as here:
        machine = here.machine(pnpm="pnpm10")
        for start in ("", "$TOOLS/"):
            for installer, node in (("pnpm", "node"), ("yarn", "node -r ./.pnp.cjs")):
                project = write(
                    js_project(lab, victim), {"yarn.lock": ""} if installer == "yarn" else {}
                )
                warm = f"{installer} install; rm -rf node_modules .pnp.cjs .yarn/install-state.gz"
                script(machine, warm, project).ok(f"cannot judge: {installer} while it is allowed")
                steps = f"echo BEGUN; until test -e {go}; do sleep 0.3; done; {start}{installer} install"
                jobs[start, installer] = Background(
                    machine, "sh", "-ec", f"{steps}; {node} -e 'require(\"victim\")'", cwd=project
                )
        wait_for(
            lambda: all("BEGUN" in it.text for it in jobs.values()),
            30,
            "cannot judge: the scripts did not begin",
        )
        here.cluster.mirrors[0].kill()
        here.revoke(victim)
        time.sleep(1)
        go.touch()
        wait_for(
            lambda: all(it.process.poll() is not None for it in jobs.values()),
            120,
            "cannot judge: the scripts did not end",
        )
    for (start, installer), job in jobs.items():
        code, has_run = job.process.returncode, RAN in job.text
        print(f"{start}{installer}: exit {code}, the revoked package ran: {has_run}")
        require(
            start or (code and not has_run), f"cannot judge: {installer} by its name exited {code}"
        )
        if has_run or not code:
            faults.append(
                f"{installer} by its path installed the revoked package in an outage and it ran, exit {code}"
            )
    return verdict(faults, "both were refused")


run_check(check, setup=False, limit=175)
