"""Which of pnpm-lock.yaml's packages pnpm installs, in which folders, and which it hoists."""

import hashlib
import os
import re
from collections.abc import Callable, Collection, Iterable, Iterator
from fnmatch import fnmatchcase
from typing import NamedTuple

from keelmirror.ecosystems.documents import Table
from keelmirror.install.trees.npm.project import NAME, NotUnderstood, table
from keelmirror.toolchains.npm.scan.pnpm_lock import PnpmLock, PnpmPackage

VIRTUAL_STORE = "node_modules/.pnpm"
HOISTED = f"{VIRTUAL_STORE}/node_modules"
LINK = "link:"
# From a name to a snapshot's key, or to LINK and a folder within or beside the project.
Needs = dict[str, str]

_IS_NAME = re.compile(NAME).fullmatch
_UNSAFE = re.compile(r'[\\/:*?"<>|#]')
_AMBIGUOUS = re.compile(r'[^:(]*:[^(]*[+\\:*?"<>|#]')  # an address that escaping could confuse


class Slot(NamedTuple):
    """A folder of the virtual store, for a package and the links to what it needs."""

    folder: str
    place: str  # of the package
    package: PnpmPackage
    needs: Needs


def is_foreign(key: str, package: PnpmPackage) -> bool:
    """Whether it comes from git, an address, a local tarball or a folder."""
    source = package.resolution
    has_address = "tarball" in source or source.get("type") in ("git", "directory")
    return has_address and ":" in key.partition("(")[0]


def slot_name(key: str, longest: int) -> str:
    name = _UNSAFE.sub("+", key)
    if "(" in name:
        name = name.removesuffix(")").replace(")(", "_").replace("(", "_").replace(")", "_")
    is_ambiguous = ":" in key and _AMBIGUOUS.match(key)
    if is_ambiguous or len(name) > longest or name != name.lower():
        digest = hashlib.sha256((key if is_ambiguous else name).encode()).hexdigest()
        return f"{name[: longest - 33]}_{digest[:32]}"
    return name


def matcher(patterns: Iterable[object]) -> Callable[[str], bool]:
    """Of the patterns that match a name, the last decides. One that starts with ! excludes."""
    rules = [(str(it).removeprefix("!"), not str(it).startswith("!")) for it in patterns][::-1]
    otherwise = bool(rules) and not any(verdict for _, verdict in rules)
    return lambda name: next(
        (verdict for it, verdict in rules if it == "*" or fnmatchcase(name, it)), otherwise
    )


class PnpmGraph:
    def __init__(
        self,
        lock: PnpmLock,
        kinds: Collection[str],
        is_skipped: Callable[[PnpmPackage, bool], bool],
        longest: int,
    ) -> None:
        """`is_skipped` is told whether a package is optional."""
        self._lock = lock
        own_kinds = [it for it in ("devDependencies", "dependencies") if it in kinds]
        optional = ["optionalDependencies"] * ("optionalDependencies" in kinds)
        self.importers = {
            folder: self._needs(folder, table(entry), [*own_kinds, *optional])
            for folder, entry in lock.importers.items()
        }
        self.reached: dict[str, Needs] = {}  # with those that are not for this machine
        for needs in (pending := list(self.importers.values())):
            for key in needs.values():
                if key not in self.reached and not key.startswith(LINK):
                    self.reached[key] = self._needs(
                        ".", table(lock.snapshots[key]), ["dependencies", *optional]
                    )
                    pending.append(self.reached[key])
        self.slots: dict[str, Slot] = {}
        for needs in (pending := list(self.importers.values())):
            for name, key in list(needs.items()):
                if key in self.slots or key.startswith(LINK):
                    continue
                package = self._package(key)
                if is_skipped(package, bool(table(lock.snapshots[key]).get("optional"))):
                    del needs[name]
                    continue
                folder = f"{VIRTUAL_STORE}/{slot_name(key, longest)}"
                place = f"{folder}/node_modules/{package.name}"
                self.slots[key] = Slot(folder, place, package, self.reached[key])
                pending.append(self.reached[key])
        if len({slot.folder for slot in self.slots.values()}) < len(self.slots):
            raise NotUnderstood("two of pnpm-lock.yaml's packages would share a folder")

    def lacking(self) -> Iterator[PnpmPackage]:
        """Those that are skipped, though a package that is installed must have them."""
        for key, slot in self.slots.items():
            required = self._needs(".", table(self._lock.snapshots[key]), ["dependencies"])
            yield from (
                self._package(it) for name, it in required.items() if name not in slot.needs
            )

    def _needs(self, folder: str, entry: Table, kinds: Iterable[str]) -> Needs:
        found = {}
        for kind in kinds:
            for name, stated in table(entry.get(kind)).items():
                reference = str(stated.get("version") if isinstance(stated, dict) else stated)
                if (key := f"{name}@{reference}") not in self._lock.snapshots:
                    key = reference  # an alias
                    if reference.startswith(LINK) and reference.isprintable():
                        key = LINK + os.path.normpath(os.path.join(folder, reference[len(LINK) :]))
                    elif key not in self._lock.snapshots:
                        raise NotUnderstood(f"pnpm-lock.yaml lacks {name}@{reference}"[:300])
                if not _IS_NAME(str(name)):
                    raise NotUnderstood(f"pnpm-lock.yaml has the name {name!r}"[:300])
                found[str(name)] = key
        return found

    def _package(self, key: str) -> PnpmPackage:
        package = self._lock.packages.get(release := key.partition("(")[0])
        if not package or not _IS_NAME(package.name) or not key.isprintable():
            raise NotUnderstood(f"pnpm-lock.yaml does not say what {key[:200]} is")
        is_plain = package.resolution.keys() <= {"integrity", "tarball"}
        if not (
            is_foreign(key, package)
            or (is_plain and release == f"{package.name}@{package.version}")
        ):
            raise NotUnderstood(f"{package.name} does not come from a registry")
        return package

    def hoisted(self, members: Needs, major: int) -> Needs:
        """The package that each name leads to: the nearest to the project, then the first."""
        direct: Needs = {}
        for needs in self.importers.values():
            direct = {name: key for name, key in needs.items() if key in self.slots} | direct
        found = {name: key for name, key in members.items() if name not in direct}
        own = self.importers.get(".", {})
        taken = {it.lower() for it in own if major == 11 or own[it] in self.slots}
        if major == 10:
            taken = set(own)
            found = {name: key for name, key in found.items() if name.lower() not in taken}
        by_depth = sorted((depth, self.slots[key].place, key) for depth, key in self._depths())
        for needs in (direct, *(self.slots[key].needs for _, _, key in by_depth)):
            for name, key in needs.items():
                if (lower := name.lower()) not in taken and key in self.slots:
                    taken.add(lower)
                    found.setdefault(name, key)
        return found

    def _depths(self) -> Iterator[tuple[int, str]]:
        """pnpm claims the children of all siblings, and then goes down each one's in turn."""
        seen: set[str] = set()

        def claimed(keys: Iterable[str]) -> list[str]:
            new = [key for key in dict.fromkeys(keys) if key not in seen and key in self.slots]
            seen.update(new)
            return new

        stack = [(0, claimed(key for it in self.importers.values() for key in it.values()))]
        while stack:
            depth, siblings = stack.pop()
            yield from ((depth, key) for key in siblings)
            below = [claimed(self.slots[key].needs.values()) for key in siblings]
            stack += [(depth + 1, each) for each in reversed(below) if each]
