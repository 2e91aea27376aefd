"""Yarn 1 and its successors, which share a name and may hand over to each other."""

import hashlib
import json
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path

from keelmirror.config import user_folder, user_home
from keelmirror.ecosystems.npm.document import text_map
from keelmirror.ecosystems.pins import READ_ERRORS, Holding
from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.installers.agent_services import AgentServices
from keelmirror.toolchains.installers.command_line import Words
from keelmirror.toolchains.installers.eviction import Eviction, all_but
from keelmirror.toolchains.installers.installer import (
    NOWHERE,
    AgentAccess,
    Changes,
    Invocation,
    Plan,
    kept_name,
    own_value,
    spelled_once,
    spellings,
)
from keelmirror.toolchains.installers.network import NeedsProxy, Network
from keelmirror.toolchains.npm.installers.certificates import MORE_CAS, bundle_for
from keelmirror.toolchains.npm.installers.common import JsInstaller
from keelmirror.toolchains.npm.scan.installed import read_project_cache
from keelmirror.toolchains.npm.scan.project import NpmProject, settings

# Spelled so that Yarn 1, which keeps its global packages there and no cache, passes it over.
_GLOBAL_FOLDER = "YARN_GLOBAL__FOLDER"
_GLOBAL_CACHE = "YARN_ENABLE_GLOBAL_CACHE"
_USERS_CHOICE = kept_name(_GLOBAL_CACHE)
_PROXIES = "YARN_HTTP_PROXY", "YARN_HTTPS_PROXY"
_SETTINGS_NAME = "YARN_RC_FILENAME"
_CA_FILE = "npm_config_cafile"
_PRODUCTION = "--production", "--prod"
_CERTIFICATES = {"httpsCaFilePath": "YARN_HTTPS_CA_FILE_PATH", "caFilePath": "YARN_CA_FILE_PATH"}


class Yarn(JsInstaller, NeedsProxy):
    commands, also_named = ("yarn", "yarnpkg"), ("yarn-berry", "yarn-sources", "corepack")
    fetching = ("install", "add", "focus")
    without_library = {"YARN_CACHE_FOLDER": NOWHERE}
    installing = (*fetching, "upgrade", "up", "dedupe", "link", "unplug", "patch-commit")
    running = (
        "run",
        "exec",
        "node",
        "dlx",
        "create",
        "publish",
        "remove",
        "--version",
        "-v",
        "--help",
        "-h",
    )
    managing = ("config", "login", "logout", "owner", "tag", "team", "npm")
    lockfiles = ("yarn.lock",)
    cache_options = ("--cache-folder", "--preferred-cache-folder")
    proxy_options = ("--proxy", "--https-proxy")  # Yarn 1's
    usual_caches = (".yarn/berry/cache", "/usr/local/share/.cache/yarn")
    source_files = (".yarnrc", ".yarnrc.yml", "~/.yarnrc", "~/.yarnrc.yml", "yarn.lock")
    cache_query = ("cache", "dir")
    cache_keys = r"(--(\w+\.)?)?(preferred-)?cache-folder"

    def verb(self, call: Invocation) -> str:
        if call.arguments[:1] == ["global"]:
            call = call._replace(arguments=call.arguments[1:] or ["list"])
        valued = (*self.cache_options, *self.valued, "--network-timeout")
        return super().verb(call) or ("" if Words(call.arguments, valued).plain else "install")

    def manages(self, call: Invocation) -> bool:
        """What is a command of one Yarn is a script's name to the other."""
        if not super().manages(call) or "publish" in call.arguments:
            return False
        if (verb := self.verb(call)) in ("config", "cache"):
            return True
        manifests = (settings(it / "package.json") for it in NpmProject(call.cwd).members)
        return not any(verb in text_map(it.get("scripts")) for it in manifests)

    def global_folders(self, call: Invocation) -> Iterable[Path]:
        named = Words(call.arguments, ["--global-folder"]).values("--global-folder")
        data = user_folder(call.env, "XDG_DATA_HOME", ".config"), Path("/usr/local/share/.config")
        return [*map(Path, named), *(it / "yarn/global" for it in data)]

    def may_start_itself(self, call: Invocation) -> bool:
        """A tool that it has fetched may run from the cache, which must then stay."""
        return not self.installs(call) and self.verb(call) not in ("dlx", "create", "remove")

    def caches(self, cache: Path) -> dict[str, Path]:
        return {_GLOBAL_FOLDER: cache / "yarn"}  # Yarn 1 follows XDG_CACHE_HOME

    def evict(self, cache: Path, stopped: Eviction) -> Iterable[Path]:
        for entry in cache.glob("yarn-cache/*/[!.]*"):  # which an alias names after itself
            places = (f"node_modules/{it}/.yarn-tarball.tgz" for it in ("*", "@*/*"))
            tarballs = [it for place in places for it in entry.glob(place)]
            if not tarballs or any(stopped.archives_among(tarballs)):
                yield entry
        for top in (cache / "yarn", *cache.glob("yarn/projects/*")):
            named: dict[str, list[Target]] = {it.name: [] for it in top.glob("cache/*.zip")}
            for release, names in read_project_cache(top / "cache").items() if named else ():
                for name in names:
                    named.setdefault(name, []).append(release)
            yield from (top / "cache" / it for it in named if stopped.may_be_in(named[it]))
            yield from all_but(top, "cache", "projects", "index")

    def baseline(self, env: Mapping[str, str], access: AgentAccess) -> Changes:
        cwd = Path(env.get("PWD") or "/")
        changes: Changes = dict.fromkeys(_PROXIES, access.url)
        # Each replaces all that Yarn trusts, and a Yarn that does not know it fails.
        named = (it for key, it in _CERTIFICATES.items() if _setting(env, cwd, it, key))
        changes |= {it: bundle_for(env, access) for it in named}
        # Plug'n'Play runs from its cache, which must therefore be the project's.
        is_pnp = _setting(env, cwd, "YARN_NODE_LINKER", "nodeLinker") in ("", "pnp")
        if is_pnp or env.get(_USERS_CHOICE) is not None:
            own = env.get(_USERS_CHOICE, env.get(_GLOBAL_CACHE, ""))
            changes |= {_GLOBAL_CACHE: "false" if is_pnp else own or None, _USERS_CHOICE: own}
        return changes

    def sources(self, call: Invocation) -> Iterable[str]:
        """Those in a settings file that goes by another name."""
        yield from super().sources(call)
        for file in _settings_files(call.env, call.cwd):
            if spellings(call.env, _SETTINGS_NAME):
                with suppress(*READ_ERRORS):
                    own = settings(file)
                    tables = (own, *(own.get("npmScopes") or {}).values())
                    urls = (text_map(it).get("npmRegistryServer", "") for it in tables)
                    yield from (it for it in urls if it.startswith(("http://", "https://")))

    def network(self, call: Invocation) -> Network:
        """A tool such as tox passes on only the usual variables, which only Yarn 1 obeys."""
        unset = [""] if "KEEL_PROXY" in call.env or _has_newer_lockfile(call.cwd) else []
        values = ([call.env[it] for it in spellings(call.env, name)] for name in _PROXIES)
        proxies = [it for each in values for it in each or unset]
        words = Words(self.own_part(call).arguments, self.proxy_options)
        proxies += words.values(*self.proxy_options)
        return Network(proxies, by_host=[*_proxies_by_host(call)])

    def plan(self, call: Invocation, access: AgentAccess, cache: Path) -> Plan:
        plan, setting = super().plan(call, access, cache), partial(_setting, call.env, call.cwd)
        if self.manages(call):
            return plan
        plan.env["npm_config_cache_folder"] = str(cache / "yarn-cache")  # which only Yarn 1 reads
        names_own = own_value(call.env, _CA_FILE) or spellings(call.env, "npm_config_ca")
        if self.installs(call) and (bundle := call.env.get(_CA_FILE)) and not names_own:
            # Yarn 1 would parse it for each package, which takes 17 ms. Node does so once.
            plan.env |= spelled_once(call.env, {_CA_FILE: "", "npm_config_ca": ""})
            plan.env[MORE_CAS] = bundle
        if self.installs(call):
            plan.env |= _preloading("kept_tunnels.cjs", call.env)
            plan.env["KEEL_YARN_HANDS_OVER"] = setting("YARN_YARN_PATH", "yarnPath") or None
        if setting("YARN_CHECKSUM_BEHAVIOR", "checksumBehavior") not in ("", "throw"):
            plan.checksummed = ()
        if setting("YARN_NM_MODE", "nmMode") == "hardlinks-global":
            plan.env["YARN_NM_MODE"] = "hardlinks-local"  # or an edit would reach other projects
        with suppress(*READ_ERRORS):
            root = NpmProject(call.cwd).root
            if setting("YARN_NODE_LINKER", "nodeLinker") == "pnpm":  # which always links from there
                name = hashlib.sha256(bytes(root)).hexdigest()[:16]
                plan.env[_GLOBAL_FOLDER] = str(cache / "yarn/projects" / name)
            if plan.prefetch and (own := root / ".yarn/cache").is_dir():
                plan.prefetch = [*{*plan.prefetch}.difference(read_project_cache(own))]
        if self.verb(call) == "install" and _is_production(call):
            plan.follow = partial(_hide_development, plan=plan, call=call)
        return plan


def _settings_files(env: Mapping[str, str], cwd: Path) -> list[Path]:
    """The nearest first. In the home folder, Yarn 4 reads the usual name whatever it is told."""
    usual, home = ".yarnrc.yml", user_home(env)
    name = next((env[it] for it in spellings(env, _SETTINGS_NAME)), "") or usual
    return [*(it / name.lstrip("/") for it in (cwd, *cwd.parents, home)), home / usual]


def _proxies_by_host(call: Invocation) -> Iterator[tuple[str, str]]:
    """These outrank keel's."""
    for file in _settings_files(call.env, call.cwd):
        with suppress(*READ_ERRORS):
            for hosts, own in settings(file)["networkSettings"].items():
                proxies = (text_map(own).get(it) for it in ("httpProxy", "httpsProxy"))
                yield from ((str(hosts), it) for it in proxies if it is not None)


def _has_newer_lockfile(cwd: Path) -> bool:
    with suppress(*READ_ERRORS):
        return not _is_classic(NpmProject(cwd).root / "yarn.lock")
    return False


def _is_classic(lockfile: Path) -> bool:
    return b"\n__metadata:" not in lockfile.read_bytes()


def _is_production(call: Invocation) -> bool:
    if (words := Words(call.arguments, ())).has(*_PRODUCTION):
        return "false" not in (words.value(*_PRODUCTION), *words.plain)
    return call.env.get("NODE_ENV") == "production" and not spellings(call.env, "YARN_PRODUCTION")


async def _hide_development(agent: AgentServices, *, plan: Plan, call: Invocation) -> list[Holding]:
    classic = [it for it in plan.locked if _is_classic(it.path)]
    if await agent.stopped(classic):
        plan.env |= _preloading("without_dev.cjs", call.env)
    return []


def _preloading(script: str, env: Mapping[str, str]) -> Changes:
    """The script puts the user's own options back, for the programs that Yarn starts."""
    own, path = env.get("NODE_OPTIONS", ""), Path(__file__).with_name(script)
    option = f"--require {json.dumps(str(path), ensure_ascii=False)}"
    return {"NODE_OPTIONS": f"{option} {own}", "KEEL_OWN_NODE_OPTIONS": own}


def _setting(env: Mapping[str, str], cwd: Path, variable: str, key: str) -> str:
    found = []
    for file in _settings_files(env, cwd):
        with suppress(*READ_ERRORS):
            found.append(str(settings(file)[key]))
    return next((env[it] for it in spellings(env, variable)), "") or "".join(found[:1])
