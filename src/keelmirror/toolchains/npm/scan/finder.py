"""Where npm's packages lie on a machine: node_modules, installers' caches, and archives."""

import os
import re
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from hashlib import file_digest
from pathlib import Path

from keelmirror.ecosystems.npm.document import parse_json
from keelmirror.ecosystems.pins import (
    READ_ERRORS,
    Holding,
    Pin,
    Reader,
    Reading,
    Unread,
    as_node_decodes,
    cause_of,
    open_regular,
    read_bytes,
)
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import integrity_hashes, usable_hashes
from keelmirror.errors import KeelError
from keelmirror.toolchains.npm.scan import checking, holdings, installed_files, written_pins
from keelmirror.toolchains.npm.scan.installed import (
    CACHED,
    STORES,
    files_under,
    read_package,
    stated_release,
)
from keelmirror.toolchains.npm.scan.modules_folders import MARKS, read_modules
from keelmirror.toolchains.npm.scan.pnpm_lock import release_in
from keelmirror.toolchains.npm.scan.pnpm_store import is_store, pnpm_store
from keelmirror.toolchains.npm.scan.specs import release_in_url
from keelmirror.toolchains.scan.finder import ArchiveReader, Finder, InstallFolder
from keelmirror.toolchains.scan.installed_files import InstalledPackage
from keelmirror.toolchains.scan.known import unknown
from keelmirror.toolchains.scan.settings_files import configured
from keelmirror.toolchains.scan.written_pins import unread_archive

_HASHED = (
    "content-v2",
    "index-v5",
    "files",
    "index",
    "index-aliases",
)  # in a store, these hold only hashed files
_CACHED_URL = re.compile(r'"key":"[^"]*?(https?://[^"]++)","integrity":"')
_BUNS = re.compile(r"(@\d[^/]*@@@\d|/@T@\w+@@@\d|bun/install/cache/(@[^/]+/)?[^/@]+@\d)[^/]*$")
_PACKAGE = re.compile(r"(?:^|/)node_modules/((?:@[^/]++/)?[^/.][^/]*+)$")
_COMMENTS = rb"(?:\s|---|#.*+)*+"
_STARTS = {  # how each tool begins its lockfile
    "bun.lock": rb'\s*\{\s*"lockfileVersion": *\d+,\s*("configVersion": *\d+,\s*)?"workspaces"',
    "package-lock.json": rb'\s*\{[^{}]*"lockfileVersion": *\d',
    "pnpm-lock.yaml": _COMMENTS + rb'(?:lockfileVersion:|\{\s*"lockfileVersion": *")',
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
        "pnpm-workspace.yaml": checking.pnpm_settings,
        ".yarnrc.yml": checking.yarn_settings,
        **dict.fromkeys((".pnp.cjs", ".pnp.js"), checking.plug_and_play),
    }
    unsupported = ("bun.lockb", "deno.lock", "vlt-lock.json", "shrinkwrap.yaml")
    partly_read = {
        **dict.fromkeys(("/deno.json", "/deno.jsonc"), written_pins.settings),
        "/.pre-commit-config.yaml": written_pins.settings,
        **dict.fromkeys(("/package.yaml", "/package.json5"), written_pins.manifest),
        ".asar": unread_archive,
    }
    archive = _Archive

    def __init__(self) -> None:
        self._seen: set[tuple[int, int]] = set()

    def lockfile(self, name: str, start: bytes) -> Reader | None:
        if (begun := _LOCKFILE.match(start)) and begun.lastgroup:
            return checking.LOCKFILES[list(_STARTS)[int(begun.lastgroup[1:])]]
        return next((it for kind, it in checking.LOCKFILES.items() if name.endswith(kind)), None)

    def folder(self, path: Path, name: str, entries: set[str]) -> InstallFolder | None:
        if name == "node_modules" or (entries & MARKS and "package.json" not in entries):
            loose = {it for it in entries if it[0] == "." or os.path.isfile(path / it)}
            return InstallFolder(self._node_modules, loose=loose.difference(STORES))
        if {"index-v5", "content-v2"} <= entries or (name == "_cacache" and "index-v5" in entries):
            return InstallFolder(npm_cache, (), _HASHED)
        if "package.json" in entries and _BUNS.search(str(path)):
            return InstallFolder(_bun_cache_entry)
        if name == "_cacache" and (other := [it for it in entries if it.startswith("index-")]):
            return InstallFolder(lambda it: iter([Unread(it, unknown("the layout", other[0]))]))
        return InstallFolder(pnpm_store, (), _HASHED) if is_store(path, entries) else None

    def package(self, real: Path) -> Reader | None:
        if not _PACKAGE.search(str(real)):
            return None
        return self._node_modules if real.name.startswith("@") else _installed_package

    def installed_packages(self, holding: Holding) -> Iterable[InstalledPackage]:
        return installed_files.packages_in(holding)

    def cached_copy(self, lockfile: Path, pin: Pin) -> Sequence[Pin]:
        """npm takes a tarball from its cache by the hash alone, whatever the entry is called."""
        named = configured((".npmrc", "~/.npmrc"), "cache", os.environ, lockfile.absolute().parent)
        variables = (it for key, it in os.environ.items() if key.lower() == "npm_config_cache")
        for cache in (*map(Path, variables), *named, Path(os.path.expanduser("~/.npm"))):
            for kind, name in usable_hashes(integrity_hashes(pin.integrity)).items():
                path = Path(cache, "_cacache/content-v2", kind, name[:2], name[2:4], name[4:])
                with suppress(*READ_ERRORS), open_regular(path) as file:
                    if file_digest(file, kind).hexdigest() == name:
                        return holdings.tarball(path).pins
        return ()

    def _node_modules(self, folder: Path) -> Reading:
        return read_modules(folder, self._seen)


def _installed_package(folder: Path) -> Reading:
    yield Holding(folder, read_package(folder), f"delete {folder}, and install again")


def _bun_cache_entry(folder: Path) -> Reading:
    """Bun unpacks each release into NAME@VERSION@@@1, or earlier into NAME@VERSION."""
    scope = f"{folder.parent.name}/" if folder.parent.name.startswith("@") else ""
    named = release_in(scope + folder.name.partition("@@")[0])
    stated = stated_release(read_bytes(folder / "package.json"))
    yield _holding(folder, [stated, named], "run `bun pm cache rm`")


def bun_cache(folder: Path) -> list[Holding]:
    entries = (it for at in ("*", "@*/*") for it in folder.glob(f"{at}/package.json"))
    found = (each for it in entries for each in _bun_cache_entry(it.parent))
    return [it._replace(way_out=f"delete {it.path}") for it in found if isinstance(it, Holding)]


def npm_cache(folder: Path) -> Reading:
    releases: list[Target | None] = []
    for path in files_under(folder / "index-v5"):
        try:
            releases += map(release_in_url, _CACHED_URL.findall(as_node_decodes(read_bytes(path))))
        except READ_ERRORS as error:
            yield Unread(path, cause_of(error))
    yield _holding(folder, releases, f"delete {folder}, which is npm's cache")


def _holding(path: Path, releases: Iterable[Target | None], way_out: str) -> Holding:
    return Holding(path, tuple(Pin(it) for it in dict.fromkeys(releases) if it), way_out)
