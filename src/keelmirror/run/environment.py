"""The environment that every command under `keel run` gets, whether or not keel knows it."""

import os
import shlex
import ssl
import sys
from collections.abc import Collection, Mapping
from functools import lru_cache
from hashlib import sha256
from pathlib import Path

from keelmirror.config import user_folder, user_home
from keelmirror.disk import replace_file
from keelmirror.run import exemptions, launcher
from keelmirror.run.installers import INSTALLERS, TOOLCHAINS
from keelmirror.run.launcher import PROXY
from keelmirror.toolchains.installers.installer import (
    KEPT,
    LAUNCHER,
    NO_HOST,
    AgentAccess,
    Changes,
    Installer,
    kept_name,
    own_value,
    script,
    spelled_once,
    spellings,
)
from keelmirror.toolchains.pypi.installers.embedded import proxy_for_pip
from keelmirror.toolchains.scan.settings_files import configured

OTHER = "other"  # beside the ecosystems' caches, for the programs that keel does not know
PROXIES = ("http_proxy", "https_proxy", "HTTP_PROXY", "HTTPS_PROXY")
_EXEMPTIONS = ("no_proxy", "NO_PROXY", "all_proxy", "ALL_PROXY")
_BUNDLES = ("SSL_CERT_FILE", "REQUESTS_CA_BUNDLE", "CURL_CA_BUNDLE")
_CERTIFICATES = (*_BUNDLES, *(it for each in TOOLCHAINS.values() for it in each.ca_variables))
_SYSTEM_BUNDLES = ("/etc/ssl/certs/ca-certificates.crt", "/etc/pki/tls/certs/ca-bundle.crt")
_PDM = "PDM_CACHE_DIR"  # which outranks its settings. PDM is no `Installer`
_HASHED = f"{'[0-9a-f]' * 8}.[0-9]"  # the names by which OpenSSL finds certificates in a folder
_SYSTEM_FOLDER = "/etc/ssl/certs"
# What is in the user's cache folder and is no package stays there.
_NOT_PACKAGES = {
    "CCACHE_DIR": "ccache",
    "HF_HOME": "huggingface",
    "PLAYWRIGHT_BROWSERS_PATH": "ms-playwright",
    "PRE_COMMIT_HOME": "pre-commit",
    "SCCACHE_DIR": "sccache",
    "TORCH_HOME": "torch",
    **{name: it for each in TOOLCHAINS.values() for name, it in each.other_caches.items()},
}


def changed(env: Mapping[str, str], changes: Changes) -> dict[str, str]:
    return {name: value for name, value in {**env, **changes}.items() if value is not None}


def baseline(
    env: Mapping[str, str], access: AgentAccess, caches: Path, cwd: Path = Path()
) -> dict[str, str]:
    """It may be applied over itself. The user's own values are kept beside those that it sets."""
    env = {**env, **exemptions.whole(env)}

    def own(name: str) -> str | None:
        values = (env[it] for it in spellings(env, name) if env[it] or name not in _EXEMPTIONS)
        value = next((it for it in values if not _is_ours(it, env, access)), own_value(env, name))
        # The agent reads those, and a command below this one may run in another folder.
        return str(cwd / value) if value and name in _CERTIFICATES else value

    usual = user_folder(
        {**env, "XDG_CACHE_HOME": own("XDG_CACHE_HOME") or ""}, "XDG_CACHE_HOME", ".cache"
    )
    result = {name: str(usual / folder) for name, folder in _NOT_PACKAGES.items()} | dict(env)
    result |= {"KEEL_HOME": str(access.folder.parent), "KEEL_PYTHON": sys.executable}
    result["PATH"] = os.pathsep.join([*_shims(result, access), *_real_path(env)])
    changes: Changes = {PROXY: access.url, **dict.fromkeys(PROXIES, access.url)}
    changes |= {name: "" for name in _EXEMPTIONS if name in env}  # `set -u` fails on an unset one
    changes |= cache_settings(caches)
    system = own("SSL_CERT_FILE") or _system_bundle()
    changes |= {name: _with_ca(own(name) or system, access) for name in _BUNDLES}
    for toolchain in TOOLCHAINS.values():
        changes |= {name: _with_ca(own(name) or "", access) for name in toolchain.ca_variables}
    general = changed(result, changes | {"XDG_CACHE_HOME" + KEPT: own("XDG_CACHE_HOME")})
    general["PWD"] = str(cwd.absolute())
    for installer in INSTALLERS:
        changes |= installer.baseline(general, access)
    replaced = (it for it, value in changes.items() if _is_ours(value or "", env, access))
    kept = {kept_name(name): own(name) for name in (*replaced, *_EXEMPTIONS)}
    return changed(result, spelled_once(result, changes) | kept)


def cache_settings(caches: Path, only: Installer | None = None) -> Changes:
    folders = {} if only else {"XDG_CACHE_HOME": caches / OTHER, _PDM: caches / OTHER / "pdm"}
    for installer in [only] if only else INSTALLERS:
        folders |= installer.caches(caches / installer.ecosystem)
    return {name: str(folder) for name, folder in folders.items()}


def own_caches(env: Mapping[str, str], cwd: Path) -> list[str]:
    """Where a baseline's user keeps packages without keel."""
    home = str(user_home(env))
    usual = (".cache", *(it for each in INSTALLERS for it in each.usual_caches))
    variables = cache_settings(Path()).keys() - {"XDG_CACHE_HOME"}
    named = filter(None, (own_value(env, name) for name in variables))
    folders = {os.path.normpath(os.path.join(home, it)) for it in (*usual, *named)}
    # A job that names this folder may keep its work there too, so only what it has now is hidden.
    if (shared := own_value(env, "XDG_CACHE_HOME")) and os.path.normpath(shared) not in folders:
        entries = Path(home, shared).glob("*")
        folders.update(
            str(it)
            for it in entries
            if not (it / "pyvenv.cfg").exists() and not cwd.is_relative_to(it)
        )
    for installer in (it for it in INSTALLERS if it.cache_keys):
        found = configured(installer.source_files, installer.cache_keys, env, cwd)
        folders.update(str(it) for it in found if not cwd.is_relative_to(it))
    return sorted(folders)


def not_packages(env: Mapping[str, str], cwd: Path) -> list[str]:
    """The folders among a baseline's user's caches that programs must be able to keep things in."""
    own = {**env, "XDG_CACHE_HOME": own_value(env, "XDG_CACHE_HOME") or ""}
    usual = user_folder(own, "XDG_CACHE_HOME", ".cache")
    unnamed = (str(usual / it) for each in TOOLCHAINS.values() for it in each.unnamed_caches)
    environments = (str(it) for each in INSTALLERS for it in each.environments(env, cwd))
    return [*(env[name] for name in _NOT_PACKAGES), *unnamed, *environments]


def without_keel(env: Mapping[str, str], access: AgentAccess) -> Changes:
    """The changes to a baseline that give the user's own network and caches back."""
    replaced = (it for it, value in env.items() if _is_ours(value, env, access))
    return {name: own_value(env, name) for name in (*replaced, *_EXEMPTIONS)}


def _is_ours(value: str, env: Mapping[str, str], access: AgentAccess) -> bool:
    """Also if the agent of another home, or on another port, has set it."""
    folders = (f"/{launcher.FOLDER}/{it}" for it in ("caches/", "trust/"))
    agents = access.url, env.get(PROXY, access.url)
    addresses = (*agents, *map(proxy_for_pip, agents), NO_HOST)
    return value in addresses or (value.startswith("/") and any(it in value for it in folders))


def _system_bundle() -> str:
    return next(
        filter(os.path.exists, _SYSTEM_BUNDLES), ssl.get_default_verify_paths().cafile or ""
    )


def _with_ca(bundle: str, access: AgentAccess) -> str:
    """A copy of a file or a folder of certificates, with the agent's added."""
    if not (os.path.isfile(bundle) or os.path.isdir(bundle)):
        return str(access.ca)
    return _copy_with_ca(bundle, os.stat(bundle).st_mtime_ns, access.ca)


@lru_cache(maxsize=16)
def _copy_with_ca(bundle: str, _modified: int, ca: Path) -> str:
    path = ca.with_name(f"{sha256(os.fsencode(bundle)).hexdigest()[:16]}.pem")
    files = Path(bundle).glob(_HASHED) if os.path.isdir(bundle) else [Path(bundle)]
    certificates = (it.read_bytes() for it in (ca, *files) if it.is_file())
    replace_file(path, b"\n".join(certificates), sync=False)
    return str(path)


def _shims(env: Mapping[str, str], access: AgentAccess) -> list[str]:
    # A shim for a missing installer would make scripts believe that they have it.
    names = [name for each in INSTALLERS for name in each.commands if real_program(name, env)]
    folders = []
    for name in names:
        command = shlex.join([sys.executable, "-IS", str(LAUNCHER), name])
        shim = script(access.folder / launcher.SHIMS / name / name, env, f'exec {command} "$@"')
        # pre-commit passes over a program whose path starts with the user's home.
        folders.append(f"/proc/self/root{shim.parent}")
    return folders


def real_program(
    word: str, env: Mapping[str, str], cwd: Path | None = None, but: Collection[Path] = ()
) -> Path | None:
    """What a command's first word names, passing over the shims of any home."""
    if "/" in word:
        if Path(word).parent.parent.name != launcher.SHIMS:
            return Path(cwd or "/", word)
        word = Path(word).name
    for folder in _real_path(env):
        path = os.path.join(cwd or "/", folder, word)
        if os.access(path, os.X_OK) and os.path.isfile(path) and Path(path) not in but:
            return Path(path)
    return None


def _real_path(env: Mapping[str, str]) -> list[str]:
    folders = env.get("PATH", os.defpath).split(os.pathsep)
    return [folder for folder in folders if f"/{launcher.SHIMS}/" not in folder]
