"""Where npm's packages lie on a machine: node_modules, installers' caches, and archives."""

import os
import re
import sqlite3
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing, suppress
from pathlib import Path

from keelmirror.ecosystems import semver
from keelmirror.ecosystems.finder import ArchiveReader, Finder, InstallFolder
from keelmirror.ecosystems.npm import checking, holdings
from keelmirror.ecosystems.npm.document import parse_json
from keelmirror.ecosystems.npm.installed import (
    CACHED,
    installed_releases,
    read_package,
    stated_release,
)
from keelmirror.ecosystems.npm.pnpm_lock import NAME_AT
from keelmirror.ecosystems.npm.specs import release_in_url
from keelmirror.ecosystems.pins import (
    READ_ERRORS,
    Holding,
    Pin,
    Reader,
    Reading,
    Skipped,
    Unread,
    as_node_decodes,
    cause_of,
    read_bytes,
)
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError

_HASHED = ("content-v2", "index-v5", "files", "index")  # in a store, these hold only hashed files
_CACHED_URL = re.compile(r'"key":"[^"]*?(https?://[^"]++)","integrity":"')
_BUNS = re.compile(r"(@\d[^/]*@@@\d|/@T@\w+@@@\d|bun/install/cache/(@[^/]+/)?[^/@]+@\d)[^/]*$")
_PACKAGE = re.compile(r"(?:^|/)node_modules/((?:@[^/]++/)?[^/.][^/]*+)$")
_COMMENTS = rb"(?:\s|---|#.*+)*+"
_STARTS = {  # how each tool begins its lockfile
    "bun.lock": rb'\s*\{\s*"lockfileVersion": *\d+,\s*("configVersion": *\d+,\s*)?"workspaces"',
    "package-lock.json": rb'\s*\{[^{}]*"lockfileVersion": *\d',
    "pnpm-lock.yaml": _COMMENTS + rb"lockfileVersion:",
    "yarn.lock": rb"(?:\s|#.*+)*?# yarn lockfile v1|" + _COMMENTS + rb"__metadata:\s+version:",
}
_LOCKFILE = re.compile(b"|".join(b"(?P<_%d>%s)" % it for it in enumerate(_STARTS.values())))


class _Archive(ArchiveReader):
    _has_package_json = False

    def add(self, name: str, read: Callable[[], bytes]) -> None:
        self.is_package |= name.startswith("package/")
        if name.partition("/")[2] == "package.json":
            self._has_package_json = True
            if self.is_package:
                parse_json(read())  # which raises if it is garbled
        elif name.endswith("/package.json") and (folder := _PACKAGE.search(name[:-13])):
            with suppress(KeelError):  # test fixtures are often no real packages
                self.inside += map(Pin, filter(None, [stated_release(read())]))
            cached = CACHED.fullmatch(self.path.name)  # as Yarn names what it fetched
            if cached and cached[1] == folder[1].replace("/", "-") and name.startswith(folder[0]):
                self.inside.append(Pin(Target("npm", folder[1], cached[2])))

    def finish(self, damaged: bool) -> bool:
        """npm unpacks much that Python's library refuses, so a tarball is read again as by npm."""
        with self.path.open("rb") as file:
            if file.read(2) == b"PK" or not (self.is_package or self._has_package_json or damaged):
                return False
        own, *inside = holdings.tarball(self.path).pins
        self.own += [own] if own.release else []
        self.inside += inside
        self.is_package |= self._has_package_json
        return holdings.described(self.path).flaw is None


class NpmFinder(Finder):
    containers = ("node_modules",)
    manifests = {
        "package.json": checking.package_json,
        **dict.fromkeys(("pnpm-workspace.yaml", ".yarnrc.yml"), checking.workspace_settings),
    }
    unsupported = ("bun.lockb", "deno.lock")
    passed_over = ("/deno.json", "/deno.jsonc", "/package.yaml", "/package.json5", ".asar")
    archive = _Archive

    def __init__(self) -> None:
        self._seen: set[tuple[int, int]] = set()

    def lockfile(self, name: str, start: bytes) -> Reader | None:
        if (begun := _LOCKFILE.match(start)) and begun.lastgroup:
            return checking.LOCKFILES[list(_STARTS)[int(begun.lastgroup[1:])]]
        return next((it for kind, it in checking.LOCKFILES.items() if name.endswith(kind)), None)

    def folder(self, path: Path, name: str, entries: set[str]) -> InstallFolder | None:
        if name == "node_modules":
            return InstallFolder(self._node_modules)
        if {"index-v5", "content-v2"} <= entries or (name == "_cacache" and "index-v5" in entries):
            return InstallFolder(npm_cache, (), _HASHED)
        if "package.json" in entries and _BUNS.search(str(path)):
            return InstallFolder(_bun_cache_entry)
        if re.fullmatch(r"v\d+", name) and "files" in entries and _is_hashed(path / "files"):
            is_pnpms = name == "v3" or not entries.isdisjoint(("index", "index.db"))
            return InstallFolder(pnpm_store, (), _HASHED) if is_pnpms else None
        return None

    def package(self, real: Path) -> Reader | None:
        if not _PACKAGE.search(str(real)):
            return None
        return self._node_modules if real.name.startswith("@") else _installed_package

    def _node_modules(self, folder: Path) -> Reading:
        pins, notes = installed_releases(folder, self._seen)
        for path, it in notes:
            yield (
                Skipped(Path(path), it) if isinstance(it, str) else Unread(Path(path), cause_of(it))
            )
        yield Holding(folder, pins, f"delete {folder}, and install again")


def _installed_package(folder: Path) -> Reading:
    yield Holding(folder, read_package(folder), f"delete {folder}, and install again")


def _is_hashed(folder: Path) -> bool:
    with suppress(OSError):
        return all(re.fullmatch("[0-9a-f]{1,2}", name) for name in os.listdir(folder))
    return False


def _bun_cache_entry(folder: Path) -> Reading:
    """Bun unpacks each release into NAME@VERSION@@@1, or earlier into NAME@VERSION."""
    scope = f"{folder.parent.name}/" if folder.parent.name.startswith("@") else ""
    named = _release_in(scope + folder.name.partition("@@")[0])
    stated = stated_release(read_bytes(folder / "package.json"))
    yield _holding(folder, [stated, named], "run `bun pm cache rm`")


def bun_cache(folder: Path) -> list[Holding]:
    entries = (it for at in ("*", "@*/*") for it in folder.glob(f"{at}/package.json"))
    found = (each for it in entries for each in _bun_cache_entry(it.parent))
    return [it._replace(way_out=f"delete {it.path}") for it in found if isinstance(it, Holding)]


def npm_cache(folder: Path) -> Reading:
    releases: list[Target | None] = []
    for path in _files_under(folder / "index-v5"):
        try:
            releases += map(release_in_url, _CACHED_URL.findall(as_node_decodes(read_bytes(path))))
        except READ_ERRORS as error:
            yield Unread(path, cause_of(error))
    yield _holding(folder, releases, f"delete {folder}, which is npm's cache")


def pnpm_store(folder: Path) -> Reading:
    releases: list[Target | None] = []
    if (database := folder / "index.db").is_file():
        releases += _pnpm_database(database)
    else:
        for path in _files_under(folder / ("files" if folder.name == "v3" else "index")):
            try:
                if path.suffix == ".json":
                    named = _release_in(re.sub(r"^(@[^+]+)\+", r"\1/", path.stem.partition("-")[2]))
                    releases += (stated := stated_release(read_bytes(path))), named
                    if not (stated or named):
                        yield Skipped(path, "it states no name and version")
            except READ_ERRORS as error:
                yield Unread(path, cause_of(error))
    yield _holding(folder, releases, "run `pnpm store prune` once no project uses {name}")


def pnpm_store_keys(path: Path) -> list[str]:
    """A key is an integrity, a tab, and NAME@VERSION or an address."""
    # Unless a writer is at work, the plain read-only mode would leave files of its own behind.
    mode = "mode=ro" if os.path.exists(f"{path}-wal") else "immutable=1"
    try:
        with closing(sqlite3.connect(f"{path.absolute().as_uri()}?{mode}", uri=True)) as database:
            return [key for (key,) in database.execute("SELECT key FROM package_index")]
    except sqlite3.Error as error:
        raise KeelError(f"its {path.name} cannot be read: {error}") from None


def _pnpm_database(path: Path) -> Iterator[Target | None]:
    for key in pnpm_store_keys(path):
        yield _release_in(package := key.rpartition("\t")[2]) or release_in_url(package)


def _release_in(key: str) -> Target | None:
    named = NAME_AT.fullmatch(key)
    version = named and semver.clean(named[2])
    return Target("npm", named[1], version) if named and version else None


def _files_under(folder: Path) -> Iterator[Path]:
    def fail(error: OSError) -> None:
        raise KeelError(f"{error.filename}: {error.strerror}")

    for parent, _, names in os.walk(folder, onerror=fail):
        yield from (Path(parent, name) for name in names)


def _holding(path: Path, releases: Iterable[Target | None], way_out: str) -> Holding:
    return Holding(path, tuple(Pin(it) for it in dict.fromkeys(releases) if it), way_out)
