"""The packages that a JavaScript project can load, and taking some of them out.

The virtual stores of pnpm, Yarn and Bun keep for days what nothing links to, which does not count.
"""

import errno
import glob
import os
import re
import shutil
from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress
from pathlib import Path

from keelmirror.ecosystems.pins import Holding, Pin, as_node_decodes, read_bytes
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError
from keelmirror.roots import real_path
from keelmirror.toolchains.installers.toolchain import Keep
from keelmirror.toolchains.npm.scan.installed import stated_release
from keelmirror.toolchains.npm.scan.lockfiles import read_pnpm_lock
from keelmirror.toolchains.npm.scan.project import settings
from keelmirror.toolchains.npm.scan.records import InstallRecords

MODULES = "node_modules"
_NEEDS = ("dependencies", "optionalDependencies", "peerDependencies")
PNP_MAPS = (".pnp.cjs", ".pnp.data.json")
_YARNS_DATE = 456_789_000  # of all in its archives, and of the folders that it copies from them
_LOCATION = re.compile(
    r'"packageLocation": "([^"]*-npm-(\d+\.\d+\.\d[^"/]*?)-[0-9a-f]{10}(?:-\w+\.zip)?)'
    r'/node_modules/([^"]+)/"'
)
_IS_PLAIN = re.compile(
    r"(?:(?!\.\.?/)[^/]+/)*(?!\.\.?$)[^/]+"
).fullmatch  # a path that only descends
# By these an installer would take a tree for whole.
STATES = (
    *(".package-lock.json", ".yarn-integrity", ".yarn-state.yml"),
    *(".pnpm/lock.yaml", ".pnpm-workspace-state*"),
)


def installed(projects: Iterable[Path], since: float = 0) -> list[Holding]:
    """The trees of these folders, or only the packages that came after a time."""
    return in_folders((it / MODULES for it in projects), since)


def in_folders(
    folders: Iterable[Path],
    since: float = 0,
    stored: Iterable[str] = (),
    known: Collection[str] = (),
) -> list[Holding]:
    """Likewise, for folders of modules. `stored` are more of them, within those.

    The `known` packages and folders, by their real paths, are passed over.
    """
    records, walk, found = InstallRecords(folders := [*folders]), _Walk(known), []
    trees = {it: [*walk.packages(real_path(it))] for it in dict.fromkeys(folders)}
    has_links = any(trees.values()) or bool(known)
    for modules, linked in trees.items():
        packages = linked if has_links else _unlinked(modules)
        new = (it for it in packages if not since or _came(it, since))
        pins = dict.fromkeys(it for each in new for it in _pins(each, records))
        pins |= dict.fromkeys(map(Pin, _mapped(modules.parent, since)))
        found.append(Holding(modules, tuple(pins), f"delete {modules}, and install again"))
    for folder in (it for it in stored if it not in known):
        unlinked = walk.packages(walk.resolved(folder))
        if pins := dict.fromkeys(it for each in unlinked for it in _pins(each, records)):
            found.append(Holding(Path(folder), tuple(pins), found[0].way_out))
    return found


def _unlinked(modules: Path) -> Iterator[str]:
    """What pnpm's record lists in a store to which nothing links, as with Plug'n'Play."""
    store = modules / str(settings(modules / ".modules.yaml").get("virtualStoreDir", ".pnpm"))
    if (record := store / "lock.yaml").is_file():
        for release in (it.release for it in read_pnpm_lock(record).pins if it.release):
            slot = glob.escape(f"{release.project.replace('/', '+')}@{release.version}")
            for pattern in (slot, f"{slot}_*"):
                yield from map(real_path, store.glob(f"{pattern}/{MODULES}/{release.project}"))


def _pins(package: str, records: InstallRecords) -> list[Pin]:
    releases = _releases(package, records)
    own = releases[-1] if releases else None
    local = (Pin(own, (it,), local=True) for it in records.digests_of(package))
    return [*map(Pin, releases), *local]


def folders_of(modules: Path, release: Target) -> list[str]:
    """The real ones of a release, among those that can be loaded from there."""
    records = InstallRecords([modules])
    return [it for it in _packages(modules) if release in _releases(it, records)]


def take_out(modules: Path, stopped: Collection[Target], since: float, keep: Keep) -> None:
    """With the package that has one inside it, which the next install must then bring again.

    Only what was written whole since then goes.
    """
    records = InstallRecords([modules])
    packages = [it for it in _packages(modules) if _came(it, since)]
    gone = [f"{it}/" for it in packages if any(one in stopped for one in _releases(it, records))]
    for package in (it for it in packages if any(one.startswith(f"{it}/") for one in gone)):
        if not _is_installers(package, modules) or _has_older_files(package, since):
            continue
        is_noted = records.releases_of(package) or records.is_from_source(package)
        if not is_noted and f"{package}/" not in gone:  # `touch` makes the user's files new too
            continue
        keep([Path(package)])
        for tree in (it for it in Path(package).parents if it.name in (MODULES, modules.name)):
            for state in (it for pattern in STATES for it in tree.glob(pattern)):
                state.unlink(missing_ok=True)
        with suppress(FileNotFoundError):  # it was inside another
            shutil.rmtree(package)


def _is_installers(package: str, modules: Path) -> bool:
    """Links also lead to sources, which some projects keep in a folder named node_modules."""
    project = Path(real_path(modules.parent))
    is_nested = package.count(f"/{MODULES}/") > 1  # in a virtual store, or in such a source
    around = [project, *(it / MODULES for it in project.parents)] if is_nested else []
    return any(Path(package).is_relative_to(real_path(it)) for it in (modules, *around))


def _has_older_files(package: str, since: float) -> bool:
    """A folder's own date changes with any new entry, such as a node_modules. An installer may
    date its files as it likes, and their other date changes with `chmod -R`. So both must be new.
    """
    with suppress(FileNotFoundError):
        dated = os.path.dirname(package) if os.stat(package).st_mtime == _YARNS_DATE else package
        if os.stat(dated).st_mtime < since:
            return True
    for folder, folders, files in os.walk(package):
        folders[:] = (it for it in folders if it != MODULES)
        with suppress(FileNotFoundError):
            if any(os.lstat(f"{folder}/{it}").st_ctime < since for it in files):
                return True
    return False


def _mapped(project: Path, since: float) -> Iterator[Target]:
    """What Plug'n'Play loads. Its map also names packages for other platforms, which are absent."""
    for path in (project / it for it in PNP_MAPS):
        if path.is_file() and _came(str(path), since):
            for place, version, name in _LOCATION.findall(as_node_decodes(path.read_bytes())):
                if os.path.exists(project / place):
                    yield Target("npm", name, version)


def _came(package: str, since: float) -> bool:
    with suppress(FileNotFoundError):
        return os.stat(package).st_ctime >= since
    return False


def _releases(package: str, records: InstallRecords) -> list[Target]:
    """By its own word and its installer's, as `keel check` has it."""
    if records.source_of(package):
        return []
    found = records.releases_of(package)
    # A fork keeps the name and the version that it began with.
    if records.is_from_source(package) or records.is_buns_source(package):
        return found
    with suppress(KeelError, FileNotFoundError):
        found += filter(None, [stated_release(read_bytes(f"{package}/package.json"))])
    return found


def _is_folder(entry: os.DirEntry[str]) -> bool:
    """Nothing can be loaded through a link that leads in a circle, or through a file."""
    try:
        return entry.is_dir()
    except OSError as error:
        if error.errno not in (errno.ELOOP, errno.ENOTDIR):
            raise
        return False


def _entries(folder: str) -> list[os.DirEntry[str]]:
    try:
        with os.scandir(folder) as entries:
            return [it for it in entries if it.name[0] != "." and it.name != "lost+found"]
    except OSError as error:
        if os.path.isdir(folder) and error.errno != errno.ENOENT:
            raise
        return []


def _packages(modules: Path) -> Iterator[str]:
    return _Walk().packages(real_path(modules))


class _Walk:
    """It takes real paths, and gives each package once."""

    def __init__(self, seen: Iterable[str] = ()) -> None:
        self._seen = set(seen)
        self._real = {it: it for it in self._seen}

    def packages(self, modules: str) -> Iterator[str]:
        """As in Node, a linked package finds what it needs beside its real folder."""
        seen, pending = self._seen, [modules]
        for folder in pending:
            if folder in seen:
                continue
            seen.add(folder)
            for entry in _entries(folder):
                if (package := self._real_of(entry)) in seen or not _is_folder(entry):
                    continue
                if entry.name[0] == "@":
                    pending.append(package)
                elif package == entry.path or f"/{MODULES}/" in package:
                    seen.add(package)
                    yield package
                    pending.append(f"{package}/{MODULES}")
                    if package != entry.path:
                        pending.append(f"{package.rpartition(f'/{MODULES}/')[0]}/{MODULES}")
                        pending.append(f"{os.path.dirname(package)}/{MODULES}")  # in Yarn's store

    def _real_of(self, entry: os.DirEntry[str]) -> str:
        """Most links lead to the same few folders, each of which is resolved once."""
        if not entry.is_symlink():
            return entry.path
        try:
            target = os.readlink(entry.path)
        except OSError:  # it has gone
            return entry.path
        folder = self.resolved(entry.path.rpartition("/")[0])
        while target.startswith("../"):
            folder, target = folder.rpartition("/")[0], target[3:]
        if _IS_PLAIN(target) and not entry.path.startswith("/proc/"):
            return self.resolved(f"{folder}/{target}")
        return real_path(entry.path)

    def resolved(self, path: str) -> str:
        """Of an absolute path without dots."""
        if path and path not in self._real:
            if path.startswith("/proc/"):
                return real_path(path)
            parent, _, name = path.rpartition("/")
            whole = f"{self.resolved(parent)}/{name}"
            self._real[path] = real_path(whole) if os.path.islink(whole) else whole
        return path and self._real[path]
