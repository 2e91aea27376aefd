"""Whether an upstream's file is the one that a client has locked or installed."""

import hashlib
import zipfile
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from keelmirror.ecosystems.manifest import CHUNK
from keelmirror.ecosystems.npm.tarball import ScanLimits, open_tarball
from keelmirror.ecosystems.pins import READ_ERRORS
from keelmirror.ecosystems.upstream import HASHES, Remote
from keelmirror.wire.wants import START_BYTES, Condition


def is_stated(condition: Condition, remote: Remote) -> bool:
    """Whether upstream states one of its hashes for a file."""
    stated = ((remote.hashes.get(name), start) for name, start in condition.hashes)
    return any(text and text.startswith(start.hex()) for text, start in stated)


def meets(condition: Condition, path: Path, filename: str) -> bool:
    if condition.hashes:
        digests = {name: _digest(path, name) for name in HASHES.keys() & dict(condition.hashes)}
        return any(
            name in digests and digests[name].startswith(it) for name, it in condition.hashes
        )
    try:
        inside = dict(_members(path, filename))
    except (*READ_ERRORS, zipfile.BadZipFile):
        return False
    starts = {it[:START_BYTES] for it in inside.values()}
    return all(it in starts or (name and name not in inside) for it, name in condition.members)


def _digest(path: Path, algorithm: str) -> bytes:
    with path.open("rb") as file:
        return hashlib.file_digest(file, algorithm).digest()


def _members(path: Path, filename: str) -> Iterator[tuple[str, bytes]]:
    """Their paths and SHA-256."""
    if filename.endswith((".whl", ".zip")):
        with zipfile.ZipFile(path) as archive:
            for it in archive.infolist():
                with archive.open(it) as inner:
                    yield it.filename, hashlib.file_digest(inner, "sha256").digest()  # type: ignore[call-overload]  # it has readinto
        return
    limits = ScanLimits(path.stat().st_size)
    with (
        path.open("rb") as file,
        open_tarball(iter(partial(file.read, CHUNK), b""), limits) as tarball,
    ):
        for name, members in tarball.files.items():
            for member in (it for it in members if it.regular):
                hasher = hashlib.sha256()
                for chunk in tarball.chunks(member):
                    hasher.update(chunk)
                yield name, hasher.digest()
