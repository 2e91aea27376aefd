"""Building a tree out of sight, and then putting it in place."""

import os
import sys
import tempfile
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from functools import cached_property
from pathlib import Path
from typing import NamedTuple, Self

from keelmirror.ecosystems.archive_files import folders_of
from keelmirror.errors import KeelError
from keelmirror.install.store import Package, files
from keelmirror.install.store.files import NewEntry
from keelmirror.install.trees.layout import STAGING, Placement, StoredPackage, TreeChanges
from keelmirror.install.trees.renames import Renames, clear_away, is_folder
from keelmirror.install.trees.stamps import known_list
from keelmirror.toolchains.pypi.scan.suffixes import COMING, GOING

_NAMES = sys.getfilesystemencoding(), sys.getfilesystemencodeerrors()  # os.fsencode is slow
_LONGEST_SCRIPTS = 24 * 3600  # seconds, after which what was set aside counts as left by a kill


class Staging:
    """A hidden folder on the tree's file system. Its user must have locked the root."""

    def __init__(self, base: Path, root: Path) -> None:
        self._base, self._root = str(base), root
        self._links: list[tuple[Package, Placement, str]] = []
        self._entries: dict[str, NewEntry] = {}
        self._packages: dict[str, Package] = {}  # by the folders that they are linked to
        self._others: set[str] = set()  # where anything else is staged, or may have been
        self.stamps: dict[str, tuple[int, int]] = {}  # by such folders, as the store gives them
        self._is_kept = False

    def __enter__(self) -> Self:
        root = self._root
        # A root that exists may be a mount, or a link to another disk.
        inside, beside = root / STAGING, root.parent / f"{STAGING}-of-{root.name}"
        of_earlier_releases = root.parent / f"{STAGING}-{root.name.lstrip('.')}"
        for left_by_a_kill in (inside, beside, of_earlier_releases):
            clear_away(left_by_a_kill)
        self._folder = str(inside if root.is_dir() else beside)
        self._tree = f"{self._folder}/tree"
        os.makedirs(self._tree)
        self._opened = os.open(self._tree, os.O_RDONLY | os.O_DIRECTORY)
        return self

    def __exit__(self, *_: object) -> None:
        os.close(self._opened)
        with suppress(OSError):
            if not self._is_kept:
                clear_away(Path(self._folder))

    @property
    def scratch(self) -> str:
        """A folder beside the staged tree, which goes with it."""
        return self._folder

    @cached_property
    def mtime_ns(self) -> int:
        os.utime(self._folder)  # the file system may have a clock of its own
        return os.stat(self._folder).st_mtime_ns

    def date_sources(self) -> None:
        """Bytecode states its source's time, so a layout that writes any has asked for one."""
        if "mtime_ns" not in vars(self):
            return
        times, folders = (self.mtime_ns, self.mtime_ns), [self._tree]
        for folder in folders:
            for entry in os.scandir(folder):
                if entry.is_dir(follow_symlinks=False):
                    folders.append(entry.path)
                elif entry.name.endswith(".py"):
                    os.utime(entry, ns=times, follow_symlinks=False)

    def path(self, path: str) -> str:
        files.add_entries(tuple(self.take_entries()))
        self._others.add(path)
        return f"{self._tree}/{_inside(path)}"

    def link(self, package: StoredPackage, placement: Placement) -> None:
        assert isinstance(package, Package)
        if placement.to in self._packages or placement.source:
            self._others.add(placement.to)
        self._packages[placement.to] = package
        self._links.append((package, placement, f"{self._tree}/{_inside(placement.to)}"))

    def take_links(self) -> list[tuple[Package, Placement, str]]:
        """What the store is to link, of all that was asked for since the last call."""
        links, self._links = self._links, []
        return links

    def add(self, links: Mapping[str, str], programs: Mapping[str, bytes]) -> None:
        for path, target in links.items():
            self.symlink(path, target)
        for path, content in programs.items():
            self.write(path, content, executable=True)

    def take_entries(self) -> list[NewEntry]:
        entries, self._entries = self._entries, {}
        return [*entries.values()]

    def write(self, path: str, content: bytes, executable: bool = False) -> None:
        self.write_with_mode(path, content, 0o777 if executable else 0o666)

    def symlink(self, path: str, target: str) -> None:
        self.write_with_mode(path, target.encode(*_NAMES), files.SYMLINK)

    def write_with_mode(self, path: str, content: bytes, mode: int) -> None:
        self._others.add(path)
        self._entries[path] = NewEntry(
            f"{self._tree}/{_inside(path)}".encode(*_NAMES), content, mode
        )

    def mkdir(self, path: str) -> None:
        self._others.add(path)
        os.makedirs(f"{self._tree}/{_inside(path)}", exist_ok=True)

    def known_stamps(self) -> bytes:
        if "mtime_ns" in vars(self):  # the sources have been dated since
            return b""
        mixed = folders_of([*self._others, *self._packages]) | self._others
        outers = mixed & self._packages.keys()
        for inner in self._packages if outers else ():  # into which another package may reach
            outer = inner
            while outer:
                outer, _, name = outer.rpartition("/")
                if outer in outers and (
                    outer in self._others or name in self._packages[outer].top_names
                ):
                    mixed.add(inner)
        return known_list(it for to, it in self.stamps.items() if it[0] and to not in mixed)

    def obstacle(self, changes: TreeChanges) -> str | None:
        """A path that the commit could fill only by deleting, or following, what is not to go."""
        going, folders = {*changes.remove, *changes.markers}, [""]
        for folder in folders:
            for entry in os.scandir(f"{self._tree}/{folder}"):
                path, is_dir = folder + entry.name, entry.is_dir(follow_symlinks=False)
                if path in going or not os.path.lexists(real := f"{self._base}/{path}"):
                    continue
                if is_dir != is_folder(real):
                    return real
                if is_dir:
                    folders.append(f"{path}/")
        return None

    def commit(self, changes: TreeChanges) -> None:
        """After an error, the tree is as it was. After a kill it has no marker, so no installer
        takes it as whole, and all its code still has a record that names the release.
        """
        if not os.path.samestat(os.fstat(self._opened), os.stat(self._tree)):
            raise KeelError(f"{self._folder} was deleted during the install: try again")
        with changes.committing():
            self._done = _swap(self._base, self._folder, changes.remove, changes.markers)

    def keep_for_undoing(self, changes: TreeChanges, home: Path) -> "Undo | None":
        """After the commit. None if an installer is to change the tree, and nothing tells how."""
        if not (changes.state or all(it.job for it in changes.commands)):
            return None
        start, done = len(self._base) + 1, self._done
        passing = {f"{self._base}/{os.path.splitext(it)[0]}{COMING}" for it in changes.markers}
        lasting = (it for it in done.added if it not in passing)
        added = [it[start:] for it in lasting if not it.startswith(f"{self._folder}/")]
        earlier = {
            path[start:].removesuffix(GOING) + ".dist-info" * path.endswith(GOING): saved
            for path, saved in done.earlier.items()
        }
        self._is_kept = bool(earlier)
        state = changes.state and (changes.state, changes.state())
        has_scripts = any(it.job for it in changes.commands)
        markers, aside = [*changes.markers], ""
        if has_scripts and earlier and (aside := _set_aside([*earlier.values()], home)):
            earlier = {path: f"{aside}/{at}" for at, path in enumerate(earlier)}
        undo = Undo(self._base, self._folder, added, earlier, markers, state, has_scripts, aside)
        return undo._replace(then=changes.after_undoing)


def _set_aside(paths: list[str], home: Path) -> str:
    """Out of the project, which a script may copy or search. Gives the folder that has them by
    their numbers, or nothing if they have stayed, as for lack of room.
    """
    folder, renames = "", Renames("")
    try:
        (above := home / "replaced").mkdir(exist_ok=True)
        for other in above.iterdir():
            with suppress(OSError):
                if other.stat().st_mtime < time.time() - _LONGEST_SCRIPTS:
                    clear_away(other)
        folder = tempfile.mkdtemp(dir=above)
        for at, path in enumerate(paths):
            renames.move(path, f"{folder}/{at}")
    except OSError:
        renames.undo()
        with suppress(OSError):
            os.rmdir(folder)
        return ""
    return folder


class Undo(NamedTuple):
    """Takes a commit back if the commands after it fail. It is pickled for the command's process.

    Paths are relative to the base. What has gone waits in the staging `folder`, or `aside`.
    """

    base: str
    folder: str
    added: Sequence[str]
    earlier: Mapping[str, str]
    markers: Sequence[str]
    state: tuple[Callable[[], object], object] | None  # as `TreeChanges` has it, and its value
    has_scripts: bool
    aside: str = ""
    then: Callable[[], None] | None = None

    def run(self, *, has_script_failed: bool) -> None:
        """A tree whose script has only failed stays, as under its installer."""
        is_ours = not self.state or self.state[0]() == self.state[1]
        needed = *self.earlier.values(), *[self.folder] * bool(self.aside)
        is_whole = all(map(os.path.lexists, needed))  # or another install has run
        if is_ours and is_whole and not (has_script_failed and self.has_scripts):
            os.makedirs(tree := f"{self.folder}/undo/tree")
            staged = Renames(tree)
            for path, saved in sorted(self.earlier.items()):
                staged.merge(saved, f"{tree}/{path}")
            _swap(self.base, f"{self.folder}/undo", self.added, self.markers)
            if self.then:
                self.then()

    def forget(self) -> None:
        for folder in filter(None, (self.folder, self.aside)):
            with suppress(OSError):
                clear_away(Path(folder))


def _swap(base: str, folder: str, remove: Sequence[str], markers: Sequence[str]) -> Renames:
    """Put the tree that is staged in a folder in place, wholly or not at all."""
    renames = Renames(folder)
    try:
        _rename_all(renames, base, folder, remove, markers)
    except BaseException:
        renames.undo()
        raise
    return renames


def _rename_all(
    renames: Renames, base: str, folder: str, remove: Sequence[str], markers: Sequence[str]
) -> None:
    tree = f"{folder}/tree"
    waiting: dict[str, str] = {}  # where each new marker is, by its place
    for number, path in enumerate(map(_inside, markers)):
        real, staged = f"{base}/{path}", f"{tree}/{path}"
        stem, suffix = os.path.splitext(real)
        is_record = suffix == ".dist-info"
        if is_record and os.path.lexists(real):
            renames.move(real, stem + GOING)
        else:
            renames.discard(real)
        if os.path.lexists(staged):
            waiting[real] = stem + COMING if is_record else f"{folder}/marker-{number}"
            renames.merge(staged, waiting[real])
    for path in remove:
        renames.discard(f"{base}/{_inside(path)}")
    if os.listdir(tree):
        renames.merge(tree, base)
    if stale := renames.stale_bytecode():
        raise KeelError(
            f"{stale} cannot be replaced, and Python would run it in place of the new code"
            f"\nnext: remove {stale.parent}, or make it writable"
        )
    for path in markers:
        if path.endswith(".dist-info"):
            renames.discard(f"{base}/{path.removesuffix('.dist-info')}{GOING}")
    for real, marker in waiting.items():
        renames.merge(marker, real)
        os.utime(real)  # an installer distrusts one older than its tree


def _inside(path: str) -> str:
    if path.startswith("/") or (".." in path and ".." in path.split("/")) or "\0" in path:
        raise KeelError(f"the lockfile leads out of the project: {path[:300]!r}")
    return path
