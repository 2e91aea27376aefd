"""npm and npx."""

import hashlib
import os
import re
import shutil
import tempfile
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from itertools import takewhile
from pathlib import Path

from keelmirror.home import DEFAULT_AGENT_PORT
from keelmirror.toolchains.installers.command_line import Words
from keelmirror.toolchains.installers.eviction import Eviction, all_but
from keelmirror.toolchains.installers.installer import (
    NO_HOST,
    AgentAccess,
    Changes,
    Invocation,
    Plan,
    own_value,
    past_its_shim,
    spelled_once,
    spellings,
)
from keelmirror.toolchains.installers.network import NeedsProxy, Network, usual_network
from keelmirror.toolchains.npm.installers.certificates import bundle_for
from keelmirror.toolchains.npm.installers.common import JsInstaller, given, options_for, tools_with
from keelmirror.toolchains.npm.scan.project import settings
from keelmirror.toolchains.scan.settings_files import stated, texts

_WRITING = ("publish", "unpublish", "deprecate", "undeprecate", "dist-tag", "dist-tags")
_AT_THE_AGENT = (*_WRITING, "whoami", "ping")
_PROXIES = "https_proxy", "HTTPS_PROXY", "npm_config_https_proxy"
_ADDRESS = re.compile(r"https://(\d+(?:\.\d+){3}|\[[0-9a-f:]+\])")
# npx takes no value after these. After `--no` it does, and so goes on reading options.
_SWITCHES = "--no-install", "--prefer-offline", "--prefer-online", "--ignore-scripts"
_MAY_CONSENT = re.compile(r"-[a-z]*y.*|--y.*|false")
_FOR_PNPM = "npm_config_store_dir", "npm_config_package_import_method"  # npm would warn of them


class NpmCli(JsInstaller, NeedsProxy):
    commands, also_named, runners = ("npm", "npx"), ("npm-cli", "npx-cli"), ("npx",)
    fetching = (
        *("install", "i", "add", "install-test", "it", "ci", "clean-install", "ic"),
        *(
            "install-clean",
            "isntall-clean",
            "install-ci-test",
            "cit",
            "in",
            "ins",
            "inst",
            "isntall",
        ),
    )
    installing = (*fetching, "update", "up", "upgrade", "udpate", "dedupe", "link")
    running = (
        "run",
        "run-script",
        "test",
        "start",
        "exec",
        "x",
        "create",
        "publish",
        "uninstall",
        "remove",
        "rm",
    )
    managing = (
        *_AT_THE_AGENT[1:],
        *("config", "c", "get", "set", "login", "logout", "adduser", "token", "owner", "access"),
        *("team", "org", "profile"),
    )
    folder_options, valued = ("--prefix", "-C"), (*JsInstaller.valued, "-w")
    downloading = (*JsInstaller.downloading, "exec")
    switches = (*JsInstaller.switches, *_SWITCHES)
    proxy_options = options_for("proxy", "https-proxy", "noproxy")
    lockfiles = ("npm-shrinkwrap.json", "package-lock.json")
    cache_options, cache_keys, usual_caches = ("--cache",), "cache", (".npm",)
    source_files = (
        *(".npmrc", "~/.npmrc", "$npm_config_userconfig", "$NPM_CONFIG_USERCONFIG", "/etc/npmrc"),
        *("package-lock.json", "npm-shrinkwrap.json", "deno.lock"),
    )

    def caches(self, cache: Path) -> dict[str, Path]:
        return {"npm_config_cache": cache / "npm"}

    def evict(self, cache: Path, stopped: Eviction) -> Iterable[Path]:
        store = cache / "npm/_cacache"
        for bucket in store.glob("index-v5/*/*/*"):
            with suppress(FileNotFoundError):
                sizes = map(int, re.findall(rb'"size":(\d+)', bucket.read_bytes()))
                if any(map(stopped.may_have_size, sizes)):
                    yield bucket
        yield from stopped.archives_among(store.glob("content-v2/*/*/*/*"))
        yield from tools_with(stopped, cache.glob("npm/_npx/*"))
        yield from all_but(store, "index-v5", "content-v2", "tmp")
        yield from all_but(cache / "npm", "_cacache", "_npx", "_logs")

    def baseline(self, env: Mapping[str, str], access: AgentAccess) -> Changes:
        """These outrank .npmrc."""
        ours = {"proxy": access.url, "https_proxy": access.url, "noproxy": NO_HOST}
        ours["cafile"] = bundle_for(env, access)
        # Corepack obeys no proxy. With a registry named, it takes Yarn from there too. The catalog
        # stands in for the registry's signatures, and a hash in `packageManager` is still checked.
        corepack: Changes = {
            "COREPACK_NPM_REGISTRY": f"{access.url}/npm",
            "COREPACK_INTEGRITY_KEYS": "0",
        }
        return spelled_once(env, {f"npm_config_{name}": it for name, it in ours.items()}) | corepack

    def own_part(self, call: Invocation) -> Invocation:
        """Unlike npx, `npm exec` takes options after a tool's name too."""
        if not call.name.startswith(self.runners) and self.verb(call) in self.downloading:
            return call._replace(arguments=[*takewhile("--".__ne__, call.arguments)])
        return super().own_part(call)

    def surely_own(self, call: Invocation) -> Sequence[str]:
        is_npx = call.name.startswith(self.runners)
        return super().surely_own(call) if is_npx else self.own_part(call).arguments

    def may_download(self, call: Invocation) -> bool:
        first = takewhile(lambda it: it.startswith("-"), call.arguments)
        if call.name.startswith(self.runners) and {"--no", "--no-install"}.intersection(first):
            return any(map(_MAY_CONSENT.fullmatch, call.arguments))
        return super().may_download(call)

    def network(self, call: Invocation) -> Network:
        usual, own = usual_network(call.env), partial(given, self.own_part(call), "npm_config_")
        proxies = own("https-proxy") + own("proxy")
        return Network(proxies or usual.proxies, [*own("noproxy"), *usual.exemptions])

    def global_folders(self, call: Invocation) -> Iterable[Path]:
        named = Words(call.arguments, self.folder_options).values(*self.folder_options)
        named += (call.env[it] for it in spellings(call.env, "npm_config_prefix"))
        named += (it for _, it in stated(self.source_files, "prefix", call.env, call.cwd))
        if node := shutil.which("node", path=call.env.get("PATH")):
            named.append(str(Path(node).resolve().parent.parent))
        return (Path(it, "lib") for it in named)

    def check_start(self, call: Invocation) -> None:
        """A launcher sends its writes to the agent, unless something outranks npm's `registry`."""
        is_write = self.verb(call) in _WRITING and {"ls", "list", "-h", "--help"}.isdisjoint(
            call.arguments
        )
        is_routed = call.env.get("npm_config_registry", "").startswith(call.env["KEEL_PROXY"])
        if is_write and not (is_routed or _names_its_registry(call)):
            raise past_its_shim("npm", "it would write to another registry than the agent")

    def plan(self, call: Invocation, access: AgentAccess, cache: Path) -> Plan:
        plan = super().plan(call, access, cache)
        plan.env |= dict.fromkeys(_FOR_PNPM)
        plan.fill = partial(_fill, cache / "npm" / "_cacache")
        if self.verb(call) in _AT_THE_AGENT:
            plan.env |= spelled_once(call.env, {"npm_config_registry": f"{access.url}/npm/"})
            plan.env |= _login_at_usual_port(call, access)
        if self.verb(call) == "publish":
            # Behind a proxy, npm holds the certificate of an IP address against "localhost".
            files = texts((*self.source_files, "package.json"), call.env, call.cwd)
            hosts = _ADDRESS.findall(" ".join([*call.arguments, *(it for _, it in files)]))
            if any(own_value(call.env, it) for it in _PROXIES):
                hosts = [own_value(call.env, it) or "" for it in ("no_proxy", "NO_PROXY")]
            plan.env["npm_config_noproxy"] = ",".join([NO_HOST, *hosts])
        return plan


def _login_at_usual_port(call: Invocation, access: AgentAccess) -> Changes:
    """npm finds a token by the registry's address, and another job's agent may have that port."""
    usual = call.env.get("KEEL_AGENT_PORT", "").strip() or DEFAULT_AGENT_PORT
    key = access.url.removeprefix("http:") + "/npm/:_authToken"
    files = [text for _, text in texts(NpmCli.source_files[:5], call.env, call.cwd)]
    said = "\n".join([*(f"{name}={it}" for name, it in call.env.items()), *files])
    found = re.search(
        rf"(?m)^(?i:npm_config_)?//127\.0\.0\.1:{usual}/npm/:_authToken *= *(\S+)", said
    )
    return {f"npm_config_{key}": found[1].strip("\"'")} if found and key not in said else {}


def _names_its_registry(call: Invocation) -> bool:
    """By an option, in `publishConfig`, or for its package's scope."""
    if Words(call.arguments, ()).has("--registry"):
        return True
    projects = (it / "package.json" for it in (call.cwd, *call.cwd.parents))
    path = next(filter(Path.is_file, projects), None) if "publish" in call.arguments else None
    manifest = settings(path) if path else {}
    scopes = re.findall(
        r"(?:^| )(@[^/ ]+)/", " ".join([str(manifest.get("name")), *call.arguments])
    )
    files = (text for _, text in texts(NpmCli.source_files[:5], call.env, call.cwd))
    said = " ".join([*call.arguments, *call.env, *files])
    is_scoped = any(f"{it}:registry" in said for it in scopes)
    return is_scoped or any(it.endswith("registry") for it in manifest.get("publishConfig") or ())


def _fill(cache: Path, tarballs: list[bytes | memoryview | Path]) -> None:
    """npm first looks for a locked tarball here by its integrity, which needs no index entry."""
    (cache / "tmp").mkdir(parents=True, exist_ok=True)
    for content in tarballs:
        descriptor, staged = tempfile.mkstemp(dir=cache / "tmp")
        with open(descriptor, "r+b") as file:
            if isinstance(content, Path):
                shutil.copyfile(content, staged)
                name = hashlib.file_digest(file, "sha512").hexdigest()
            else:
                file.write(content)
                name = hashlib.sha512(content).hexdigest()
        folder = f"{cache}/content-v2/sha512/{name[:2]}/{name[2:4]}"
        os.makedirs(folder, exist_ok=True)
        os.replace(staged, f"{folder}/{name[4:]}")
