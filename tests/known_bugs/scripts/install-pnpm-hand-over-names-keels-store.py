"""After `keel install`, pnpm itself can go on with the tree (INS-2).

The trigger: the project has `nodeLinker: hoisted` or a .pnpmfile.cjs, or the install starts in a workspace's member, so it goes to pnpm.
A plain `pnpm add` then fails with ERR_PNPM_UNEXPECTED_STORE.
The cause: only `PnpmLayout.hand_over` names the user's store afterwards, and these take `unsupported` in machine/npm/layout/__init__.py.
Control: the same project after pnpm's own install.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, show, verdict
from install_kit import npm_package, write
from product import run_check
from run_kit import js_project

CASES = {
    "hoisted": (".", {"pnpm-workspace.yaml": "nodeLinker: hoisted\n"}),
    "a pnpmfile": (".", {".pnpmfile.cjs": "module.exports = {hooks: {readPackage: it => it}}"}),
    "a member": ("a", {"pnpm-workspace.yaml": "packages: [a]\n", "a/package.json": {"name": "a"}}),
}


def check(lab):
    lib, more = (npm_package(lab.folder(), it) for it in ("lib", "more"))
    with bench(lab, lib, more) as here:
        machine = here.machine()

        def added(case, install, *words):
            below, files = CASES[case]
            folder = write(js_project(lab, lib), files) / below
            machine.plain("pnpm", "install", "--lockfile-only", cwd=folder).ok(
                "cannot judge: locking"
            )
            install(*words, cwd=folder).ok("cannot judge: the install")
            return machine.plain("pnpm", "add", "more", cwd=folder)

        for case in CASES:
            added(case, machine.plain, "pnpm", "install").ok("cannot judge: the control")
        failed = [it for it in CASES if show(it, added(it, machine.keel, "install")).code]
    return verdict([f"pnpm add fails for {it}" for it in failed], "pnpm goes on")


run_check(check, setup=False, limit=175)
