"""What `keel import` takes from folders, and what it must say that it has left there."""

import os
import re
from collections.abc import Collection, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from keelmirror.ecosystems import ECOSYSTEMS
from keelmirror.ecosystems.archives import find_archives, walk
from keelmirror.ecosystems.maven.paths import TIMESTAMP
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import seconds_of

EARLIEST_DATE = 946_684_800  # 2000. Reproducible builds date their files 1970, 1980 or 1985

# Checksums, signatures, pages and notes, which a registry keeps beside its packages.
_BY_PRODUCT = re.compile(
    r"(README|LICEN[CS]E|COPYING|NOTICE|[A-Z\d]+SUMS)([-_.][A-Z]+)*([-_.]\d+)*"
    r"|.*\.(md5|sha\d+|asc|sig|sigstore|attestation|provenance|metadata|html?|json|txt|md)",
    re.IGNORECASE,
)


class Found(NamedTuple):
    files: dict[Path, tuple[str, ...]]  # each with the folders that it lies in, below the named one
    left_out: dict[Path, str]  # each with the cause

    def lost(self, projects: Collection[Target]) -> list[str]:
        """What is left out. With `projects`, only what may be theirs, as its name shows."""
        starts = tuple(_plain(f"{it.project.rpartition('/')[2]}-") for it in projects)
        return [
            f"{path}: {why}"
            for path, why in self.left_out.items()
            if not projects or os.path.isdir(path) or _plain(path.name).startswith(starts)
        ]


def date_of(path: Path, file: Target) -> int:
    """When it was published, or 0. Copying a folder keeps a snapshot's timestamp, but no mtime."""
    stamp = re.search(f"{TIMESTAMP}$", file.version or "") if file.ecosystem == "maven" else None
    date = seconds_of(stamp[0].partition("-")[0].replace(".", "T")) if stamp else 0
    with suppress(OSError):
        date = date or int(path.stat().st_mtime)
    return date if date >= EARLIEST_DATE else 0


def _plain(name: str) -> str:
    return re.sub(r"[-_.]+", "-", name).lower()


def find(sources: Sequence[Path]) -> Found:
    files = dict.fromkeys(find_archives(sources), tuple[str, ...]())
    left_out, folders = dict[Path, str](), [it for it in sources if it.is_dir()]
    roots = [it.resolve() for it in folders]
    for folder in folders:
        for path in walk(folder):
            if path in files:
                files[path] = path.relative_to(folder).parts[:-1]
            else:
                left_out.update((path, why) for why in _why_left(path, roots))
    return Found(files, left_out)


def _why_left(path: Path, roots: Sequence[Path]) -> Iterator[str]:
    if os.path.isdir(path):
        if not any(map(path.resolve().is_relative_to, roots)):
            yield "it is a link to a folder, which is imported only if it is named"
    elif not (
        _BY_PRODUCT.fullmatch(path.name)
        or any(it.is_by_product(path) for it in ECOSYSTEMS.values())
    ):
        yield "it is no archive that keel publishes, and belongs to no POM"
