"""Where uv finds a project's workspace and its settings."""

import glob
import os
from collections.abc import Iterator, Mapping
from functools import partial
from pathlib import Path
from typing import Any

from keelmirror.config import user_folder
from keelmirror.ecosystems.documents import Table, parse_toml
from keelmirror.ecosystems.pins import file_reader
from keelmirror.roots import real_path

OURS = "keel-uv"  # the folder of the settings that `keel run` adds

_read_toml = file_reader(parse_toml)


def table(path: Path, *keys: str) -> Table:
    """A table of a TOML file. Empty if there is no such file or table."""
    found: object = _read_toml(path) if os.path.isfile(path) else {}
    for key in keys:
        found = found.get(key) if isinstance(found, dict) else None
    return found if isinstance(found, dict) else {}


def without_index(env: Mapping[str, str]) -> str:
    folders = (env.get("XDG_CONFIG_DIRS") or "/etc/xdg").split(os.pathsep)
    return os.pathsep.join(each for each in folders if f"/{OURS}/" not in each)


def system_file(env: Mapping[str, str]) -> Path:
    files = (Path(folder, "uv/uv.toml") for folder in without_index(env).split(os.pathsep))
    return next(filter(os.path.isfile, files), Path("/etc/uv/uv.toml"))


def workspace_root(start: Path) -> Path:
    """The folder whose uv.lock and .venv a project uses."""
    projects = [it for it in (start, *start.parents) if os.path.isfile(it / "pyproject.toml")]
    for folder in projects:
        if projects[0] == folder and "workspace" in table(folder / "pyproject.toml", "tool", "uv"):
            return folder
        if projects[0] in members(folder):
            return folder
    return projects[0] if projects else start


def members(folder: Path) -> set[Path]:
    workspace = table(folder / "pyproject.toml", "tool", "uv", "workspace")

    def matching(key: str) -> set[Path]:
        patterns = (os.path.normpath(each) for each in strings(workspace.get(key)))
        find = partial(glob.glob, root_dir=folder, recursive=True, include_hidden=True)
        return {Path(real_path(folder / it)) for each in patterns for it in find(each)}

    return matching("members") - matching("exclude")


def uv_table(file: Path) -> dict[str, Any]:
    return table(file, "tool", "uv") if file.name == "pyproject.toml" else table(file)


def strings(value: object, only: str | None = None) -> Iterator[str]:
    """All the text inside a TOML value, or only that under some key."""
    if isinstance(value, str) and only is None:
        yield value
    elif isinstance(value, list):
        for item in value:
            yield from strings(item, only)
    elif isinstance(value, dict):
        for key, item in value.items():
            yield from strings(item, None if key == only else only)


def is_true(value: str | None) -> bool:
    return (value or "").lower() in ("1", "true", "t", "yes", "y", "on")


def project_files(start: Path) -> list[Path]:
    return [it / name for it in (start, *start.parents) for name in ("uv.toml", "pyproject.toml")]


def settings_files(
    env: Mapping[str, str], cwd: Path, project: Path | None, named: str | None, ignored: bool
) -> list[Path]:
    """In the order of their precedence. They need not exist."""
    if named or ignored:
        return [cwd / named] if named else []
    files = project_files(project) if project else []
    files.append(user_folder(env, "XDG_CONFIG_HOME", ".config") / "uv/uv.toml")
    return files if is_true(env.get("UV_NO_SYSTEM_CONFIG")) else [*files, system_file(env)]
