"""`keel install` should install the locked versions or fail. It should leave the lockfile as it is, and obey `--ignore-scripts`.

The yarn.lock is Yarn 4's, package.json has no `packageManager`, and the `yarn` on the PATH is Yarn 1. That ignores
`--immutable` and `--mode=skip-build`, takes the newest versions, runs their scripts, and overwrites the lockfile. keel exits 0.
Cause: NpmSupport.own_install (machine/npm/__init__.py) chooses the options by the lockfile alone, and never asks which Yarn gets them.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from product import require, run_check
from reportkit import has, site


def check(lab):
    with site(lab, max_age=60) as here:
        mark = lab.folder() / "ran"
        scripts = {"postinstall": f"touch {mark}"}
        here.plain.add_npm("tiles", "1.0.0", scripts=scripts)
        made, project = here.js("yarn4", {"tiles": "^1.0.0"}, keel=False)
        made.ok("cannot judge: Yarn 4 made no lockfile")
        locked = (project / "yarn.lock").read_bytes()
        here.plain.add_npm("tiles", "1.1.0", scripts=scripts)
        here.run("true").ok("cannot judge: no agent")

        def install(yarn):
            shutil.rmtree(project / "node_modules")
            mark.unlink(missing_ok=True)
            path = f"{here.paths[yarn]}:{here.machine.env['PATH']}"
            result = here.machine.keel(
                "install", "--ignore-scripts", cwd=project, env={"PATH": path}
            )
            found = has(project, "tiles")
            wrong = {
                f"installed {found} where 1.0.0 is locked": found != "tiles@1.0.0"
                and (found or result.code == 0),
                "ran its script under --ignore-scripts": mark.exists(),
                "overwrote yarn.lock": (project / "yarn.lock").read_bytes() != locked,
            }
            return result, ", ".join(filter(wrong.get, wrong))

        result, wrong = install("yarn4")
        result.ok("cannot judge: with Yarn 4")
        require(not wrong, f"cannot judge: with Yarn 4, it {wrong}")
        result, wrong = install("yarn1")
    print(result.text)
    require(not wrong, f"with Yarn 1 on the PATH, keel install exited {result.code}, {wrong}")
    return f"exit {result.code}, and nothing but what is locked"


run_check(check)
