"""Holds if each command in node_modules/.bin prints after `keel install` what it does after the
real installer.

- contested (npm): two packages bring one command, and the loser has an install script. Today npm
  links that one last, in the hand-over, so the name goes to the wrong package.
- folder (npm): a workspace member's commands are given by directories.bin. Today they are not
  linked.
- quoted (pnpm 10): the shebang is `#!/usr/bin/env -S node --title="a b"`. Today the shim splits
  it at the space.
Control: each command prints what is expected after the real installer.
"""

from lib.install_kit import npm_package, site, verdict, write
from lib.product import Lab, require, run_check

SAYS = "#!/bin/sh\necho {}\n".format
CASES = {
    "contested": ("npm", {"package.json": {"name": "app", "dependencies": {"first": "1", "second": "1"}}}, "first"),
    "folder": ("npm", {
        "package.json": {"name": "app", "workspaces": ["member"]},
        "member/package.json": {"name": "member", "directories": {"bin": "bin"}},
        "member/bin/tool": SAYS("member"),
    }, "member"),
    "quoted": ("pnpm10", {"package.json": {"name": "app", "dependencies": {"titled": "1"}}}, "a b"),
}  # fmt: skip


def check(lab: Lab) -> str:
    folder, command, faults = lab.folder(), {"tool": "cli.js"}, []
    titled = '#!/usr/bin/env -S node --title="a b"\nconsole.log(process.title);\n'
    packages = [
        npm_package(folder, "first", files={"cli.js": SAYS("first")}, bin=command),
        npm_package(folder, "second", files={"cli.js": SAYS("second")}, bin=command, scripts={"install": "true"}),
        npm_package(folder, "titled", files={"cli.js": titled}, bin=command),
    ]
    with site(lab, *packages) as here:
        for name, (installer, files, wanted) in CASES.items():
            machine = here.machine(installer)

            def after(install) -> str:
                install(project := machine.lock(write(lab.folder("project"), files))).ok("an install")
                result = machine.plain("sh", "-c", "node_modules/.bin/tool", cwd=project)
                return f"exit {result.code}" if result.code else result.out.strip()

            require(after(machine.own_install) == wanted, f"cannot judge: the installer differs for {name}")
            if (said := after(machine.install)) != wanted:
                faults.append(f"{name} gives {said!r}")
    return verdict(faults, len(CASES), "commands differ from the installer's")


run_check(check)
