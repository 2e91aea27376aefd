"""Holds if a project's script can run `keel install` with only the variables that keel's user has
set, as under tox.

Control: the same script with all of its variables.
"""

from lib.install_kit import any_wheel, npm_package, site, write
from lib.product import Lab, require, run_check


def check(lab: Lab) -> str:
    with site(lab, npm_package(lab.folder(), "needed"), tool := any_wheel(lab.folder(), "tool")) as here:
        machine, manifest = here.machine("npm"), {"name": "app", "dependencies": {"needed": "1.0.0"}}
        own = " ".join(f'{name}="${name}"' for name in machine.client.env if name.isidentifier())

        def install(before: str):
            project = machine.lock(write(lab.folder("project"), {"package.json": manifest}))
            scripts = {"postinstall": f"{before} {lab.keel} install --timeout 10 -r requirements.txt"}
            pins = f"tool==1.0 --hash=sha256:{tool.sha256}\n"
            return machine.install(write(project, {"package.json": manifest | {"scripts": scripts}, "requirements.txt": pins}))

        install("").ok("cannot judge: with all variables")
        result = install(f"env -i {own}")
    said = [it for it in result.text.splitlines() if it.startswith(("keel", "error"))]
    require(result.code == 0, f"it exits {result.code}: {said}")
    return "it installs"


run_check(check)
