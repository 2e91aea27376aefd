"""Holds if a second `keel install --ignore-scripts` keeps what `pnpm rebuild` has built.

Control: pnpm's own second install with that option keeps it.
"""

from lib.install_kit import npm_package, site, write
from lib.product import Lab, require, run_check


def check(lab: Lab) -> str:
    scripts = {"postinstall": "echo 'exports.VERSION = 7' > built.js"}
    with site(
        lab, npm_package(lab.folder(), "native", files={"index.js": "module.exports = require('./built');"}, scripts=scripts)
    ) as here:

        def after(command: str) -> str:
            machine = here.machine("pnpm")
            files = {
                "package.json": {"name": "app", "dependencies": {"native": "1.0.0"}},
                "pnpm-workspace.yaml": "allowBuilds:\n  native: true\n",
            }
            project = machine.lock(write(lab.folder("project"), files))
            getattr(machine, command)(project, "--ignore-scripts").ok("cannot judge: the first install")
            (machine.client.run if command == "install" else machine.plain)("pnpm", "rebuild", "native", cwd=project).ok(
                "cannot judge: rebuilding"
            )
            require(machine.node(project, "require('native').VERSION") == "7", "cannot judge: it never loads")
            getattr(machine, command)(project, "--ignore-scripts").ok("the second install")
            return machine.node(project, "require('native').VERSION")

        require(after("own_install") == "7", "cannot judge: pnpm undoes it too")
        found = after("install")
    require(found == "7", f"keel's second run exits 0, and loading the package then gives {found}")
    return "the build stays"


run_check(check)
