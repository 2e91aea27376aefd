"""Finding and reading everything that holds packages, in the paths given to `keel check`."""

import errno
import os
import re
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

from keelmirror.config import home_path
from keelmirror.disk import unseal
from keelmirror.ecosystems.pins import (
    READ_ERRORS,
    Holding,
    Pin,
    Reader,
    Reference,
    Skipped,
    Unread,
    cause_of,
    guarded,
    open_regular,
)
from keelmirror.ecosystems.unpack import PACKAGE_ZIPS, may_be_archive
from keelmirror.toolchains import SUPPORT
from keelmirror.toolchains.scan import contents, sbom
from keelmirror.toolchains.scan.finder import START
from keelmirror.toolchains.scan.installed_files import InstalledPackage
from keelmirror.toolchains.scan.known import may_be_lockfile, other_lockfile
from keelmirror.toolchains.scan.scratch import MAX_DEPTH, Allowance, OverLimit, unpack
from keelmirror.wire.writes import MAX_FILE_BYTES

_KERNEL = ("/proc", "/sys")  # /dev has folders of ordinary files too
_VERSION_CONTROL = (".git", ".hg", ".svn")
_TEMPLATE = re.compile(rb"\{\{|\{%|<%")
_THREADS = 4
_STORED = re.compile(r"[0-9a-f]{64}\.tgz")
_TOO_LARGE = f"it is over {MAX_FILE_BYTES >> 30} GiB, the most that can be published"


class SearchResult(NamedTuple):
    holdings: list[Holding]
    unread: list[Unread]
    skipped: list[Skipped]
    files: list[Holding]  # with `hashing`, the digests of the other files outside of packages
    includes: list[tuple[Path, Path]]  # the real paths of a file and of one that it names
    folders: Sequence[Path] = ()  # in which it began
    packages: Sequence[InstalledPackage] = ()  # with `hashing`, those that are to be compared


def search(paths: Sequence[Path], *, hashing: bool = False) -> SearchResult:
    """Never raises for what it cannot read, so one such thing hides no other."""
    found = _Search(hashing)
    folders = [path for path in paths if os.path.isdir(path)]
    for path in paths:
        if path not in folders:
            found.add_file(path, named=True)
            found.add_package_of(path)
    # The deepest first, since a folder that the user names is no mere data of a package around it.
    for folder in sorted(folders, key=lambda it: -len(it.resolve().parts)):
        found.add_folder(folder)
    survey = found.finish()._replace(folders=folders)
    if not (survey.holdings or survey.unread):
        cause = "it has no lockfile, archive or environment that keel knows"
        survey.unread.extend(Unread(path, cause) for path in paths)
    return survey


class _Folder(NamedTuple):
    path: str
    name: str
    # In an installed package, lists of requirements and broken packages are only its data.
    in_package: bool
    is_loose: bool = False  # it lies among installed packages, and belongs to none


class _Archive(NamedTuple):
    path: Path
    known: contents.Known
    in_package: bool = False

    def read(self) -> contents.Contents:
        try:
            return contents.read_archive(self.path, self.known)
        except PermissionError as error:
            return contents.Contents(note=Unread(self.path, cause_of(error)))
        except READ_ERRORS as error:
            return contents.Contents(note=self.fault(cause_of(error)))

    def fault(self, cause: str) -> Unread | Skipped:
        return (Skipped if self.in_package else Unread)(self.path, cause)


class _Unpacked(NamedTuple):
    """The scratch folder that a search is confined to."""

    root: Path
    allowance: Allowance
    depth: int


class _Search:
    def __init__(self, hashing: bool, within: _Unpacked | None = None) -> None:
        self._hashing, self._within = hashing, within
        self._to_hash: list[Path] = []
        self._hashed: list[Holding] = []
        self._packages: list[InstalledPackage] = []
        self._finders = [kind.finder() for kind in SUPPORT.values()]
        self._containers = {name for it in self._finders for name in it.containers}
        self._holdings: dict[tuple[str, tuple[Pin, ...]], Holding] = {}
        self._unread: dict[Unread, None] = {}
        self._skipped: dict[Skipped, None] = {}
        self._references: list[Reference] = []
        self._includes: list[tuple[Path, Path]] = []
        self._files: set[tuple[str, str, Reader]] = set()
        self._archives: dict[str, _Archive] = {}
        self._folders: set[tuple[int, int, bool]] = set()
        self._links: list[tuple[str, Path]] = []

    def add_file(self, path: Path, named: bool = False) -> None:
        """What it holds says what it is. Its name counts too, since it may be empty or garbled."""
        name = path.name.lower()
        if not named and path.is_symlink() and _is_kernels(Path(os.path.realpath(path))):
            self._skip(path, "it is a link to the kernel's files")
            return
        if not named and name.endswith(".whl") and os.path.realpath(path) == os.devnull:
            return  # how `keel install` marks a wheel that it keeps, in pip's cache
        try:
            with open_regular(path) as file:
                start = file.read(START).removeprefix(b"\xef\xbb\xbf")
        except READ_ERRORS as error:
            is_optional = not named and any(name in it.optional for it in self._finders)
            if is_optional and isinstance(error, FileNotFoundError):
                return
            has_packages = (name in it.manifests or it.lists_packages(name) for it in self._finders)
            if named or any(has_packages) or name.endswith(PACKAGE_ZIPS):
                self._note([Unread(path, cause_of(error))])
            elif os.path.isfile(path) or name.endswith(contents.SUFFIXES):
                self._skip(path, cause_of(error))
            return
        if self._hashing and start:
            self._to_hash.append(path)
        by_content = (it.lockfile("", start) for it in self._finders)
        others = (it.other_file(path, start, named) for it in self._finders)
        if name.endswith(contents.SUFFIXES) or may_be_archive(start):
            known: contents.Known = "suffix" if name.endswith(contents.SUFFIXES) else "content"
            self._add_archive(_Archive(path, "named" if named else known))
        elif read := self._by_name(name) or next(filter(None, by_content), None):
            is_manifest = any(name in it.manifests for it in self._finders)
            self._read(path, read, not named and is_manifest and bool(_TEMPLATE.search(start)))
        elif any(name in it.unsupported for it in self._finders):
            self._note([Unread(path, "keel does not read this kind of lockfile")])
        elif readers := self._partial_readers(name, named):
            for each in readers:
                self._read(path, each)
        else:
            read = sbom.read_sbom if sbom.may_be_sbom(start) else next(filter(None, others), None)
            if read and self._read(path, read):
                return
            if named:
                self._note([Unread(path, "it is no lockfile, archive or list that keel knows")])
                self._note(guarded(path, contents.read_plain))
            elif may_be_lockfile(name, start):
                self._note(guarded(path, other_lockfile))

    def add_package_of(self, file: Path) -> None:
        """The manifest of an installed package stands for that package too."""
        real = Path(os.path.realpath(file.parent))
        for finder in self._finders:
            if file.name in finder.manifests and (read := finder.package(real)):
                self._note(guarded(file.parent, read))

    def add_folder(self, root: Path) -> None:
        real = root.resolve()
        for read in filter(None, (it.package(real) for it in self._finders)):
            self._note(guarded(root, read))
        self._walk(_Folder(str(root), real.name, in_package=False), real)

    def finish(self) -> SearchResult:
        # Links come last, so that a folder is shown under its own name if it has one here.
        while self._links:
            link, root = self._links.pop()
            target, name = Path(link).resolve(), os.path.basename(link)
            if root.is_relative_to(target):
                if target != root:
                    self._skip(link, "it is a link to a folder above the one that is checked")
            elif _is_kernels(target):
                self._skip(link, "it is a link to the kernel's files")
            else:
                in_package = not self._containers.isdisjoint(target.parts[:-1])
                name = name if name in self._containers else target.name
                self._walk(_Folder(link, name, in_package), root)
        with ThreadPoolExecutor(_THREADS) as pool:
            archives = list(self._archives.values())
            for archive, found in zip(archives, pool.map(_Archive.read, archives), strict=True):
                self._note_archive(archive, found)
        holdings = list(self._holdings.values())
        files = list(self._other_files(holdings))
        for holding in (it for it in holdings if self._hashing and os.path.isdir(it.path)):
            try:
                self._packages += (
                    p for it in self._finders for p in it.installed_packages(holding)
                )
            except READ_ERRORS as error:
                self._note([Unread(holding.path, cause_of(error))])
        unread, skipped = list(self._unread), list(self._skipped)
        return SearchResult(holdings, unread, skipped, files, self._includes, (), self._packages)

    def _other_files(self, holdings: list[Holding]) -> Iterator[Holding]:
        """Any file may have been published, and so stopped, as it is."""
        read = {it.path for it in holdings}
        for path in self._to_hash:
            if path not in read and _is_too_large(path):
                self._skip(path, _TOO_LARGE)
                continue
            if os.path.exists(path) and not os.access(path, os.R_OK):
                self._skip(path, os.strerror(errno.EACCES))
                continue
            for each in guarded(path, contents.read_plain):
                if isinstance(each, Holding):
                    self._hashed.append(each)
                elif path.exists():
                    self._note([each])
        known = {(it.path, pin.digests) for it in holdings for pin in it.pins}
        return (it for it in self._hashed if (it.path, it.pins[0].digests) not in known)

    def _note_archive(self, archive: _Archive, found: contents.Contents) -> None:
        pins, note = list(found.pins), found.note
        if found.unpack_as and (self._hashing or found.unpack_as != "digests"):
            try:
                inside = self._search_inside(archive, found.unpack_as != "folder")
            except OSError as error:  # of the scratch folder
                inside = []
                self._note([Unread(archive.path, f"it was not unpacked: {cause_of(error)}")])
            if found.unpack_as == "digests":
                bare = (Pin(None, it.digests, local=True) for it in inside if it.digests)
                self._hashed += (contents.holding_of(archive.path, [it]) for it in bare)
                inside = []
            # The search knows more of a package than the first pass, such as its digest.
            releases = {it.release for it in inside if it.release}
            digests = {it.digests for it in inside if it.digests}
            pins = [it for it in pins if (it.local and it.release) or it.release not in releases]
            pins = [it for it in pins if it.release or it.digests not in digests] + inside
            if inside and note and note.cause == contents.NO_METADATA:
                note = None
        if note:
            is_data = type(note) is Unread and os.access(archive.path, os.R_OK)
            self._note([archive.fault(note.cause) if is_data else note])
        if pins:
            self._note([contents.holding_of(archive.path, pins)])

    def _search_inside(self, archive: _Archive, is_package: bool) -> list[Pin]:
        """Gives the packages of its unpacked folder, and notes what could not be read there."""
        path, depth = archive.path, self._within.depth + 1 if self._within else 1
        if depth > MAX_DEPTH:
            self._note([Unread(path, f"it lies in more than {MAX_DEPTH} archives")])
            return []
        with TemporaryDirectory(prefix="keel-check-") as scratch:
            root = Path(scratch).resolve()
            allowance = self._within.allowance if self._within else Allowance(path, root)
            try:
                self._note(map(archive.fault, unpack(path, root, allowance)))
            except OverLimit as error:
                self._note([Unread(path, cause_of(error))])
            except READ_ERRORS as error:
                self._note([archive.fault(cause_of(error))])
            inner = _Search(self._hashing, _Unpacked(root, allowance, depth))
            inner._walk(_Folder(str(root), root.name, is_package or archive.in_package), root)
            holdings, unread, skipped, files, *_, packages = inner.finish()
            if not (is_package or archive.in_package):
                self._packages += (it.in_memory(path / it.place.name) for it in packages)
            for finder in self._finders if self._hashing else ():
                holdings = finder.with_sources(root, holdings, os.environ)
        self._hashed += (contents.holding_of(path, it.pins) for it in files)
        notes: list[Unread | Skipped] = [*unread, *skipped]
        for note in notes:
            self._note([type(note)(path, f"{note.path}: {note.cause}".replace(f"{root}/", ""))])
        pins = [pin for holding in holdings for pin in holding.pins]
        # In a package they may be test data, which counts if it is stopped, and need not be listed.
        return [
            Pin(it.release, it.digests, tags=it.tags, local=True)
            if is_package and it.installed
            else it
            for it in pins
        ]

    def _walk(self, top: _Folder, root: Path) -> None:
        pending = [top]
        while pending:
            folder = pending.pop()
            try:
                status = os.stat(folder.path)
                identity = status.st_dev, status.st_ino, folder.name in self._containers
                if identity not in self._folders:
                    self._folders.add(identity)
                    with os.scandir(folder.path) as listing:
                        entries = sorted(listing, key=lambda it: it.name)
                    pending += reversed(self._visit(folder, entries, root))
            except FileNotFoundError:
                continue  # it was deleted meanwhile
            except OSError as error:
                self._note([Unread(Path(folder.path), cause_of(error))])

    def _visit(self, folder: _Folder, entries: list[os.DirEntry[str]], root: Path) -> list[_Folder]:
        """Reads what is in a folder, and gives the folders in it."""
        path, names = Path(folder.path), {entry.name for entry in entries}
        if folder.name == "store" and not self._within and _is_keels_store(path, names):
            self._skip(path, "it is keel's own store, whose packages are judged at each use")
            return []
        covered, packages, loose = set[str](), set[str](), set[str]()
        for found in filter(None, (it.folder(path, folder.name, names) for it in self._finders)):
            covered.update(found.covered)
            loose.update(found.loose)
            if found.elsewhere and not (self._within or folder.in_package):
                self._note(guarded(path, found.elsewhere))
            packages.update(names if found.packages is None else found.packages)
            reading = guarded(path, found.read, folder.in_package) if found.read else ()
            # Most nested ones have been read with the outermost.
            is_nested = folder.in_package
            self._note(it for it in reading if not is_nested or type(it) is not Holding or it.pins)
        below = []
        for entry in entries:
            name, in_package = entry.name.lower(), folder.in_package or entry.name in packages
            if entry.name in covered or name in _VERSION_CONTROL or entry.path in _KERNEL:
                continue
            is_loose = entry.name in loose or (folder.is_loose and entry.name not in packages)
            if is_loose and in_package and self._hashing and _has_bytes(entry):
                self._to_hash.append(Path(entry.path))
            if entry.is_dir(follow_symlinks=False):
                below.append(_Folder(entry.path, entry.name, in_package, is_loose))
            elif entry.is_symlink() and os.path.isdir(entry.path):
                self._links.append((entry.path, root))
            elif name.startswith("._"):
                continue  # what macOS keeps about another file
            elif not in_package:
                self.add_file(Path(entry.path))
            elif name.endswith(contents.SUFFIXES):
                self._add_archive(_Archive(Path(entry.path), "suffix", in_package))
            elif any(it.lists_packages(name) for it in self._finders):
                self._skip(entry.path, "it is part of an installed package; no installer reads it")
        return below

    def _partial_readers(self, name: str, named: bool) -> list[Reader]:
        """A file that the user names has to be read whole."""
        known = (item for it in self._finders for item in it.partly_read.items())
        return [read for ending, read in known if not named and f"/{name}".endswith(ending)]

    def _by_name(self, name: str) -> Reader | None:
        readers = (it.manifests.get(name) or it.lockfile(name, b"") for it in self._finders)
        return next(filter(None, readers), None)

    def _add_archive(self, archive: _Archive) -> None:
        first = self._archives.setdefault(real := os.path.realpath(archive.path), archive)
        if archive.known == "named":
            self._archives[real] = archive._replace(path=first.path)

    def _read(self, path: Path, read: Reader, is_data: bool = False) -> bool:
        """Reads a file, and all that it leads to. False if it has nothing that the reader knows."""
        reading = list(guarded(path, read, is_data)) if self._is_new(path, read) else None
        self._note_file(path, reading or [])
        while self._references:
            path, following = self._references.pop()
            if self._within and not Path(os.path.realpath(path)).is_relative_to(self._within.root):
                self._note([Unread(path, "a file in the archive names it, but it lies outside")])
            elif following is None:
                self._add_archive(_Archive(path, "named"))
            elif self._is_new(path, following):
                self._note_file(path, list(guarded(path, following)))
        return reading != []

    def _note_file(self, path: Path, reading: list[Holding | Unread | Skipped | Reference]) -> None:
        self._note(reading)
        self._includes += (
            (Path(os.path.realpath(path)), Path(os.path.realpath(it.path)))
            for it in reading
            if isinstance(it, Reference) and it.read
        )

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


def _has_bytes(entry: os.DirEntry[str]) -> bool:
    try:
        return entry.is_file() and entry.stat().st_size > 0
    except OSError:  # it was deleted meanwhile, or is a link that leads nowhere
        return False


def _is_too_large(path: Path) -> bool:
    try:
        return path.stat().st_size > MAX_FILE_BYTES
    except OSError:  # which reading it reports
        return False


def _is_kernels(real: Path) -> bool:
    return any(map(real.is_relative_to, _KERNEL))


def _is_plain(pin: Pin) -> bool:
    return not pin.release or f"{pin.release.project}{pin.release.version}".isprintable()


def _is_keels_store(folder: Path, names: set[str]) -> bool:
    """Of this KEEL_HOME, or of another, whose archives have a table before them."""
    if folder.resolve() == (home_path() / "store").resolve():
        return True
    with suppress(*READ_ERRORS):
        if stored := next(filter(_STORED.fullmatch, names), None):
            with open_regular(folder / stored) as file:
                return bool(unseal(1, file.read(int.from_bytes(file.read(2))), stored))
    return False
