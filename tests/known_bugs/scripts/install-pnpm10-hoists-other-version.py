"""`keel install` should hoist the versions that pnpm hoists, since packages that import what they do not declare get those (INS-2).

The tree has watcher 2 and watcher 1. The older has an optional dependency for macOS, as chokidar 3 has fsevents, and a package with an
install script needs it. pnpm 10 hoists watcher 2. After `keel install`, exit 0, the same import gives watcher 1.
Cause: PnpmLayout._hoists_another (machine/npm/layout/pnpm_tree.py) predicts what pnpm will hoist again from the packages that keel leaves
out. It does not reckon with a laid package that has a skipped optional dependency, which pnpm then hoists too.
Control: the same without the optional dependency.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import add, npm_package, site, write
from product import require, run_check


def check(lab):
    with site(lab, npm_package(lab.folder(), "mac-only", os=["darwin"])) as here:
        machine = here.machine("pnpm10")

        def versions(case, **optional):
            watcher, plugin, tool = (f"{it}-{case}" for it in ("watcher", "plugin", "tool"))
            for package in (
                npm_package(lab.folder(), watcher, "1.0.0", **optional),
                npm_package(lab.folder(), watcher, "2.0.0"),
                npm_package(lab.folder(), f"framework-{case}", dependencies={watcher: "2"}),
                npm_package(
                    lab.folder(),
                    plugin,
                    files={"index.js": f"module.exports = require('{watcher}');"},
                ),
                npm_package(
                    lab.folder(), tool, dependencies={watcher: "1"}, scripts={"install": "true"}
                ),
            ):
                add(here.registry, package)
            manifest, found = (
                {
                    "name": "app",
                    "dependencies": dict.fromkeys((f"framework-{case}", plugin, tool), "1"),
                },
                [],
            )
            for install in (machine.own_install, machine.install):
                install(
                    project := machine.lock(
                        write(lab.folder("project"), {"package.json": manifest})
                    )
                ).ok("an install")
                found.append(machine.node(project, f"require('{plugin}').VERSION"))
            return found

        control, (own, keels) = (
            versions("control"),
            versions("real", optionalDependencies={"mac-only": "1"}),
        )
    require(
        control == [own, own] == ["2.0.0"] * 2,
        f"cannot judge: the controls gave {control} and {own}",
    )
    require(keels == own, f"a package imports version {own} in pnpm's tree, and {keels} in keel's")
    return "both hoist the same version"


run_check(check)
