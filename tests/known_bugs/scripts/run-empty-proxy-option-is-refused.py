"""A valid install works under `keel run`, which replaces an installer's own proxy (P5).

The trigger: a script has `npm install --proxy $OURS --https-proxy $OURS --no-audit`, and that variable is empty on this machine.
It works without keel. Under `keel run` it exits 3, and is told to put `keel run --` in front, where it is already.
The cause: `_without_proxies` (machine/npm/installers/common.py) leaves in an option that comes before another, and the gate then refuses it.
Controls: the same line without keel, and under keel with a value.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, show, verdict
from install_kit import npm_package
from product import run_check
from run_kit import js_project

LINE = "npm install --proxy {0} --https-proxy {0} --no-audit"


def check(lab):
    with bench(lab, package := npm_package(lab.folder(), "lib")) as here:
        machine, empty = here.machine(), LINE.format("").split()
        machine.plain(*empty, cwd=js_project(lab, package), timeout=30).ok(
            "cannot judge: without keel"
        )
        machine.run(*LINE.format(here.registry.url).split(), cwd=js_project(lab, package)).ok(
            "cannot judge: with a value"
        )
        code = show("with no value", machine.run(*empty, cwd=js_project(lab, package))).code
    return verdict([f"a valid install exits {code}"] * bool(code), "it installs")


run_check(check, setup=False, limit=175)
