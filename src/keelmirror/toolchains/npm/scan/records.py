"""What installers note in node_modules about what they put there.

A package says what it likes in its own package.json, while these notes say what was fetched.
"""

import filecmp
import os
import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path

from keelmirror.ecosystems import semver
from keelmirror.ecosystems.pins import (
    READ_ERRORS,
    as_node_decodes,
    digest_of,
    file_reader,
    read_bytes,
)
from keelmirror.ecosystems.targets import Target
from keelmirror.roots import real_path
from keelmirror.toolchains.npm.scan.lockfiles import PinCollector, add_locator
from keelmirror.toolchains.npm.scan.pnpm_lock import NAME_AT, parse_pnpm_lock
from keelmirror.toolchains.npm.scan.project import settings
from keelmirror.toolchains.npm.scan.specs import GIT, local_tarball, release_in_url

# By these an installer marks its folder of modules, whatever its settings call that.
NOTES = ".modules.yaml", ".package-lock.json", ".yarn-integrity", ".yarn-state.yml"
_FOLDER = re.compile(r"file:([^#]+)")
# pnpm and Bun name a folder of the virtual store after a lockfile's key. More may follow.
_SLOT = re.compile(r"(\.(?:pnpm|bun)/([^/]++))/node_modules/((?:@[^/]++/)?[^/]++)")
SOURCE_SLOT = re.compile(r".[^@]*@(file\+(?!.*\.(tgz|tar))|git(hub|lab)?\+|https\+\+\+codeload)")
_GIT_SPEC = re.compile(r"git[+:@]|(github|gitlab|bitbucket):")
_NAME = re.compile(r"(?:@[^/]++/)?[^/]++")
_TARBALL = re.compile(r"\.(tgz|tar)", re.IGNORECASE)
_read_pnpm_lock = file_reader(parse_pnpm_lock, as_node_decodes)
_Noted = Callable[[], PinCollector]  # since most callers ask about few packages


class InstallRecords:
    """Each method takes the real path of a package's folder."""

    def __init__(self, modules: Iterable[Path] = ()) -> None:
        """`modules` are folders of modules whose real paths may have any name."""
        self._projects: dict[str, _Notes] = {}
        real = {f"{real_path(it)}/": it for it in modules}
        renamed = ((at, it) for at, it in real.items() if not at.endswith("/node_modules/"))
        self._renamed = {at: str(it) for at, it in renamed}

    def releases_of(self, package: str) -> list[Target]:
        notes, below = self._notes(package)
        name = f"/node_modules/{below}".rpartition("/node_modules/")[2]
        found = notes.releases(f"node_modules/{below}")
        if slot := _SLOT.fullmatch(below):
            stated = slot[2].removeprefix(f"{name.replace('/', '+')}@")
            if version := semver.clean(re.split("[_(+]", stated)[0]):
                found.append(Target("npm", name, version))
            return found
        return found + notes.releases(name)

    def digests_of(self, package: str, *, only_locked: bool = False) -> list[bytes]:
        """Of the local tarballs from which a package of its name was installed, if they are still
        there. With `only_locked`, by Bun's lockfile alone.
        """
        notes, below = self._notes(package)
        name, found = f"/node_modules/{below}".rpartition("/node_modules/")[2], []
        for path in () if only_locked and not notes.is_buns else notes.tarballs.get(name, ()):
            with suppress(FileNotFoundError, NotADirectoryError):
                found.append(digest_of(notes.project / path))
        return found

    def has_local_tarballs(self, modules: str) -> bool:
        return bool(self._notes(f"{modules}/")[0].tarballs)

    def source_of(self, package: str) -> str | None:
        """The `file:` folder that it is a copy of."""
        notes, below = self._notes(package)
        if (slot := _SLOT.fullmatch(below)) and not _TARBALL.search(slot[2]):
            keys = (it for it in notes.copies if f"node_modules/{slot[1]}_".startswith(f"{it}_"))
            return next((notes.copies[key] for key in keys), None)
        if source := notes.copies.get(f"node_modules/{below}"):
            # Another installer may have put a registry's package there since.
            with suppress(*READ_ERRORS):
                original = read_bytes(notes.project / source / "package.json")
                return source if original == read_bytes(f"{package}/package.json") else None
        return None

    def is_from_source(self, package: str) -> bool:
        """Whether an installer has noted a git commit for its place."""
        notes, below = self._notes(package)
        slot = _SLOT.fullmatch(below)
        return f"node_modules/{slot[3] if slot else below}" in notes.sources

    def is_buns_source(self, package: str) -> bool:
        """Bun's lockfile says what is wanted. Only the package shows that it is that."""
        notes, below = self._notes(package)
        if slot := _SLOT.fullmatch(below):
            return bool(SOURCE_SLOT.match(slot[2]))
        if not (source := notes.wanted.get(f"node_modules/{below}")):
            return False
        if folder := _FOLDER.match(source):
            return _is_copy_of(notes.project / folder[1], package)
        return os.path.exists(f"{package}/.bun-tag")

    def _notes(self, package: str) -> tuple["_Notes", str]:
        project, _, below = package.partition("/node_modules/")
        modules = f"{project}/node_modules" if project else "node_modules"
        for real, named in self._renamed.items():
            if package.startswith(real):
                modules, below = named, package.removeprefix(real)
        if modules not in self._projects:
            self._projects[modules] = _Notes(Path(modules))
        return self._projects[modules], below


def _is_copy_of(source: Path, package: str) -> bool:
    """One that is younger than the source's manifest may differ by later edits of the source."""
    with suppress(*READ_ERRORS):
        names = ["package.json"]
        if os.stat(package).st_mtime_ns < (source / "package.json").stat().st_ctime_ns:
            for folder, folders, files in os.walk(package):
                folders[:] = (it for it in folders if it != "node_modules")
                names += (os.path.relpath(f"{folder}/{it}", package) for it in files)
        return all(filecmp.cmp(source / it, f"{package}/{it}", shallow=False) for it in names)
    return False


class _Notes:
    """Places are paths from the project's folder."""

    def __init__(self, modules: Path) -> None:
        self.project = modules.parent
        self.is_buns = not any(os.path.exists(modules / it) for it in NOTES)
        self.wanted: dict[str, str] = {}  # the folder or git commit that Bun has locked for a place
        self.tarballs = defaultdict[str, set[str]](set)  # the local ones, by the folder's name
        self.copies: dict[str, str] = {}  # each place with its source
        self.sources = set[str]()
        # By place, or by the name of the folder where the installer notes no place.
        self._noted = defaultdict[str, list[_Noted]](list)
        for read in (self._npm, self._pnpm, self._yarn_1, self._yarn):
            with suppress(*READ_ERRORS):
                for where, found in read(modules):
                    self._noted[where].append(found)
        with suppress(*READ_ERRORS):
            self._bun()

    def releases(self, where: str) -> list[Target]:
        found = list[Target]()
        for noted in self._noted.get(where, ()):
            with suppress(*READ_ERRORS):
                found += (it.release for it in noted().lock().pins if it.release)
        return found

    def _note_commit(self, place: str, source: str) -> None:
        if _is_commit(source):
            self.sources.add(place)

    def _note_tarball(self, place: str, source: str) -> None:
        if path := local_tarball(source.partition("#")[0].partition("::")[0]):
            self.tarballs[place.rpartition("node_modules/")[2]].add(path)

    def _bun(self) -> None:
        """It keeps no notes but its lockfile, whose keys are paths without `node_modules`."""
        for key, entry in settings(self.project / "bun.lock").get("packages", {}).items():
            if entry and (named := NAME_AT.fullmatch(str(entry[0]))):
                place = "/".join(f"node_modules/{it}" for it in _NAME.findall(key))
                if self.is_buns:
                    self._note_tarball(place, named[2])
                if _is_commit(named[2]) or (
                    _FOLDER.match(named[2]) and not local_tarball(named[2])
                ):
                    self.wanted[place] = named[2]

    def _npm(self, modules: Path) -> Iterator[tuple[str, _Noted]]:
        for place, entry in settings(modules / ".package-lock.json").get("packages", {}).items():
            name = entry.get("name") or place.rpartition("node_modules/")[2]
            source = entry.get("resolved") or ""
            if folder := _FOLDER.match(source):
                self.copies[place] = folder[1]
            self._note_commit(place, source)
            self._note_tarball(place, source)
            yield place, partial(_one, name, str(entry.get("version")), source)

    def _pnpm(self, modules: Path) -> Iterator[tuple[str, _Noted]]:
        for lock in _read_pnpm_lock(modules / ".pnpm/lock.yaml"):
            for key, (name, version, resolution, _) in lock.packages.items():
                if resolution.get("type") == "directory":
                    source = key.partition("file:")[2]
                    self.copies[f"node_modules/.pnpm/{re.sub('[/:]', '+', key)}"] = source
                    self.copies[f"node_modules/{name}"] = source
                elif resolution.get("type") == "git":
                    self.sources.add(f"node_modules/{name}")
                elif "type" not in resolution:
                    self._note_commit(f"node_modules/{name}", resolution.get("tarball", ""))
                    self._note_tarball(name, resolution.get("tarball", ""))
                    yield name, partial(_one, name, version, resolution.get("tarball", ""))

    def _yarn_1(self, modules: Path) -> Iterator[tuple[str, _Noted]]:
        for key, url in settings(modules / ".yarn-integrity").get("lockfileEntries", {}).items():
            if named := self._request(key):
                self._note_commit(f"node_modules/{named[1]}", url)
                self._note_tarball(named[1], url)
                yield named[1], partial(_one, named[1], "", url)

    def _yarn(self, modules: Path) -> Iterator[tuple[str, _Noted]]:
        for key, entry in settings(modules / ".yarn-state.yml").items():
            if named := self._request(key):
                reference = re.sub(r"^virtual:\w+#", "", named[2])
                for place in map(os.path.normpath, entry.get("locations", ())):
                    self._note_commit(place, reference)
                    self._note_tarball(place, reference)
                    yield place, partial(_located, named[1], reference)

    def _request(self, key: str) -> re.Match[str] | None:
        if (named := NAME_AT.fullmatch(key)) and (folder := _FOLDER.match(named[2])):
            self.copies[f"node_modules/{named[1]}"] = folder[1]
        return named


def _is_commit(source: str) -> bool:
    return bool(_GIT_SPEC.match(source) or GIT.match(source)) and not release_in_url(source)


def _located(name: str, reference: str) -> PinCollector:
    add_locator(found := PinCollector(), name, reference, "", download=False)
    return found


def _one(name: str, version: str, source: str) -> PinCollector:
    (found := PinCollector()).add(name, version, source)
    return found
