"""What it takes to remove a stopped release that an installer has left in node_modules."""

import os
import re
from pathlib import Path

from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.npm.installers.trees import MODULES, STATES, folders_of
from keelmirror.toolchains.npm.scan.project import NpmProject

# The folder of a virtual store that is for this package alone.
_SLOT = re.compile(
    r"(.*/node_modules/\.(?:bun|pnpm|store)/(?!node_modules/)[^/]+)"
    r"/(?:package|node_modules/(?:@[^/]+/)?[^/]+)"
)
_LINKS = [
    f"{start}{end}" for start in ("", f".*/{MODULES}/") for end in ("[!.]*", "@*/*", ".bin/*")
]


def beside_own_tree(folder: Path, package: Path) -> list[Path]:
    """As npm leaves one in a member when the project moves to pnpm.

    One in a hidden folder is part of a build, or of what another tool keeps.
    """
    real = package.resolve()
    for tree in (it.resolve() / MODULES for it in NpmProject(folder).members):
        if real.is_relative_to(tree) and not package.is_symlink():
            return [real] * ("/." not in f"/{real.relative_to(tree)}")
    return []


def after_installer(folder: Path, modules: Path, release: Target) -> tuple[list[Path], list[Path]]:
    """Its folders with the links to them, and the notes by which an installer would not miss it.

    Both are empty if one of the folders is outside the node_modules of the project's members.
    """
    members = [it.resolve() for it in NpmProject(folder).members]
    trees = [it / MODULES for it in members]
    found = (_SLOT.fullmatch(it) or (it, it) for it in folders_of(modules, release))
    places = sorted({Path(it[1]) for it in found})
    for place in places:
        is_source = any(it.is_relative_to(place) for it in members)
        if is_source or not any(map(place.is_relative_to, trees)):
            return [], []
    links = [
        link
        for tree in trees
        for pattern in _LINKS
        for link in tree.glob(pattern)
        if link.is_symlink() and any(map(Path(os.path.realpath(link)).is_relative_to, places))
    ]
    return [*links, *places], [it for tree in trees for name in STATES for it in tree.glob(name)]
