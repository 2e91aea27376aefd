"""Files that only their own tool can evaluate, such as build scripts.

Each version that such a file writes out is judged. One that it computes makes it unread.
"""

from collections.abc import Iterable
from pathlib import Path

from keelmirror.ecosystems.pins import (
    Holding,
    Pin,
    Reading,
    Skipped,
    Unread,
    marked_encoding,
    read_bytes,
)


def text_of(path: Path) -> str:
    data = read_bytes(path)
    return data.decode(marked_encoding(data) or "utf-8", "replace")


def written(path: Path, pins: Iterable[Pin], computed: Iterable[str] = ()) -> Reading:
    """`computed` names the packages whose versions are not written out."""
    if found := tuple(dict.fromkeys(pins)):
        yield Holding(path, found, f"choose another version of {{name}} in {path.name}")
    for name in dict.fromkeys(computed):
        yield Unread(path, f"it computes the version of {name[:200]!r}: write it out, or lock it")
    yield Skipped(path, "keel reads only the versions that this kind of file writes out")


def unread_archive(path: Path) -> Reading:
    kind = Unread if path.stat().st_size else Skipped
    yield kind(path, "keel does not unpack this kind of archive: check the unpacked folder")
