"""uv.lock, laid out as `uv sync --frozen` does."""

import os
import re
from contextlib import suppress
from functools import partial
from hashlib import sha256
from pathlib import Path

from keelmirror.ecosystems.documents import Table, parse_toml
from keelmirror.ecosystems.pins import read_bytes
from keelmirror.ecosystems.pypi.filenames import filename_in
from keelmirror.ecosystems.targets import Target
from keelmirror.install.trees.layout import InstallRequest, Layout, LockedArchive
from keelmirror.install.trees.pypi.environments import Distribution, spare_base_python
from keelmirror.install.trees.pypi.interpreters import Interpreter, NeedsInstaller
from keelmirror.install.trees.pypi.markers import normal_name
from keelmirror.install.trees.pypi.memory import remembered
from keelmirror.install.trees.pypi.removal import finish_removal
from keelmirror.install.trees.pypi.sources import (
    PUBLIC_INDEXES,
    Source,
    uv_cache_info,
    uv_direct_url,
)
from keelmirror.install.trees.pypi.tree import Fallback, PythonLayout, checkable
from keelmirror.install.trees.pypi.uv_graph import ExtrasAndGroups, Graph
from keelmirror.install.trees.pypi.uv_project import UvProject, environment_root
from keelmirror.install.trees.pypi.wheels import Style
from keelmirror.toolchains.pypi.scan.uv_files import table, workspace_root

_PYTHON = re.compile(r'\A[^[]*?^requires-python = "([^"\\]*)"', re.MULTILINE)
_SOURCE_TREE = re.compile(rb"^source = \{ (?:editable|directory) = ", re.MULTILINE)
# Each package's file, or None if it is from no registry; those that the project itself names; the
# paths of local archives; and each folder's name, version, path and whether it is editable.
_Plan = tuple[dict[str, Table | None], set[str], list[str], list[tuple[str, str, str, bool]]]
_PLAIN_BUILD = {"uv_build.json": b"{}"}  # one without settings


def plan(request: InstallRequest) -> Layout | None:
    lockfile = workspace_root(request.folder) / "uv.lock"
    if not os.path.isfile(lockfile):
        return None
    argv = ["uv", "sync", "--frozen"]
    argv += (f"--extra={it}" for it in request.extras)
    argv += (f"--group={it}" for it in request.groups)
    argv += (f"--no-group={it}" for it in request.no_groups)
    flags = {
        "--no-dev": "dev" in request.omit,
        "--all-extras": request.all_extras,
        "--all-groups": request.all_groups,
        "--compile-bytecode": request.bytecode,
        "--no-compile-bytecode": request.bytecode is False,
        "--no-build": request.ignore_scripts,
        "--no-install-local": request.ignore_scripts,  # uv builds editable trees all the same
        f"--python={request.python}": request.python,
    }

    def unavoidable_build() -> str | None:
        if UvProject(request, lockfile.parent).has_setting("no-binary-package"):
            return "uv's setting no-binary-package outranks --no-build"
        for path in root.glob("lib/*/site-packages/*/direct_url.json"):
            if b'"dir_info"' in read_bytes(path):
                return f"uv would either build or uninstall {path.parent.stem}"
        return None

    def scripted_lockfiles() -> list[Path]:
        return [lockfile] if _SOURCE_TREE.search(read_bytes(lockfile)) else []

    commands = [(*argv, *filter(flags.get, flags))]
    fallback = Fallback(commands, scripted_lockfiles=scripted_lockfiles)
    if request.ignore_scripts:
        fallback = Fallback(commands, unavoidable_build)
    root = environment_root(request, lockfile.parent)
    fallback = fallback._replace(root=root)
    request.lock(root)
    finish_removal(root)
    spare_base_python(root)
    with fallback.on_doubt():
        return UvLayout(request, UvProject(request, lockfile.parent), lockfile, fallback)


def _select(text: str, asked: ExtrasAndGroups, interpreter: Interpreter) -> _Plan:
    packages, direct = Graph(parse_toml(text), interpreter.markers).select(asked)
    if len({it["name"] for it in packages}) < len(packages):
        raise NeedsInstaller("uv.lock gives two versions of one package")
    needed = (it for it in packages if "virtual" not in it["source"])
    paths = [it["source"]["path"] for it in packages if "path" in it["source"]]
    folders = [
        (it["name"], str(it.get("version", "")), str(it["source"][kind]), kind == "editable")
        for it in packages
        for kind in it["source"].keys() & {"editable", "directory"}
    ]
    return {it["name"]: _file(it, interpreter) for it in needed}, direct, paths, folders


def _file(package: Table, interpreter: Interpreter) -> Table | None:
    """The best wheel, or else the sdist."""
    name, registry = package["name"], package["source"].get("registry", "")
    if not registry.startswith("http"):
        return None
    wheels = {it.get("filename") or filename_in(it["url"]): it for it in package.get("wheels", ())}
    if filename := interpreter.best_wheel(wheels):
        file = wheels[filename]
    elif file := package.get("sdist"):
        filename = filename_in(file["url"])
    else:
        raise NeedsInstaller(f"{name} has no file for this platform")
    hashes = checkable([file.get("hash", "").partition(":")[::2]])
    if not hashes and registry.rstrip("/") not in PUBLIC_INDEXES:
        raise NeedsInstaller(f"{name} is from a private index, and uv.lock has no hash of it")
    return {
        "file": (str(package["version"]), filename),
        "locked": (hashes, str(file["url"]), int(file.get("size", 0))),
    }


class UvLayout(PythonLayout):
    way_out = "run `uv lock --upgrade-package {name}`"

    def __init__(
        self, request: InstallRequest, project: UvProject, lockfile: Path, fallback: Fallback
    ) -> None:
        content = read_bytes(lockfile)
        project.check_settings()
        text, asked = content.decode("utf-8-sig"), project.selection()
        python = _PYTHON.search(text)
        environment = project.environment(
            python[1] if python else parse_toml(text)["requires-python"]
        )
        interpreter, settings = environment.interpreter, environment.settings
        if settings.get("relocatable") == "true":
            raise NeedsInstaller("the environment is relocatable")
        platform = interpreter.markers, interpreter.wheel_tags
        key = "files, paths and folders", sha256(content).digest(), asked, platform
        files, self._direct, paths, folders = remembered(
            request.home, key, partial(_select, text, asked, interpreter)
        )
        compiles = (
            project.is_set("compile-bytecode") if request.bytecode is None else request.bytecode
        )
        style = Style("uv", f"{environment.root}/bin/python", environment.site, interpreter.minor)
        super().__init__(request, lockfile, environment, style, fallback, compiles)
        self.places = [lockfile.parent / it for it in paths]
        self.left_to_installer = {name for name, file in files.items() if not file}
        self.archives = [
            self.settled(LockedArchive(Target("pypi", name, *file["file"]), *file["locked"]))
            for name, file in files.items()
            if file
        ]
        self.extraneous = environment.installed.keys() - files.keys()
        if "uv" not in settings or settings.get("seed") == "true":
            self.extraneous -= {"pip", "uv", *["setuptools", "wheel"] * (interpreter.minor < 12)}
        if self.left_to_installer and not request.ignore_scripts:
            manifest = parse_toml(text)["manifest"] if "\nbuild-constraints = " in text else {}
            self.rules = project.build_rules(manifest.get("build-constraints", ()))
        for archive in self.archives if self.rules else ():
            if (name := archive.target.project) in self.left_to_installer:
                self._build(Source(name, archive.target.version or "", archive, _PLAIN_BUILD))
        for name, version, path, is_editable in folders if self.rules else ():
            with suppress(ValueError, OSError):
                folder = Path(os.path.abspath(lockfile.parent / path))
                source = self._of_folder(name, version, folder, is_editable)
                self._build(source._replace(own_backend=project.own_backend(folder)))
        taken = {it.name for it in self.to_build}
        self.runs_commands |= bool(self.left_to_installer - taken) and not request.ignore_scripts

    def _of_folder(self, name: str, version: str, folder: Path, is_editable: bool) -> Source:
        notes = _PLAIN_BUILD | {
            "direct_url.json": uv_direct_url(folder, is_editable),
            "uv_cache.json": uv_cache_info(folder, self.request.env),
        }
        projects = {folder, workspace_root(folder), self.lockfile.parent}
        sources = (table(it / "pyproject.toml", "tool", "uv", "sources") for it in projects)
        elsewhere = {normal_name(it) for each in sources for it in each}
        return Source(name, version, folder, notes, is_editable, elsewhere)

    def _build(self, source: Source) -> None:
        def is_current(old: Distribution) -> bool:
            is_noted = all(old.read(name).encode() == it for name, it in source.notes.items())
            return is_noted and old.has_version(source.version or old.version)

        self.build(source, is_current)

    def is_requested(self, name: str) -> bool:
        return name in self._direct
