"""The projects that installs are timed on: real packages, their lockfiles, and a static registry.

npm and pip download the packages from the user's own registries, once. The other installers then
lock against that copy, so that all of them install the same versions.
"""

import json
import os
import re
import shutil
import sys
from hashlib import sha256
from pathlib import Path
from tempfile import TemporaryDirectory

import click

from bench.compare.static_registry import FILES, INDEX, NPM, StaticRegistry, npm_packages
from tests.support.cluster import run
from tests.support.tools import POETRY, PROGRAMS, VENV, js_path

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
_LOCKFILES = "package-lock.json", "pnpm-lock.yaml", "bun.lock", "uv.lock", "yarn.lock"
_YARN_SETTINGS = "nodeLinker: node-modules\nenableTelemetry: false\nenableScripts: false\n"
_POETRY = "[tool.poetry]\npackage-mode = false\n"
_POETRYS_ENTRY = """[[package]]
name = "{}"
version = "{}"
optional = false
python-versions = "*"
groups = ["main"]
files = [{{file = "{}", hash = "sha256:{}"}}]

"""
_POETRYS_END = '[metadata]\nlock-version = "2.1"\npython-versions = "*"\ncontent-hash = "0"\n'
_POETRYS_HASH = """
from poetry.factory import Factory
print(Factory().create_poetry().locker._get_content_hash())
"""


def registry_variables(url: str) -> dict[str, str]:
    """Those that lead every installer but Poetry to a registry."""
    names = "npm_config_registry", "pnpm_config_registry", "BUN_CONFIG_REGISTRY"
    env = dict.fromkeys((*names, "YARN_NPM_REGISTRY_SERVER"), url)
    env |= dict.fromkeys(("PIP_INDEX_URL", "UV_DEFAULT_INDEX"), f"{url}/simple")
    return env | {"YARN_UNSAFE_HTTP_WHITELIST": "127.0.0.1"}


def _name_source(project: Path, registry: str) -> None:
    """Poetry has its source in both files, and in the hash that ties them. PyPI is not named."""
    text, url = (lockfile := project / "poetry.lock").read_text(), f'url = "{registry}/simple"\n'
    if registry:
        with (project / "pyproject.toml").open("a") as manifest:
            manifest.write(f'[[tool.poetry.source]]\nname = "static"\n{url}')
        source = f'[package.source]\ntype = "legacy"\nreference = "static"\n{url}'
        text = text.replace("}]\n", f"}}]\n{source}")
    found = run([POETRY.with_name("python"), "-c", _POETRYS_HASH], cwd=project).stdout.strip()
    lockfile.write_text(re.sub(r'(?<=content-hash = ")\w+', found, text))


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
        if installer == "poetry":
            _name_source(to, registry)

    def _build(self, work: Path) -> None:
        raise NotImplementedError


class ComposedProjects(Projects):
    """The same packages for every installer, with no scripts or sources of a project's own."""

    def lock_for(self, installer: str) -> None:
        """Yarn's and Poetry's projects are made on first use."""
        if (self.folder / installer).exists():
            return
        with TemporaryDirectory(dir=self.folder) as name:
            (project := (work := Path(name)) / "project").mkdir()
            if installer == "poetry":
                self._lock_for_poetry(project)
            else:
                env = {"PATH": js_path(work / "bin"), "HOME": name}
                with self.registry.nginx(work / "nginx") as nginx:
                    self._lock_for_yarn(installer, project, env, nginx.url)
            project.rename(self.folder / installer)

    def _lock_for_poetry(self, project: Path) -> None:
        """Poetry itself would want the wheels of every platform."""
        text = (self.folder / "uv/pyproject.toml").read_text().partition("[tool.uv]")[0]
        (project / "pyproject.toml").write_text(text + _POETRY)
        entries = (
            _POETRYS_ENTRY.format(
                *it.name.split("-")[:2], it.name, sha256(it.read_bytes()).hexdigest()
            )
            for it in self.registry.archives("pypi")
        )
        (project / "poetry.lock").write_text("".join(entries) + _POETRYS_END)

    def _lock_for_yarn(self, yarn: str, project: Path, env: dict[str, str], url: str) -> None:
        """Yarn also takes the packages of other platforms."""
        locked, cache = (
            npm_packages(self.folder / "npm/package-lock.json"),
            project.parent / "cache",
        )
        names = {it.name for it in locked if not (self.registry.root / it.path).exists()}
        if others := [it for it in locked if it.name in names]:
            add = "npm", "cache", "add", "--cache", cache
            releases = (f"{it.name}@{it.version}" for it in others)
            run([*add, *releases], env=os.environ | {"PATH": env["PATH"]}, timeout=600)
            self.registry.add_tarballs(others, cache, url)
        self.registry.move_to(url)
        shutil.copy(self.folder / "npm/package.json", project)
        options = ["--ignore-scripts", "--ignore-engines", f"--registry={url}"]
        if yarn == "yarn4":
            (project / ".yarnrc.yml").write_text(_YARN_SETTINGS)
            manifest = json.loads((project / "package.json").read_text())
            manifest["resolutions"] = {"node-gyp": "link:none"}  # which it adds to native packages
            (project / "package.json").write_text(json.dumps(manifest, indent=2) + "\n")
            options = ["--mode=update-lockfile"]
        command = ["node", PROGRAMS[yarn]["yarn"], "install", *options]
        run(command, cwd=project, env=env | registry_variables(url), timeout=600)
        (lockfile := project / "yarn.lock").write_text(lockfile.read_text().replace(url, NPM))
        for made in ("node_modules", ".yarn"):
            shutil.rmtree(project / made, ignore_errors=True)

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
