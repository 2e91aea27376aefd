"""Holds if pnpm 12 runs a project's script under `keel run`, or in a shell from `keel setup`, when
nothing is stopped.

Before `pnpm test`, `pnpm run` and `pnpm exec`, pnpm 12 brings node_modules up to date by
starting itself again, with the options that it was given. Among those is keel's own
--config.store-dir. Today keel takes that child for a pnpm that "was started past the shim",
kills it, exits 3, and advises `keel run --`, which was used. It is so in a fresh checkout, after
a switch of branches, and after a `keel install` that needed no installer, so `keel install &&
pnpm test` fails.
Control: without keel, the script runs in each of these states.
"""

from pathlib import Path

from lib.install_kit import npm_package, site, verdict, write
from lib.product import Lab, require, run_check

SCRIPTS = {"test": "node -p \"'ran with ' + require('lib').VERSION\""}


def manifest(version: str) -> dict:
    return {"package.json": {"name": "app", "dependencies": {"lib": version}, "scripts": SCRIPTS}}


def check(lab: Lab) -> str:
    folder, faults = lab.folder(), []
    with site(lab, npm_package(folder, "lib", "1.0.0"), npm_package(folder, "lib", "2.0.0")) as here:
        machine = here.machine("pnpm")

        def fresh(project: Path) -> None:
            machine.lock(write(project, manifest("2.0.0")))

        def installed(project: Path) -> None:
            fresh(project)
            machine.install(project).ok("cannot judge: keel install")

        def switched(project: Path) -> None:
            machine.own_install(machine.lock(write(project, manifest("1.0.0")))).ok("cannot judge: pnpm install")
            fresh(project)

        states = {"in a fresh checkout": fresh, "after keel install": installed, "after a switch of branches": switched}
        for name, prepare in states.items():
            prepare(project := lab.folder("project"))
            control = machine.plain("pnpm", "test", cwd=project)
            require(not control.code and "ran with 2.0.0" in control.out, f"cannot judge: pnpm itself fails {name}")
            prepare(project := lab.folder("project"))
            result = machine.client.run("pnpm", "test", cwd=project)
            if result.code or "ran with 2.0.0" not in result.out:
                print(name, result.text.strip(), sep=": ")
                faults.append(f"{name} (exit {result.code})")
    return verdict(faults, len(states), "runs of `keel run -- pnpm test` fail")


run_check(check)
