"""uv and uvx: `uv pip`, projects, scripts and tools."""

import os
import re
import shlex
from collections.abc import Iterable, Mapping
from contextlib import ExitStack, suppress
from itertools import pairwise
from pathlib import Path

from keelmirror.config import user_folder
from keelmirror.ecosystems.pins import READ_ERRORS, Holding, open_regular
from keelmirror.ecosystems.pypi.filenames import release_of
from keelmirror.roots import real_path
from keelmirror.toolchains.installers.command_line import Words
from keelmirror.toolchains.installers.eviction import Eviction
from keelmirror.toolchains.installers.installer import (
    CLEARED,
    NOT_HANDED_OVER,
    AgentAccess,
    Changes,
    Destination,
    Installer,
    Invocation,
    Plan,
    own_value,
    past_its_shim,
)
from keelmirror.toolchains.installers.network import NeedsProxy, Network, usual_network
from keelmirror.toolchains.pypi.installers import common, uv_links, uv_settings
from keelmirror.toolchains.pypi.scan import uv_files
from keelmirror.toolchains.pypi.scan.lockfiles import read_lock
from keelmirror.toolchains.pypi.scan.requirements import WantedPackages

_REPLACED = ("--cache-dir", "--cert", "--link-mode")
_CHOOSING = ("--extra", "--no-extra", "--group", "--no-group", "--only-group", "--package")
_VALUED = (*_REPLACED, "--config-file", "--directory", "--project")
_IDLE = ("uninstall", "show", "init", "venv", "help", "cache")  # they download no package
_RESOLVING = frozenset(("remove", "version", "build", "lock", "export", "tree", "compile"))
_SWITCHES = ("--frozen", "--locked", "--active", "--", "-m", "--module")  # the usual ones of `run`
_PATIENT = "600"  # seconds
# uv keeps no more idle ones, so with its usual 50 nearly every file costs the agent a handshake.
_CONCURRENCY, _CONNECTIONS = "UV_CONCURRENT_DOWNLOADS", "20"


class Uv(Installer, NeedsProxy):
    ecosystem = "pypi"
    commands = ("uv", "uvx")
    valued = (*_VALUED, "--python", "-p")
    downloading = ("run", "uvx")
    installing = ("install", "sync", "add", "upgrade", "update")
    running = ("run", "uvx", "uninstall", "remove", "show", "init", "venv", "help", "cache")
    managing = ("auth", "publish", "self")
    # Each command that resolves or installs reads these. A script may set one of them itself.
    in_shell = dict.fromkeys(("UV_INDEX_STRATEGY", "UV_KEYRING_PROVIDER"), NOT_HANDED_OVER)
    is_static = takes_any_cache = True
    cache_keys = "cache-dir"
    other_hosts = ("releases.astral.sh", "api.osv.dev")  # for Python itself and for `uv audit`
    source_files = ("uv.toml", "uv.lock", "~/.config/uv/uv.toml", "/etc/uv/uv.toml")

    def caches(self, cache: Path) -> dict[str, Path]:
        return {"UV_CACHE_DIR": cache / uv_links.COPIED}

    def evict(self, cache: Path, stopped: Eviction) -> Iterable[Path]:
        from keelmirror.toolchains.pypi.installers.uv_eviction import evict_from_cache

        for name in (uv_links.COPIED, uv_links.LINKED):
            yield from evict_from_cache(cache / name, stopped)

    def baseline(self, env: Mapping[str, str], access: AgentAccess) -> Changes:
        return {
            "XDG_CONFIG_DIRS": env.get("XDG_CONFIG_DIRS") and uv_files.without_index(env),
            "UV_LINK_MODE": "copy",  # through a link, an edit would reach the cache
            "UV_NO_GITHUB_FAST_PATH": "1",  # which fetches past git
            # uv ignores the agent's interim answers while a file comes from upstream.
            "UV_HTTP_TIMEOUT": env.get("UV_HTTP_TIMEOUT") or env.get("HTTP_TIMEOUT") or _PATIENT,
        }

    def verb(self, call: Invocation) -> str:
        if call.name == "uvx":
            return "run"
        return "python" if "python" in call.arguments[:1] else super().verb(call)

    def manages(self, call: Invocation) -> bool:
        """CI must not restore anything into the private cache."""
        asks_for_cache = list(call.arguments[:2]) == ["cache", "dir"]
        return asks_for_cache or self.verb(call) == "python" or super().manages(call)

    def downloads_only_packages(self, call: Invocation) -> bool:
        return not self.manages(call) and ("python", "install") not in pairwise(call.arguments)

    def may_download(self, call: Invocation) -> bool:
        files = (*self.source_files, "$UV_CONFIG_FILE", "pyproject.toml")
        is_idle = self._runs_as_it_is(call) or common.has_no_index(call, files)
        return (super().may_download(call) or self.resolves(call)) and not is_idle

    def _runs_as_it_is(self, call: Invocation) -> bool:
        """Whether it is a `uv run --no-sync` that asks for no package besides."""
        rest = [it for it in call.arguments if it not in _SWITCHES]
        sure = [it for it, is_sure in self.plain_words(call._replace(arguments=rest)) if is_sure]
        if call.name == "uvx" or "tool" in sure[:1] or self.verb(call) != "run":
            return False
        rest = rest[rest.index("run") + 1 :]
        own = rest[: next((at + 1 for at, it in enumerate(rest) if it in sure), None)]
        cwd = self._read(call)[2]
        return "--no-sync" in own and not any(
            re.match(r"--with|-[qvnmsU]*w", it) or _may_name_packages(it, cwd) for it in own
        )

    def resolves(self, call: Invocation) -> bool:
        """Whether it syncs or builds on the way to something else. To resolve, it may build."""
        words, verb = self._read(call)[1], self.verb(call)
        if words.has("--offline", "--frozen", "-h", "--help") or words.plain[:2] == ["pip", "tree"]:
            return False
        if verb == "venv":
            return words.has("--seed")
        if words.plain[:1] == ["version"]:
            return words.has("--bump") or any(it not in ("text", "json") for it in words.plain[1:])
        return not _RESOLVING.isdisjoint([verb] if verb else words.plain[:2])

    def network(self, call: Invocation) -> Network:
        return usual_network(call.env)

    def destinations(self, call: Invocation) -> Iterable[Destination]:
        at, _, cwd, project = self._read(call)
        words, call = Words(call.arguments, ("--python", "-p")), call._replace(cwd=cwd)
        if "tool" in call.arguments[:at]:
            tools = call.env.get("UV_TOOL_DIR")
            data = user_folder(call.env, "XDG_DATA_HOME", ".local/share")
            yield Destination(cwd / (tools or data / "uv/tools"), is_whole=False)
        elif "pip" in call.arguments[:at]:
            python = words.value("--python", "-p") or call.env.get("UV_PYTHON", "")
            is_system = words.has("--system") or "UV_SYSTEM_PYTHON" in call.env
            around = (it / ".venv" for it in (cwd, *cwd.parents))
            active = call.env.get("VIRTUAL_ENV") or next(filter(Path.is_dir, around), ".venv")
            usual = [Destination(cwd / active, not (python or is_system))]
            usual += common.environments_of("python", call, is_whole=False)
            is_place = "/" in python or (python and os.path.isdir(cwd / python))
            named = common.environments_of(str(cwd / python), call) if is_place else usual
            yield from common.named_destinations(call) or named
        elif project and not words.has("--script", "--check", "--no-sync"):
            chosen = call.env.get("VIRTUAL_ENV") if words.has("--active") else None
            folder = chosen or call.env.get("UV_PROJECT_ENVIRONMENT") or ".venv"
            is_synced = self.verb(call) == "sync" or not words.has("--frozen")
            yield Destination(uv_files.workspace_root(project) / folder, is_synced)

    def lists(self, call: Invocation) -> Iterable[str]:
        return common.named_lists(call)

    def check_start(self, call: Invocation) -> None:
        """No variable outranks a proxy in its settings."""
        _, words, cwd, project = self._read(call)
        is_idle = self.verb(call) in _IDLE and not words.has("--seed")
        if words.plain and not (is_idle or self.manages(call)):
            settings = uv_settings.UvSettings(call.env, words, cwd, project)
            if settings.has_proxy() and not settings.is_set("offline"):
                raise past_its_shim("uv", "its settings name a proxy")
            if not settings.is_set("offline"):
                common.require_no_foreign_builds(
                    call, "UV_CACHE_DIR", "sdists-v*/[pi][yn]*/**/*.whl"
                )

    def _read(self, call: Invocation) -> tuple[int, Words, Path, Path | None]:
        """The place of its verb, its own words, its working folder, and its project's."""
        verb = self.verb(call)
        at = call.arguments.index(verb) if verb in call.arguments and call.name != "uvx" else 0
        # What follows `run` may be the words of another program.
        words = Words(call.arguments, _VALUED, 1 + bool(call.name != "uvx") if verb == "run" else 0)
        cwd = call.cwd / (words.value("--directory") or call.env.get("UV_WORKING_DIR", ""))
        start = Path(real_path(cwd / (words.value("--project") or call.env.get("UV_PROJECT", ""))))
        return (
            at,
            words,
            cwd,
            None if "tool" in call.arguments[:at] or call.name == "uvx" else start,
        )

    def plan(self, call: Invocation, access: AgentAccess, cache: Path) -> Plan:
        if self.manages(call):
            return Plan()
        if (verb := self.verb(call)) == "cache":  # of which keel has two
            return Plan(prepare=lambda _: uv_links.LinkedCache(cache).hand_over())
        at, words, cwd, project = self._read(call)
        is_pip, is_tool = "pip" in call.arguments[:at], "tool" in call.arguments[:at]
        settings = uv_settings.UvSettings(call.env, words, cwd, project)
        if file := settings.without_proxy(access):
            return self._plan_with(file, words, call, access, cache)
        plan = Plan(offline={"UV_OFFLINE": "true"})
        wanted, folder = WantedPackages(), common.likely_environment(call._replace(cwd=cwd))
        lockfile = None
        if self.installs(call):
            plan.arguments = words.rewritten(_REPLACED)
        if self.installs(call) and (is_pip or is_tool):
            wanted = common.asked_for(call.arguments[at + 1 :], call._replace(cwd=cwd))
        elif script := next((it for it in words.plain if _is_locked_script(cwd / it)), None):
            wanted.add_file(cwd / f"{script}.lock", cwd, call.env)
            way_out = f"run `uv lock --script {shlex.quote(script)} --upgrade-package {{name}}`"
            wanted.holdings[:] = [it._replace(way_out=way_out) for it in wanted.holdings]
        elif project and verb in ("sync", "run", "add"):
            root = uv_files.workspace_root(project)
            folder = root / (call.env.get("UV_PROJECT_ENVIRONMENT") or ".venv")
            if (root / "uv.lock").is_file():
                wanted.add_file(lockfile := root / "uv.lock", cwd, call.env)
                way_out = "run `uv lock --upgrade-package {name}`"
                wanted.holdings[:] = [it._replace(way_out=way_out) for it in wanted.holdings]
                plan.offline = dict.fromkeys(("UV_OFFLINE", "UV_NO_SYNC"), "true")
                plan.lists_to_relock = True
        present = [] if is_tool else common.present_in(folder)
        plan.locked, plan.prefetch = wanted.holdings, common.to_prefetch(wanted.holdings, present)
        if verb == "install" and not words.has("--no-deps"):
            plan.prefetch += common.to_explore(wanted, present)
        if is_pip and words.has("-U", "--upgrade") and verb == "install":
            again = words.rewritten(_REPLACED, ["--reinstall"])
            common.upgrade_away(plan, wanted.versions, present, again)
        if is_pip and self.installs(call):
            plan.env["XDG_CONFIG_DIRS"] = uv_settings.with_index(call.env, access)
        is_on_its_own = CLEARED in call.env and settings.is_set("offline")
        if is_on_its_own and (own := _fuller_cache(call, words, wanted, cache)):
            plan.env["UV_CACHE_DIR"], plan.prefetch = str(own), []
        elif not settings.is_set("no-cache"):
            plan.keeps = call.env.get("UV_HTTP_TIMEOUT") == _PATIENT
            if plan.prefetch and all(it.filename for it in plan.prefetch):
                plan.env[_CONCURRENCY] = call.env.get(_CONCURRENCY) or _CONNECTIONS
            may_link = self.installs(call) and (is_pip or verb == "sync")
            _choose_cache(plan, words, folder if may_link else None, settings, cache)
        if lockfile and project and plan.prefetch:
            chosen = Words(call.arguments, (*_VALUED, *_CHOOSING), 2 if verb == "run" else None)
            with suppress(*READ_ERRORS):
                _narrow(plan, chosen, lockfile, project, present)
        return plan

    def _plan_with(
        self, settings: Path, words: Words, call: Invocation, access: AgentAccess, cache: Path
    ) -> Plan:
        arguments, named = words.rewritten(["--config-file"]), {"UV_CONFIG_FILE": str(settings)}
        if self.verb(call):  # the variable would also reach the programs that it runs
            arguments, named = [f"--config-file={settings}", *arguments], {}
        changed = call._replace(arguments=arguments, env={**call.env, **named})
        (plan := self.plan(changed, access, cache)).env |= named
        plan.arguments = plan.arguments or arguments
        return plan


def _fuller_cache(
    call: Invocation, words: Words, wanted: WantedPackages, cache: Path
) -> Path | None:
    """The user's own, if it has more of what is wanted than keel's. The gate vets what uv takes
    from there, but cannot tell what a wheel was built with.
    """
    named = words.value("--cache-dir") or own_value(call.env, "UV_CACHE_DIR")
    usual = own_value(call.env, "XDG_CACHE_HOME") or Path(call.env.get("HOME", "/"), ".cache")
    own = call.cwd / named if named else Path(usual, "uv")
    names = {pin.release.project for it in wanted.holdings for pin in it.pins if pin.release}

    def count(*folders: Path) -> int:
        places = "wheels-v*/pypi/*", "wheels-v*/*/*/*"
        found = {it.name for top in folders for place in places for it in top.glob(place)}
        return len(found & names.union(wanted.versions))

    has_more = count(own) > count(cache / uv_links.COPIED, cache / uv_links.LINKED)
    return own if has_more and not any(own.glob("sdists-v*/[pi][yn]*/**/*.whl")) else None


def _may_name_packages(script: str, cwd: Path) -> bool:
    """In its inline metadata."""
    with suppress(*READ_ERRORS), open_regular(cwd / script) as file:
        return any(it.rstrip() == b"# /// script" for it in file)
    return script == "-" or script.startswith(("http://", "https://"))


def _is_locked_script(path: Path) -> bool:
    return path.suffix == ".py" and os.path.isfile(f"{path}.lock")


def _narrow(
    plan: Plan, words: Words, lockfile: Path, project: Path, present: list[Holding]
) -> None:
    """A lockfile has every group and extra, and the packages of other platforms."""
    from keelmirror.toolchains.pypi.installers import uv_needs

    lock, root = read_lock(lockfile), lockfile.parent
    packages = uv_needs.selected(lock, words, root, project)
    releases = {release_of(it.name, it.version) for it in packages if not it.is_tree}
    plan.prefetch = [it for it in plan.prefetch if it.release in releases]
    if plan.prefetch:
        own = () if any(it.pins for it in present) else packages
        plan.wants = uv_needs.for_builds(own, plan.prefetch, words, root)


def _choose_cache(
    plan: Plan, words: Words, folder: Path | None, settings: uv_settings.UvSettings, cache: Path
) -> None:
    """Only a large install that ends before its environment, `folder`, is used may link."""
    linked, is_offline = uv_links.LinkedCache(cache), settings.is_set("offline")
    is_small = (packages := len(plan.prefetch)) < uv_links.MANY
    is_lent = folder and linked.is_lent_to(folder)
    has_it = folder and is_lent and any(it.pins for it in common.present_in(folder))
    if (is_small or has_it) and not is_offline:
        return

    def choose(ending: ExitStack) -> None:
        with suppress(OSError):  # then uv fetches what its usual cache lacks
            if not folder or is_offline or words.has("--link-mode", "-U", "--upgrade"):
                linked.hand_over()
            elif linked.lend(folder, packages, ending):
                options = [f"--cache-dir={linked.folder}", "--link-mode=hardlink"]
                plan.arguments = words.rewritten(_REPLACED, options)

    plan.prepare = choose
