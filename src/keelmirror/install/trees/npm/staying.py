"""The packages in a JavaScript project that keel has not laid, and so has to judge by their names.

The readers load every kind of lockfile, so they are imported only once there is something to read.
"""

import os
from collections.abc import Iterable, Iterator
from pathlib import Path

from keelmirror.ecosystems.pins import Holding
from keelmirror.install.trees.npm.built import packages_below
from keelmirror.toolchains.npm.scan.project import NpmProject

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


def in_workspace(folder: Path) -> list[Holding]:
    """All that an installer has left, also in a virtual store where nothing links to it."""
    from keelmirror.toolchains.npm.installers.trees import installed

    modules = (project := NpmProject(folder)).root / _MODULES
    slots = [slot for it in (".pnpm", ".bun", ".store") for slot in modules.glob(f"{it}/*")]
    way_out = f"delete {modules}, and install again"
    stored = installed(slots, names=(_MODULES, ""))  # Yarn's packages lie right in their slots
    found = [it._replace(way_out=way_out) for it in stored]
    found += (*installed(project.members), *between(project.root, project.members))
    return [it for it in found if it.pins]
