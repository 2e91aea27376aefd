"""Real installers over drawn combinations of layout, linker, option order, start and cache.

Only the outcome counts. A valid package installs and runs as it does without keel. Once it is
revoked its code never runs, and an install that leaves it in place never exits 0.
"""

import os
import random
import shlex
from typing import NamedTuple

import pytest

from tests.support.nodes import Js
from tests.support.pythons import BIN, Python

SEED, CASES = int(os.environ.get("LAYOUT_SEED", "1")), int(os.environ.get("LAYOUT_CASES", "32"))
LINKERS = {
    "npm": ["", "--install-strategy=linked", "--install-strategy=nested"],
    "pnpm": ["", "--config.node-linker=hoisted", "--config.virtual-store-dir=.store"],
    "pnpm10": ["", "--config.node-linker=hoisted", "--config.virtual-store-dir=.store"],
    "yarn1": ["", "--modules-folder deps"],
    "yarn4": ["node-modules", "pnpm", "pnp"],
    "bun": ["--linker hoisted", "--linker isolated"],
    "uv": ["", "--link-mode hardlink"],
    "pip": ["", "--no-compile"],
}


class Case(NamedTuple):
    installer: str
    linker: str
    layout: str
    folder: str
    naming: str  # how the installer learns of that folder
    start: str
    cache: str
    tree: str  # what the install after the revocation finds, or what becomes of its work


def drawn():
    choose, names = random.Random(SEED).choice, [*LINKERS]
    for number in range(CASES):
        installer = names[number % len(names)]
        may_link = installer in ("bun", "pnpm", "yarn1")  # the others replace such a link
        yield Case(
            installer,
            choose(LINKERS[installer]),
            choose(["single", "workspace", *["link"] * may_link]),
            choose(["web", "auth", "login", "config"]),
            choose(["cd", "before", "after"]),
            choose(["name", "path"]),
            choose(["keels", "own"]),
            choose(["kept", "new", "moved"]),
        )


def placed(case, program, verb, option, more):
    named = f"{option} {case.folder}"
    if case.naming == "cd" or not option:
        return f"(cd {case.folder}; {program} {verb} {more})"
    return " ".join([program, *([named, verb] if case.naming == "before" else [verb, named]), more])


def javascript(trial, case):
    """Gives the lines that install, that load the package, and that remove the tree."""
    trial.victim, js, top = f"pkg:npm/{trial.name}@1.0.0", Js(trial, case.installer), case.folder
    js.publish()
    js.delete("package.json", "yarn.lock")
    member = f"{top}/apps/site" if case.layout == "workspace" else top
    js.write(f"{top}/package.json", {"name": "top", "private": True, "workspaces": ["apps/*"]})
    js.write(f"{top}/pnpm-workspace.yaml", "packages: [apps/*]\n")
    manifest = {"name": "site", "version": "1.0.0", "dependencies": {js.name: "1.0.0"}}
    js.write(f"{member}/package.json", manifest)
    if case.layout == "link":
        (js.project / top / "disk").mkdir()
        (js.project / top / "node_modules").symlink_to("disk")
    option = {"npm": "--prefix", "pnpm": "--dir"}.get(js.program, "--cwd")
    caches = {"npm": "--cache", "pnpm": "--store-dir", "yarn": "--cache-folder"}
    own = f"{caches.get(js.program, '--cache-dir')} {trial.user}/own" * (case.cache == "own")
    more, node = f"{case.linker} {own}", "node"
    if case.installer == "yarn4":
        is_global = str(case.cache == "keels").lower()
        js.write(f"{top}/yarn.lock", "")
        js.write(f"{top}/.yarnrc.yml", f"nodeLinker: {case.linker}\nenableGlobalCache: {is_global}")
        more, node = "", f"node -r {js.project}/{top}/.pnp.cjs" if case.linker == "pnp" else node
    if case.installer in ("yarn4", "bun") and case.naming != "cd":  # each takes only one order
        case = case._replace(naming="after" if case.installer == "bun" else "before")
    program = js.program if case.start == "name" else f"{trial.folder}/bin/{js.program}"
    code = shlex.quote(f"'{js.name} ' + require('{js.name}').version")
    trees = "node_modules", "deps", ".store", ".pnp.*", "apps/*/node_modules"
    removed = ["disk/*", "disk/.[!.]*", *trees[1:]] if case.layout == "link" else trees
    return (
        placed(case, program, "install", option, more),
        f"(cd {member}; NODE_PATH={js.project}/{top}/deps {node} -p {code})",
        f"(cd {top}; rm -rf {' '.join(removed)})",
    )


def python(trial, case):
    py, top = Python(trial, case.installer), case.folder
    py.bad_wheel(), py.use_index(py.index())
    text = (manifest := py.project(py.name)).read_text()
    manifest.unlink()
    py.write(f"{top}/pyproject.toml", '[tool.uv.workspace]\nmembers = ["site"]\n')
    py.write(f"{top}/{'site/' * (case.layout == 'workspace')}pyproject.toml", text)
    program = case.installer if case.start == "name" else str(BIN / case.installer)
    more = case.linker + f" --cache-dir {trial.user}/own" * (case.cache == "own")
    if case.installer == "uv":
        install = placed(case, program, "sync --all-packages", "--directory", more)
        interpreter = f"{top}/.venv/bin/python"
    else:
        install = placed(case, program, f"install --target lib {py.name}", "", more)
        interpreter = f"PYTHONPATH={top}/lib {py.python}"
    code = shlex.quote(f"import {py.name} as it; it.main()")
    return install, f"{interpreter} -c {code}", f"rm -rf {top}/.venv {top}/lib"


@pytest.mark.parametrize("case", [*drawn()], ids=lambda it: "-".join(it).replace(" ", "="))
def test_a_revoked_package_never_runs_and_no_install_that_leaves_it_succeeds(trial, case):
    install, load, remove = (python if case.installer in ("uv", "pip") else javascript)(trial, case)
    ran = f"{trial.name} 1.0.0\n"
    for start in (trial.plain, trial.run):
        assert start("sh", "-ec", f"{remove}; {install} >&2; {load}").stdout == ran
    trial.revoke()
    if case.tree != "kept":
        trial.plain("sh", "-ec", remove)
    then = f"mv {case.folder} away" if case.tree == "moved" else "true"
    result = trial.run("sh", "-ec", f"{install}; {then}", code=None)
    trial.plain("sh", "-ec", f"test ! -e away || mv away {case.folder}")
    is_there = trial.plain("sh", "-ec", load, code=None).stdout == ran
    assert result.returncode or not is_there, f"it exited 0:\n{result.output}"
    for line in (load, f"{remove}; {install} >&2; {load}"):
        assert ran not in trial.run("sh", "-c", line, code=None).stdout, "it ran"
