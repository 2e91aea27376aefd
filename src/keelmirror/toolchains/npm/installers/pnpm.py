"""pnpm, both the native program and the older ones that run on Node."""

import os
import re
from collections.abc import Iterable, Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path

from keelmirror.config import user_folder
from keelmirror.ecosystems import semver
from keelmirror.ecosystems.pins import READ_ERRORS, Holding, Pin
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Refused
from keelmirror.toolchains.installers.agent_services import AgentServices
from keelmirror.toolchains.installers.command_line import Words
from keelmirror.toolchains.installers.eviction import Eviction
from keelmirror.toolchains.installers.installer import (
    NO_HOST,
    NOWHERE,
    AgentAccess,
    Changes,
    Invocation,
    Plan,
    spelled_once,
)
from keelmirror.toolchains.installers.network import NeedsProxy, Network, usual_network
from keelmirror.toolchains.npm.installers.certificates import bundle_for
from keelmirror.toolchains.npm.installers.common import (
    JsInstaller,
    given,
    limit_connections,
    options_for,
    tools_with,
)
from keelmirror.toolchains.npm.installers.pnpm_eviction import evict_from_store, evict_listings
from keelmirror.toolchains.npm.installers.pnpm_policies import spare_listings
from keelmirror.toolchains.npm.installers.pnpm_state import name_store
from keelmirror.toolchains.npm.scan.project import (
    PNPM_WORKSPACE,
    NpmProject,
    config_dependencies,
    settings,
)
from keelmirror.toolchains.scan.settings_files import stated, texts

_FOLDER_OPTIONS = "--dir", "-C", "--prefix"
_COPYING = "clone-or-copy"  # through a hard link, an edit would reach the store
# The setting, or what may set it out of sight.
_TRUST_POLICY = re.compile(
    r"trust[-_]?pol|configDependencies|updateConfig|pnpmfile|userconfig", re.I
)


class Pnpm(JsInstaller, NeedsProxy):
    commands, runners = ("pnpm", "pnpx", "pn", "pnx"), ("pnpx", "pnx")
    also_named = ("pnpm-native",)  # in Corepack's cache
    fetching = (
        *("install", "i", "add", "ci", "clean-install", "ic", "install-clean", "install-test"),
        *("it", "fetch", "deploy"),
    )
    installing = (*fetching, "update", "up", "upgrade", "dedupe", "link", "ln", "patch-commit")
    running = (
        "run",
        "exec",
        "test",
        "start",
        "dlx",
        "create",
        "publish",
        "remove",
        "rm",
        "uninstall",
    )
    managing = ("config", "c", "get", "set", "login", "logout", "adduser", "whoami")
    without_library = {"pnpm_config_global_pnpmfile": NOWHERE}
    folder_options = _FOLDER_OPTIONS
    lockfiles = ("pnpm-lock.yaml",)
    cache_query = ("store", "path")
    cache_options = ("--store", "--store-dir", "--cache-dir", "--package-import-method")
    proxy_options = options_for("proxy", "http-proxy", "https-proxy", "no-proxy", "noproxy")
    also_caches = ("pypi", "cargo")
    cache_keys = "store|store-dir|storeDir|cache-dir|cacheDir"
    usual_caches = (".local/share/pnpm/store",)
    source_files = (
        *("pnpm-workspace.yaml", "pnpm-lock.yaml", "~/.config/pnpm/*", ".npmrc", "~/.npmrc"),
    )

    def caches(self, cache: Path) -> dict[str, Path]:
        store = cache / "pnpm-store"
        if cache.parent.name == "gated":  # pnpm refuses a tree that knows its store by another path
            store = cache.parents[1] / "vetted" / cache.name / store.name
        # pnpm 10 reads only npm's variables.
        stores = dict.fromkeys(("pnpm_config_store_dir", "npm_config_store_dir"), store)
        return stores | {"pnpm_config_cache_dir": cache / "pnpm-cache"}

    def evict(self, cache: Path, stopped: Eviction) -> Iterable[Path]:
        for store in cache.glob("pnpm-store/*"):
            yield from evict_from_store(store, stopped)
        yield from tools_with(stopped, cache.glob("pnpm-cache/dlx/*/*"))
        yield from evict_listings(cache / "pnpm-cache", stopped)

    def lasting(self, cache: Path) -> Iterable[Path]:
        """Projects' environments, which the gate judges as any other."""
        return cache.glob("pnpm-store/*/python-envs")

    def baseline(self, env: Mapping[str, str], access: AgentAccess) -> Changes:
        ours = {"https_proxy": access.url, "http_proxy": access.url, "no_proxy": NO_HOST}
        ours |= {"cafile": bundle_for(env, access), "package_import_method": _COPYING}
        # Or what is installed would run from the store, and an edit would reach other projects.
        ours["enable_global_virtual_store"] = "false"
        changes: Changes = {f"pnpm_config_{name}": it for name, it in ours.items()}
        return spelled_once(env, changes | {"npm_config_package_import_method": _COPYING})

    def may_compare_provenance(self, call: Invocation) -> bool:
        start = call.cwd / Words(call.arguments, _FOLDER_OPTIONS).value(*_FOLDER_OPTIONS)
        files = [*self.source_files, "package.json", ".pnpmfile.cjs", ".pnpmfile.mjs"]
        files += ("$npm_config_userconfig", "$NPM_CONFIG_USERCONFIG", "/etc/npmrc")
        contents = (text for _, text in texts(files, call.env, start.resolve()))
        names = (it for it in call.env if it.lower() != "npm_config_userconfig")
        return any(map(_TRUST_POLICY.search, (*call.arguments, *names, *contents)))

    def network(self, call: Invocation) -> Network:
        """pnpm 10 reads npm's variables, and its workspace's settings outrank those."""
        is_old = call.program.resolve().suffix in (".cjs", ".js")
        own = partial(given, self.own_part(call), "npm_config_" if is_old else "pnpm_config_")
        proxies = own("https-proxy") + own("http-proxy", "proxy")
        exemptions, usual = own("no-proxy", "noproxy"), usual_network(call.env)
        if is_old and f"--config.no-proxy={NO_HOST}" not in call.arguments:
            proxies += (it for _, it in stated([PNPM_WORKSPACE], "https?Proxy", call.env, call.cwd))
            found = stated(self.source_files, "no-proxy|noProxy", call.env, call.cwd)
            exemptions += (it for _, it in found)
        return Network(proxies or usual.proxies, exemptions or usual.exemptions)

    def global_folders(self, call: Invocation) -> Iterable[Path]:
        return [_home(call) / "global/5", *_home(call).glob("global/v*/*")]

    def manages(self, call: Invocation) -> bool:
        """Any command fetches and loads the plug-ins."""
        return super().manages(call) and not _plugins(call.cwd)

    def plan(self, call: Invocation, access: AgentAccess, cache: Path) -> Plan:
        plan, store = super().plan(call, access, cache), call.env["pnpm_config_store_dir"]
        if self.manages(call) or self.verb(call) in ("publish", "completion"):
            return plan
        # For pnpm 10, only arguments outrank the workspace's settings.
        ours = {"store-dir": store, "cache-dir": call.env["pnpm_config_cache_dir"]}
        ours |= {"package-import-method": _COPYING, "enable-global-virtual-store": "false"}
        if self.may_download(call):
            ours |= {"no-proxy": NO_HOST, "https-proxy": access.url, "http-proxy": access.url}
        options = (f"--config.{name}={it}" for name, it in ours.items())
        plan.arguments = [*options, *(plan.arguments or call.arguments)]
        with suppress(*READ_ERRORS):
            home = _home(call)
            words = Words(call.arguments, _FOLDER_OPTIONS)
            start = Path(os.path.normpath(call.cwd / words.value(*_FOLDER_OPTIONS)))
            is_global = words.has("-g", "--global")
            for project in home.glob("global/[0-9]") if is_global else NpmProject(start).members:
                name_store(project / "node_modules/.modules.yaml", store)
        if call.program.resolve().suffix != ".cjs":  # after pnpm 10, it verifies against listings
            plan.follow = partial(spare_listings, plan=plan, call=call)
            plan.prefetch += {it.whole for it in plan.prefetch}
        elif plugins := _plugins(call.cwd):  # pnpm 10 never ends if it cannot read a new one
            plan.follow = partial(_require_allowed, plugins)
        limit_connections(plan, call, "pnpm_config_network_concurrency")
        return plan


def _home(call: Invocation) -> Path:
    data = user_folder(call.env, "XDG_DATA_HOME", ".local/share")
    return Path(call.env.get("PNPM_HOME") or data / "pnpm")


def _plugins(cwd: Path) -> list[Holding]:
    with suppress(*READ_ERRORS):
        named = config_dependencies(settings(path := NpmProject(cwd).root / PNPM_WORKSPACE))
        versions = {name: semver.clean(spec.partition("+")[0]) for name, spec in named}
        pins = tuple(Pin(Target("npm", name, it)) for name, it in versions.items() if it)
        return [Holding(path, pins, "take {name} out of configDependencies")] if named else []
    return []


async def _require_allowed(plugins: list[Holding], agent: AgentServices) -> list[Holding]:
    if stopped := await agent.stopped(plugins):
        raise Refused(stopped.values())
    return []
