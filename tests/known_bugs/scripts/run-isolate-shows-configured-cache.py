"""Holds if `--isolate` hides the user's npm cache, also where `npm config set cache` has moved it
(RUN-7, P3).

docs/installers.md: "your own caches are hidden, so a script that clears its environment gains
nothing". Today only the usual folders and those that variables name are hidden. With `cache=` in
~/.npmrc, as build agents with a large disk have it, `env -i npm ci` takes the revoked package
from there and exits 0. Control: from ~/.npm, it does not.
"""

import shutil
import time

from lib.product import Lab, require, run_check
from lib.reportkit import Plain, has, said, site


def check(lab: Lab) -> str:
    plain = Plain(lab)
    plain.add_npm("bad", "1.0.0")
    with site(lab, plain=plain, max_age=10) as here:
        usual, moved = here.new_machine(), here.new_machine()
        here.run("npm", "config", "set", "cache", lab.folder("disk"), keel=False, on=moved).ok("cannot judge: npm config")
        projects = {}
        for machine in (usual, moved):
            result, projects[machine] = here.js("npm", {"bad": "1.0.0"}, keel=False, on=machine)
            result.ok("cannot judge: an install before keel was used")
            shutil.rmtree(projects[machine] / "node_modules")
            machine.keel("run", "--isolate", "--", "true").ok("cannot judge: --isolate")
        here.cluster.revoke("pkg:npm/bad@1.0.0")
        time.sleep(here.cluster.max_age)
        for machine, project in projects.items():
            cleared = ["env", "-i", f"HOME={machine.home}", f"PATH={here.paths['npm']}:/usr/bin:/bin"]
            print(said(machine.keel("run", "--isolate", "--", *cleared, "npm", "ci", "--fetch-retries=0", cwd=project), 120))
    require(not has(projects[usual], "bad"), "cannot judge: it is installed from ~/.npm too")
    require(not has(projects[moved], "bad"), "the isolated command installs the revoked package from the user's cache")
    return "the revoked package is not installed"


run_check(check)
