"""After `keel install`, pnpm itself can go on with the tree (INS-2).

The trigger: the project has `sharedWorkspaceLockfile: false`, `modulesDir`, a global virtual store, or a variable in `storeDir`.
A plain `pnpm add` then fails with ERR_PNPM_UNEXPECTED_STORE or ERR_PNPM_UNEXPECTED_VIRTUAL_STORE.
Only the global virtual store is still open. The cause: `keel run` turns it off (toolchains/npm/installers/pnpm.py).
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
    "packages: [a]\nsharedWorkspaceLockfile: false": "a",
    "modulesDir: mods": ".",
    "enableGlobalVirtualStore: true": ".",
    "nodeLinker: hoisted\nstoreDir: ${HOME}/store": ".",
}
MEMBER = {"a/package.json": {"name": "a", "dependencies": {"lib": "1.0.0"}}}


def check(lab):
    lib, more = (npm_package(lab.folder(), it) for it in ("lib", "more"))
    with bench(lab, lib, more) as here:
        machine = here.machine()

        def added(case, install, *words):
            files = MEMBER | {"pnpm-workspace.yaml": f"{case}\n"}
            folder = write(js_project(lab, lib), files) / CASES[case]
            machine.plain("pnpm", "install", "--lockfile-only", cwd=folder).ok(
                "cannot judge: locking"
            )
            install(*words, cwd=folder).ok("cannot judge: the install")
            return machine.plain("pnpm", "add", "more", cwd=folder)

        for case in CASES:
            added(case, machine.plain, "pnpm", "install").ok("cannot judge: the control")
        failed = [it for it in CASES if show(repr(it), added(it, machine.keel, "install")).code]
    return verdict([f"pnpm add fails for {it!r}" for it in failed], "pnpm goes on")


run_check(check, setup=False, limit=280)
