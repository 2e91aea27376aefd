"""Holds if a second `keel install` gives a command back its `x` bit, as `npm ci` does.

A cache or an artifact that is stored as a zip restores node_modules without modes. Today keel
says "checked in place" and exits 0, and the command fails with "Permission denied" after every
later run too. spec/installers.md admits it.
Control: `npm ci` after the same step gives a command that runs.
"""

from lib.install_kit import npm_package, site, write
from lib.product import Lab, require, run_check


def check(lab: Lab) -> str:
    tool = npm_package(
        lab.folder(), "tool", files={"cli.js": "#!/usr/bin/env node\nconsole.log('ran')\n"}, bin={"tool": "cli.js"}
    )
    with site(lab, tool) as here:
        machine, ran = here.machine(), {}
        for name, install in {"npm ci": machine.own_install, "keel install": machine.install}.items():
            project = machine.lock(
                write(lab.folder("project"), {"package.json": {"name": "app", "dependencies": {"tool": "1.0.0"}}})
            )
            install(project).ok(f"cannot judge: {name}")
            (project / "node_modules/tool/cli.js").chmod(0o644)
            install(project).ok(f"{name}, the second time")
            ran[name] = machine.plain("sh", "-c", "node_modules/.bin/tool", cwd=project).text.strip()
    require(ran["npm ci"] == "ran", "cannot judge: npm does not repair it")
    figure = f"after keel's second run the command prints {ran['keel install']!r}"
    require(ran["keel install"] == "ran", figure)
    return figure


run_check(check, setup=False)
