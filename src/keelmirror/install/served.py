"""The record of the packages that have come through `keel run`, which the agent keeps."""

from pathlib import Path

import msgspec

from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.installers.installer import EVICTED
from keelmirror.toolchains.records import load_record

HEADER = b"keel served 5\n"
_LINGERING_NS = 120 * 10**9  # for which the record may still name what a stop has taken out


class Served(msgspec.Struct, frozen=True, array_like=True):
    """Both are empty for a release that a file bundles, and for a local file."""

    digest_start: bytes = b""
    size: int = 0


_lines = msgspec.json.Decoder(tuple[Target, Served])


def parse_served(record: bytes) -> dict[Target, Served]:
    """Without a last line that is still being written."""
    return dict(_lines.decode_lines(record[len(HEADER) : record.rfind(b"\n") + 1]))


def questions_on(key: Target) -> list[Target]:
    """A local file may be stopped by its name or by its bytes."""
    return [key.release, Target(digest=key.digest)] if key.project and key.digest else [key]


def available_to(home: Path, began: int) -> list[Target]:
    """All that a command which `began` then can have had, as questions for a verdict."""
    found = []
    for path in home.glob("run/caches/*.served"):
        dated = load_record(path.parent / EVICTED / path.stem, list[tuple[Target, int]]) or ()
        gone = {it for it, at in dated if began - _LINGERING_NS < at < began}
        found += [*parse_served(path.read_bytes()).keys() - gone]
    return [it for key in found for it in questions_on(key)]
