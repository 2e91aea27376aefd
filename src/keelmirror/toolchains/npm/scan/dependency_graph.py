"""The graph of a project's node_modules, as Node would resolve it."""

import os
import re
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

from keelmirror.ecosystems.npm.document import parse_json
from keelmirror.ecosystems.pins import READ_ERRORS, read_bytes
from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.npm.scan.installed import packages_below, stated_in
from keelmirror.toolchains.npm.scan.records import InstallRecords
from keelmirror.toolchains.scan.dependency_graph import DependencyGraph, Described

_KINDS = "dependencies", "optionalDependencies", "peerDependencies"
_ELSEWHERE = re.compile(r"(?!npm:|catalog:).*[:/]")  # in the place of a range


def add_modules(graph: DependencyGraph, members: Iterable[Path]) -> None:
    """`members` are the project's folder and its workspaces, which all count as the project."""
    own = {os.path.realpath(it) for it in members}
    tops = (Path(it, "node_modules") for it in own)
    laid = (os.path.realpath(at) for top in tops if top.is_dir() for at, _ in packages_below(top))
    pending, elsewhere, carriers = [*own, *sorted({*laid} - own)], set[str](), list[str]()
    seen = set(pending)
    for folder in pending:
        manifest, release = _manifest(folder), None if folder in own else _release(folder)
        needs = set[Target]()
        for name, wanted in _wanted(manifest, (*_KINDS, *["devDependencies"] * (folder in own))):
            if (found := _resolved(name, folder, own)) and found not in own:
                needs.update(filter(None, [_release(found)]))
                elsewhere.update([found] * bool(_ELSEWHERE.match(wanted)))
                pending += [found] * (found not in seen)
                seen.add(found)
        if release:
            described = graph.packages.setdefault(release, Described(_licenses(manifest)))
            described.needs |= needs
            bundles = manifest.get("bundleDependencies") or manifest.get("bundledDependencies")
            carriers += [f"{folder}/node_modules/"] * bool(bundles)
        elif folder in own:
            graph.direct |= needs
    records = InstallRecords(Path(it, "node_modules") for it in own)
    for folder in seen - own:
        if (release := _release(folder)) and not _is_source(folder, records):
            (described := graph.packages[release]).is_release = True
            is_plain = folder not in elsewhere and not folder.startswith(tuple(carriers))
            described.is_from_registry |= is_plain


def _is_source(folder: str, records: InstallRecords) -> bool:
    """As `keel check` has it."""
    if "/node_modules/" not in folder and "/.store/" not in folder:
        return True
    tests = records.source_of, records.is_from_source, records.is_buns_source
    return any(it(folder) for it in tests)


def _manifest(folder: str) -> dict[str, Any]:
    with suppress(*READ_ERRORS):
        return dict(parse_json(read_bytes(f"{folder}/package.json")))
    return {}


def _release(folder: str) -> Target | None:
    with suppress(*READ_ERRORS):
        return it if (it := stated_in(folder)) and it.version else None
    return None


def _wanted(manifest: dict[str, Any], kinds: Iterable[str]) -> Iterator[tuple[str, str]]:
    for stated in map(manifest.get, kinds):
        if isinstance(stated, dict):
            yield from ((name, str(it)) for name, it in stated.items() if ".." not in name)


def _resolved(name: str, folder: str, own: set[str]) -> str | None:
    """What lies above the project is not its install's."""
    for above in (Path(folder), *Path(folder).parents):
        with suppress(ValueError):  # the name has a null byte
            if os.path.exists(f"{above}/node_modules/{name}/package.json"):
                return os.path.realpath(f"{above}/node_modules/{name}")
        if str(above) in own and not any(str(it) in own for it in above.parents):
            break
    return None


def _licenses(manifest: dict[str, Any]) -> list[str]:
    """Old packages have an object, or a list of them."""
    stated = manifest.get("license") or manifest.get("licenses") or []
    each = stated if isinstance(stated, list) else [stated]
    names = (it.get("type") if isinstance(it, dict) else it for it in each)
    return [it for it in names if isinstance(it, str) and it.strip()]
