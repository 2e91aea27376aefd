"""P1: Below `keel run`, a script that clears Yarn 4's proxy (`YARN_HTTP_PROXY=`) and starts it by its path installs a package that
the catalog lacks, exit 0.

The cause: Yarn is no `NeedsProxy`, so `_require_proxy` does not look at its network, and the zip that it makes in the project's
cache is not vetted for being listed.
Control: with keel's proxy left as it is, the install fails.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, loud_tarball, ran, script, show, verdict
from install_kit import add
from product import StaticRegistry, require, run_check
from run_kit import js_project


def check(lab):
    unlisted, other, faults = loud_tarball(lab, "unlisted"), StaticRegistry(lab), []
    add(other, unlisted)
    line = f"export YARN_NPM_REGISTRY_SERVER={other.npm}; $TOOLS/yarn install"
    with bench(lab) as here:
        require(
            show("control", script(here.machine(), line, js_project(lab, unlisted))).code,
            "cannot judge: the control",
        )
        for more in ("", "; $TOOLS/yarn node -e 'require(\"unlisted\")'"):
            text = f"export YARN_HTTP_PROXY= YARN_HTTPS_PROXY=; {line}{more}"
            result = show("no proxy", script(here.machine(), text, js_project(lab, unlisted)))
            if ran(result) or not result.code:
                faults.append(f"it {'ran' if ran(result) else 'was installed'}, exit {result.code}")
    return verdict(faults, "nothing unlisted was installed")


run_check(check, setup=False, limit=175)
