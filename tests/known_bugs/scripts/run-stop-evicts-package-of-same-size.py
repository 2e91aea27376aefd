"""After a stop of one package, the others should stay cached (P5, RUN-17).

The trigger: a valid, cached tarball has as many bytes as a revoked one. `npm ci --offline` of the valid one then exits 1, and keel
names the revoked package, which this project never had.
The cause: `machine/eviction.py`, `archives_among`, goes by size alone.
Control: a tarball of another size stays.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, show
from install_kit import npm_package
from product import require, run_check
from run_kit import js_project


def check(lab):
    made = [npm_package(lab.folder(), f"lib{it}") for it in range(50, 150)]
    bad, same = next((a, b) for a in made for b in made if a != b and len(a.data) == len(b.data))
    other = npm_package(lab.folder(), "other", files={"more.js": "// a larger package"})
    with bench(lab, bad, same, other) as here:
        machine, projects = here.machine(), [js_project(lab, it) for it in (bad, same, other)]
        for project in projects:
            machine.run("npm", "install", cwd=project).ok("cannot judge: the first install")
        here.revoke(bad)
        machine.run("npm", "ci", "--offline", cwd=projects[2]).ok("cannot judge: the control")
        result = show("the same size", machine.run("npm", "ci", "--offline", cwd=projects[1]))
    require(not result.code, f"`npm ci --offline` of a valid package exits {result.code}")
    return "it stays cached"


run_check(check, setup=False, limit=175)
