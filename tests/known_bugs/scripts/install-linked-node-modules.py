"""Holds if `keel install` gives a working tree, or fails, where a node_modules is a symbolic link.

- member: a workspace's node_modules is a link to the root's. Today keel sees the root's packages
  a second time through the link, deletes them all as strays, and prints "checked in place". The
  next run puts them back, and so on.
- root: node_modules is a link to a folder elsewhere, as deployment tools make it. Today the
  links to the workspace's members are worked out as if it were a real folder, so they lead
  nowhere.
- cache (npm): node_modules is a link to a kept folder of another name, where an earlier job has
  left a package that the lockfile has since dropped, perhaps for a revocation. `npm ci` clears
  it away. Today it stays, and loads.
Control: after the real installer, every package and member loads, and nothing else.
"""

import shutil

from lib.install_kit import npm_package, site, verdict, write
from lib.product import Lab, require, run_check

LOADS = "[require('needed').VERSION, require('lib').VERSION].join()"


def check(lab: Lab) -> str:
    with site(lab, npm_package(lab.folder(), "needed")) as here:

        def works(installer: str, case: str, command: str) -> bool:
            machine, needs = here.machine(installer), {"lib": "workspace:*" if installer == "pnpm" else "*"}
            project = machine.lock(write(lab.folder("project"), {
                "package.json": {"name": "app", "workspaces": ["packages/*"], "dependencies": {"needed": "1.0.0", **needs}},
                "pnpm-workspace.yaml": "packages: [packages/*]\n",
                "packages/lib/package.json": {"name": "lib", "version": "2.0.0"},
                "packages/lib/index.js": "exports.VERSION = '2.0.0';\n",
            }))  # fmt: skip
            install = getattr(machine, command)
            if case == "member":
                install(project).ok("cannot judge: the first install")
                shutil.rmtree(project / "packages/lib/node_modules", ignore_errors=True)
                (project / "packages/lib/node_modules").symlink_to("../../node_modules")
            elif case == "cache":
                (project / "node_modules").symlink_to(
                    write(lab.folder("cache"), {"dropped/index.js": "exports.VERSION = 'stale';\n"})
                )
            else:
                (shared := lab.folder("shared") / "node_modules").mkdir()
                (project / "node_modules").symlink_to(shared)
            print((result := install(project)).text.strip())
            machine.client.stop_agent()
            is_right = machine.node(project, LOADS) == "1.0.0,2.0.0"
            if case == "cache":
                is_right = machine.node(project, "require('dropped').VERSION") == "MODULE_NOT_FOUND"
            return is_right or (command == "install" and result.code > 0)

        cases = [(installer, case) for case in ("member", "root") for installer in ("npm", "pnpm")] + [("npm", "cache")]
        for case in cases:
            require(works(*case, "own_install"), f"cannot judge: the installer fails too: {case}")
        faults = [" ".join(case) for case in cases if not works(*case, "install")]
    return verdict(faults, len(cases), "installs exit 0 with a wrong tree")


run_check(check)
