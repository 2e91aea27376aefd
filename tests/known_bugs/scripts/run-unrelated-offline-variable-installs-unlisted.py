"""P1: With an unrelated `HF_HUB_OFFLINE=1` or `SQLX_OFFLINE=true`, a script whose NO_PROXY covers its registry installs a package
that the catalog lacks by npm's path, exit 0. With uv the package runs, and exit 3 comes only afterwards.

The cause: `gate_starts._require_proxy` skips its checks if `cache_misses.is_offline`, which accepts any variable that ends in
_OFFLINE, for every installer. So the fix of run-exempted-source-installs-unlisted is switched off.
Control: without the variable, npm is refused with exit 3.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, control, loud_tarball, script, show, verdict
from install_kit import add
from product import StaticRegistry, run_check
from run_kit import js_project


def check(lab):
    unlisted, other, faults = loud_tarball(lab, "unlisted"), StaticRegistry(lab), []
    add(other, unlisted)
    line = (
        f"export no_proxy=127.0.0.1 NO_PROXY=127.0.0.1; $TOOLS/npm install --registry {other.npm}"
    )
    with bench(lab) as here:
        machine = here.machine()
        control("no such variable", script(machine, line, js_project(lab, unlisted)))
        for name, value in (("HF_HUB_OFFLINE", "1"), ("SQLX_OFFLINE", "true")):
            show(
                name,
                result := script(
                    here.machine(), line, project := js_project(lab, unlisted), env={name: value}
                ),
            )
            if unlisted.installed_in(project):
                faults.append(f"with {name}={value} it was installed, exit {result.code}")
    return verdict(faults, "nothing unlisted was installed")


run_check(check, setup=False, limit=175)
