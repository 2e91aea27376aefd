"""Finding and reading everything that holds packages, in the paths given to `keel check`."""

import os
import re
from collections.abc import Collection, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from keelmirror.ecosystems import contents
from keelmirror.ecosystems.npm import checking as npm
from keelmirror.ecosystems.pins import (
    READ_ERRORS,
    Holding,
    Pin,
    Reader,
    Reading,
    Reference,
    Skipped,
    Unread,
    cause_of,
    read_bytes,
)
from keelmirror.ecosystems.pypi import checking as pypi

_MANIFESTS: dict[str, Reader] = {
    "package.json": npm.package_json,
    **dict.fromkeys(("pnpm-workspace.yaml", ".yarnrc.yml"), npm.workspace_settings),
    **dict.fromkeys(("pyproject.toml", "pipfile", "uv.toml", "hatch.toml"), pypi.project_file),
}
_OTHER_LOCKFILES = ("bun.lockb", "deno.lock", "pixi.lock", "conda-lock.yml")
_OTHER_MANIFESTS = (
    *("setup.py", "setup.cfg", "tox.ini", "tox.toml", "noxfile.py", ".pre-commit-config.yaml"),
    *("environment.yml", "environment.yaml", "pixi.toml", "deno.json", "deno.jsonc"),
    *("package.yaml", "package.json5"),
)
_OTHER_ARCHIVES = (".pex", ".pyz", ".asar")
_SUFFIXES = (*pypi.LISTS, *contents.SUFFIXES, "lock.json", "wrap.json", "lock.yaml", ".toml")
_NAMES = {*_MANIFESTS, *_OTHER_LOCKFILES, *_OTHER_MANIFESTS}
_KERNEL = ("/proc", "/sys", "/dev")
_VERSION_CONTROL = (".git", ".hg", ".svn")
_IN_NODE_MODULES = re.compile(r"/node_modules/(@[^/]+/)?[^/.][^/]*$")
_TEMPLATE = re.compile(rb"\{\{|\{%|<%")
_THREADS = 4


class Survey(NamedTuple):
    holdings: list[Holding]
    unread: list[Unread]
    skipped: list[Skipped]


def search(paths: Sequence[Path]) -> Survey:
    """Never raises for what it cannot read, so one such thing hides no other."""
    found = _Search()
    folders = [path for path in paths if os.path.isdir(path)]
    for path in paths:
        if path not in folders:
            found.add_file(path)
    # The deepest first, since a folder that the user names is no mere data of a package around it.
    for folder in sorted(folders, key=lambda it: -len(it.resolve().parts)):
        found.add_folder(folder)
    survey = found.finish()
    if not (survey.holdings or survey.unread):
        cause = "it has no lockfile, archive or environment that keel knows"
        survey.unread.extend(Unread(folder, cause) for folder in folders)
    return survey


class _Folder(NamedTuple):
    path: str
    name: str
    # In an installed package, lists of requirements and broken packages are only its data.
    in_package: bool


class _Archive(NamedTuple):
    path: Path
    read: Reader
    in_package: bool


class _Search:
    def __init__(self) -> None:
        self._holdings: dict[tuple[str, tuple[Pin, ...]], Holding] = {}
        self._unread: dict[Unread, None] = {}
        self._skipped: dict[Skipped, None] = {}
        self._references: list[Reference] = []
        self._files: set[tuple[str, str, Reader]] = set()
        self._archives: dict[str, _Archive] = {}
        self._folders: set[tuple[int, int]] = set()
        self._modules: set[tuple[int, int]] = set()
        self._links: list[tuple[str, Path]] = []

    def add_file(self, path: Path) -> None:
        name = path.name.lower()
        read = _lockfile_reader(name) or _MANIFESTS.get(name)
        if not read and not name.endswith(contents.SUFFIXES):
            read = pypi.requirement_file if name.endswith(pypi.LISTS[:3]) else _unknown
        self._follow(Reference(path, read))

    def add_folder(self, root: Path) -> None:
        real = root.resolve()
        if real.name.lower().endswith(pypi.INSTALLED):
            self._note(pypi.site(real.parent, [real.name]))
        elif _IN_NODE_MODULES.search(str(real)):
            self._note(npm.installed_package(root))
        self._walk(_Folder(str(root), real.name, in_package=False), real)

    def finish(self) -> Survey:
        # Links come last, so that a folder is shown under its own name if it has one here.
        while self._links:
            link, root = self._links.pop()
            target = Path(link).resolve()
            if root.is_relative_to(target):
                if target != root:
                    self._skip(link, "it is a link to a folder above the one that is checked")
            elif any(map(target.is_relative_to, _KERNEL)):
                self._skip(link, "it is a link to the kernel's files")
            else:
                in_package = not {"node_modules", *pypi.SITES}.isdisjoint(target.parts[:-1])
                self._walk(_Folder(link, target.name, in_package), root)
        archives = self._archives.values()
        with ThreadPoolExecutor(_THREADS) as pool:
            for reading in pool.map(lambda it: list(_guarded(*it)), archives):
                self._note(reading)
        return Survey(list(self._holdings.values()), list(self._unread), list(self._skipped))

    def _walk(self, top: _Folder, root: Path) -> None:
        pending = [top]
        while pending:
            folder = pending.pop()
            try:
                status = os.stat(folder.path)
                if (identity := (status.st_dev, status.st_ino)) not in self._folders:
                    self._folders.add(identity)
                    with os.scandir(folder.path) as listing:
                        entries = sorted(listing, key=lambda it: it.name)
                    pending += reversed(self._visit(folder, entries, root))
            except FileNotFoundError:
                continue  # it was deleted meanwhile
            except OSError as error:
                self._unread[Unread(Path(folder.path), cause_of(error))] = None

    def _visit(self, folder: _Folder, entries: list[os.DirEntry[str]], root: Path) -> list[_Folder]:
        """Reads what is in a folder, and gives the folders in it."""
        names = {entry.name for entry in entries}
        known, packages = self._read_installed(folder, names)
        in_package = folder.in_package or packages is None
        below = []
        for entry in entries:
            name = entry.name.lower()
            if entry.name in known or name in _VERSION_CONTROL or entry.path in _KERNEL:
                continue
            if entry.is_dir(follow_symlinks=False):
                inside = in_package or entry.name in (packages or ()) or name.endswith("-info")
                below.append(_Folder(entry.path, entry.name, inside))
            elif entry.is_symlink() and os.path.isdir(entry.path):
                if name == "node_modules":  # whatever the folder that it leads to is called
                    self._read_modules(Path(entry.path), in_package)
                self._links.append((entry.path, root))
            elif (name.endswith(_SUFFIXES) or name in _NAMES) and not name.startswith("._"):
                self._found_file(Path(entry.path), in_package)
            elif not (in_package or name.startswith("._")):
                self._found_other(entry.path, name, folder.name.lower())
        return below

    def _read_installed(
        self, folder: _Folder, names: set[str]
    ) -> tuple[Collection[str], Collection[str] | None]:
        """Gives the entries that need no search, and those that are packages, or None for all."""
        if folder.name == "node_modules":
            self._read_modules(Path(folder.path), folder.in_package)
            return (), None
        if read := npm.store_reader(folder.name, names):
            self._note(_guarded(Path(folder.path), read, folder.in_package))
            return npm.HASHED, ()
        if npm.is_in_buns_cache(folder.path, names):
            self._note(_guarded(Path(folder.path), npm.bun_cache_entry))
            return (), None
        if folder.name == "http-v2" or folder.path.endswith("pip/http"):
            self._skip(
                folder.path, "it is pip's cache, which keel does not read: `pip cache purge`"
            )
            return names, ()
        is_site = folder.name in pypi.SITES
        infos = sorted(name for name in names if pypi.is_installed(name, is_site))
        if not (infos or is_site):
            return (), None if pypi.is_standard_library(folder.name, names) else ()
        path = Path(folder.path)
        read = partial(pypi.site, names=infos)
        self._note(_guarded(path, read, folder.in_package and not is_site))
        return (), None if is_site else pypi.installed_names(path, infos)

    def _read_modules(self, path: Path, in_package: bool) -> None:
        reading = _guarded(path, partial(npm.node_modules, seen=self._modules), in_package)
        # Most nested ones have been read with the outermost.
        self._note(it for it in reading if not (in_package and type(it) is Holding and not it.pins))

    def _found_file(self, path: Path, in_package: bool) -> None:
        name = path.name.lower()
        if name.endswith(contents.SUFFIXES):
            if os.path.isfile(path) or name.endswith(".whl"):
                archive = _Archive(path, contents.found_archive, in_package)
                self._archives.setdefault(os.path.realpath(path), archive)
            else:
                self._skip(path, "it is not a regular file")
        elif read := _lockfile_reader(name):
            if in_package:
                self._skip(path, "it is part of an installed package, and no installer reads it")
            else:
                self._follow(Reference(path, read))
        elif in_package:
            return
        elif name in _OTHER_MANIFESTS:
            self._skip(path, "keel does not read this kind of file")
        elif read := _MANIFESTS.get(name):
            self._found_manifest(path, read)
        elif name.endswith(pypi.LISTS) and os.path.isfile(path):
            self._found_list(path, likely=pypi.in_usual_folder(path))

    def _found_other(self, path: str, name: str, folder: str) -> None:
        """Any other file of the user's. There are many, so few may be opened."""
        stem, suffix = os.path.splitext(name)
        if suffix in _OTHER_ARCHIVES:
            self._skip(path, "keel does not read this kind of file")
        elif "lock" in stem and _lockfile_reader(stem) and not pypi.has_usual_stem(stem):
            self._skip(path, "no installer reads a lockfile under this name")
        elif suffix in pypi.SCRIPTS:
            self._found_program(path)
        else:
            if is_program := not suffix and os.access(path, os.X_OK):
                self._found_program(path)
            is_usual = pypi.has_usual_stem(name) or (not suffix and pypi.has_usual_stem(folder))
            if is_usual and os.path.isfile(path):
                self._found_list(Path(path), likely=not (suffix or is_program))

    def _found_program(self, path: str) -> None:
        """It may only quote a script's metadata, so what is wrong with that is no fault."""
        if os.path.isfile(path):
            reading = _guarded(Path(path), pypi.script)
            self._note(Skipped(*it) if type(it) is Unread else it for it in reading)
            self._follow()

    def _found_manifest(self, path: Path, read: Reader) -> None:
        reading = list(_guarded(path, read)) if self._is_new(path, read) else []
        if any(type(it) is Unread for it in reading) and _is_template(path):
            reading = [Skipped(*it) if type(it) is Unread else it for it in reading]
        self._note(reading)
        self._follow()

    def _found_list(self, path: Path, likely: bool) -> None:
        try:
            if pypi.looks_like_requirements(path, likely):
                self._follow(Reference(path, pypi.requirement_file))
            elif likely:
                self._skip(path, "it is no requirement file")
        except READ_ERRORS as error:
            self._note([(Unread if likely else Skipped)(path, cause_of(error))])

    def _follow(self, *references: Reference) -> None:
        """Reads these files, and all that those read so far lead to. Archives wait for the end."""
        self._references += references
        while self._references:
            path, read = self._references.pop()
            if read is None:
                real = os.path.realpath(path)
                shown = self._archives[real].path if real in self._archives else path
                self._archives[real] = _Archive(shown, contents.named_archive, in_package=False)
            elif self._is_new(path, read):
                self._note(_guarded(path, read))

    def _is_new(self, path: Path, read: Reader) -> bool:
        # What a file names depends on the folder that it is reached in.
        key = os.path.realpath(path), os.path.realpath(path.parent), read
        is_new = key not in self._files
        self._files.add(key)
        return is_new

    def _note(self, reading: Iterable[Holding | Unread | Skipped | Reference]) -> None:
        for each in reading:
            if isinstance(each, Holding):
                pins = tuple(pin for pin in each.pins if _is_plain(pin))
                if len(pins) < len(each.pins):
                    self._unread[Unread(each.path, "a name or a version in it is garbled")] = None
                key = os.path.realpath(each.path), pins
                self._holdings.setdefault(key, each._replace(pins=pins))
            elif isinstance(each, Unread):
                self._unread[each] = None
            elif isinstance(each, Skipped):
                self._skipped[each] = None
            else:
                self._references.append(each)

    def _skip(self, path: Path | str, cause: str) -> None:
        self._skipped[Skipped(Path(path), cause)] = None


def _lockfile_reader(name: str) -> Reader | None:
    if name in _OTHER_LOCKFILES:
        return _unsupported
    return npm.lockfile_reader(name) or pypi.lockfile_reader(name)


def _guarded(path: Path, read: Reader, in_package: bool = False) -> Reading:
    """What the reader gives until it fails, and then why it did."""
    try:
        for each in read(path):
            yield Skipped(*each) if in_package and type(each) is Unread else each
    except READ_ERRORS as error:
        is_data = in_package and not isinstance(error, PermissionError)
        yield (Skipped if is_data else Unread)(path, cause_of(error))


def _unsupported(path: Path) -> Reading:
    yield Unread(path, "keel does not read this kind of lockfile")


def _unknown(path: Path) -> Reading:
    if declared := list(pypi.script(path)):
        yield from declared
    elif pypi.looks_like_requirements(path):
        yield Reference(path, pypi.requirement_file)
    else:
        yield Unread(path, "it is no lockfile, archive or environment that keel knows")


def _is_template(path: Path) -> bool:
    with suppress(*READ_ERRORS):
        return bool(_TEMPLATE.search(read_bytes(path)))
    return False


def _is_plain(pin: Pin) -> bool:
    return not pin.release or f"{pin.release.project}{pin.release.version}".isprintable()
