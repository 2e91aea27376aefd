"""In a `keel setup` shell, an installer should get no revoked package from a cache, whatever it is called (P3, RUN-8).

The trigger: a tool brings its own copy of Yarn 1's script under another name, and keeps its cache in the project. After the revocation,
offline, it installs the package from there, exit 0.
The cause: such a shell is not below the gate, and `run/trigger.py` hands a script over only by its name.
Control: the same file under the name `yarn.js` is refused.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, loud_tarball, show
from product import require, run_check
from run_kit import js_project


def check(lab):
    victim, top = loud_tarball(lab), lab.folder()
    script = next(lab.checkout.glob(".venv/js/node_modules/yarn*/lib/cli.js")).read_text()
    for name in ("yarn.js", "manager.js"):
        (top / name).write_text(script)
    with bench(lab, victim) as here:
        machine, project = here.machine(), js_project(lab, victim)

        def install(name, *options):
            shutil.rmtree(project / "node_modules", ignore_errors=True)
            call = f"node {top / name} install --cache-folder {top}/cache {' '.join(options)}"
            steps = f'eval "$({lab.keel} setup --env || echo false)"; {call}'
            result = show(name, machine.plain("sh", "-ec", steps, cwd=project))
            return result, victim.installed_in(project)

        require(install("manager.js")[1], "cannot judge: it installs nothing that is allowed")
        here.revoke(victim)
        result, is_there = install("manager.js", "--offline")
        require(
            install("yarn.js", "--offline")[0].code, "cannot judge: the control was not refused"
        )
    require(not is_there, f"the renamed Yarn installed it from its cache, exit {result.code}")
    return f"exit {result.code}"


run_check(check, setup=False, limit=175)
