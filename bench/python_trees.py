"""`python -m bench.python_trees`: compare the environments of `keel install` with uv's or pip's."""

import marshal
import shutil
import sys
import tomllib
from collections.abc import Mapping, Sequence
from functools import partial
from importlib.util import MAGIC_NUMBER
from pathlib import Path
from types import CodeType

import click

from bench.trees import (
    KEEL,
    Snapshot,
    differences,
    fresh_installs,
    fresh_machine,
    output_of,
    snapshot,
)


def _plain(value: object) -> object:
    """Code without the name of its file, which Python corrects as it imports."""
    if isinstance(value, CodeType):
        names = value.co_qualname, value.co_names, value.co_varnames, value.co_freevars
        tables = value.co_code, value.co_linetable, value.co_exceptiontable
        return names, tables, value.co_flags, value.co_firstlineno, _plain(value.co_consts)
    if isinstance(value, frozenset):
        return sorted(map(repr, value))
    return [*map(_plain, value)] if isinstance(value, tuple) else value


def normalized(root: Path, path: str, content: bytes) -> bytes | None:
    """Bytecode counts by its code, and by whether it is valid for its source's time and size."""
    folder, cached, name = path.rpartition("__pycache__/")
    source = root / f"{folder}{name.rsplit('.', 2)[0]}.py"
    if path == ".lock":  # uv's, which it makes whenever it runs
        return None
    if not cached or content[4:8] != bytes(4):
        return content[:16] if cached else content
    if not source.exists():  # the time in it is that of an earlier install
        return content[:8] + content[12:16]
    stamp = (int(source.stat().st_mtime), source.stat().st_size)
    is_valid = content[8:16] == b"".join(it.to_bytes(4, "little") for it in stamp)
    code = _plain(marshal.loads(content[16:])) if content[:4] == MAGIC_NUMBER else content[:4]
    return repr((is_valid, code)).encode()


def environment_snapshot(root: Path) -> Snapshot:
    return snapshot(root, partial(normalized, root))


def _inodes(root: Path) -> set[tuple[str, int]]:
    return {(it.parent.name, it.stat().st_ino) for it in root.glob("lib/*/*/*.dist-info/RECORD")}


def _installer_commands(project: Path, options: Sequence[str]) -> list[list[str]]:
    """Those that do the same as keel with these options. The last one installs."""
    own = [it for it in options if it != "--ignore-scripts"]
    if "-r" in own or not (project / "uv.lock").exists():
        python = next((it[9:] for it in own if it.startswith("--python=")), "python3")
        own = [it for it in own if not it.startswith("--python=")]
        own += ["--only-binary=:all:"] * ("--ignore-scripts" in options)
        create = [python, "-Im", "venv", "--without-pip", "--prompt", ".venv", f"{project}/.venv"]
        return [create, ["pip", "--python", f"{project}/.venv/bin/python", "install", *own]]
    if "--ignore-scripts" in options:
        packages = tomllib.loads((project / "uv.lock").read_text())["package"]
        own += (f"--no-install-package={it['name']}" for it in packages if "wheels" not in it)
    return [["uv", "sync", "--frozen", *own]]


def compare_trees(
    source: Path, work: Path, env: Mapping[str, str], options: Sequence[str], warm: bool = False
) -> tuple[Snapshot, list[str]]:
    """The installer's environment, and the faults of keel's. `options` are keel's.

    Each installs a copy at one path, which is in scripts. The installer runs under `keel run`.
    """
    project, root = work / "project", work / "project/.venv"

    keel = partial(output_of, project, env, *KEEL)
    shutil.copytree(source, project, symlinks=True)
    *creating, installing = _installer_commands(project, options)
    for command in (*creating[root.exists() :], installing):
        keel("run", "--", *command)
    expected = environment_snapshot(root)
    project.rename(work / "expected")

    def faults_of(said: str) -> list[str]:
        faults = differences(expected, found := environment_snapshot(root))
        faults += [
            f"it was left to the installer: {it}" for it in said.splitlines() if "running `" in it
        ]
        again = {"keel again": ["install", *options], installing[0]: ["run", "--", *installing]}
        for name, command in again.items():
            before = _inodes(root)
            keel(*command)
            faults += [f"{name} replaced {it}" for it, _ in sorted(before - _inodes(root))]
            changes = differences(found, found := environment_snapshot(root))
            faults += [f"{name} changed {it}" for it in changes]
        return faults

    installs = fresh_installs(source, project, env, options, warm)
    return expected, [f"{name}: {it}" for name, said in installs for it in faults_of(said)]


@click.command(context_settings={"ignore_unknown_options": True})
@click.argument("project", type=click.Path(True, file_okay=False, path_type=Path))
@click.argument("options", nargs=-1)
@click.option("--cold", is_flag=True, help="No warm installs, as for a tree of under 1,000 files.")
@click.option("--keep", type=click.Path(path_type=Path), help="Leave the trees in this folder.")
def main(project: Path, options: Sequence[str], cold: bool, keep: Path | None) -> None:
    """Install a project with the uv or pip on the PATH, and with `keel install OPTIONS`.

    Both use the network of KEEL_CONFIG, and nothing is built. For pip, give -r FILE.
    """
    with fresh_machine(project, keep) as (work, env):
        env.pop("VIRTUAL_ENV", None)
        env["UV_PYTHON_DOWNLOADS"], options = "never", ["--ignore-scripts", *options]
        expected, faults = compare_trees(project, work, env, options, not cold)
    wheels = sum(it.endswith(".dist-info/INSTALLER") and it.count("/") == 4 for it in expected)
    click.echo(f"{project.name}: {wheels} wheels, {len(expected)} paths, {len(faults)} differences")
    click.echo("".join(f"  {it}\n" for it in faults[:30]), nl=False)
    sys.exit(bool(faults))


if __name__ == "__main__":
    main()
