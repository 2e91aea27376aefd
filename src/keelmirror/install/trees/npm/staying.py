"""The packages in a JavaScript project that keel has not laid, and so has to judge by their names.

The readers load every kind of lockfile, so they are imported only once there is something to read.
"""

import os
import stat
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

import msgspec

from keelmirror.ecosystems.pins import Holding, Pin
from keelmirror.ecosystems.targets import Target
from keelmirror.install.trees.layout import InstallRequest
from keelmirror.install.trees.npm.built import packages_below
from keelmirror.install.trees.receipts import RECEIPTS_KEPT, lasting_path
from keelmirror.toolchains.npm.scan.project import NpmProject
from keelmirror.toolchains.records import load_record, save_record

_MODULES = "node_modules"


def holding_of(package: Path, way_out: str) -> Holding:
    from keelmirror.toolchains.npm.scan.installed import read_package

    return Holding(package, read_package(package), way_out)


def at(entries: Iterable[Path]) -> Iterator[Holding]:
    """Those that some entries of a node_modules are or hold. A link to sources is no package."""
    for entry in entries:
        if entry.name.startswith("@"):
            yield from at(entry.glob("*"))
            continue
        is_hidden = entry.name.startswith(".")
        if is_hidden or not entry.is_symlink() or f"/{_MODULES}/" in os.path.realpath(entry):
            own = [entry] * (not is_hidden or os.path.isfile(entry / "package.json"))
            for package in (*own, *packages_below(entry)):
                yield holding_of(package, f"delete {package}, and install again")


def between(root: Path, members: Iterable[Path]) -> Iterator[Holding]:
    """On its way up from a member, Node looks there before it comes to the root's."""
    above = {it for member in members for it in Path(os.path.normpath(member)).parents}
    for folder in sorted(it for it in above - {*members} if root in it.parents):
        yield from at(folder.glob(f"{_MODULES}/[!.]*"))


class _Judged(msgspec.Struct):
    """A tree as one install has laid and judged it, before its scripts."""

    began: int  # which tells that install from any other
    at: int  # as the tree's file system dates changes
    places: list[tuple[int, str, str, str]]  # each one's inode and path, its name and version


def note_judged(
    request: InstallRequest, base: Path, places: Iterable[tuple[str, str, str]]
) -> None:
    """Once the tree has changed."""
    with suppress(FileNotFoundError):
        laid = [(os.lstat(f"{base}/{it[0]}").st_ino, *it) for it in places]
        judged = _Judged(request.began, (base / _MODULES).stat().st_ctime_ns, laid)
        save_record(_path(request, base), judged, RECEIPTS_KEPT)


def _path(request: InstallRequest, base: Path) -> Path:
    return lasting_path(request, base / "package.json")


def in_workspace(request: InstallRequest) -> list[Holding]:
    """All that an installer has left, also in a virtual store where nothing links to it.

    A package that this install has laid need not be read, unless a script has touched its manifest.
    """
    from keelmirror.toolchains.npm.installers.trees import in_folders

    modules = (project := NpmProject(request.folder)).root / _MODULES
    slots = [slot for it in (".pnpm", ".bun", ".store") for slot in _paths_in(f"{modules}/{it}")]
    stored = [f"{slot}{end}" for slot in slots for end in (f"/{_MODULES}", "")]  # the last for Yarn
    known, pins, store = set[str](), dict[Pin, None](), f"{modules}/.pnpm"
    judged = load_record(_path(request, project.root), _Judged) or _Judged(0, 0, [])
    for inode, place, name, version in judged.places if judged.began == request.began else ():
        package = f"{project.root}/{place}"
        around = package.rpartition(f"/{_MODULES}/")[0]
        own = set[str]()
        if around.rpartition("/")[0] == store:  # a slot, which has no other package
            own = {around, f"{around}/{_MODULES}", package.rpartition("/")[0]}
        if is_same := _is_same(package, inode, judged.at):
            known.add(package)
            pins[Pin(Target("npm", name, version))] = None
        if is_same and all(_is_older(it, judged.at) for it in own):
            known |= own
        else:
            stored.append(f"{around}/{_MODULES}")
        stored += [f"{package}/{_MODULES}"] * os.access(f"{package}/{_MODULES}", os.F_OK)
    root, *others = in_folders((it / _MODULES for it in project.members), 0, stored, known)
    found = [root._replace(pins=tuple(pins | dict.fromkeys(root.pins))), *others]
    return [it for it in (*found, *between(project.root, project.members)) if it.pins]


def _paths_in(folder: str) -> list[str]:
    return [f"{folder}/{it}" for it in os.listdir(folder)] if os.path.isdir(folder) else []


def _is_same(package: str, inode: int, time: int) -> bool:
    """A folder that is moved keeps the times of the files in it, so the inode counts too."""
    try:
        found = os.lstat(package)
    except OSError:
        return False
    is_folder = stat.S_ISDIR(found.st_mode)
    return is_folder and found.st_ino == inode and _is_older(f"{package}/package.json", time)


def _is_older(path: str, time: int) -> bool:
    try:
        return os.lstat(path).st_ctime_ns < time
    except OSError:
        return False
