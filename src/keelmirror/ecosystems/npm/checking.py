"""What `keel check` reads of npm's: lockfiles, package.json, node_modules and package stores."""

import os
import re
import sqlite3
from collections.abc import Iterable, Iterator
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import Any

from keelmirror.ecosystems.npm import holdings, semver
from keelmirror.ecosystems.npm.completeness import defects, yaml_documents
from keelmirror.ecosystems.npm.document import parse_json, text_map
from keelmirror.ecosystems.npm.installed import read_package, stated_release, walk_node_modules
from keelmirror.ecosystems.npm.lockfiles import NAME_AT, Collector
from keelmirror.ecosystems.npm.sources import SourceCopies, is_linked, workspace_versions
from keelmirror.ecosystems.npm.specs import SOURCE_TREE, aliased, local_tarball, release_in_url
from keelmirror.ecosystems.pins import (
    READ_ERRORS,
    Holding,
    Pin,
    Reader,
    Reading,
    Reference,
    Skipped,
    Unread,
    as_node_decodes,
    cause_of,
    read_bytes,
)
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError

HASHED = ("content-v2", "index-v5", "files", "index")  # in a store, these hold only hashed files
_NEEDS = ("dependencies", "devDependencies", "optionalDependencies", "peerDependencies")
_CACHED_URL = re.compile(r'"key":"[^"]*?(https?://[^"]+)","integrity":"')
_BUNS = re.compile(r"(@\d[^/]*@@@\d|/@T@\w+@@@\d|bun/install/cache/(@[^/]+/)?[^/@]+@\d)[^/]*$")
_STORE = re.compile(r"v\d+")


def lockfile_reader(name: str) -> Reader | None:
    """Copies get names such as `old.yarn.lock`."""
    return next((read for kind, read in _LOCKFILES.items() if name.endswith(kind)), None)


def _lockfile(kind: str, path: Path) -> Reading:
    holding, lock = holdings.locked(path, kind)
    yield holding
    yield from (Unread(path, cause) for cause in lock.unknown)
    for local in lock.files:
        if os.path.lexists(file := path.parent / local.folder / local.path):
            yield Reference(file)
        elif not local.release:
            yield Unread(path, f"it names {local.path}, which is not there")
    yield from (Unread(path, cause) for cause in defects(path, kind))


_LOCKFILES: dict[str, Reader] = {kind: partial(_lockfile, kind) for kind in holdings.LOCKFILES}


def package_json(path: Path) -> Reading:
    return _manifest(path, parse_json(read_bytes(path)))


def workspace_settings(path: Path) -> Reading:
    """pnpm-workspace.yaml or .yarnrc.yml, which have catalogs and overrides."""
    for document in yaml_documents(as_node_decodes(read_bytes(path))):
        yield from _manifest(path, document)


def _needs(document: dict[str, Any]) -> list[tuple[str, str]]:
    *installed, peers = (text_map(document.get(kind)) for kind in _NEEDS)
    specs = [item for each in installed for item in each.items()]
    # A peer is met by the folder that the package depends on under that name.
    folders = {name for name, spec in specs if SOURCE_TREE.match(spec)}
    specs += (item for item in peers.items() if item[0] not in folders)
    for table in (document, document.get("pnpm"), document.get("workspaces")):
        if isinstance(table, dict):
            for key in ("overrides", "resolutions", "catalog", "catalogs"):
                specs += _overrides(table.get(key))
            with_integrity = text_map(table.get("configDependencies")).items()
            specs += ((name, spec.partition("+")[0]) for name, spec in with_integrity)
            for extension in (table.get("packageExtensions") or {}).values():
                specs += (it for kind in _NEEDS for it in text_map(extension.get(kind)).items())
    return [(name, spec) for name, spec in specs if spec != "-"]  # by which pnpm drops one


def _manifest(path: Path, document: dict[str, Any]) -> Reading:
    """Its exact versions and tarballs. A range counts as its project."""
    workspace = workspace_versions(path.parent)
    specs = [each for each in _needs(document) if not is_linked(*each, workspace)]
    found, projects = Collector(), []
    for name, spec in (aliased(*each) for each in specs):
        if tarball := local_tarball(spec):
            yield Reference(path.parent / os.path.expanduser(tarball))
        elif semver.clean(spec):
            found.add(name, spec)
        elif spec.startswith(("https://", "http://")):
            found.add(name, "", spec)
        elif ":" not in spec and "/" not in spec:
            projects.append(Pin(Target("npm", name)))
    lock = found.lock()
    pins = tuple(dict.fromkeys([*lock.pins, *projects]))
    yield Holding(path, pins, f"choose another version of {{name}} in {path.name}")
    # A lockfile says which release is at an address.
    if not any(
        (folder / it).exists() for folder in path.absolute().parents for it in holdings.LOCKFILES
    ):
        yield from (Unread(path, cause) for cause in lock.unknown)


def _overrides(table: object, parent: str = "") -> Iterator[tuple[str, str]]:
    """A key ends in the name that it is about, as `a>b@1`, `**/@scope/b` and `b` do."""
    for key, value in table.items() if isinstance(table, dict) else ():
        named = re.search(r"((?:@[\w.-]+/)?\w[\w.-]*)(@[^/]*)?$", re.split(r"(?<=\w)>", key)[-1])
        name = named[1] if named else parent
        if not isinstance(value, str):
            yield from _overrides(value, name)
        elif name:
            yield name, value


def node_modules(folder: Path, seen: set[tuple[int, int]]) -> Reading:
    releases, copies = [], SourceCopies()
    for path, outcome in walk_node_modules(folder, seen):
        if isinstance(outcome, Target):
            if source := copies.source_of(os.path.dirname(path)):
                yield Skipped(Path(path).parent, f"it is a copy of the source folder {source}")
            else:
                releases.append(outcome)
        elif outcome is None:
            yield Skipped(Path(path).parent, "it states no name and version")
        else:
            yield Unread(Path(path), cause_of(outcome))
    yield _holding(folder, releases, f"delete {folder}, and install again")


def installed_package(folder: Path) -> Reading:
    """A package in node_modules, or a scope's folder there."""
    if folder.resolve().name.startswith("@"):
        yield from node_modules(folder, set())
    else:
        yield Holding(folder, read_package(folder), f"delete {folder}, and install again")


def is_in_buns_cache(folder: str, inside: set[str]) -> bool:
    """Bun unpacks each release into NAME@VERSION@@@1, or earlier into NAME@VERSION."""
    return "package.json" in inside and bool(_BUNS.search(folder))


def bun_cache_entry(folder: Path) -> Reading:
    release = stated_release(read_bytes(folder / "package.json"))
    yield _holding(folder, [release], "run `bun pm cache rm`")


def store_reader(name: str, inside: set[str]) -> Reader | None:
    """For a folder with these entries, if an installer keeps packages there by their hashes."""
    if name == "_cacache" and "index-v5" in inside:
        return _npm_cache
    if _STORE.fullmatch(name) and "files" in inside:
        is_pnpms = inside <= {"files", "tmp", "projects", "links"} and name == "v3"
        return _pnpm_store if is_pnpms or inside & {"index", "index.db"} else None
    return None


def _npm_cache(folder: Path) -> Reading:
    releases: list[Target | None] = []
    for path in _files_under(folder / "index-v5"):
        try:
            releases += map(release_in_url, _CACHED_URL.findall(as_node_decodes(read_bytes(path))))
        except READ_ERRORS as error:
            yield Unread(path, cause_of(error))
    yield _holding(folder, releases, f"delete {folder}, which is npm's cache")


def _pnpm_store(folder: Path) -> Reading:
    releases: list[Target | None] = []
    if (database := folder / "index.db").is_file():
        releases += _pnpm_database(database)
    else:
        for path in _files_under(folder / ("files" if folder.name == "v3" else "index")):
            try:
                if path.suffix == ".json":
                    releases.append(release := stated_release(read_bytes(path)))
                    if not release:
                        yield Skipped(path, "it states no name and version")
            except READ_ERRORS as error:
                yield Unread(path, cause_of(error))
    yield _holding(folder, releases, "run `pnpm store prune` once no project uses {name}")


def _pnpm_database(path: Path) -> Iterator[Target | None]:
    """A key is an integrity, a tab, and NAME@VERSION or an address."""
    # Unless a writer is at work, the plain read-only mode would leave files of its own behind.
    mode = "mode=ro" if os.path.exists(f"{path}-wal") else "immutable=1"
    try:
        with closing(sqlite3.connect(f"{path.absolute().as_uri()}?{mode}", uri=True)) as database:
            keys = database.execute("SELECT key FROM package_index").fetchall()
    except sqlite3.Error as error:
        raise KeelError(f"its {path.name} cannot be read: {error}") from None
    for (key,) in keys:
        named = NAME_AT.fullmatch(package := key.rpartition("\t")[2])
        version = named and semver.clean(named[2])
        yield Target("npm", named[1], version) if named and version else release_in_url(package)


def _files_under(folder: Path) -> Iterator[Path]:
    def fail(error: OSError) -> None:
        raise KeelError(f"{error.filename}: {error.strerror}")

    for parent, _, names in os.walk(folder, onerror=fail):
        yield from (Path(parent, name) for name in names)


def _holding(path: Path, releases: Iterable[Target | None], way_out: str) -> Holding:
    return Holding(path, tuple(Pin(it) for it in dict.fromkeys(releases) if it), way_out)
