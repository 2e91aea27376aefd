"""What an earlier install left that can stay, and what has to go.

A unit is a folder that is kept or replaced whole: a package with those nested in it. It stays only
if it is just as keel laid it, before any script ran. So scripts always start from a fresh tree.
Where none will run, a layout may ask to keep a package's build.
"""

import os
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import cached_property, partial
from pathlib import Path

import msgspec

from keelmirror.ecosystems.pins import READ_ERRORS, Holding
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError
from keelmirror.install.trees.layout import (
    STAGING,
    InstallRequest,
    LockedArchive,
    StagedTree,
    TreeChanged,
)
from keelmirror.install.trees.npm import staying
from keelmirror.install.trees.npm.commands import PackageFolder
from keelmirror.install.trees.npm.generated import hidden_in, is_hidden
from keelmirror.install.trees.npm.plans import PlannedArchive
from keelmirror.install.trees.npm.project import NotUnderstood, read_text, table
from keelmirror.install.trees.npm.shims import read_commands
from keelmirror.install.trees.receipts import load_receipt, save_receipt, stamp_of
from keelmirror.install.trees.stamps import KEY_BYTES, path_list, stamp_folders, threads
from keelmirror.toolchains.npm.scan.pnpm_lock import NEEDS, PnpmLock, parse_pnpm_lock
from keelmirror.toolchains.npm.scan.project import settings
from keelmirror.toolchains.records import fingerprint

CURRENT_LOCKFILE = "node_modules/.pnpm/lock.yaml"
MODULES_STATE = "node_modules/.modules.yaml"
_INSTALLERS_STATE = {".package-lock.json", ".modules.yaml"}


class _Receipt(msgspec.Struct):
    # The fingerprint of each one's plan, and its stamp, which is empty if it must be laid again.
    units: dict[str, tuple[bytes, bytes]]
    files: dict[str, tuple[bytes, bytes]]  # likewise, of links, programs and the installer's state
    scripted: set[str]  # the units that have install scripts, none of which has run
    digests: dict[bytes, bytes]  # the archives' SHA-256, by how the lockfile names them
    key: bytes = b""  # of the units' stamps


def _empty() -> _Receipt:
    return _Receipt({}, {}, set(), {})


class ExistingTree:
    """Paths are relative to the base. `modules` are the project's own node_modules folders.

    In the folders that are `open_to_tools`, what is hidden is no part of any unit, and stays.
    """

    def __init__(
        self,
        request: InstallRequest,
        base: Path,
        modules: list[str],
        units: dict[str, bytes],
        open_to_tools: Collection[str] = (),
    ) -> None:
        _check_links(base, modules)
        self._request, self._base, self._modules, self._units = request, base, modules, units
        self._open = set(open_to_tools)
        self.to_generate_again: Collection[str] = ()  # of what is hidden there, as absolute paths
        self._old = load_receipt(request, base / "node_modules", _Receipt) or _empty()
        self._new, self.is_changed = _empty(), True  # by `update`
        self._plain: set[str] = set()  # units that are known to hold nothing generated
        self.stamp_key = self._new.key = self._old.key or os.urandom(KEY_BYTES)
        self._known_stamps: Callable[[], bytes] = bytes
        laid = self._old.units
        same = [it for it, (planned, stamp) in laid.items() if stamp and units.get(it) == planned]
        self._check: Future[bool] | None = None
        self.kept = self._presume(same) or self._unchanged(same, threads())
        self.scripted = self._new.scripted = self._old.scripted & self.kept  # a layout adds others
        self.staged: Collection[str] = ()  # the links that a layout has not left to `update`
        self._left: set[str] = set()
        self._built: set[str] = set()
        self.strays: list[str] = []  # what `update` has found that only the installer may touch
        self._others: list[str] = []  # what it has found that stays, and that keel has not laid
        self._going: list[str] = []

    def _presume(self, units: list[str]) -> set[str]:
        """Where there seems to be nothing to do, the tree is read beside the rest of the install.

        Then `update` raises TreeChanged unless all these may stay.
        """
        some = units[:: len(units) // 2 + 1]
        if self._request.has_changed or not 0 < len(self._units) < 1.1 * len(units):
            return set()
        was_built = not all(stamp for _, stamp in self._old.units.values())  # which touches others
        if was_built or self._unchanged(some, 1) != {*some}:
            return set()
        pool, count = ThreadPoolExecutor(1), max(1, threads() - 1)
        self._check = pool.submit(lambda: len(self._unchanged(units, count)) == len(units))
        pool.shutdown(wait=False)
        return {*units}

    def _unchanged(self, units: list[str], threads: int) -> set[str]:
        stamps = self._stamps(units, (), threads)
        return {it for it, now in stamps.items() if now == self._old.units[it][1]}

    def _generated(self, unit: str, again: Collection[str] | None = None) -> list[str]:
        """What tools have put beside its package, as Prisma does with its client."""
        if unit in self._plain or (folder := f"{unit}/node_modules") not in self._open:
            return []
        found = hidden_in(f"{self._base}/{folder}")
        again = self.to_generate_again if again is None else again
        return [it for it in found if it not in again]

    def other_commands(self) -> list[Path]:
        """After `update`: those in the project's .bin folders that no install accounts for."""
        paths = [self._base / it for it in (*self.strays, *self._others)]
        inside = (each for it in paths if it.name == ".bin" for each in it.glob("*"))
        return [*(it for it in paths if it.parent.name == ".bin"), *inside]

    def other_packages(self) -> list[Holding]:
        """After `update`: all that stay and that keel has not laid, but for the strays."""
        paths = [self._base / it for it in self._others]
        for folder in self._open if os.path.isdir(f"{self._base}/node_modules/.pnpm") else ():
            paths += map(Path, self._generated(folder.removesuffix("/node_modules")))
        going = tuple(f"{os.path.realpath(self._base)}/{it}/" for it in self._going)
        paths = [it for it in paths if not f"{os.path.realpath(it)}/".startswith(going)]
        members = [(self._base / it).parent for it in self._modules]
        return [*staying.at(paths), *staying.between(self._base, members)]

    def _stamps(
        self, units: list[str], again: Collection[str] | None, threads: int, known: bytes = b""
    ) -> dict[str, bytes]:
        """Empty for one that cannot be read."""
        key, stamps = self.stamp_key, {}
        folders = path_list(f"{self._base}/{it}" for it in units)
        found = stamp_folders(key, folders, b"", known, threads)
        for unit, (stamps[unit], has_hidden) in zip(units, found, strict=True):
            (self._plain.discard if has_hidden else self._plain.add)(unit)
            if generated := self._generated(unit, again):
                without = path_list(f"./node_modules/{os.path.basename(it)}" for it in generated)
                folder = path_list([f"{self._base}/{unit}"])
                [(stamps[unit], _)] = stamp_folders(key, folder, without, known, 1)
        return stamps

    def is_untouched_by_installer(self, unit: str, state: str) -> bool:
        """Whether keel has laid it, and the installer has not written its `state` file since."""
        is_laid = bool(self._old.units.get(unit, (b"", b""))[1])
        stamp = self._old.files.get(state, (b"", b""))[1]
        return is_laid and stamp == stamp_of([f"{self._base}/{state}"])

    def keep_build(self, unit: str) -> None:
        """Only the links beside its package are laid again, and no receipt vouches for it."""
        self._built.add(unit)
        self.leave([unit])

    def leave(self, units: Iterable[str]) -> None:
        """The installer fills these, wholly or in part. So they stay neither now nor next time."""
        self._left.update(units)
        self.kept -= self._left

    def places_to_fill(
        self, planned: Iterable[PlannedArchive], kept: Collection[str], left: Collection[str]
    ) -> dict[LockedArchive, list[str]]:
        """An archive that is `left` to the installer has no place, but is verified all the same."""
        found: dict[LockedArchive, list[str]] = {}
        for it in planned:
            places, digest = [place for place in it.places if place not in kept], b""
            if not places and (
                digest := self._old.digests.get(key := _key(it.name, it.version, it.hashes), b"")
            ):
                self._new.digests[key] = digest
            target = Target("npm", it.name, it.version)
            archive = LockedArchive(
                target, it.hashes, it.url, 0, bool(digest), digest, None, it.optional
            )
            found.setdefault(archive, []).extend(place for place in places if place not in left)
        return found

    def note(self, archive: LockedArchive, digest: bytes) -> None:
        self._new.digests[_key(archive.target.project, archive.target.version, archive.hashes)] = (
            digest
        )

    def dropped(self) -> list[str]:
        updated = tuple(f"{it}/" for it in self._modules)
        gone = (it for it in self._old.units if it not in self._units and it.startswith(updated))
        return [unit for unit in gone if os.path.lexists(f"{self._base}/{unit}")]

    def update(
        self,
        tree: StagedTree,
        links: Mapping[str, str],
        programs: Mapping[str, bytes],
        state: Collection[str],
        emptied: tuple[str, ...],
        shared: tuple[str, ...] = (),
    ) -> list[str]:
        """Stage the links and programs that differ. Returns what is to go.

        All else goes from the folders that the installer has `emptied`, but for its `state` files.
        Elsewhere what keel has not laid stays if it is hidden or below a `shared` folder, and
        otherwise it is a stray, in whose place nothing is staged.
        """
        if self._check and not self._check.result():
            raise TreeChanged
        self._known_stamps = tree.known_stamps
        stay, remove = set(self.kept), list[str]()
        pending = [it for it in self._modules if os.path.isdir(f"{self._base}/{it}")]
        planned = {*self._units, *links, *programs, *state}
        parents = _parents(planned) if pending else set()
        unchanged = {path for path, it in programs.items() if self._expect(path, it)}
        self._new.files |= dict.fromkeys(links, (b"", b""))
        for folder in pending:
            is_emptied = f"{folder}/".startswith(emptied)
            for entry in os.scandir(f"{self._base}/{folder}"):
                path, is_folder = f"{folder}/{entry.name}", entry.is_dir(follow_symlinks=False)
                if path in stay or path in state or entry.name.startswith(STAGING):
                    continue
                if folder in self._open and is_hidden(entry):
                    continue
                if path in self._built:
                    remove += self._links_in(f"{path}/node_modules")
                elif is_folder and path in self._units and self._generated(path):
                    remove += self._all_but_generated(path)
                elif path in unchanged or (
                    entry.is_symlink() and links.get(path) == os.readlink(entry)
                ):
                    stay.add(path)
                elif is_folder and path in parents and path not in self._units:
                    pending.append(path)
                elif is_folder and entry.name == "node_modules" and not os.listdir(entry):
                    continue
                elif is_emptied or self._is_installed(entry, path, planned):
                    remove.append(path)
                elif (
                    path in planned
                    or path in parents
                    or not (is_hidden(entry) or path.startswith(shared))
                ):
                    self.strays.append(path)
                else:
                    self._others.append(path)
        self._going = remove
        if taken := tuple(f"{it}/" for it in self.strays):
            stay.update(it for it in (*links, *programs) if f"{it}/".startswith(taken))
        tree.add(
            {
                path: it
                for path, it in links.items()
                if path not in stay and path not in self.staged
            },
            {path: it for path, it in programs.items() if path not in stay},
        )
        wanted = len(self._units) + len(links) + len(programs)
        self.is_changed = bool(remove or self.strays) or len(stay) < wanted
        return remove

    def _all_but_generated(self, unit: str) -> list[str]:
        if os.path.islink(modules := f"{self._base}/{unit}/node_modules"):
            return [unit]
        beside = (it for it in os.listdir(f"{self._base}/{unit}") if it != "node_modules")
        hidden = self._generated(unit)
        inside = (f"node_modules/{it.name}" for it in os.scandir(modules) if it.path not in hidden)
        return [f"{unit}/{it}" for it in (*beside, *inside)]

    def _links_in(self, modules: str) -> Iterator[str]:
        for entry in os.scandir(f"{self._base}/{modules}"):
            if entry.is_symlink() and not is_hidden(entry):
                yield f"{modules}/{entry.name}"
            elif entry.name.startswith("@") and entry.is_dir():
                yield from self._links_in(f"{modules}/{entry.name}")

    def _is_installed(self, entry: os.DirEntry[str], path: str, planned: set[str]) -> bool:
        """Whether keel or an installer has made all of it, so that it holds nobody's work."""
        if entry.is_symlink() or entry.is_file():
            if not (entry.is_symlink() or "/.bin/" in path):
                return False
            is_known = path in planned or path in self._old.files or path in self._pnpms_files
            return is_known and (entry.is_symlink() or _is_shim(entry))
        if path in self._old.units:
            return self._old.units[path][1] == self._stamps([path], None, 1)[path]
        if is_hidden(entry) or not entry.is_dir():
            return False
        return all(self._is_installed(it, f"{path}/{it.name}", planned) for it in os.scandir(entry))

    @cached_property
    def last_install(self) -> PnpmLock | None:
        """By pnpm's own record."""
        try:
            return parse_pnpm_lock(read_text(self._base / CURRENT_LOCKFILE))[-1]
        except READ_ERRORS:
            return None

    @cached_property
    def _pnpms_files(self) -> set[str]:
        """The links and commands that the records of its last install account for."""
        found: set[str] = set()
        with suppress(*READ_ERRORS):
            for modules, name in self._pnpms_links():
                found.add(f"{modules}/{name}")
                commands = _commands_with(self._base / modules / name)
                found.update(f"{modules}/.bin/{it}" for it in commands)
        return found

    def _pnpms_links(self) -> Iterator[tuple[str, str]]:
        for folder, needs in self.last_install.importers.items() if self.last_install else ():
            modules = os.path.normpath(f"{folder}/node_modules")
            yield from ((modules, name) for kind in NEEDS for name in table(needs.get(kind)))
        hoisted = table(settings(self._base / MODULES_STATE).get("hoistedDependencies"))
        for names in map(table, hoisted.values()):
            yield from (("node_modules", name) for name, kind in names.items() if kind == "public")

    def _expect(self, path: str, description: object) -> bool:
        """Note what a file is made from. Gives whether the one in place was made from the same."""
        planned = fingerprint(description)
        self._new.files[path] = planned, b""
        return self._old.files.get(path) == (planned, stamp_of([f"{self._base}/{path}"]))

    def has_state(self, description: object, *markers: str) -> bool:
        """Whether the installer's state files are as the same install has left them."""
        unchanged = [self._expect(path, description) for path in markers]
        return all(unchanged)

    def accepting(self, *markers: str) -> Callable[[], None]:
        """For once an installer that runs no script has written these state files again."""
        return partial(_accept, self._request.home, self._base, markers)

    @contextmanager
    def committing(self, places: Sequence[tuple[str, str, str]] = ()) -> Iterator[None]:
        """The receipt is of the tree as keel leaves it, so whatever a script changes then shows.

        If only scripts are to follow, `places` has each package's, with its name and version.
        """
        new, base = self._new, self._base
        # A kill can take the installer's records, and the next install must know whose these are.
        if os.path.isdir(base / "node_modules") and (
            unnoted := {*self._going, *new.files} - self._old.files.keys()
        ):
            self._old.files |= dict.fromkeys(filter(str.isprintable, unnoted), (b"", b""))
            save_receipt(self._request, base / "node_modules", self._old)
        yield
        if places:
            staying.note_judged(self._request, base, places)
        laid = [*self._units.keys() - self.kept - self._left]
        stamps = self._stamps(laid, None, threads(), self._known_stamps())
        for unit, planned in self._units.items():
            is_kept = unit in self.kept
            new.units[unit] = self._old.units[unit] if is_kept else (planned, stamps.get(unit, b""))
        for path, (planned, _) in new.files.items():
            new.files[path] = planned, planned and stamp_of([f"{base}/{path}"])
        if new != self._old or self._request.afresh:
            save_receipt(self._request, base / "node_modules", new)


def _accept(home: Path, base: Path, markers: Iterable[str]) -> None:
    request = InstallRequest(base, {}, home)
    if receipt := load_receipt(request, base / "node_modules", _Receipt):
        for path in receipt.files.keys() & markers:
            receipt.files[path] = receipt.files[path][0], stamp_of([f"{base}/{path}"])
        save_receipt(request, base / "node_modules", receipt)


def _key(name: str, version: str | None, hashes: object) -> bytes:
    return fingerprint([name, version, hashes])


def _check_links(base: Path, modules: Iterable[str]) -> None:
    """A link that came with the project could lead to anything of the user's, which npm empties."""
    linked = [base / it for it in modules if os.path.islink(base / it)]
    for link in linked:
        names = {it.name for it in link.glob("*")}
        is_modules = link.resolve().name == "node_modules" or names & _INSTALLERS_STATE
        if link.parent != base or (names and not is_modules):
            raise KeelError(
                f"{link} is a link to {os.readlink(link)}, which the install could empty"
                "\nnext: remove the link"
            )
    if linked:
        raise NotUnderstood("node_modules is a link")


def _commands_with(link: Path) -> Iterator[str]:
    """The names of a linked package's commands, and of its peers', which pnpm links too."""
    real = os.path.realpath(link)
    modules, found, _ = real.rpartition("/node_modules/")
    peers = table(settings(link / "package.json").get("peerDependencies")) if found else {}
    for folder in (link, *(Path(modules + found + it) for it in peers)):
        files, manifest = PackageFolder(folder), settings(folder / "package.json")
        yield from (it.name for it in read_commands(manifest, files, files.listing))


def _is_shim(file: os.DirEntry[str]) -> bool:
    """Each of pnpm's, and of keel's, starts by finding its own folder."""
    with open(file, "rb") as script:
        return b"basedir=" in script.read(4096)


def _parents(paths: Iterable[str]) -> set[str]:
    found: set[str] = set()
    for path in paths:
        while (path := path.rpartition("/")[0]) and path not in found:
            found.add(path)
    return found
