"""Holds if pnpm 12 can move a project from a revoked release to a sound one under `keel run`.

docs/installers.md: "A command that repairs a lockfile or an environment goes ahead", and so does
an install that leaves the stopped package out. keel's own refusal advises `pnpm add
NAME@ANOTHER`. keel lets these start, but pnpm 12 first holds the old lockfile against the
registry's listing, from which the agent has taken the revoked release. So today each exits 1
with ERR_PNPM_MINIMUM_RELEASE_AGE_VIOLATION, and the lockfile keeps the revoked release.
Control: each command works under `keel run` before the revocation, and without keel after it.
"""

from lib.install_kit import npm_package, site, verdict, write
from lib.product import Lab, require, run_check

INSTALL = "install --no-frozen-lockfile"
CASES = {  # what the project needs, what is then edited, and the command
    "add another version": ({"dependencies": {"lib": "1.1.0"}}, {}, "add lib@1.0.0"),
    "pin another version": ({"dependencies": {"lib": "1.1.0"}}, {"package.json": {"dependencies": {"lib": "1.0.0"}}}, INSTALL),
    "override it": ({"dependencies": {"parent": "1.0.0"}}, {"pnpm-workspace.yaml": "overrides:\n  lib: 1.0.0\n"}, INSTALL),
    "upgrade what needs it": ({"dependencies": {"parent": "1.0.0"}}, {}, "add parent@2.0.0"),
    "leave it out": (
        {"dependencies": {"parent": "2.0.0"}, "devDependencies": {"lib": "1.1.0"}},
        {},
        "install --prod --frozen-lockfile",
    ),
}


def check(lab: Lab) -> str:
    folder, faults = lab.folder(), []
    packages = [npm_package(folder, "lib", "1.0.0"), bad := npm_package(folder, "lib", "1.1.0")]
    packages += [npm_package(folder, "parent", "1.0.0", dependencies={"lib": "^1"}), npm_package(folder, "parent", "2.0.0")]
    with site(lab, *packages) as here:

        def attempt(name: str, with_keel: bool):
            machine, (needs, edits, command) = here.machine("pnpm"), CASES[name]
            project = machine.lock(write(lab.folder("project"), {"package.json": needs}))
            require("lib@1.1.0" in (project / "pnpm-lock.yaml").read_text(), "cannot judge: the release is not locked")
            run = machine.client.run if with_keel else machine.plain
            result = run("pnpm", *command.split(), cwd=write(project, edits))
            return result, not result.code and not (project / "node_modules/.pnpm/lib@1.1.0").exists()

        for name in CASES:
            require(attempt(name, True)[1], f"cannot judge: to {name} fails before the revocation")
        here.cluster.revoke(bad)
        for name in CASES:
            require(attempt(name, False)[1], f"cannot judge: to {name} fails without keel")
            result, is_sound = attempt(name, True)
            if not is_sound:
                print(name, *[it for it in result.text.splitlines() if "ERR_" in it or "refused" in it][:1], sep=": ")
                faults.append(f"{name} (exit {result.code})")
    return verdict(faults, len(CASES), "ways away from a revoked release fail")


run_check(check)
