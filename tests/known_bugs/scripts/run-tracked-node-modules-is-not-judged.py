"""A revoked package should be denied also in a `node_modules` that is committed (GATE-1, STOP-6).

The trigger: a repository commits a registry's package in a `node_modules` with no `package.json` beside it, as is usual for
static assets and some CI actions. After the revocation it runs below the gate, exit 0.
The cause: `machine/npm/unpacked.py`, `_is_committed_source`, takes whatever git tracks there for the repository's own source.
Control: the same folder is denied while git does not track it.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, control, loud_tarball, ran, show
from product import require, run_check


def check(lab):
    victim = loud_tarball(lab)
    with bench(lab, victim) as here:
        machine = here.machine()
        here.revoke(victim)

        def use(then):
            steps = f"git init -q; mkdir -p web/node_modules; tar xf {victim.path}; mv package web/node_modules/victim; {then}"
            machine.plain("sh", "-ec", steps, cwd=(top := lab.folder())).ok("cannot judge: git")
            return machine.run("node", "-e", "require('victim')", cwd=top / "web")

        control("not tracked", use("true"))
        result = show("tracked", use("git add ."))
    require(not ran(result), f"the committed copy of a revoked package ran, exit {result.code}")
    return f"exit {result.code}"


run_check(check, setup=False, limit=175)
