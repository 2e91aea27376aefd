"""What the place of a file in a repository's folder shows of it."""

import re
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from keelmirror.ecosystems.maven.paths import base_version
from keelmirror.ecosystems.targets import Target

_ORIGINS = "_remote.repositories"
_NOTES = re.compile(
    r"_(remote|maven)\.repositories|resolver-status\.properties|archetype-catalog\.xml|.+\.lastUpdated"
)


def is_by_product(path: Path) -> bool:
    """Lists of versions are made anew, but a group's prefixes of plug-ins are not."""
    if path.match("maven-metadata*.xml"):
        with suppress(OSError):
            return b"<prefix>" not in path.read_bytes()
    return bool(_NOTES.fullmatch(path.name))


def is_cached(path: Path) -> bool:
    """Maven notes the repository of each download, and none for what it has built itself."""
    with suppress(OSError):
        noted = path.with_name(_ORIGINS).read_bytes().decode("latin-1")
        return bool(re.search(rf"^{re.escape(path.name)}>[^=]", noted, re.MULTILINE))
    return False


def is_misfiled(path: Path, folders: Sequence[str], file: Target) -> bool:
    """Only a file under GROUP/NAME/VERSION has an address there. Its name repeats the last two."""
    if len(folders) < 3 or not path.name.startswith(f"{folders[-2]}-"):
        return False
    if base_version(file.version or "") != folders[-1]:
        return False
    return not ".".join(path.absolute().parts[:-2]).endswith(f".{file.project.replace('/', '.')}")
