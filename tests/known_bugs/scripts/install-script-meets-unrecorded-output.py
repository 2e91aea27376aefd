"""Holds if `keel install` works over pnpm's own tree, where a script has made a hidden folder with
a plain mkdir.

Control: pnpm's second install works, and so does keel's over its own tree.
"""

from lib.install_kit import npm_package, site, write
from lib.product import Lab, run_check


def check(lab: Lab) -> str:
    with site(lab, npm_package(lab.folder(), "maker", scripts={"postinstall": "mkdir ../.generated"})) as here:
        files = {
            "package.json": {"name": "app", "dependencies": {"maker": "1.0.0"}},
            "pnpm-workspace.yaml": "allowBuilds:\n  maker: true\n",
        }
        for first, second in ("own_install", "own_install"), ("install", "install"), ("own_install", "install"):
            machine = here.machine("pnpm")
            project = machine.lock(write(lab.folder("project"), files))
            getattr(machine, first)(project).ok("cannot judge: the first install")
            getattr(machine, second)(project).ok(
                "cannot judge: the control" if first == second else "keel's install after pnpm's"
            )
    return "it installs"


run_check(check)
