"""`keel install` should do as pnpm does, whatever fields package.json has (INS-2, INS-11).

pnpm 10 reads only a few settings from the field `pnpm`. keel follows any that it knows by name, so with hoistPattern, shamefullyHoist or
ignoreScripts there it exits 0 with another tree: a package can no longer import what pnpm hoists, or the project's script has not run.
Cause: PnpmProject.__init__ (machine/npm/layout/pnpm_project.py) merges the whole field into the settings.
Control: without the field both trees agree.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import npm_package, site, write
from product import require, run_check

PATHS = "node_modules/leaf", "node_modules/.pnpm/node_modules/leaf", "ran"


def check(lab):
    with site(
        lab,
        npm_package(lab.folder(), "leaf"),
        npm_package(lab.folder(), "lib", dependencies={"leaf": "1"}),
    ) as here:
        machine = here.machine("pnpm10")

        def differences(**fields):
            trees = []
            for install in (machine.own_install, machine.install):
                project = machine.lock(
                    write(
                        lab.folder("project"),
                        {"package.json": {"name": "app", "dependencies": {"lib": "1"}, **fields}},
                    )
                )
                install(project).ok("cannot judge: an install")
                trees.append({it for it in PATHS if (project / it).exists()})
            return sorted(trees[0] ^ trees[1])

        scripts = {"postinstall": "touch ran"}
        require(not differences(scripts=scripts), "cannot judge: the control's trees differ")
        found = {
            "hoistPattern": differences(pnpm={"hoistPattern": ["*eslint*"]}),
            "shamefullyHoist": differences(pnpm={"shamefullyHoist": True}),
            "ignoreScripts": differences(pnpm={"ignoreScripts": True}, scripts=scripts),
        }
    faults = [
        f"with pnpm.{name} in {' and '.join(paths)}" for name, paths in found.items() if paths
    ]
    require(not faults, f"keel's tree differs from pnpm's {'; '.join(faults)}")
    return "the trees agree"


run_check(check)
