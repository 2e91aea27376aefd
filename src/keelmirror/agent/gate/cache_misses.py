"""Saying why an install has failed, when a stop has taken a package out of its cache."""

import re
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from keelmirror.ecosystems.pins import READ_ERRORS, read_bytes
from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.installers.installer import Installer, Invocation
from keelmirror.toolchains.scan.settings_files import stated

_OPTIONS = {"cargo": "--frozen", "maven": "-o"}
_VARIABLES = {  # by the installer that obeys each
    "uv": "UV_OFFLINE=(1|true)",
    "npm": "npm_config_offline=true",
    "cargo": "CARGO_NET_OFFLINE=true",
    "yarn": "YARN_ENABLE_NETWORK=(0|false)",
    "go": "GOPROXY=off",
}
_FROZEN = frozenset(("ci", "--frozen-lockfile", "--frozen", "--locked", "--immutable"))
_NAMING = (
    *("*lock*", "*requirements*.txt", "package.json", "pyproject.toml", "Cargo.toml", "go.mod"),
    *("pom.xml", "build.gradle*"),
)


def is_offline(installer: Installer, call: Invocation) -> bool:
    def has(key: str, value: str) -> bool:
        return any(it == value for _, it in stated(installer.source_files, key, call.env, call.cwd))

    variable = _VARIABLES.get("".join(installer.commands[:1]), "")
    return (
        not {"--offline", _OPTIONS.get(installer.ecosystem)}.isdisjoint(call.arguments)
        or any(re.fullmatch(variable, f"{name}={it}", re.I) for name, it in call.env.items())
        or has("offline", "true")
        or has("enableNetwork", "false")
    )


def is_frozen(arguments: Iterable[str]) -> bool:
    """Whether it takes only what a lockfile names."""
    return not _FROZEN.isdisjoint(arguments)


def got_by(packages: Iterable[str], release: Target) -> bool:
    """Whether a command that has read these installed packages may have got by without it. uv also
    resolves what it does not install, so for that any environment will do.
    """
    if release.ecosystem == "pypi":
        return any(it.endswith("-info") for it in packages)
    return any(it.endswith(f"/node_modules/{release.project}") for it in packages)


def named_among(files: Iterable[Target], arguments: Iterable[str], folder: Path) -> set[Target]:
    """Those that its arguments or its project's files name."""
    said = [*arguments]
    paths = [folder / it for it in said if it.endswith((".txt", ".in", ".toml"))]
    for each in (folder, *folder.parents):
        paths += (found := [it for pattern in _NAMING for it in each.glob(pattern)])
        if any("lock" in it.name for it in found):
            break
    asked, locked = _plain(" ".join(said)), ""
    for path in paths:
        with suppress(*READ_ERRORS):
            said.append(read_bytes(path).decode(errors="replace"))
            locked += _plain(said[-1]) if "lock" in path.name else ""
    text = _plain(" ".join(said))

    def is_named(file: Target) -> bool:
        """Not if the project has locked another version since."""
        name, version = _plain(file.project.rpartition("/")[2]), _plain(file.version or "")[1:]
        if name in locked:
            return bool(re.search(rf"{name}(\w+ ){{0,5}}{version}", asked + locked))
        return name in text

    return {*filter(is_named, files)}


def _plain(text: str) -> str:
    return re.sub(r"[\W_]+", " ", f" {text} ").lower()
