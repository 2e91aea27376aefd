"""The places on a machine that hold Go modules."""

import os
import re
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from keelmirror.ecosystems.golang.modfiles import read_mod, read_sums, read_vendored
from keelmirror.ecosystems.golang.paths import (
    DOWNLOADS,
    PREFIX,
    file_named,
    module_at,
    release_of,
    unescape,
)
from keelmirror.ecosystems.pins import Holding, Pin, Reader, Reading, Unread, digest_of, read_text
from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.golang.scan.projects import UPGRADE, Workspace, holding, pin_of
from keelmirror.toolchains.scan.finder import ArchiveReader, Finder, InstallFolder, ListEntry
from keelmirror.toolchains.scan.known import unknown
from keelmirror.verify.leaves import Entry

_SUM_LINE = re.compile(rb"\s*\S+ v\d\S+ h1:\S{44}\s")
_VENDORED = re.compile(rb"(## workspace\s+)?# (\S+\.\S+) v\d\S+( => .*)?\s+(## |\2)")
_VENDOR_LINE = re.compile(r"|## .*|# \S+( v\S+| (v\S+ )?=> .*)|[\w.~+/-]+")
_CLEAN = "run `go clean -modcache`, and use another version"


def _read_module(path: Path) -> Reading:
    yield from _selected(path, Workspace(path, is_work=False))


def _read_work(path: Path) -> Reading:
    yield from _selected(path, Workspace(path, is_work=True))


def _selected(path: Path, workspace: Workspace) -> Reading:
    yield from workspace.holdings()
    for file, said in {path: read_mod(path), **workspace.members}.items():
        yield from (Unread(file, unknown("its directive", it)) for it in said.unknown)


def _read_sums(path: Path) -> Reading:
    """A version that has only its go.mod there is not built, and counts by that file alone."""
    kinds: dict[Target, list[str]] = {}
    for file in read_sums(path):
        kinds.setdefault(file.release, []).append(Path(file.filename or "").suffix)
    yield Holding(path, tuple(pin_of(*each) for each in kinds.items()), UPGRADE)


def vendored(path: Path) -> Holding:
    return holding(path, read_vendored(path), f"{UPGRADE} and `go mod vendor`")


def _read_vendor(path: Path) -> Reading:
    yield vendored(path := path / "modules.txt" if path.is_dir() else path)
    if odd := [it for it in read_text(path).split("\n") if not _VENDOR_LINE.fullmatch(it.strip())]:
        yield Unread(path, unknown("its line", odd[0]))


def cached_files(folder: Path, top: Path) -> Iterator[tuple[Path, Target]]:
    """The zips and go.mod files at any depth of a folder that is laid out as a proxy from `top`.

    A zip may be gone where its hash, and so the unpacked module, is still there.
    """
    for parent, below, names in os.walk(folder):
        if parent == f"{top}/sumdb":
            below.clear()
        if parent.endswith("/@v") and (
            module := module_at(parent[len(str(top)) + 1 :].split("/")[:-1])
        ):
            for name in {it.removesuffix("hash") for it in names if not it.endswith(".info")}:
                if file := file_named(module.project, name):
                    yield Path(parent, name), file


def cached(path: Path, file: Target) -> Holding:
    """A go.mod counts by its bytes alone, since it outlives a stop of its version."""
    pin = pin_of(file.release, [path.suffix])
    if path.exists():
        release = file.release if path.suffix == ".zip" else None
        pin = pin._replace(release=release, digests=(digest_of(path),), local=True)
    return Holding(path, (pin,), _CLEAN)


def _cache_around(path: Path) -> Path | None:
    return next((it for it in path.absolute().parents if (it / DOWNLOADS).is_dir()), None)


def _read_downloads(folder: Path) -> Reading:
    top = Path(str(folder := folder.absolute()).rpartition(f"/{DOWNLOADS}/")[0], DOWNLOADS)
    yield from (cached(*each) for each in cached_files(folder, top))


def _unpacked(folder: Path) -> Target | None:
    if "@v" not in folder.name or not (cache := _cache_around(folder)):
        return None
    path, _, version = unescape(str(folder.absolute().relative_to(cache))).partition("@")
    return release_of(path, version)


def _read_unpacked(folder: Path) -> Reading:
    yield holding(folder, filter(None, [_unpacked(folder)]), _CLEAN)


class ModuleZipReader(ArchiveReader):
    def add(self, name: str, read: Callable[[], bytes]) -> None:
        if (
            not self.own
            and (found := PREFIX.match(name))
            and (it := release_of(found[1], found[2]))
        ):
            self.own.append(pin_of(it, [".zip"]))
            self.is_package = self.rest_is_data = True

    def finish(self, damaged: bool) -> bool:
        return False


class GoFinder(Finder):
    containers = ()
    manifests = {"go.mod": _read_module, "go.work": _read_work}
    unsupported = ("gopkg.lock", "glide.lock", "godeps.json")
    archive = ModuleZipReader

    def lockfile(self, name: str, start: bytes) -> Reader | None:
        if name in ("go.sum", "go.work.sum") or _SUM_LINE.match(start):
            return _read_sums
        return _read_vendor if _VENDORED.match(start) else None

    def folder(self, path: Path, name: str, entries: set[str]) -> InstallFolder | None:
        if name == "vendor" and "modules.txt" in entries:
            return InstallFolder(_read_vendor, None, ["modules.txt"])
        if name == "@v" and f"/{DOWNLOADS}/" in str(path.absolute()):
            return InstallFolder(_read_downloads, (), entries)
        return InstallFolder(_read_unpacked, (), entries) if _unpacked(path) else None

    def package(self, real: Path) -> Reader | None:
        return None

    def listed(self, release: Target, entry: ListEntry) -> list[Pin]:
        """Syft puts the end of a module's path in the subpath, and Trivy lowers its case."""
        paths = [release.project, f"{release.project}/{entry.subpath}".rstrip("/")]
        if entry.name.lower() in map(str.lower, paths):
            paths = [entry.name]
        releases = filter(None, (release_of(it, release.version or "") for it in paths))
        return [pin_of(it, [".zip"]) for it in releases] or [Pin(release)]

    def origins(self, pin: Pin, entries: Sequence[Entry]) -> Sequence[Entry]:
        return [it for it in entries if it.filename in pin.filenames]
