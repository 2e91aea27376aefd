"""What a Cargo that is started by name gets besides: its crates fetched ahead, and the user's own
proxy and certificates for git. A wrong guess here costs only time.
"""

from collections.abc import Sequence
from contextlib import suppress
from hashlib import sha256
from itertools import takewhile
from pathlib import Path

from keelmirror.ecosystems.cargo.archive import listed_dependency
from keelmirror.ecosystems.cargo.manifests import Requirement, allows
from keelmirror.ecosystems.cargo.names import release_named
from keelmirror.ecosystems.pins import READ_ERRORS
from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.cargo.installers.damage import remove_damaged
from keelmirror.toolchains.cargo.installers.home import (
    HOME,
    home_for,
    is_linked,
    own_home,
    users_home,
)
from keelmirror.toolchains.cargo.installers.prefetch import CargoPlan
from keelmirror.toolchains.cargo.installers.settings import CargoSettings
from keelmirror.toolchains.cargo.installers.workspace import registry_requirements, workspace_root
from keelmirror.toolchains.cargo.scan import holdings
from keelmirror.toolchains.cargo.scan.edits import undo_all_edits
from keelmirror.toolchains.installers.command_line import Words
from keelmirror.toolchains.installers.installer import (
    GATED,
    KEPT,
    AgentAccess,
    Changes,
    Invocation,
    generate,
    own_value,
)

_MANIFEST = "--manifest-path"
_RESOLVING = ("update", "generate-lockfile", "add", "remove", "rm", "info")
_FOR_ALL_PLATFORMS = ("fetch", "vendor", "metadata")


def plan(call: Invocation, verb: str, access: AgentAccess, cache: Path) -> CargoPlan:
    result, home = CargoPlan(), own_home(call.env)
    # `cargo install` looks for settings from its home, and not from the working folder.
    start = cache if verb == "install" and "--path" not in call.arguments else call.cwd
    env = home_for(call.env, start, cache)
    with suppress(*READ_ERRORS):  # Cargo says what is wrong with it
        settings = CargoSettings(start, home)
        env |= _for_git(call, settings, access)
        if verb == "install" and not settings.get("install", "root"):
            env["CARGO_INSTALL_ROOT"] = call.env.get("CARGO_INSTALL_ROOT", str(home))
        result = _wanted(call, verb, settings)
        may_choose = GATED in call.env and _is_offline(call, settings)
        if may_choose and _has_more(call, verb, cache, result):
            env |= {HOME: call.env.get(HOME)} | users_home(call.env)
    result.env, result.unpack_in = env, cache
    if GATED not in call.env:
        result.prepare = lambda _: _repair(cache)
    return result


def _repair(cache: Path) -> None:
    remove_damaged(cache)
    undo_all_edits(cache)


def misses_users_cache(call: Invocation, verb: str, cache: Path) -> bool:
    """Whether `plan` would give it the user's own home, which it does not have."""
    if not (is_linked(call.env) and GATED in call.env):
        return False
    settings = CargoSettings(call.cwd, own_home(call.env))
    return _is_offline(call, settings) and _has_more(
        call, verb, cache, _wanted(call, verb, settings)
    )


def _wanted(call: Invocation, verb: str, settings: CargoSettings) -> CargoPlan:
    if verb == "install":
        return _for_programs(call.arguments[call.arguments.index(verb) + 1 :])
    if settings.has_local_source():
        return CargoPlan()
    manifest = Words(call.arguments, [_MANIFEST]).value(_MANIFEST) or "Cargo.toml"
    return _for_project(verb, (call.cwd / manifest).parent.resolve())


def _is_offline(call: Invocation, settings: CargoSettings) -> bool:
    is_set = call.env.get("CARGO_NET_OFFLINE") == "true" or settings.get("net", "offline")
    return bool(is_set) or not {"--offline", "--frozen"}.isdisjoint(call.arguments)


def _has_more(call: Invocation, verb: str, cache: Path, plan: CargoPlan) -> bool:
    """Whether the user's cache has more of what is locked, or else of what is asked for."""
    locked = {pin.release for it in plan.locked for pin in it.pins}
    names = {str(it.get("package") or it["name"]).lower() for it in plan.needs}
    words = call.arguments if verb == "install" else ()  # any of which may name a crate
    names |= {it.partition("@")[0].lower() for it in words}

    def count(folder: Path) -> int:
        found = {release_named(it.stem) for it in folder.glob("cache/*/*.crate")}
        return len(found & locked) + len(names.intersection(it.project for it in found if it))

    return count(own_home(call.env) / "registry") > count(cache)


def _for_programs(words: Sequence[str]) -> CargoPlan:
    named = (it.partition("@") for it in takewhile(lambda it: not it.startswith("-"), words))
    wanted = [Requirement(name, {"version": it or "*"}) for name, _, it in named]
    is_elsewhere = any(it.startswith(("--git", "--path")) for it in words)
    return CargoPlan(needs=[] if is_elsewhere else list(map(listed_dependency, wanted)))


def _for_project(verb: str, cwd: Path) -> CargoPlan:
    if not (root := workspace_root(cwd)):
        return CargoPlan()
    result, needed = CargoPlan(), registry_requirements(root)
    locks = [holdings.lockfile(it) for it in [root / holdings.LOCKFILE] if it.exists()]
    locked = [pin.release for it in locks for pin in it.pins if pin.release]
    result.all_platforms = verb in _FOR_ALL_PLATFORMS
    result.prefetch = [it.whole for it in locked]
    if verb in _RESOLVING:
        result.downloads, unmet = False, [] if locked else needed or []
    else:
        result.locked, unmet = locks, _unmet(needed or [], locked)
        result.settled = bool(locked) and needed is not None and not unmet
        result.prefetch += locked
    result.needs = list(map(listed_dependency, unmet))
    return result


def _unmet(needed: Sequence[Requirement], locked: Sequence[Target]) -> list[Requirement]:
    versions: dict[str, list[str]] = {}
    for release in locked:
        versions.setdefault(release.project, []).append(release.version or "")
    return [
        it
        for it in needed
        if not any(allows(it.versions, each) for each in versions.get(it.crate.lower(), ()))
    ]


def _for_git(call: Invocation, settings: CargoSettings, access: AgentAccess) -> Changes:
    changes: Changes = {}
    if proxy := own_value(call.env, "CARGO_HTTP_PROXY") or settings.get("http", "proxy"):
        changes |= {f"{it}_proxy{KEPT}": proxy for it in ("http", "https")}
    if bundle := own_value(call.env, "CARGO_HTTP_CAINFO") or settings.path("http", "cainfo"):
        with suppress(OSError, ValueError):
            text = access.ca.read_text() + (call.cwd / bundle).read_text()
            path = access.ca.with_name(f"{sha256(text.encode()).hexdigest()[:16]}.pem")
            changes["CARGO_HTTP_CAINFO"] = str(generate(path, text))
    return changes
