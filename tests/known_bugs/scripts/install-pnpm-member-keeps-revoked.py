"""After `keel install` has exited 0, a workspace's member should not load a revoked package (P3, INS-3, INS-18).

A workspace moves from npm to pnpm, and to the fixed version of a revoked package, which the root now provides. The root's
node_modules is deleted as usual. The copy that npm left in the member's own node_modules stays, and shadows the fix.
`keel install` says "Verified" and exits 0, where `keel run -- pnpm install` and `keel check` exit 3.
Cause: ExistingTree.update (machine/npm/layout/existing.py) lets all that is below a `shared` folder stay without calling it
a stray, and PnpmLayout.finish judges only the hidden folders that stay.
Control: the same leftover in the root's node_modules is refused or removed.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import npm_package, site, write
from product import require, run_check


def check(lab):
    bad, fixed, other = (
        npm_package(lab.folder(), *it)
        for it in (("lib", "1.0.0"), ("lib", "2.0.0"), ("other", "1.0.0"))
    )
    root = {"name": "app", "private": True, "workspaces": ["web"], "dependencies": {"lib": "2.0.0"}}
    with site(lab, bad, fixed, other) as here:
        npm = here.machine("npm")

        def under_npm(files):
            project = npm.lock(write(lab.folder("project"), files))
            npm.own_install(project).ok("cannot judge: npm ci")
            (project / "package-lock.json").unlink()
            return project

        def member():
            project = under_npm(
                {
                    "package.json": root,
                    "web/package.json": {"name": "web", "dependencies": {"lib": "1.0.0"}},
                }
            )
            shutil.rmtree(project / "node_modules")
            web = {"name": "web", "dependencies": {"other": "1.0.0"}}
            return write(
                project, {"pnpm-workspace.yaml": "packages:\n  - web\n", "web/package.json": web}
            )

        control = under_npm({"package.json": {"name": "app", "dependencies": {"lib": "1.0.0"}}})
        write(control, {"package.json": {"name": "app", "dependencies": {"other": "1.0.0"}}})
        projects = {name: member() for name in ("pnpm", "pnpm10")}
        here.cluster.client().fetch(bad).delivered("cannot judge: a first fetch")
        here.cluster.revoke(bad)

        def loads_revoked(name, project, folder):
            machine = here.machine(name)
            result = machine.install(machine.lock(project))
            print(result.text)
            require(result.code in (0, 3), f"cannot judge: exit {result.code}")
            return (
                result.code == 0
                and machine.node(project / folder, "require('lib').VERSION") == "1.0.0"
            )

        require(
            not loads_revoked("pnpm", control, "."),
            "cannot judge: the control keeps the revoked package too",
        )
        faults = [name for name, project in projects.items() if loads_revoked(name, project, "web")]
    require(
        not faults,
        f"keel install exited 0, and the member loads the revoked lib@1.0.0, under {' and '.join(faults)}",
    )
    return "the member's revoked package is refused or removed"


run_check(check)
