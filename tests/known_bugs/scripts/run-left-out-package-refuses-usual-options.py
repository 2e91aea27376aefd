"""Holds if uv and pnpm go ahead under `keel run` when they leave the stopped package out, with
their usual options too.

docs/installers.md: they go ahead "if they leave the stopped package out, as with `--no-dev` or
for another platform". Today `--dev`, `--package` and `--all-packages` make keel take all of
uv.lock as needed, so a revoked package for Windows refuses them on Linux. And after a production
install, `uv run --no-sync` and `pnpm start` are refused for a development dependency that is not
in the tree, so the service cannot start.
Control: each works under keel before the revocation, and plain `uv sync` and `keel install
--no-dev` do after it.
"""

from lib.install_kit import any_wheel, npm_package, pyproject, site, verdict, write
from lib.product import Lab, run_check

PROJECTS = {
    "windows": ("uv", {"pyproject.toml": pyproject("lib", "colours; sys_platform == 'win32'")}),
    "python": ("uv", {"pyproject.toml": pyproject("lib", more='[dependency-groups]\ndev = ["linter"]\n')}),
    "node": ("pnpm10", {"package.json": {
        "dependencies": {"lib": "1"}, "devDependencies": {"linter": "1"}, "scripts": {"start": "node -r lib -p 1"},
    }}),
}  # fmt: skip
CASES = [
    ("windows", "uv sync --locked --dev"),
    ("windows", "uv sync --locked --package app"),
    ("windows", "uv sync --locked --all-packages"),
    ("python", "uv run --no-sync python -V"),
    ("node", "pnpm start"),
]


def check(lab: Lab) -> str:
    folder, faults = lab.folder(), []
    bad = [any_wheel(folder, "colours"), any_wheel(folder, "linter"), npm_package(folder, "linter")]
    with site(lab, any_wheel(folder, "lib"), npm_package(folder, "lib"), *bad) as here:
        machines = {name: here.machine(kind) for name, (kind, _) in PROJECTS.items()}
        projects = {name: machines[name].lock(write(lab.folder(name), files)) for name, (_, files) in PROJECTS.items()}

        def run(name: str, command: str):
            machines[name].install(projects[name], "--no-dev").ok("cannot judge: keel install --no-dev")
            return machines[name].client.run(*command.split(), cwd=projects[name])

        for case in CASES:
            run(*case).ok("cannot judge: before the revocation")
        here.cluster.revoke(*bad)
        run("windows", "uv sync --locked").ok("cannot judge: a plain uv sync")
        faults = [f"{command} (exit {code})" for name, command in CASES if (code := run(name, command).code)]
    return verdict(faults, len(CASES), "commands are refused for a package that they leave out")


run_check(check)
