"""What the JavaScript installers share."""

import os
import re
from collections.abc import Collection, Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import pairwise
from pathlib import Path

from keelmirror.ecosystems.pins import READ_ERRORS
from keelmirror.toolchains.installers.command_line import Words
from keelmirror.toolchains.installers.eviction import Eviction
from keelmirror.toolchains.installers.installer import (
    AgentAccess,
    Destination,
    Installer,
    Invocation,
    Plan,
    spellings,
)
from keelmirror.toolchains.npm.installers import trees
from keelmirror.toolchains.npm.scan import holdings
from keelmirror.toolchains.npm.scan.project import NpmProject
from keelmirror.toolchains.scan.settings_files import stated

_SELECTING = "recursive", "multi", "m", "workspace", "workspaces"  # the verb comes after these
_MODULES_OPTIONS = "--modules-dir", "--modules-folder"
_MODULES_KEYS = r"(--(install\.)?)?modules-(dir|folder)|modulesDir"
_MODULES_VARIABLES = "pnpm_config_modules_dir", "npm_config_modules_dir"
_ONLY_LOCKING = "--package-lock-only", "--lockfile-only", "--resolution-only"
_CONNECTIONS = "16"
_NAMED = re.compile(r"(?:[^:]+@npm:)?((?:@[^/@]+/)?\w[^/@:]*)(?:@(.*))?")


class JsInstaller(Installer):
    ecosystem = "npm"
    suffixes = ("js", "cjs", "mjs", "exe")
    takes_any_cache = True
    # Archives of git commits, and Node itself.
    other_hosts = ("codeload.github.com", "api.github.com", "bitbucket.org", "nodejs.org")
    folder_options: tuple[str, ...] = ("--cwd",)  # which name the project
    valued: tuple[str, ...] = (
        *("--prefix", "-C", "--dir", "--cwd", "--filter", "-F", "--workspace", "--cache"),
        *("--userconfig", "--store-dir", "--cache-dir", "--cache-folder", *_MODULES_OPTIONS),
    )
    downloading: tuple[str, ...] = ("dlx", "x", "create")
    switches: tuple[str, ...] = ("-y", "--yes")  # which take no value, and may precede a tool
    lockfiles: tuple[str, ...]
    runners: tuple[str, ...] = ()  # how the names of its programs for running a tool begin
    fetching: tuple[str, ...]  # those of its verbs that take what is locked, or named
    # The arguments that print its cache's path. It names the user's own, which CI may restore.
    cache_query: tuple[str, ...] = ()
    # An install by name goes without these. The gate judges another cache by name and version.
    cache_options: tuple[str, ...] = ()
    proxy_options: tuple[str, ...] = ()  # and without these, as does the download of a tool

    def verb(self, call: Invocation) -> str:
        """A first word that is no option counts even if it is unknown: it may name a script."""
        if call.name.startswith(self.runners):
            return "dlx"
        first = "".join(call.arguments[:1])
        return super().verb(call) if first.startswith("-") or first in _SELECTING else first

    def manages(self, call: Invocation) -> bool:
        plain = tuple(it for it, _ in self.plain_words(call))
        return super().manages(call) or (bool(plain) and plain == self.cache_query)

    def downloads_only_packages(self, call: Invocation) -> bool:
        """Scripts and tools are other processes."""
        return not self.manages(call) and self.verb(call) != "publish"

    def own_part(self, call: Invocation) -> Invocation:
        """Without the arguments that follow the name of a tool that it runs."""
        rest = call._replace(arguments=[it for it in call.arguments if it not in self.switches])
        tools = (it for it, is_sure in self.plain_words(rest) if is_sure and it != self.verb(call))
        if self.installs(call) or not (tool := next(tools, None)):
            return call
        return call._replace(arguments=call.arguments[: call.arguments.index(tool)])

    def surely_own(self, call: Invocation) -> Sequence[str]:
        """The arguments before the first that may name a tool."""
        count = 1 + (not call.name.startswith(self.runners))
        words = Words(call.arguments, (*self.valued, *self.proxy_options), stop_at=count)
        return call.arguments[: words.end]

    def global_folders(self, call: Invocation) -> Iterable[Path]:
        """Those that may have the node_modules of its global packages."""
        return ()

    def destinations(self, call: Invocation) -> Iterable[Destination]:
        valued = *self.folder_options, *_MODULES_OPTIONS, "--mode", "--location"
        words = Words(call.arguments, valued)
        named = words.value(*self.folder_options)
        start = Path(os.path.normpath(call.cwd / named))
        # Settings can make any install a global one, and its other tools are not its business.
        for folder in self.global_folders(call):
            yield Destination(call.cwd / folder / trees.MODULES, is_whole=False)
        is_elsewhere = (
            words.has("-g", "--global", *_ONLY_LOCKING)
            or "global" in (words.value("--location"), *words.plain[:1])
            or words.value("--mode") == "update-lockfile"
            or self.verb(call) in ("deploy", "link")
        )
        project = NpmProject(start, search=not (named and "npm" in self.commands))
        members = [project.package] if words.has("--ignore-workspace") else project.members
        names = {trees.MODULES, *words.values(*_MODULES_OPTIONS)}
        names.update(it for _, it in stated(self.source_files, _MODULES_KEYS, call.env, start))
        names.update(
            call.env[it] for each in _MODULES_VARIABLES for it in spellings(call.env, each)
        )
        yield from (Destination(it / name, not is_elsewhere) for it in members for name in names)
        others = [start, *(call.cwd / it for it in words.plain[-1:] if self.verb(call) == "deploy")]
        yield from (Destination(it / trees.MODULES, False) for it in others if it not in members)

    def _without_proxies(self, arguments: Sequence[str]) -> list[str]:
        """Without a value after `=`, some are switches, and stay. No option is another's value."""
        valued = {it for it in self.proxy_options if not it.startswith(("--no-", "--config."))}
        end = Words(arguments, ()).end
        own = [
            f"{it}=" if it in valued and following.startswith("-") else it
            for it, following in pairwise([*arguments[:end], "--"])
        ]
        words = Words([*own, *arguments[end:]], valued)
        return words.rewritten({*self.proxy_options} - ({*own} - valued))

    def plan(self, call: Invocation, access: AgentAccess, cache: Path) -> Plan:
        plan, verb = Plan(), self.verb(call)
        if verb in self.downloading:
            own = self.surely_own(call)
            plan.arguments = [*self._without_proxies(own), *call.arguments[len(own) :]]
        if not self.installs(call):
            return plan
        words = Words(self._without_proxies(call.arguments), self.cache_options)
        plan.arguments = words.rewritten(without=self.cache_options)
        if words.has("-g", "--global") or verb == "global":
            return plan
        with suppress(*READ_ERRORS):  # the installer says what is wrong, or mends it
            project = NpmProject(call.cwd)
            if verb in self.fetching:
                plan.wants = _wanted(call.arguments[1:] if call.arguments[:1] == [verb] else ())
            paths = (project.root / it for it in self.lockfiles)
            if path := next(filter(Path.is_file, paths), None):
                holding, lock = holdings.locked(path, path.name)
                plan.locked.append(holding)
                plan.checksummed = lock.checksummed
                plan.settled = "--frozen-lockfile" in call.arguments
                if verb in self.fetching:
                    plan.prefetch = [*lock.downloads, *{it.whole for it in lock.unresolved}]
            elif verb in self.fetching:
                plan.wants += project.wants()
        return plan


def limit_connections(plan: Plan, call: Invocation, variable: str) -> None:
    """Each costs the agent a TLS handshake. Few will do where it fetches all the files ahead."""
    if plan.prefetch and not plan.wants:
        plan.env[variable] = call.env.get(variable) or _CONNECTIONS


def options_for(*settings: str) -> tuple[str, ...]:
    return tuple(f"--{start}{it}" for it in settings for start in ("", "config."))


def given(call: Invocation, prefix: str, *names: str) -> list[str]:
    """The values of a setting that goes by these names: an option's, or else the variables'."""
    options = options_for(*names)
    variables = (call.env[it] for name in names for it in spellings(call.env, prefix + name))
    return Words(call.arguments, options).values(*options)[-1:] or [*variables]


def tools_with(stopped: Eviction, tools: Iterable[Path]) -> Iterator[Path]:
    """Of the projects that npx and its like have made. Programs may be running from the others."""
    for tool in tools:
        if any(stopped.has(pin.release) for it in trees.installed([tool]) for pin in it.pins):
            yield tool


def _wanted(words: Collection[str]) -> list[tuple[str, str]]:
    """The names and ranges on a command line. A word after a long option may be its value."""
    specs = (it for before, it in pairwise(["", *words]) if not before.startswith("--"))
    return [(it[1], it[2] or "") for it in map(_NAMED.fullmatch, specs) if it]
