"""Holds if an install under `keel run` goes ahead once the manifest was edited so that the revoked
release is not needed.

docs/installers.md: "A command that repairs a lockfile or an environment goes ahead. So do pip,
uv, npm and pnpm if they leave the stopped package out". The user deletes the dependency, moves
to a release of its parent that does without it, or narrows the range, and runs `npm install` or
`uv sync`. Today keel excuses the old lockfile only for a few spellings of a direct dependency,
and refuses the rest with exit 3. For npm, `keel install` meanwhile advises that very command.
Control: without keel each command leaves the revoked release out, and with keel an exact pin of
a sound release works.
"""

from lib.install_kit import any_wheel, npm_package, pyproject, site, verdict, write
from lib.product import Lab, require, run_check


def npm(**needs: str) -> dict:
    return {"package.json": {"name": "app", "dependencies": {"other": "1", **needs}}}


def uv(*needs: str, more: str = "") -> dict:
    return {"pyproject.toml": pyproject("other", *needs, more=more)}


CONTROLS = {"npm: pinned": (npm(lib="^1.0.0"), npm(lib="1.0.0")), "uv: pinned": (uv("lib"), uv("lib==1.0.0"))}
CASES = {
    "npm: deleted": (npm(lib="^1.0.0"), npm()),
    "npm: parent upgraded": (npm(parent="^1.0.0"), npm(parent="^2.0.0")),
    "npm: range narrowed": (npm(lib="^1.0.0"), npm(lib="~1.0.0")),
    "uv: deleted": (uv("lib"), uv()),
    "uv: parent upgraded": (uv("parent<2"), uv("parent>=2")),
    "uv: constrained": (uv("parent<2"), uv("parent<2", more='[tool.uv]\nconstraint-dependencies = ["lib!=1.1.0"]\n')),
}


def check(lab: Lab) -> str:
    folder, faults = lab.folder(), []
    packages = [make(folder, *it) for make in (npm_package, any_wheel) for it in (("other", "1.0.0"), ("lib", "1.0.0"))]
    packages += [npm_package(folder, "parent", "1.0.0", dependencies={"lib": "^1"}), npm_package(folder, "parent", "2.0.0")]
    packages += [any_wheel(folder, "parent", "1.0.0", requires=["lib"]), any_wheel(folder, "parent", "2.0.0")]
    bad = {"npm": npm_package(folder, "lib", "1.1.0"), "uv": any_wheel(folder, "lib", "1.1.0")}
    with site(lab, *packages, *bad.values()) as here:
        here.cluster.revoke(*bad.values())
        machines = {it: here.machine(it) for it in bad}

        def attempt(name: str, before: dict, after: dict, with_keel: bool):
            machine = machines[kind := name.partition(":")[0]]
            machine.own_install(project := machine.lock(write(lab.folder("project"), before))).ok("cannot judge: an install")
            tree = project / ".venv" if kind == "uv" else project
            require(bad[kind].installed_in(tree), "cannot judge: the release was not installed at first")
            run = machine.client.run if with_keel else machine.plain
            result = run(kind, "sync" if kind == "uv" else "install", cwd=write(project, after))
            return result.code, not result.code and not bad[kind].installed_in(tree)

        for name, files in CONTROLS.items():
            require(attempt(name, *files, True)[1], f"cannot judge: {name} fails under keel")
        for name, files in CASES.items():
            require(attempt(name, *files, False)[1], f"cannot judge: {name} fails without keel")
            code, is_sound = attempt(name, *files, True)
            faults += [] if is_sound else [f"{name} (exit {code})"]
    return verdict(faults, len(CASES), "repairs are refused")


run_check(check)
