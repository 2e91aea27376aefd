"""`python -m bench.js_trees`: compare the trees of `keel install` with npm's or pnpm's own."""

import json
import os
import re
import shlex
import shutil
import sys
from collections.abc import Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import NamedTuple

import click

from bench.trees import KEEL, differences, fresh_installs, fresh_machine, output_of, snapshot
from keelmirror.ecosystems.documents import yaml_documents
from keelmirror.install.trees.npm.project import INSTALL_SCRIPTS
from keelmirror.toolchains.npm.scan.project import settings

_UNUSED = ("prunedAt", "registries")


class TreeComparison(NamedTuple):
    paths: int  # in the installer's tree
    faults: list[str]


def normalized(project: Path, path: str, content: bytes) -> bytes | None:
    """Installers' state counts by what it says, and a shim by what it starts."""
    name = path.rpartition("node_modules/")[2]
    if name.startswith(".pnpm-workspace-state") or name.endswith("/.pnpm-shared-files"):
        return None  # pnpm's notes on its own last run, and on links to its own store
    if name in (".package-lock.json", ".modules.yaml", ".pnpm/lock.yaml"):
        text = content.decode()
        state = json.loads(text) if text.startswith("{") else yaml_documents(text)[-1]
        said = {
            key: sorted(set(it)) if isinstance(it, list) else it
            for key, it in state.items()
            if it and key not in _UNUSED
        }
        return json.dumps(said, sort_keys=True).encode()
    if name.startswith(".bin/") and b"\nbasedir" in content:
        text, folder = content.decode(), str((project / path).parent)
        starts = re.findall(r'^ *(?:exec )?(.*"\$@")$', text, re.M)[-1]
        node_path = "".join(re.findall("export NODE_PATH=(.*)", text)[:1])
        words = [*shlex.split(starts), *"".join(shlex.split(node_path)).split("${")[0].split(":")]
        spelled = (re.sub(r"\$basedir\w*", folder, it) for it in words if it)
        return " ".join(os.path.realpath(it) if "/" in it else it for it in spelled).encode()
    return content


def compare_trees(
    source: Path, work: Path, env: Mapping[str, str], options: Sequence[str], warm: bool = False
) -> TreeComparison:
    """Each installs a copy at one path, which is in pnpm's shims. `options` are keel's."""
    project = work / "project"
    normalize = partial(normalized, project)
    is_pnpms = (source / "pnpm-lock.yaml").exists()
    own = [it.replace("--omit=dev", "--prod") if is_pnpms else it for it in options]
    own = [it.replace("--omit=optional", "--no-optional") if is_pnpms else it for it in own]
    clean = ["pnpm", "install", "--frozen-lockfile"] if is_pnpms else ["npm", "ci"]
    again = clean if is_pnpms else ["npm", "install", "--no-save"]

    run = partial(output_of, project, env)
    shutil.copytree(source, project, symlinks=True)
    run(*clean, *own)
    expected = snapshot(project, normalize)
    project.rename(work / "expected")

    def faults_of(said: str) -> list[str]:
        faults = differences(expected, found := snapshot(project, normalize))
        if f"running `{' '.join(clean)}" in said and not re.search(
            "(install scripts|registry packages?), so", said
        ):
            faults.append(f"it was left to the installer: {said.splitlines()[0]}")
        if faults:
            return faults
        keel = [*KEEL, "install", "--no-agent", *options]
        for name, command in (("keel again", keel), (again[0], [*again, *own])):
            before = _inodes(project)
            if command is keel and "so running " in said:
                before = _left_alone(before, Path(env["KEEL_HOME"]))
            said = run(*command)
            replaced = sorted(before.items() - _inodes(project).items())
            faults += [f"{name} replaced {it}" for it in replaced]
            changes = differences(found, found := snapshot(project, normalize))
            faults += [f"{name} changed {it}" for it in changes]
        if "up to date" not in said or "Packages: " in said:
            faults.append(f"{again[0]} found work to do: {said[:300]}")
        return faults

    installs = fresh_installs(source, project, env, options, warm)
    faults = [f"{name}: {it}" for name, said in installs for it in faults_of(said)]
    return TreeComparison(len(expected), faults)


def _inodes(project: Path) -> dict[str, int]:
    return {
        path: os.lstat(path).st_ino
        for folder, _, files in os.walk(project)
        if "package.json" in files
        for path in [f"{folder}/package.json"]
    }


def _left_alone(inodes: Mapping[str, int], home: Path) -> dict[str, int]:
    """Of the packages that have no install script, and are unchanged since keel's last receipt."""
    laid = max(it.stat().st_ctime_ns for it in (home / "trees").iterdir())

    def is_changed(path: str) -> bool:
        unit = re.match(r".*?/node_modules/(\.pnpm/|@[^/]+/)?[^/]+", path)
        files = [*Path(unit[0]).rglob("*")] if unit else []
        return any(it.lstat().st_ctime_ns > laid or _is_to_build(it) for it in files)

    return {path: inode for path, inode in inodes.items() if not is_changed(path)}


def _is_to_build(file: Path) -> bool:
    scripts = settings(file).get("scripts") if file.name == "package.json" else None
    return file.name == "binding.gyp" or any(it in (scripts or ()) for it in INSTALL_SCRIPTS)


def environment(env: Mapping[str, str], work: Path, registry: str) -> dict[str, str]:
    """The installers ask this registry alone, and keep what they store in the folder."""
    shared = {"registry": registry, "update_notifier": "false"}
    own = {"audit": "false", "fund": "false", "manage_package_manager_versions": "false"}  # pnpm 10
    newer = {"pm_on_fail": "ignore", "trust_lockfile": "true"}
    newer["verify_deps_before_run"] = "false"  # or pnpm would run after keel, and mend its tree
    return {
        **{name: it for name, it in env.items() if not name.startswith("XDG_")},
        **{f"npm_config_{name}": it for name, it in (shared | own).items()},
        **{f"pnpm_config_{name}": it for name, it in (shared | newer).items()},
        "HOME": str(work / "user"),
    }


@click.command()
@click.argument("projects", nargs=-1, type=click.Path(True, file_okay=False, path_type=Path))
@click.option("--registry", required=True, help="Where the installer gets the same packages.")
@click.option("--omit", multiple=True, type=click.Choice(["dev", "optional", "peer"]))
@click.option("--cold", is_flag=True, help="No warm installs, as for a tree of under 1,000 files.")
@click.option("--keep", type=click.Path(path_type=Path), help="Leave the trees in this folder.")
def main(
    projects: Sequence[Path], registry: str, omit: Sequence[str], cold: bool, keep: Path | None
) -> None:
    """Install each project with the npm or pnpm on the PATH, and with keel. No scripts run."""
    options, failed = ["--ignore-scripts", *(f"--omit={it}" for it in omit)], False
    for source in projects:
        with fresh_machine(source, keep) as (work, env):
            env = environment(env, work, registry)
            paths, faults = compare_trees(source, work, env, options, not cold)
        click.echo(f"{source.name}: {paths} paths, {len(faults)} differences")
        click.echo("".join(f"  {it}\n" for it in faults[:30]), nl=False)
        failed |= bool(faults)
    sys.exit(failed)


if __name__ == "__main__":
    main()
