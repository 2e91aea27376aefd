"""Holds if the native pnpm is refused a revoked local tarball on its command line, also in a
workspace.

With `--filter`, pnpm takes the path from the member's folder. Today keel looks from the current
folder, finds no file and lets it start, so it installs the revoked package with exit 0. So it
does after an option whose value keel takes for the command. The matrix says "refused" for "A
local tarball on the command line".
Control: from the member's folder, and without that option, it is refused.
"""

import shutil
import time

from lib.install_kit import npm_package, write
from lib.product import REVOKED, Lab, require, run_check
from lib.reportkit import Plain, said, site

TARBALL = "vendor/bad-1.0.0.tgz"


def manifest(name: str, **fields: object) -> dict:
    return {"name": name, "version": "1.0.0", **fields}


# Each has the project's files and the command.
FILES = {"pnpm-workspace.yaml": "packages: [web]\n", "package.json": manifest("app"), "web/package.json": manifest("web")}
CONTROLS = {"in the member": (FILES, f"pnpm --dir web add ../{TARBALL}")}
CASES = {
    "--filter": (FILES, f"pnpm --filter web add ../{TARBALL}"),
    "another option first": (FILES, f"pnpm --workspace-concurrency 1 --dir web add ../{TARBALL}"),
}


def check(lab: Lab) -> str:
    plain, bad = Plain(lab), npm_package(lab.folder(), "bad")
    plain.add_npm(bad.name, bad.version, data=bad.data)
    with site(lab, plain=plain, max_age=10) as here:
        machine, tools = here.machine, here.paths["pnpm"]
        (tools / "bun").symlink_to(next((lab.checkout / ".venv/js/node_modules/@oven").glob("*/bin/bun")))
        machine.env |= {"PATH": f"{tools}:{machine.env['PATH']}", "DO_NOT_TRACK": "1", "pnpm_config_registry": plain.npm}
        for folder in (machine.home, machine.home / ".config"):
            (folder / ".bunfig.toml").write_text(f'[install]\nregistry = "{plain.npm}"\n')

        def install(files: dict, command: str):
            shutil.copytree(bad.path.parent, (project := write(lab.folder("project"), files)) / "vendor")
            result = machine.run(*command.split(), cwd=project)
            return result, result.code == 0 and any(project.glob("**/node_modules/bad/index.js"))

        for name, case in (CONTROLS | CASES).items():
            require(install(*case)[1], f"cannot judge: {name} does not work while the tarball is allowed")
        here.cluster.revoke(bad)
        time.sleep(here.cluster.max_age)
        for name, case in CONTROLS.items():
            install(*case)[0].expect(REVOKED, f"cannot judge: the control {name}")
        passed = []
        for name, case in CASES.items():
            result, has_it = install(*case)
            print(f"{name}: {said(result, 90)}")
            passed += [name] * has_it
    figure = f"{len(passed)} of {len(CASES)} ways install the revoked tarball into a fresh checkout: {passed}"
    require(not passed, figure)
    return figure


run_check(check)
