"""Under pnpm, `--ignore-scripts` should keep a build in a folder that keel filled on this machine, or else refuse (INS-9, INS-12).

keel lays the tree with --ignore-scripts, and `keel run -- pnpm rebuild` builds a package whose script also notes something in its own
package.json. The next `keel install --ignore-scripts` deletes the build, which pnpm keeps, and exits 0. Its advice, to rebuild, leads
to the same again. The manual says that a rewritten file gives a refusal.
Cause: Origins (machine/npm/layout/origins.py) knows a folder by the stamp of its package.json, so this one passes for restored.
Control: a build that leaves package.json alone stays.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import npm_package, site, write
from product import require, run_check

SCRIPTS = {"plain": "touch built", "noting": "touch built && echo >> package.json"}


def check(lab):
    with site(
        lab,
        *(npm_package(lab.folder(), name, scripts={"install": it}) for name, it in SCRIPTS.items()),
    ) as here:
        machine = here.machine("pnpm")

        def stays(install, run, name):
            files = {
                "package.json": {"name": "app", "dependencies": {name: "1"}},
                "pnpm-workspace.yaml": f"allowBuilds:\n  {name}: true\n",
            }
            project = machine.lock(write(lab.folder("project"), files))
            install(project, "--ignore-scripts").ok("cannot judge: the first install")
            run("pnpm", "rebuild", name, cwd=project).ok("cannot judge: the rebuild")
            require(
                (built := project / "node_modules" / name / "built").exists(),
                "cannot judge: nothing was built",
            )
            print(install(project, "--ignore-scripts").text)
            return built.exists()

        controls = (
            stays(machine.own_install, machine.plain, "noting"),
            stays(machine.install, machine.client.run, "plain"),
        )
        require(all(controls), f"cannot judge: the controls gave {controls}")
        require(
            stays(machine.install, machine.client.run, "noting"),
            "keel install --ignore-scripts deleted a build that pnpm keeps",
        )
    return "the build stays"


run_check(check)
