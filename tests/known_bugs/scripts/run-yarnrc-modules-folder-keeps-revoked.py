"""P3, RUN-14: With `--modules-folder lib` in .yarnrc, `keel run -- yarn install` (Yarn 1) exits 0 without a word with a revoked
package in place.

The cause: `_MODULES_KEYS` in npm/installers/common.py has capturing groups, and `settings_files.stated` joins all groups, so the
folder is read as `--folderlib`. The same holds for `modules-dir` in .npmrc, and Bun's `cache_keys` has such a group too.
Control: with the option on the command line, it exits 3.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, control, loud_tarball, show, verdict
from install_kit import write
from product import run_check
from run_kit import js_project


def check(lab):
    victim, faults = loud_tarball(lab), []
    with bench(lab, victim) as here:
        machine, option = here.machine(yarn="yarn1"), ("--modules-folder", "lib")
        by_option, by_file = (
            js_project(lab, victim),
            write(js_project(lab, victim), {".yarnrc": "--modules-folder lib\n"}),
        )
        machine.run("yarn", "install", *option, cwd=by_option).ok("cannot judge: the install")
        machine.run("yarn", "install", cwd=by_file).ok("cannot judge: the install")
        here.revoke(victim)
        control("the option", machine.run("yarn", "install", *option, cwd=by_option))
        if (
            not show(".yarnrc", machine.run("yarn", "install", cwd=by_file)).code
            and (by_file / "lib/victim/index.js").exists()
        ):
            faults.append("it exited 0 with the revoked package in place")
    return verdict(faults, "it was refused")


run_check(check, setup=False, limit=175)
