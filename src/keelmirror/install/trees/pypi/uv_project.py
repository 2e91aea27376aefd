"""A uv project's settings, and the environment that `uv sync` would use for it."""

import os
import re
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from keelmirror.config import user_folder
from keelmirror.ecosystems.documents import Table
from keelmirror.install.trees.layout import InstallRequest, find_program
from keelmirror.install.trees.pypi import interpreters
from keelmirror.install.trees.pypi.dependencies import parse_dependency
from keelmirror.install.trees.pypi.environments import (
    PROMPT,
    VirtualEnvironment,
    interpreter_in,
)
from keelmirror.install.trees.pypi.interpreters import Interpreter, NeedsInstaller
from keelmirror.install.trees.pypi.markers import allows, normal_name
from keelmirror.install.trees.pypi.memory import file_identity, remembered
from keelmirror.install.trees.pypi.sources import BuildRules, uv_cutoff
from keelmirror.install.trees.pypi.uv_graph import ExtrasAndGroups
from keelmirror.toolchains.pypi.scan.import_path import read_settings
from keelmirror.toolchains.pypi.scan.uv_files import (
    is_true,
    members,
    settings_files,
    table,
    uv_table,
)

# Those that are followed here, or that matter only to locking, downloading or output.
# The lists are of uv 0.14.
_HARMLESS = re.compile(
    r"compile-bytecode|default-groups|dev-dependencies|no-dev|no-default-groups"
    r"|python|project-environment|python-(bin-dir|cache-dir|preference|downloads(-json-url)?)"
    r"|python-install-(bin|dir|mirror|registry)|managed|(no-)?managed-python|no-(system-)?config"
    r"|config-file|frozen|workspace|package|sources|pip|no-sources(-package)?|add-bounds"
    r"|audit\.(ignore(-until-fixed)?|malware-check-url)|malware-check-url"
    r"|(default-)?index|(extra-)?index-url|index-strategy|index-.+-(username|password)"
    r"|keyring-provider|fork-strategy|conflicts|(exclude|override|constraint)-dependencies"
    r"|(required-)?environments|upgrade(-package)?|build-backend"
    r"|exclude-newer|build-constraint-dependencies"
    r"|cache-(dir|keys)|no-cache|link-mode|native-tls|system-certs"
    r"|(allow-)?insecure-host|http-(proxy|retries|(connect-)?timeout)|no-progress"
    r"|concurrent-(builds|cache-reads|downloads|installs)|trusted-publishing|check-url"
    r"|publish-(check-url|index|no-attestations|password|token|url|username)|tool-(bin-)?dir"
    r"|no-sync|(no-)?env-file|run-((max-)?recursion-depth|rlimit-nofile)|install-dir|no-wrap"
    r"|no-modify-path|lock-timeout|system-python|required-version"
    r"|no-github-fast-path"
)
# Those that matter only to builds, which they leave to uv.
_FOR_BUILDS = re.compile(
    r"no-index|find-links|offline|resolution|prerelease(-package)?|exclude-newer-package"
    r"|build-constraint|dependency-metadata|torch-backend|config-settings(-package)?"
    r"|no-build(-isolation(-package)?)?|extra-build-(dependencies|variables)"
)
# Those that change the result, unless they are off. Of any other, nothing says what off means.
_OFF_BY_DEFAULT = re.compile(
    r"no-binary(-package)?|no-build-package|no-editable|no-group|no-installer-metadata|isolated"
    r"|(no|only)-install-(local|project|workspace)|reinstall(-package)?|preview(-features)?|locked"
    r"|venv-(clear|relocatable|seed)|no-verify-hashes|require-hashes|break-system-packages"
    r"|(audit\.)?malware-check"
)


def _settings_in(file: Path) -> Table:
    """`audit` has settings for `uv sync` too, and uv takes each from the first file that has it."""
    settings = dict(uv_table(file))
    audit = settings.pop("audit", {})
    return settings | {f"audit.{key}": value for key, value in audit.items()}


def environment_root(request: InstallRequest, root: Path) -> Path:
    """Only a variable can name another."""
    return Path(os.path.abspath(root / (request.env.get("UV_PROJECT_ENVIRONMENT") or ".venv")))


class UvProject:
    def __init__(self, request: InstallRequest, root: Path) -> None:
        self._request, self._root = request, root
        self._own = table(request.folder / "pyproject.toml")
        self._settings: Table = {}
        self._every: list[Table] = []  # each file's that counts, and the variables'
        self._uv = find_program("uv", request.env, request.folder)
        env = request.env
        named = env.get("UV_CONFIG_FILE")
        self._reads_files = not is_true(env.get("UV_NO_CONFIG"))
        for file in settings_files(env, request.folder, root, named, not self._reads_files):
            is_projects = root.is_relative_to(file.parent)
            if not (is_projects and self._settings):  # only the nearest project's count
                self._every.append(_settings_in(file))
                self._settings = self._every[-1] | self._settings
        ours = ((name[3:], it) for name, it in env.items() if name.startswith("UV_") and it)
        self._every.append({name.lower().replace("_", "-"): it for name, it in ours})
        self._settings |= self._every[-1]

    def check_settings(self) -> None:
        if not os.path.isfile(self._request.folder / "pyproject.toml"):
            raise NeedsInstaller(f"the lockfile is that of {self._root}")
        if "project" in self._own and not self._own["project"].get("name"):
            raise NeedsInstaller("the project has no name")
        if self._settings.get("managed") is False:
            raise NeedsInstaller("uv's setting managed is off")
        for key, value in self._settings.items():
            is_off = value in (False, "false", "0", []) and _OFF_BY_DEFAULT.fullmatch(key)
            if not (is_off or _HARMLESS.fullmatch(key) or _FOR_BUILDS.fullmatch(key)):
                raise NeedsInstaller(f"uv's setting {key} is set")
        if (needed := self._settings.get("required-version")) and self._uv:
            specifiers = f"=={needed}" if needed[0].isdigit() else needed
            if not allows(specifiers, self._version(self._uv)):
                raise NeedsInstaller(f"the project needs uv {needed}")

    def _version(self, uv: str) -> str:
        def ask() -> str:
            return interpreters.output_of(self._request, uv, "--version").decode()

        return remembered(self._request.home, file_identity(uv), ask).split()[1]

    def build_rules(self, constraints: Sequence[Table]) -> BuildRules | None:
        """None if a setting leaves every build to uv. It joins the lists of all its files."""
        indexes: list[str] = []
        for settings in self._every:
            if any(it for key, it in settings.items() if _FOR_BUILDS.fullmatch(key)):
                return None
            for key in ("index", "default-index", "index-url", "extra-index-url"):
                named = settings.get(key, [])
                for it in named.split() if isinstance(named, str) else named:
                    if isinstance(it, str):
                        indexes.append(it)
                    elif not it.get("explicit"):
                        if it.keys() - {"name", "url", "default", "explicit", "publish-url"}:
                            return None
                        indexes.append(it["url"])
        if any(it.keys() - {"name", "specifier"} for it in constraints):
            return None
        specifiers: dict[str, str] = defaultdict(str)
        for it in constraints:
            specifiers[it["name"]] += f"{it.get('specifier', '')},"
        try:
            cutoff = uv_cutoff(str(it)) if (it := self._settings.get("exclude-newer")) else None
        except ValueError:
            return None
        # uv lets a build import from there. Such a wheel is good for no other project.
        keeps_wheels = not (self.is_set("no-cache") or self._request.env.get("PYTHONPATH"))
        return BuildRules("uv", indexes, keeps_wheels, {**specifiers}, cutoff)

    def own_backend(self, folder: Path) -> str:
        """uv, if it would build this folder by itself."""
        system = table(folder / "pyproject.toml", "build-system")
        if not self._uv or system.get("build-backend") != "uv_build":
            return ""
        needed = [*map(parse_dependency, system["requires"])]
        if len(needed) != 1 or not (it := needed[0]) or (it.name, it.marker) != ("uv-build", ""):
            return ""
        return self._uv if allows(it.specifiers, self._version(self._uv)) else ""

    def has_setting(self, key: str) -> bool:
        return bool(self._settings.get(key))

    def is_set(self, key: str) -> bool:
        return is_true(str(self._settings.get(key)))

    def selection(self) -> ExtrasAndGroups:
        request, groups = self._request, self._own.get("dependency-groups", {})
        defaults = self._own.get("tool", {}).get("uv", {}).get("default-groups")
        if defaults is None:
            defaults = ["dev"]
        elif defaults != "all" and {*map(normal_name, defaults)} - {
            *map(normal_name, groups),
            "dev",
        }:
            raise NeedsInstaller("default-groups names a group that the project does not have")
        if self.is_set("no-default-groups"):
            defaults = []
        foreign = {*map(normal_name, request.groups)} - {*map(normal_name, groups)}
        if request.all_groups:
            foreign = {*table(self._root / "pyproject.toml", "dependency-groups")}
        if foreign and request.folder != self._root:
            raise NeedsInstaller(f"the group {min(foreign)} is not this workspace member's own")
        no_dev = "dev" in request.omit or self.is_set("no-dev")
        return ExtrasAndGroups(
            normal_name(self._own.get("project", {}).get("name", "")),
            None if request.all_extras else sorted(map(normal_name, request.extras)),
            None if request.all_groups else sorted(map(normal_name, request.groups)),
            None if defaults == "all" else sorted(map(normal_name, defaults)),
            sorted(map(normal_name, [*request.no_groups, *["dev"] * no_dev])),
        )

    def environment(self, locked_python: str) -> VirtualEnvironment:
        request, root = self._request, environment_root(self._request, self._root)
        project = table(self._root / "pyproject.toml", "project")
        folders = [self._root] if "requires-python" in project else members(self._root)
        stated = (table(it / "pyproject.toml", "project").get("requires-python") for it in folders)
        usual = ",".join(sorted({*filter(None, stated)}))
        needed = f"{usual},{locked_python}"
        wanted = request.python or self._settings.get("python") or self._pinned()
        specifiers = interpreters.specifiers_of(wanted) if wanted else usual and needed
        named = interpreters.at_path(request, wanted) if "/" in wanted else None
        if specifiers is None and not named:
            named = self._found_by_uv(wanted)
        if (existing := interpreter_in(request, root)) and allows(needed, existing.release):
            made_with = (read_settings(root) or {}).get("version_info", "")
            made_with = made_with.partition(".final")[0]  # as virtualenv writes it
            if named:
                fits = os.path.samefile(named.executable, existing.executable)
            else:
                fits = allows(specifiers or "", existing.release)
            if fits and existing.version.startswith(made_with):
                self._check_preference(existing)
                return VirtualEnvironment(request, root, existing)
        interpreter = named or self._search(wanted or specifiers or "", specifiers or "")
        if not allows(needed, interpreter.release):
            raise NeedsInstaller(f"Python {interpreter.version} is not one that the project allows")
        self._check_preference(interpreter)
        maker: tuple[str, ...] = (interpreter.executable, "-Im", "venv", "--without-pip")
        if self._uv:
            quiet = ("--no-project", "--no-config", "--no-cache", "--offline")
            maker = (self._uv, "venv", *quiet, "--python", interpreter.executable)
        prompt = normal_name(project["name"]) if project else self._root.name
        return VirtualEnvironment(request, root, interpreter, (*maker, "--prompt", PROMPT), prompt)

    def _pinned(self) -> str:
        folder = self._request.folder
        folders = [it for it in (folder, *folder.parents) if it.is_relative_to(self._root)]
        folders.append(user_folder(self._request.env, "XDG_CONFIG_HOME", ".config") / "uv")
        for each in folders if self._reads_files else ():
            for name in (".python-version", ".python-versions"):
                with suppress(FileNotFoundError, NotADirectoryError):
                    lines = map(str.strip, (each / name).read_text("utf-8-sig").splitlines())
                    return next((it for it in lines if it and it[0] != "#"), "")
        return ""

    @property
    def _managed_pythons(self) -> Path:
        data = user_folder(self._request.env, "XDG_DATA_HOME", ".local/share")
        return self._request.folder / str(
            self._settings.get("python-install-dir") or data / "uv/python"
        )

    def _check_preference(self, interpreter: Interpreter) -> None:
        """uv can be told to use only the Pythons that it has installed itself, or none of them."""
        if Path(interpreter.executable).resolve().is_relative_to(self._managed_pythons.resolve()):
            preference, switch = "only-system", "no-managed-python"
        else:
            preference, switch = "only-managed", "managed-python"
        if self._settings.get("python-preference") == preference or self.is_set(switch):
            raise NeedsInstaller(f"uv's settings may rule out {interpreter.executable}")

    def _search(self, wanted: str, specifiers: str) -> Interpreter:
        prefers = self._settings.keys() & {"python-preference", "managed-python"}
        if not (self._uv and (prefers or any(self._managed_pythons.glob("[a-z]*")))):
            for found in interpreters.on_path(self._request, specifiers):
                if not found.is_virtual and found.version == found.release:
                    return found
        return self._found_by_uv(wanted)

    def _found_by_uv(self, wanted: str) -> Interpreter:
        """uv ranks the Pythons that it has installed itself, and knows more kinds of requests."""
        if self._uv:
            argv = (self._uv, "python", "find", "--system", "--", *filter(None, [wanted]))
            if path := interpreters.output_of(self._request, *argv).strip():
                return interpreters.at_path(self._request, os.fsdecode(path))
        raise NeedsInstaller(f"no Python {wanted} is installed")
