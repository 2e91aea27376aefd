"""Holds if `keel install` destroys none of the user's files that the real installer keeps.

- npm: a `file:` folder, which is no workspace, has a hand-made module in its own node_modules.
  `npm ci` leaves it.
- pnpm: node_modules holds a hand-made module, which pnpm leaves alone.
- pnpm: a dependency's link has been replaced by a checkout with work in it, which pnpm moves to
  .ignored_NAME. Today keel deletes all three as strays, without a word, and exits 0. The files
  may be moved anywhere in the project.
Control: the real installer keeps each, after the same steps.
"""

from pathlib import Path

from lib.install_kit import npm_package, site, verdict, write
from lib.product import Lab, require, run_check

WORK = "// a day's work, in no repository\n"
CASES = {
    "a module in a file: folder (npm)": ("npm", "vendor/lib/node_modules/mine"),
    "a module in node_modules (pnpm)": ("pnpm", "node_modules/mine"),
    "a checkout in a dependency's place (pnpm)": ("pnpm", "node_modules/needed"),
}
PROJECT = {
    "package.json": {"name": "app", "dependencies": {"needed": "1.0.0"}},
    "vendor/lib/package.json": {"name": "lib", "version": "1.0.0"},
}
WITH_FOLDER = {"package.json": {"name": "app", "dependencies": {"needed": "1.0.0", "lib": "file:vendor/lib"}}}


def check(lab: Lab) -> str:
    with site(lab, npm_package(lab.folder(), "needed")) as here:

        def survives(installer: str, place: str, command: str) -> bool:
            machine = here.machine(installer)
            project = machine.lock(write(lab.folder("project"), PROJECT | (WITH_FOLDER if installer == "npm" else {})))
            machine.own_install(project).ok("cannot judge: the first install")
            if (project / place).is_symlink():
                (project / place).unlink()
            write(project / place, {"package.json": {"name": Path(place).name, "version": "0.0.1"}, "work.js": WORK})
            (project / "node_modules/.pnpm-workspace-state-v1.json").unlink(missing_ok=True)  # or pnpm does nothing
            print(getattr(machine, command)(project).text.strip())
            machine.client.stop_agent()
            return any(it.read_text() == WORK for it in project.rglob("work.js"))

        for name, case in CASES.items():
            require(survives(*case, "own_install"), f"cannot judge: the installer itself deletes {name}")
        faults = [name for name, case in CASES.items() if not survives(*case, "install")]
    return verdict(faults, len(CASES), "kinds of user's files that the installer keeps were deleted")


run_check(check)
