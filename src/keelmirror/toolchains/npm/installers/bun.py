"""Bun and bunx."""

import os
import re
from collections.abc import Iterable, Mapping
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

from keelmirror.config import user_home
from keelmirror.ecosystems.targets import Target
from keelmirror.roots import real_path
from keelmirror.toolchains.installers.command_line import Words
from keelmirror.toolchains.installers.eviction import Eviction
from keelmirror.toolchains.installers.installer import (
    GATED,
    NOWHERE,
    AgentAccess,
    Changes,
    Invocation,
    Plan,
    own_value,
)
from keelmirror.toolchains.installers.linked_cache import MANY
from keelmirror.toolchains.npm.installers import bun_links
from keelmirror.toolchains.npm.installers.certificates import bundle_for
from keelmirror.toolchains.npm.installers.common import JsInstaller, limit_connections, tools_with
from keelmirror.toolchains.npm.scan.project import NpmProject

_ENTRY = re.compile(r"((?:@[^/@]++/)?[^/@]++)@(\d+\.\d+\.\d+)([-+@_])")
_EVALUATING = "-e", "--eval", "-p", "--print"
_VALUED = (
    *(*_EVALUATING, "--cwd", "--install", "-r", "--preload", "--require", "--import"),
    *("--env-file", "-d", "--define", "--conditions", "--port", "--tsconfig-override"),
)
_SUFFIXES = ".js", ".jsx", ".cjs", ".mjs", ".ts", ".tsx", ".cts", ".mts"
_ENDINGS = "", *_SUFFIXES, *(f"/index{it}" for it in _SUFFIXES)  # which it adds to a file's name
_CACHE, _LINKING = "BUN_INSTALL_CACHE_DIR", "--backend=hardlink"
_COPYING = "--backend=copyfile"  # through a hard link, an edit would reach the cache


class Bun(JsInstaller):
    commands, runners = ("bun", "bunx"), ("bunx",)
    fetching = ("install", "i", "add", "a", "ci")
    without_library = {"BUN_OPTIONS": f"--cwd={NOWHERE}"}
    installing = (*fetching, "update", "link", "patch-commit", "dedupe")
    running = ("run", "test", "x", "create", "publish", "remove", "rm", "audit", "outdated")
    managing = ("upgrade",)
    lockfiles = ("bun.lock",)
    cache_query = ("pm", "cache")
    cache_options = ("--cache-dir", "--backend")
    cache_keys = r"cache|(cache\.)?dir"
    usual_caches = (".bun/install/cache",)
    source_files = ("bunfig.toml", "~/.bunfig.toml", "~/.config/.bunfig.toml", "bun.lock")

    def caches(self, cache: Path) -> dict[str, Path]:
        return {_CACHE: cache / bun_links.COPIED}

    def evict(self, cache: Path, stopped: Eviction) -> Iterable[Path]:
        for top in (cache / bun_links.COPIED, bun_links.LinkedCache(cache).folder):
            yield from self._evict_from(top, stopped)

    def _evict_from(self, top: Path, stopped: Eviction) -> Iterable[Path]:
        for entry in (*top.glob("*@@@*"), *top.glob("@*/*@@@*")):
            if stopped.may_be_in(_named_by(str(entry.relative_to(top)), stopped)):
                yield entry
        for link in (*top.glob("[!@]*/*@@@*"), *top.glob("@*/*/*@@@*")):  # its index of versions
            if stopped.may_be_in(_named_by(f"{link.parent.relative_to(top)}@{link.name}", stopped)):
                yield link
        yield from tools_with(stopped, (*top.glob(".bunx*/[!@]*"), *top.glob(".bunx*/@*/*")))
        yield from (top / "links", *top.glob("*.npm"))  # its global store, and its listings
        # Packages in a layout that is not known.
        manifests = (*top.glob("*/package.json"), *top.glob("@*/*/package.json"))
        yield from (it.parent for it in manifests if "@@@" not in str(it.relative_to(top)))

    def baseline(self, env: Mapping[str, str], access: AgentAccess) -> Changes:
        ours = r'--backend=\w+|"--cafile=[^"]*/run/trust/[^"]*"'
        own = re.sub(ours, "", env.get("BUN_OPTIONS", "")).strip()
        options = _COPYING, own, f'"--cafile={bundle_for(env, access)}"'
        home = Path(own_value(env, "XDG_CACHE_HOME") or user_home(env))
        return {
            "BUN_OPTIONS": " ".join(filter(None, options)),
            # Or its global packages would follow XDG_CACHE_HOME into the private folder.
            "BUN_INSTALL": env.get("BUN_INSTALL") or str(home / ".bun"),
            "BUN_INSTALL_GLOBAL_STORE": "0",  # from which what is installed would run
        }

    def plan(self, call: Invocation, access: AgentAccess, cache: Path) -> Plan:
        plan = super().plan(call, access, cache)
        limit_connections(plan, call, "BUN_CONFIG_MAX_HTTP_REQUESTS")
        linked = bun_links.LinkedCache(cache)
        if not {"cache", "--offline"}.isdisjoint(call.arguments):  # keel has two caches
            plan.prepare = lambda _: linked.hand_over()
        elif len(plan.prefetch) >= MANY and GATED in call.env and plan.arguments is not None:
            modules = NpmProject(call.cwd).root / "node_modules"
            if not os.path.lexists(modules):
                plan.prepare = partial(_choose_cache, plan, linked, modules)
        return plan

    def global_folders(self, call: Invocation) -> Iterable[Path]:
        home = Path(call.env.get("BUN_INSTALL") or user_home(call.env) / ".bun")
        return [Path(call.env.get("BUN_INSTALL_GLOBAL_DIR") or home / "install/global")]

    def may_download(self, call: Invocation) -> bool:
        """It installs what code imports, if no node_modules is above that, or it is told to."""
        return super().may_download(call) or self._installs_imports(call, _VALUED)

    def _installs_imports(self, call: Invocation, valued: tuple[str, ...]) -> bool:
        words = Words(call.arguments, valued, stop_at=1)
        if words.plain == ["run"]:
            words = Words(call.arguments, valued, stop_at=2)
        elif "".join(words.plain) in (*self.running, *self.managing):
            return False
        cwd, name = call.cwd / words.value("--cwd"), "".join(words.plain[-1:])
        files = (cwd / f"{name}{it}" for it in _ENDINGS if name)
        if words.has(*_EVALUATING) or name == "-":
            code = cwd / "-"
        elif not (code := next(filter(os.path.isfile, files), Path())).name:
            before = "".join(call.arguments[: words.end][-1:])  # of which it may be the value
            is_unknown = before.startswith("-") and before not in valued
            return is_unknown and self._installs_imports(call, (*valued, before))
        if words.has("--no-install") or (mode := words.value("--install")) == "disable":
            return False
        folders = (it / "node_modules" for it in Path(real_path(code)).parents)
        is_told = words.has("-i") or mode in ("force", "fallback")
        return is_told or not any(map(os.path.isdir, folders))

    def downloads_only_packages(self, call: Invocation) -> bool:
        """It runs scripts in its own process."""
        return self.verb(call) in (*self.installing, "remove", "rm", "audit", "outdated")


def _choose_cache(
    plan: Plan, linked: bun_links.LinkedCache, modules: Path, ending: ExitStack
) -> None:
    """Only a large install of a new tree may link. What its scripts start still copies."""
    with suppress(OSError):  # then Bun fetches what its usual cache lacks
        if linked.lend(modules, len(plan.prefetch), ending):
            plan.env[_CACHE], plan.before_scripts = str(linked.folder), linked.seal
            plan.arguments = Words(plan.arguments or (), ()).rewritten((), [_LINKING])


def _named_by(entry: str, stopped: Eviction) -> list[Target]:
    """A hash stands for the label of a pre-release, so that may be any of its version's."""
    if not (named := _ENTRY.match(entry)):
        return []
    own = Target("npm", named[1], named[2])
    alike = (it for it in stopped.files if str(it.release).startswith(str(own)))
    return [own, *alike] if named[3] != "@" else [own]
