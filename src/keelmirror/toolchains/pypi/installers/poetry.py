"""Poetry."""

import os
from base64 import urlsafe_b64encode
from collections.abc import Iterable, Mapping
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

from keelmirror.config import user_folder
from keelmirror.ecosystems.pins import READ_ERRORS
from keelmirror.ecosystems.pypi.filenames import file_target
from keelmirror.roots import real_path
from keelmirror.toolchains.installers.command_line import Words
from keelmirror.toolchains.installers.eviction import Eviction, all_but
from keelmirror.toolchains.installers.installer import (
    KEPT,
    NOT_HANDED_OVER,
    AgentAccess,
    Changes,
    Destination,
    Installer,
    Invocation,
    Plan,
    own_value,
)
from keelmirror.toolchains.installers.network import NeedsProxy, Network, usual_network
from keelmirror.toolchains.pypi.installers import common
from keelmirror.toolchains.pypi.scan import uv_files
from keelmirror.toolchains.pypi.scan.requirements import WantedPackages

_PLACES = ("-C", "--directory", "-P", "--project")
_ENVIRONMENTS, _GIVEN = "POETRY_VIRTUALENVS_PATH", "KEEL_POETRY_VIRTUALENVS_PATH"


class Poetry(Installer, NeedsProxy):
    ecosystem = "pypi"
    commands = ("poetry",)
    valued = _PLACES
    installing = ("install", "sync", "add", "update")
    running = ("run", "shell", "remove", "show", "lock", "build", "cache", "help")
    managing = ("config", "env", "new", "publish", "python", "source")
    without_library = {"POETRY_INSTALLER_MAX_WORKERS": NOT_HANDED_OVER}
    cache_keys = "cache-dir"
    source_files = ("poetry.lock", "poetry.toml", "~/.config/pypoetry/config.toml")

    def caches(self, cache: Path) -> dict[str, Path]:
        return {"POETRY_CACHE_DIR": cache / "poetry"}

    def environments(self, env: Mapping[str, str], cwd: Path) -> Iterable[Path]:
        call = Invocation("poetry", Path(), (), cwd, env)
        return [cwd / _environments_folder(call, project_of(call))]

    def evict(self, cache: Path, stopped: Eviction) -> Iterable[Path]:
        """A wheel that it has built lies beside its source, and may hold any package's code. A
        running Poetry downloads and builds into those folders, so only whole files go.
        """
        files = [it for it in cache.glob("poetry/artifacts/*/*/*/*/*") if it.suffix]
        yield from stopped.archives_among(files)
        built_in = {it.parent for it in files if it.suffix != ".whl"}
        for path in files:
            is_build = path.suffix == ".whl" and path.parent in built_in
            if is_build or stopped.may_be_in([file_target(path.name)]):
                yield path
        yield from all_but(cache / "poetry", "artifacts")

    def baseline(self, env: Mapping[str, str], access: AgentAccess) -> Changes:
        call = Invocation("poetry", Path(), (), Path(env["PWD"]), env)
        # Its own git client would be taken for a download of packages.
        changes: Changes = {"POETRY_SYSTEM_GIT_CLIENT": "true"}
        with suppress(*READ_ERRORS):  # which Poetry will report, and no other program need
            changes |= _environments_setting(call)
        return changes

    def downloads_only_packages(self, call: Invocation) -> bool:
        return not super().manages(call)

    def network(self, call: Invocation) -> Network:
        return usual_network(call.env)

    def check_start(self, call: Invocation) -> None:
        if self.installs(call):
            common.require_no_foreign_builds(call, "POETRY_CACHE_DIR", "artifacts/*/*/*/*/*.tar.*")

    def destinations(self, call: Invocation) -> Iterable[Destination]:
        found = environments_of(call) if {"self", "--lock"}.isdisjoint(call.arguments) else []
        later = project_of(call) / ".venv", _environments_folder(call, project_of(call))
        return [Destination(it, len(found) == 1) for it in found or later]

    def resolves(self, call: Invocation) -> bool:
        return self.verb(call) == "lock"

    def manages(self, call: Invocation) -> bool:
        return super().manages(call) and "--build" not in call.arguments

    def plan(self, call: Invocation, access: AgentAccess, cache: Path) -> Plan:
        plan, project, wanted = (
            Plan(_environments_setting(call)),
            project_of(call),
            WantedPackages(),
        )
        if self.verb(call) in ("install", "sync", "add") and (project / "poetry.lock").is_file():
            with suppress(*READ_ERRORS):
                wanted.add_file(project / "poetry.lock", project, call.env)
            way_out = "run `poetry update {name}`"
            plan.locked = [it._replace(way_out=way_out) for it in wanted.holdings]
            present = [it for each in environments_of(call) for it in common.present_in(each)]
            plan.prefetch = common.to_prefetch(plan.locked, present)
        return plan


def _environments_setting(call: Invocation) -> Changes:
    """Its environments would otherwise move with the cache."""
    folder = str(_environments_folder(call, project_of(call)))
    return {_ENVIRONMENTS: folder, _GIVEN: folder, _ENVIRONMENTS + KEPT: _own_environments(call)}


def _own_environments(call: Invocation) -> str | None:
    """Not what keel has given to a Poetry above this one, for another project."""
    named = call.env.get(_ENVIRONMENTS)
    return own_value(call.env, _ENVIRONMENTS) if named == call.env.get(_GIVEN) else named


def project_of(call: Invocation) -> Path:
    words = Words(call.arguments, _PLACES, stop_at=2 if "run" in call.arguments else None)
    start = call.cwd / words.value("-C", "--directory") / words.value("-P", "--project")
    start = Path(real_path(start))
    projects = (it for it in (start, *start.parents) if os.path.isfile(it / "pyproject.toml"))
    return next(projects, start)


def _environments_folder(call: Invocation, project: Path) -> Path:
    replaced = ("POETRY_CACHE_DIR", "XDG_CACHE_HOME")
    env = {**call.env, **{name: own_value(call.env, name) or "" for name in replaced}}
    env[_ENVIRONMENTS] = _own_environments(call) or ""
    home = (
        env.get("POETRY_CONFIG_DIR") or user_folder(env, "XDG_CONFIG_HOME", ".config") / "pypoetry"
    )
    files = [project / "poetry.toml", Path(home, "config.toml")]

    def setting(*keys: str) -> str:
        variable = "_".join(["POETRY", *keys]).upper().replace("-", "_")
        found = (uv_files.table(file, *keys[:-1]).get(keys[-1]) for file in files)
        return str(env.get(variable) or next(filter(None, found), ""))

    cache = setting("cache-dir") or str(user_folder(env, "XDG_CACHE_HOME", ".cache") / "pypoetry")
    folder = setting("virtualenvs", "path") or "{cache-dir}/virtualenvs"
    return Path(folder.replace("{cache-dir}", cache))


def environments_of(call: Invocation) -> list[Path]:
    """The active environment, else the project's own."""
    folder = _environments_folder(call, project := project_of(call))
    if active := call.env.get("VIRTUAL_ENV"):
        return [Path(active)]
    if (project / ".venv").is_dir():
        return [project / ".venv"]
    digest = urlsafe_b64encode(sha256(os.fsencode(project)).digest()).decode()[:8]
    return sorted(folder.glob(f"*-{digest}-py*"))
