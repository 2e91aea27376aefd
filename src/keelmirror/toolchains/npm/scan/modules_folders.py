"""What `keel check` reads of a folder that an installer has filled, such as node_modules."""

import os
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from keelmirror.ecosystems.npm.document import text_map
from keelmirror.ecosystems.pins import (
    READ_ERRORS,
    UNKNOWN_REGISTRY,
    Holding,
    Pin,
    Reading,
    Skipped,
    Unread,
    cause_of,
    read_bytes,
)
from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.npm.scan.checking import LOCKFILES
from keelmirror.toolchains.npm.scan.holdings import locked
from keelmirror.toolchains.npm.scan.installed import installed_releases, stated_release
from keelmirror.toolchains.npm.scan.lockfiles import Lock, read_package_lock, read_pnpm_lock
from keelmirror.toolchains.npm.scan.origins import registries_of_all
from keelmirror.toolchains.npm.scan.project import settings
from keelmirror.toolchains.npm.scan.specs import release_in_url
from keelmirror.toolchains.scan.known import unknown

# By these an installer marks such a folder, whatever its settings call it.
MARKS = frozenset((".modules.yaml", ".package-lock.json", ".yarn-integrity", ".yarn-state.yml"))
_IN_PLACE = ("isolated", "hoisted")  # pnpm's linkers that lead from the folder to every package
_ELSEWHERE = ("pnp", "loaded")
_NEWEST_LAYOUT = 5


def read_modules(folder: Path, seen: set[tuple[int, int]]) -> Reading:
    """The packages that lie in it, and those that its installer's record says it stands for."""
    found, notes = installed_releases(folder, seen)
    for path, it in notes:
        yield Skipped(Path(path), it) if isinstance(it, str) else Unread(Path(path), cause_of(it))
    pins = {it.release: [it] for it in (*found, *_hidden(folder, seen))}
    is_elsewhere, faults = _pnpms_layout(folder)
    locks: list[Lock] = []
    for record in _pnpms_records(folder):
        with suppress(*READ_ERRORS):
            locks.append(read_pnpm_lock(record))
    with suppress(*READ_ERRORS):
        locks += [] if is_elsewhere else [read_package_lock(folder / ".package-lock.json")]
    if is_elsewhere:
        faults += (cause for it in locks for cause in it.unknown)
        if not locks:
            faults.append("its packages lie elsewhere, and pnpm's record of them cannot be read")
    for lock in locks:
        for pin in (*lock.pins, *lock.others):
            if is_elsewhere or pin.release in pins or pin in lock.others:
                # The settings with which it was installed may be gone, so they prove nothing.
                located = (
                    pin._replace(urls=pin.urls or (UNKNOWN_REGISTRY,)) if pin.integrity else pin
                )
                others = (it for it in pins.get(pin.release, ()) if it != Pin(pin.release))
                pins[pin.release] = [*others, located]
    recorded = {pin.release for lock in locks for pin in lock.pins if pin.integrity}
    recorded |= {pin.release for lock in locks for pin in lock.others}
    if unrecorded := [it for it in pins if it and it not in recorded]:
        pins |= {it.release: [it] for it in _with_origins(folder, unrecorded)}
    yield from (Unread(folder, cause) for cause in faults)
    distinct = dict.fromkeys(pin for each in pins.values() for pin in each)
    yield Holding(folder, tuple(distinct), f"delete {folder}, and install again")


def _with_origins(folder: Path, releases: list[Target]) -> Iterator[Pin]:
    """Where packages without a recorded hash are from: by Yarn's notes, a lockfile or the settings.

    Any other may be bundled, from git or from a local file, and so be private.
    """
    folder = Path(os.path.abspath(folder))
    noted = _noted_origins(folder)
    known = registries_of_all(folder.parent) if _has_only_settings(folder) else []
    manifest = settings(folder.parent / "package.json") if known else {}
    specs = {name: it for table in manifest.values() for name, it in text_map(table).items()}
    for release in releases:
        name, scope = release.project, release.project.rpartition("/")[0]
        is_download = os.path.isdir(folder / name) and not {":", "/"} & {*specs.get(name, "")}
        named = {it.get(scope) or it.get("", "") for it in known if is_download}
        urls = noted.get(release, named or {UNKNOWN_REGISTRY})
        yield Pin(release, urls=tuple(sorted(urls - {""})), installed=True, unhashed=True)


def _noted_origins(folder: Path) -> dict[Target | None, set[str]]:
    """Of the registries' packages. One of the default registry may have no address."""
    noted = defaultdict[Target | None, set[str]](set)
    for url in text_map(settings(folder / ".yarn-integrity").get("lockfileEntries")).values():
        if url.startswith(("https://", "http://")):
            noted[release_in_url(url)].add(url)
    for kind, read in LOCKFILES.items():
        with suppress(*READ_ERRORS):
            downloads = {it.release for it in locked(folder.parent / kind, kind)[1].pins}
            holding = next(it for it in read(folder.parent / kind) if isinstance(it, Holding))
            for pin in (it for it in holding.pins if it.release in downloads):
                noted[pin.release].update(pin.urls)
    return noted


def _has_only_settings(folder: Path) -> bool:
    """Whether it is a project's own, with no record: no member's, package's or global one."""
    project = folder.parent
    records = [*(folder / it for it in MARKS), *(project / it for it in (*LOCKFILES, "bun.lockb"))]
    records += (it / "package.json" for it in project.parents)
    is_own = project.name != "lib" and "node_modules" not in project.parts
    return is_own and not any(map(os.path.lexists, records))


def _hidden(folder: Path, seen: set[tuple[int, int]]) -> list[Pin]:
    """Any hidden folder may be a package or hold some. Most are other tools' data, and no fault."""
    pins: list[Pin] = []
    for name in sorted(os.listdir(folder)):
        if name.startswith(".") and name != ".bin" and os.path.isdir(folder / name):
            pins += installed_releases(folder / name, seen)[0]
            with suppress(*READ_ERRORS):
                own = stated_release(read_bytes(folder / name / "package.json"))
                pins += [Pin(own)] if own else []
    return pins


def _pnpms_records(folder: Path) -> list[Path]:
    store = settings(folder / ".modules.yaml").get("virtualStoreDir")
    places = dict.fromkeys(os.path.realpath(folder / str(it)) for it in (".pnpm", store) if it)
    return [Path(it, "lock.yaml") for it in places]


def _pnpms_layout(folder: Path) -> tuple[bool, list[str]]:
    """Whether its packages may lie where no link leads, and what keel does not know of it."""
    if not os.path.lexists(path := folder / ".modules.yaml"):
        return False, []
    if not (state := settings(path)):
        return False, [f"its {path.name} cannot be read"]
    linker, layout = state.get("nodeLinker", "isolated"), state.get("layoutVersion", 0)
    faults = [] if linker in (*_IN_PLACE, *_ELSEWHERE) else [unknown("pnpm's linker", linker)]
    if not isinstance(layout, int) or layout > _NEWEST_LAYOUT:
        faults.append(unknown("pnpm's layout", layout))
    store = os.path.basename(str(state.get("virtualStoreDir", ".pnpm")))
    return bool(faults) or linker in _ELSEWHERE or store != ".pnpm", faults
