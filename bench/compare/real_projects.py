"""Twelve public projects, as their makers released them, with their own lockfiles.

Nothing of theirs is kept here. pip and npm download each release and its packages from the user's
own registries, once. bench/README.md credits them.
"""

import json
import os
import re
import shutil
import sys
import tarfile
import tomllib
from pathlib import Path
from typing import Any, Literal, NamedTuple

import click
import yaml_rs

from bench.compare.projects import QUIET, Projects
from bench.compare.static_registry import FILES, npm_packages, pnpm_packages
from keelmirror.errors import KeelError
from tests.support.cluster import run
from tests.support.tools import VENV, js_path

DOWNLOAD_SECONDS = 1800
_LOCKFILE = {"npm": "package-lock.json", "pnpm": "pnpm-lock.yaml", "uv": "uv.lock"}
_PIP = VENV / "bin/pip", "download", "-q"
_BUILDERS = "editables", "setuptools", "wheel"  # which backends and sdists ask for as they run


class Source(NamedTuple):
    installer: Literal["npm", "pnpm", "uv"]
    release: str  # PyPI's `name==version`, whose sdist holds the project, or npm's `name@version`
    folder: str = ""
    # The packages whose scripts run. One that would download a binary cannot be among them.
    allowed: tuple[str, ...] = ()
    denied: tuple[str, ...] = ()  # pnpm 12 fails unless it is told of each script
    locked_on: str = ""  # a release without a lockfile is resolved as of this day


_AIRFLOW = "apache-airflow-core==3.1.0"
_LOGIN = "src/airflow/api_fastapi/auth/managers/simple/ui"
_BINARIES = "@swc/core", "esbuild"
TUNING = {
    "furo": Source("npm", "furo==2025.12.19"),
    "airflow-login-npm": Source("npm", _AIRFLOW, _LOGIN, _BINARIES),
    "airflow-login": Source("pnpm", _AIRFLOW, _LOGIN, _BINARIES),
    "sqlmesh": Source(
        "pnpm",
        "sqlmesh==0.236.4",
        allowed=(*_BINARIES, "@tailwindcss/oxide"),
        denied=("@vscode/vsce-sign", "keytar"),
    ),
    "flask": Source("uv", "flask==3.1.2"),
    "fastmcp": Source("uv", "fastmcp==2.11.3"),
}
# These are only for measuring. Profile and tune on those above.
HELD_OUT = {
    "pydata-theme": Source("npm", "pydata-sphinx-theme==0.26.0"),
    "firebase-tools": Source(
        "npm", "firebase-tools@14.17.0", allowed=("protobufjs",), locked_on="2025-10-01"
    ),
    "airflow-ui": Source("pnpm", _AIRFLOW, "src/airflow/ui", (*_BINARIES, "msw")),
    "mcp": Source("uv", "mcp==1.15.0"),
    "posting": Source("uv", "posting==2.11.1"),
    "openai-agents": Source("uv", "openai-agents==0.3.3"),
}
SOURCES = TUNING | HELD_OUT
GROUPS = {"tuning": TUNING, "held-out": HELD_OUT}


class RealProject(Projects):
    def _build(self, work: Path) -> None:
        source = SOURCES[self.name]
        env = os.environ | {"PATH": js_path(work / "bin"), "npm_config_cache": str(work / "cache")}
        project = self.folder / source.installer
        (_unpacked(source.release, work, env) / source.folder).rename(project)
        for other in {*_LOCKFILE.values()} - {_LOCKFILE[source.installer]}:
            (project / other).unlink(missing_ok=True)
        lockfile = project / _LOCKFILE[source.installer]
        if source.installer == "uv":
            return self._download_python(lockfile, work)
        if source.locked_on:
            command = ["npm", "install", "--package-lock-only", f"--before={source.locked_on}"]
            run([*command, *QUIET], cwd=project, env=env, timeout=DOWNLOAD_SECONDS)
        _allow_scripts(source, project)
        packages = (npm_packages if source.installer == "npm" else pnpm_packages)(lockfile)
        _cache(sorted(f"{it.name}@{it.version}" for it in packages), work, env)
        return self.registry.add_tarballs(
            packages, work / "cache", "http://localhost", stand_ins=True
        )

    def _download_python(self, lockfile: Path, work: Path) -> None:
        project, pins, files = lockfile.parent, work / "pins.txt", work / "files"
        export = VENV / "bin/uv", "export", "--frozen", "--no-emit-workspace", "-o", pins
        run([*export, "--python", sys.executable], cwd=project)
        run([*_PIP, "--no-deps", "-d", files, "-r", pins], timeout=DOWNLOAD_SECONDS)
        backend = tomllib.loads((project / "pyproject.toml").read_text())["build-system"]
        run([*_PIP, "-d", files, *backend["requires"], *_BUILDERS], timeout=DOWNLOAD_SECONDS)
        paths = {
            file["url"].rpartition("/")[2]: file["url"].removeprefix(f"{FILES}/")
            for package in tomllib.loads(lockfile.read_text())["package"]
            for file in (*package.get("wheels", ()), package.get("sdist"))
            if file
        }
        for file in files.iterdir():
            place = self.registry.root / paths.get(file.name, f"packages/{file.name}")
            place.parent.mkdir(parents=True, exist_ok=True)
            shutil.move(file, place)
        self.registry.list_python_files()


def _unpacked(release: str, work: Path, env: dict[str, str]) -> Path:
    (folder := work / "release").mkdir()
    name, from_pypi, _ = release.partition("==")
    pip, npm = [*_PIP, "--no-deps", "--no-binary", name], ["npm", "pack", *QUIET]
    run([*(pip if from_pypi else npm), release], cwd=folder, env=env, timeout=DOWNLOAD_SECONDS)
    with tarfile.open(next(folder.iterdir())) as archive:
        archive.extractall(work / "unpacked", filter="data")
    return next((work / "unpacked").iterdir())


def _cache(releases: list[str], work: Path, env: dict[str, str]) -> None:
    """Those of other platforms too, where the registry has them: pnpm asks for their dates."""
    command = "npm", "cache", "add", "--prefer-offline"
    while (
        done := run([*command, *releases], cwd=work, env=env, timeout=DOWNLOAD_SECONDS, code=None)
    ).returncode:
        if not (lacking := re.search(r"No matching version found for (\S+)\.$", done.stderr, re.M)):
            raise KeelError(f"npm cannot download the packages: {done.stderr[-2000:]}")
        click.echo(f"the registry lacks {lacking[1]}", err=True)
        releases.remove(lacking[1])


def _allow_scripts(source: Source, project: Path) -> None:
    """As a project does when it moves to npm 12 or pnpm 12."""
    choices = dict.fromkeys(source.allowed, True) | dict.fromkeys(source.denied, False)
    manifest = json.loads((project / "package.json").read_text())
    if source.installer == "npm":
        manifest |= {"allowScripts": choices} if choices else {}
    else:
        manifest.pop("pnpm", None)  # where pnpm 10 kept that list
        file = project / "pnpm-workspace.yaml"
        settings: Any = yaml_rs.loads(file.read_text()) if file.exists() else {}
        file.write_text(yaml_rs.dumps(settings | {"allowBuilds": choices}))
    (project / "package.json").write_text(json.dumps(manifest, indent=2))
