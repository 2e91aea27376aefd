"""The crate whose files lie in a folder: a vendored one, or one in Cargo's cache."""

import os
import re
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from keelmirror.ecosystems.pins import Holding, digest_of, read_bytes
from keelmirror.toolchains.cargo.scan import holdings
from keelmirror.toolchains.cargo.scan.edits import archive_of
from keelmirror.toolchains.scan.unpacked import Unpacked


def unpacked_in(folder: Path, since: int) -> Iterator[Unpacked]:
    if folder.parent.name == ".fingerprint":
        yield from (
            Unpacked(holdings.vendored(it)._replace(path=folder)) for it in _built_from(folder)
        )
    elif (folder / holdings.VENDORED).exists():
        yield Unpacked(holdings.vendored(folder))
    else:
        pins = holdings.unpacked(folder).pins
        # Versions that differ only in their build metadata are one release, with several files.
        with suppress(OSError):
            digest = digest_of(archive_of(folder))
            pins = tuple(it._replace(digests=(digest,)) for it in pins)
        yield Unpacked(Holding(folder, pins, "run `cargo update -p {name}`"))


def _built_from(record: Path) -> set[Path]:
    """Cargo reads the manifest of every vendored crate, and of one that is up to date nothing else.
    So its record of having compiled that crate counts as the crate. rustc has listed the sources.
    """
    profile, (name, _, unit) = record.parents[1], record.name.rpartition("-")
    usual = profile / f"deps/{name.replace('-', '_')}-{unit}.d"
    lists = [usual] if usual.exists() else [*(profile / "build" / record.name).glob("*.d")]
    if not lists and any(record.glob("lib-*")):  # its library has another name
        lists += profile.glob(f"deps/*-{unit}.d")
    firsts = (re.search(rb": (/(?:\\ |\S)+)", read_bytes(it)) for it in lists)
    sources = (Path(os.fsdecode(it[1].replace(b"\\ ", b" "))) for it in firsts if it)
    return {it for each in sources for it in each.parents if (it / holdings.VENDORED).exists()}
