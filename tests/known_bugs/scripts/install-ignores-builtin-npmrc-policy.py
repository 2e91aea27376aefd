"""`keel install` should make the tree that `npm ci` makes, also if a setting is in npm's own built-in npmrc (INS-2, INS-11, INS-13).

That file is where a distributor, or a company's build of npm, puts its defaults. keel skips the install scripts that its
`allow-scripts` allows, and installs the development dependencies that its `omit` leaves out. Both exit 0.
Cause: JsProject.npm_settings (machine/npm/layout/project.py) reads the project's, the user's and the global file, and not the built-in one.
Control: the same lines in the project's .npmrc.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import npm_package, site, write
from product import require, run_check


def check(lab):
    addon = npm_package(lab.folder(), "addon", scripts={"install": "touch built"})
    with site(lab, addon, npm_package(lab.folder(), "linter")) as here:
        machine = here.machine("npm")
        npm = shutil.copytree(
            lab.checkout / ".venv/js/node_modules/npm", lab.folder() / "npm", symlinks=True
        )
        (machine.tools / "npm").unlink()
        (machine.tools / "npm").symlink_to(npm / "bin/npm-cli.js")
        manifest = {
            "name": "app",
            "dependencies": {"addon": "1"},
            "devDependencies": {"linter": "1"},
        }

        def tree(install, line, built_in):
            write(npm, {"npmrc": line * built_in})
            project = machine.lock(
                write(
                    lab.folder("project"),
                    {"package.json": manifest, ".npmrc": line * (not built_in)},
                )
            )
            install(project).ok("cannot judge: an install")
            return [
                it for it in ("addon/built", "linter") if (project / "node_modules" / it).exists()
            ]

        faults = []
        for line, wanted in (("allow-scripts=addon", ["addon/built", "linter"]), ("omit=dev", [])):
            controls = tree(machine.own_install, line, True), tree(machine.install, line, False)
            require(
                controls == (wanted, wanted),
                f"cannot judge: with {line} the controls gave {controls}",
            )
            if (found := tree(machine.install, line, True)) != wanted:
                faults.append(f"with {line}, npm ci makes {wanted} and keel {found}")
    require(not faults, "; ".join(faults))
    return "the built-in settings count"


run_check(check)
