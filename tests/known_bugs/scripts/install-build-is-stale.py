"""Holds if packages with install scripts are as the installer would leave them, after what they
depend on has changed.

Cases, each compared with the real installer after the same steps:
- approved: the project first denies a package's script, and then allows it (npm's allowScripts,
  pnpm's allowBuilds).
- patched: the project's postinstall patches such a package, as patch-package does, and a branch
  drops the patch. Today the receipt's fingerprint holds only the archive, so the old folder is
  "checked in place" and keel exits 0.
"""

from lib.install_kit import npm_package, site, verdict, write
from lib.product import Lab, require, run_check

FILES = {
    "index.js": "exports.state = require('fs').existsSync(__dirname + '/built') ? 'built' : 'unbuilt';\n",
    "build.js": "require('fs').writeFileSync('built', '');\n",
}
PATCH = "require('fs').appendFileSync('node_modules/addon/index.js', 'exports.state = \"patched\";');\n"


def files(allowed: bool, patched: bool = False) -> dict:
    manifest = {"name": "app", "dependencies": {"addon": "1.0.0"}, "allowScripts": {"addon": allowed}}
    return {
        "package.json": manifest | {"scripts": {"postinstall": "node patch.js"}} if patched else manifest,
        "pnpm-workspace.yaml": f"allowBuilds:\n  addon: {str(allowed).lower()}\n",
        "patch.js": PATCH,
    }


CASES = [
    ("approved", "npm", files(False), files(True)),
    ("approved", "pnpm", files(False), files(True)),
    ("patched", "npm", files(True, patched=True), files(True)),
]


def check(lab: Lab) -> str:
    addon, faults = npm_package(lab.folder(), "addon", files=FILES, scripts={"install": "node build.js"}), []
    with site(lab, addon) as here:
        for name, installer, *steps in CASES:

            def states(command: str) -> list[str]:
                machine, project, found = here.machine(installer), lab.folder("project"), []
                for step in steps:
                    machine.lock(write(project, step))
                    print(getattr(machine, command)(project).ok("cannot judge: an install").text.strip())
                    found.append(machine.node(project, "require('addon').state"))
                machine.client.stop_agent()
                return found

            wanted, got = states("own_install"), states("install")
            require(wanted[1] == "built" != wanted[0] == got[0], f"cannot judge: {name}, {installer}: {wanted}, {got}")
            if got != wanted:
                faults.append(f"{name} with {installer} is {got[1]}")
    return verdict(faults, len(CASES), "trees differ from the installer's, with exit 0")


run_check(check)
