"""Outside of the packages, `keel install` should delete nothing that pnpm keeps (INS-9).

The user has a wrapper of their own in node_modules/.bin, which starts with the usual `basedir=$(dirname "$0")`, and a link of their own
from node_modules to a package in .pnpm. pnpm keeps both. keel deletes both without a word, and exits 0.
Cause: ExistingTree._is_installed and _is_shim (machine/npm/layout/existing.py) take any file in a .bin with "basedir=" in it, and any link
with ".pnpm/" in it, for an installer's.
Control: pnpm keeps them, and keel keeps a wrapper whose variable has another name.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import npm_package, site, write
from product import require, run_check


def check(lab):
    with site(lab, npm_package(lab.folder(), "plain")) as here:
        machine = here.machine("pnpm")

        def lost(install, variable, with_link):
            project = machine.lock(
                write(
                    lab.folder("project"),
                    {"package.json": {"name": "app", "dependencies": {"plain": "1"}}},
                )
            )
            install(project).ok("cannot judge: the first install")
            modules = write(
                project / "node_modules",
                {
                    ".bin/deploy": f'#!/bin/sh\n{variable}=$(dirname "$0")\nexec "${variable}/../../deploy.sh"\n'
                },
            )
            if with_link:
                (modules / "alias").symlink_to(".pnpm/plain@1.0.0/node_modules/plain")
            install(project).ok("cannot judge: the second install")
            return [
                it for it in (".bin/deploy", *["alias"] * with_link) if not (modules / it).exists()
            ]

        controls = lost(machine.own_install, "basedir", True), lost(machine.install, "here", False)
        require(not any(controls), f"cannot judge: the controls lost {controls}")
        faults = lost(machine.install, "basedir", True)
    require(
        not faults,
        f"keel install deleted the user's {' and '.join(faults)} in node_modules, which pnpm keeps",
    )
    return "the user's files stay"


run_check(check)
