"""Telling whether an installed package has been built, which --ignore-scripts cannot do again."""

import os
import re
from collections.abc import Collection, Iterator
from hashlib import sha256
from pathlib import Path

from keelmirror.install.trees.layout import StoredPackage
from keelmirror.install.trees.npm.commands import with_unix_shebang

_MANIFEST = re.compile(r"(?:^|/)node_modules/(?:@[^/]+/)?[^./][^/]*/package\.json$")


def is_built(
    folder: Path, package: StoredPackage, commands: Collection[str], *, only_by_adding: bool
) -> bool:
    """Whether it differs from its archive, and not in the way that a power cut leaves files.

    An edit looks the same, so the caller may count only added files. `commands` are the files
    that pnpm makes executable.
    """
    found = {
        os.path.relpath(f"{parent}/{name}", folder)
        for parent, folders, files in os.walk(folder)
        for name in (*files, *(it for it in folders if os.path.islink(f"{parent}/{it}")))
    }
    if "package.json" not in found:
        return False
    archived = set(package.paths)
    has_more = any(not it.startswith("node_modules/.bin/") for it in found - archived)
    differs = False
    for file in package.files:
        if not os.path.isfile(path := folder / file.path):
            differs = True
            continue
        content, published = path.read_bytes(), package.read(file.path)
        if content not in (published, with_unix_shebang(published)):
            if not content.strip(b"\0"):
                return False
            differs = True
        is_plain = not (file.executable or file.path in commands)
        differs |= is_plain and bool(path.stat().st_mode & 0o111)
    return not only_by_adding if differs else has_more


def rewritten(folder: Path, package: StoredPackage, commands: Collection[str]) -> str | None:
    """A file of the archive that is gone or has changed, as after an edit.

    Builds are known to put a binary in a command's place, and one of its files in another's.
    """
    own = {sha256(package.read(path)).digest() for path in package.paths}
    for path in package.paths:
        if not (folder / path).is_file():
            return path
        content = (folder / path).read_bytes()
        if sha256(content).digest() not in own and not (
            content == with_unix_shebang(package.read(path))
            or (path in commands and content.startswith(b"\x7fELF"))
        ):
            return path
    return None


def other_packages(slot: Path, folder: Path, package: StoredPackage) -> list[Path]:
    """The folders of those in its slot that its archive lacks. A script can install more."""
    found = []
    for path in (it / "package.json" for it in packages_below(slot)):
        name = os.path.relpath(path, folder)
        if name not in package or not path.is_file() or path.read_bytes() != package.read(name):
            found.append(path.parent)
    return found


def packages_below(top: Path) -> Iterator[Path]:
    """The folders of those in any node_modules there."""
    for parent, _, files in os.walk(top):
        if "package.json" in files and _MANIFEST.search(f"{parent[len(str(top)) :]}/package.json"):
            yield Path(parent)
