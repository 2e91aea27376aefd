"""The projects that installs are timed on: real packages, their lockfiles, and a static registry.

npm and pip download the packages from the user's own registries, once. The other installers then
lock against that copy, so that all of them install the same versions.
"""

import json
import os
import shutil
import sys
from hashlib import sha256
from pathlib import Path

import click

from bench.compare.static_registry import FILES, INDEX, NPM, StaticRegistry, npm_packages
from tests.support.cluster import run
from tests.support.tools import PROGRAMS, VENV, js_path

NPM_PACKAGES = {
    "tiny": "express@4.21.2",
    "small": "express@4.21.2 eslint@8.57.1",
    "large": "react-scripts@5.0.1 react@18.3.1 react-dom@18.3.1",
    # These are only for measuring. Profile and tune on the three above.
    "docusaurus+mlflow": "@docusaurus/core@3.7.0 @docusaurus/preset-classic@3.7.0 clsx@2.1.1"
    " @mdx-js/react@3.1.0 prism-react-renderer@2.4.1 react@18.3.1 react-dom@18.3.1",
    "nest+prefect": "@nestjs/cli@10.4.9 @nestjs/common@10.4.15 @nestjs/core@10.4.15 jest@29.7.0"
    " @nestjs/platform-express@10.4.15 @nestjs/testing@10.4.15 eslint@8.57.1 prettier@3.4.2"
    " reflect-metadata@0.2.2 rxjs@7.8.1 supertest@7.0.0 ts-jest@29.2.5 typescript@5.7.2",
    "astro+streamlit": "astro@4.16.18 @astrojs/starlight@0.29.3 typescript@5.7.2",
}
WHEELS = {
    "tiny": "flask requests rich httpx",
    "small": "flask requests rich httpx pytest fastapi uvicorn sqlalchemy",
    "large": "jupyter pandas scipy scikit-learn matplotlib seaborn django boto3 fastapi uvicorn"
    " sqlalchemy alembic flask pytest rich celery openpyxl lxml cryptography",
    "docusaurus+mlflow": "mlflow==2.19.0",
    "nest+prefect": "prefect==3.1.10",
    "astro+streamlit": "streamlit==1.41.1",
}
QUIET = ("--ignore-scripts", "--no-audit", "--no-fund", "--no-update-notifier", "--loglevel=error")
# pnpm would otherwise ask the registry for every package's date, even with a lockfile.
_PNPM_SETTINGS = "minimumReleaseAge: 0\ntrustLockfile: true\nupdateNotifier: false\n"
_LOCKFILES = "package-lock.json", "pnpm-lock.yaml", "bun.lock", "uv.lock"


class Projects:
    """`folder/INSTALLER` has a project for each installer, with the public addresses."""

    def __init__(self, data: Path, name: str) -> None:
        self.name, self.folder = name, data / f"install-{name}"
        self.registry = StaticRegistry(self.folder / "registry")
        if not (done := self.folder / "done").exists():
            click.echo(f"building {self.folder}", err=True)
            shutil.rmtree(self.folder, ignore_errors=True)
            (work := self.folder / "work").mkdir(parents=True)
            self._build(work)
            shutil.rmtree(work)
            done.touch()

    def copy(self, installer: str, to: Path, registry: str = "") -> None:
        """With that registry's addresses in place of the public ones."""
        shutil.copytree(self.folder / installer, to, symlinks=True)
        for lockfile in (to / name for name in _LOCKFILES):
            if registry and lockfile.exists():
                text = lockfile.read_text()
                for public in (NPM, INDEX, FILES):
                    text = text.replace(public, registry)
                lockfile.write_text(text)

    def _build(self, work: Path) -> None:
        raise NotImplementedError


class ComposedProjects(Projects):
    """The same packages for every installer, with no scripts or sources of a project's own."""

    def _build(self, work: Path) -> None:
        packages, wheels = NPM_PACKAGES[self.name].split(), WHEELS[self.name].split()
        for name in ("npm", "pnpm", "bun", "uv", "pip"):
            (self.folder / name).mkdir()
        env = {"PATH": js_path(work / "bin", "pnpm"), "HOME": str(work)}
        with self.registry.nginx(work / "nginx") as nginx:
            self._download_npm(packages, work, os.environ | {"PATH": env["PATH"]}, nginx.url)
            self._download_wheels(wheels)
            self._lock(wheels, env, nginx.url)

    def _download_npm(self, packages: list[str], work: Path, env: dict[str, str], url: str) -> None:
        project = self.folder / "npm"
        (project / "package.json").write_text('{"name": "project", "version": "1.0.0"}')
        run(["npm", "install", "-E", *QUIET, "--cache", work, *packages], cwd=project, env=env)
        shutil.rmtree(project / "node_modules")
        self.registry.add_tarballs(npm_packages(project / "package-lock.json"), work, url)

    def _download_wheels(self, wanted: list[str]) -> None:
        files, pins = self.registry.root / "packages", []
        run([VENV / "bin/pip", "download", "-q", "--only-binary=:all:", "-d", files, *wanted])
        self.registry.list_python_files()
        for wheel in sorted(files.iterdir()):
            name, version = wheel.name.split("-")[:2]
            digest = sha256(wheel.read_bytes()).hexdigest()
            pins.append(f"{name}=={version} --hash=sha256:{digest}\n")
        (self.folder / "pip/requirements.txt").write_text("".join(pins))

    def _lock(self, wheels: list[str], env: dict[str, str], url: str) -> None:
        pnpm, bun, uv = (self.folder / name for name in ("pnpm", "bun", "uv"))
        for project in (pnpm, bun):
            shutil.copy(self.folder / "npm/package.json", project)
        (pnpm / "pnpm-workspace.yaml").write_text(_PNPM_SETTINGS)
        run(["pnpm", "install", "--lockfile-only", f"--registry={url}"], cwd=pnpm, env=env)
        shutil.copy(self.folder / "npm/package-lock.json", bun)
        command = [PROGRAMS["bun"]["bun"], "install", "--lockfile-only", f"--registry={url}"]
        run(command, cwd=bun, env=env)
        (bun / "package-lock.json").unlink()
        python = "{}.{}.{}".format(*sys.version_info)
        (uv / "pyproject.toml").write_text(
            f'[project]\nname = "project"\nversion = "1.0"\nrequires-python = "=={python}"\n'
            f"dependencies = {json.dumps(wheels)}\n[tool.uv]\nenvironments = "
            "[\"sys_platform == 'linux' and implementation_name == 'cpython'\"]\n"
        )
        index = f"--default-index={url}/simple"
        run([VENV / "bin/uv", "lock", index, "--python", sys.executable], cwd=uv, env=env)
        for lockfile in (pnpm / "pnpm-lock.yaml", bun / "bun.lock", uv / "uv.lock"):
            text = lockfile.read_text().replace(f"{url}/simple", f"{INDEX}/simple")
            text = text.replace(f"{url}/packages/", f"{FILES}/packages/")
            lockfile.write_text(text.replace(url, NPM))
        shutil.rmtree(pnpm / "node_modules", ignore_errors=True)
