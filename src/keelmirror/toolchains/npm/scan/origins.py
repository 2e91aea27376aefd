"""Which registry an installer would ask for a locked package that has no address of its own."""

import os
import re
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

from keelmirror.config import user_folder
from keelmirror.ecosystems.documents import parse_toml
from keelmirror.ecosystems.npm.document import text_map
from keelmirror.ecosystems.pins import READ_ERRORS, UNKNOWN_REGISTRY, as_node_decodes, read_bytes
from keelmirror.toolchains.npm.scan.npmrc import read_npmrc
from keelmirror.toolchains.npm.scan.project import PNPM_WORKSPACE, settings
from keelmirror.toolchains.npm.scan.yarn_lock import is_yaml

_BUILT_IN = {
    "gh:": "https://npm.pkg.github.com",
    "npmjs:": "https://registry.npmjs.org",
    "@jsr": "https://npm.jsr.io",
}
_VARIABLE = re.compile(r"\$\{(\w++)(?::?-([^${}]*+))?\}|\$(\w+)")  # with its fallback
_KEY = re.compile(r"(?:(@[^:]+):)?registry")
_YARN_1 = re.compile(r"""(?m)^"?(?:--)?((?:@[^:\s]++:)?registry)"?[ \t]++"?([^"\s]+)""")

# By `@scope`, by pnpm's `prefix:`, and the default under "".
Registries = dict[str, str]


def registries(lockfile: Path, kind: str) -> Registries:
    """By the settings of the project, the user and the system, as this installer reads them."""
    is_yarns = kind == "yarn.lock" and is_yaml(as_node_decodes(read_bytes(lockfile)))
    return _registries(Path(os.path.abspath(lockfile.parent)), kind, is_yarns)


def registries_of_all(project: Path) -> list[Registries]:
    """Those of each installer, for a project that does not say which it uses."""
    kinds = "package-lock.json", "pnpm-lock.yaml", "yarn.lock", "bun.lock"
    return [_registries(project, "yarn.lock", True), *(_registries(project, it) for it in kinds)]


def _registries(project: Path, kind: str, is_yarns: bool = False) -> Registries:
    home, found = Path(os.path.expanduser("~")), dict(_BUILT_IN)
    for each in _of_yarn(home, project) if is_yarns else _of_others(kind, home, project):
        found |= {scope: _expanded(url) for scope, url in each.items()}
    return found


def _expanded(url: str) -> str:
    """A variable that is not set here may name any registry where the project is installed."""
    text = _VARIABLE.sub(lambda it: os.getenv(it[1] or it[3]) or it[2] or "", url)
    return text if re.match(r"https?://[^/]", text) else UNKNOWN_REGISTRY


def _of_yarn(home: Path, project: Path) -> Iterator[Registries]:
    """Since version 2 it reads no other installer's settings, and no other reads its own."""
    name = os.getenv("YARN_RC_FILENAME") or ".yarnrc.yml"
    for folder in (home, *reversed(project.parents), project):
        yarn = settings(folder / name)
        scopes = {f"@{key}": it for key, it in _table(yarn.get("npmScopes")).items()}
        for scope, table in (scopes | {"": yarn}).items():
            if url := text_map(table).get("npmRegistryServer"):
                yield {scope: url}
    yield from ({"": it} for it in _variables("yarn_npm_registry_server"))


def _of_others(kind: str, home: Path, project: Path) -> Iterator[Registries]:
    """What overrides another comes after it."""
    config = user_folder(os.environ, "XDG_CONFIG_HOME", ".config")
    prefixes = (*_variables("npm_config_prefix"), "/", "/usr", "/usr/local")
    files = [*(f"{it}/etc/npmrc" for it in prefixes), *_variables("npm_config_globalconfig")]
    files += (f"{home}/.npmrc", *_variables("npm_config_userconfig"))
    yield from (_npmrc(Path(os.path.expanduser(it))) for it in files)
    roots = [it for it in reversed(project.parents) if os.path.isfile(it / PNPM_WORKSPACE)]
    if is_pnpms := kind == "pnpm-lock.yaml":
        own = Path(os.getenv("PNPM_CONFIG_HOME") or config / "pnpm")
        yield from (_npmrc(own / "rc"), _npmrc(own / "auth.ini"), _pnpm(own / "config.yaml"))
    for folder in (*roots, project):  # npm and pnpm read no other
        yield _npmrc(folder / ".npmrc")
        yield _pnpm(folder / PNPM_WORKSPACE) if is_pnpms else {}
    if kind == "yarn.lock":
        yield from (_yarn_1(it / ".yarnrc") for it in (home, *reversed(project.parents), project))
    if kind == "bun.lock":
        yield from map(_bun, (home / ".bunfig.toml", config / ".bunfig.toml"))
        yield _bun(project / "bunfig.toml")
    tool = {"pnpm-lock.yaml": "pnpm_config_", "yarn.lock": "yarn_", "bun.lock": "bun_config_"}
    for start in ("npm_config_", *filter(None, [tool.get(kind)])):
        variables = ((name.lower(), it) for name, it in os.environ.items() if it)
        yield _by_key({name[len(start) :]: it for name, it in variables if name.startswith(start)})


def _variables(name: str) -> list[str]:
    return [it for key, it in os.environ.items() if key.lower() == name and it]


def _table(value: object) -> dict[str, Any]:
    return value if isinstance(value, dict) else {}


def _by_key(table: dict[str, Any]) -> Registries:
    return {
        named[1] or "": url
        for key, url in text_map(table).items()
        if (named := _KEY.fullmatch(key))
    }


def _npmrc(path: Path) -> Registries:
    with suppress(*READ_ERRORS):  # the installer cannot read it either
        return _by_key(read_npmrc(path, os.environ))
    return {}


def _yarn_1(path: Path) -> Registries:
    with suppress(*READ_ERRORS):
        return _by_key(dict(_YARN_1.findall(as_node_decodes(read_bytes(path)))))
    return {}


def _bun(path: Path) -> Registries:
    with suppress(*READ_ERRORS):
        install = parse_toml(as_node_decodes(read_bytes(path)))["install"]
        stated = {f"@{key.lstrip('@')}": it for key, it in install.get("scopes", {}).items()}
        stated |= {"": install["registry"]} if "registry" in install else {}
        return {key: str(_table(it).get("url", it)) for key, it in stated.items()}
    return {}


def _pnpm(path: Path) -> Registries:
    own, found = settings(path), Registries()
    included = (it for it in _table(own.get("include")) if str(it).startswith("."))
    for table in (*(settings(path.parent / it) for it in included), own):
        found |= _by_key(table)
        found |= {f"{key}:": it for key, it in text_map(table.get("namedRegistries")).items()}
        for key, it in _table(table.get("registries")).items():
            if isinstance(it, str):
                found["" if key == "default" else key] = it
            elif _table(it).get("ecosystem", "npm") == "npm":
                scopes = _table(it).get("scopes")
                for scope in scopes if isinstance(scopes, list) else ():
                    found[str(scope).removesuffix("@")] = str(key)
                if prefix := _table(it).get("prefix"):
                    found[f"{prefix}:"] = str(key)
    return found
