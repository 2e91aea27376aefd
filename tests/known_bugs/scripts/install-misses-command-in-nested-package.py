"""`keel install` should link the commands that `npm ci` links (INS-2).

A wrapper's `bin` names a file of the dependency that is nested in it. npm links that command. keel leaves it out, and exits 0.
Cause: NpmLayout.lay (machine/npm/layout/npm_tree.py) keeps only the commands whose files are in the package's own tarball.
Control: the wrapper's other command, with a file of its own.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import npm_package, site, write
from product import require, run_check


def check(lab):
    script, commands = (
        {"cli.js": "#!/usr/bin/env node\n"},
        {"own": "cli.js", "inner": "node_modules/compiler/cli.js"},
    )
    wrapper = npm_package(
        lab.folder(), "wrapper", files=script, dependencies={"compiler": "1"}, bin=commands
    )
    with site(
        lab,
        wrapper,
        *(npm_package(lab.folder(), "compiler", it, script) for it in ("1.0.0", "2.0.0")),
    ) as here:
        machine, manifest = (
            here.machine("npm"),
            {"name": "app", "dependencies": {"wrapper": "1", "compiler": "2"}},
        )

        def linked(install):
            install(
                project := machine.lock(write(lab.folder("project"), {"package.json": manifest}))
            ).ok("an install")
            return [it for it in commands if (project / "node_modules/.bin" / it).exists()]

        own, keels = linked(machine.own_install), linked(machine.install)
    require(
        own == [*commands] and "own" in keels, f"cannot judge: the controls gave {own} and {keels}"
    )
    require(keels == own, f"npm ci links the commands {own}, and keel only {keels}")
    return "both commands are linked"


run_check(check)
