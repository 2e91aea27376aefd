"""Checking a download against its upstream's hash, and describing it."""

import gzip
import hashlib
import re
import zlib
from pathlib import Path

from msgspec.structs import replace

from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.archives import InspectedArchive
from keelmirror.ecosystems.manifest import (
    CHUNK,
    MAX_MANIFEST,
    decode_manifest,
    encode_manifest,
)
from keelmirror.ecosystems.upstream import Remote
from keelmirror.intake.web import Trouble
from keelmirror.verify.leaves import Blob, State
from keelmirror.wire.writes import MAX_FILE_BYTES

MAX_INFLATION = 20  # an archive is compressed already, so a second gzip gains little
_GZIP_START = b"\x1f\x8b"
_ARCHIVE_STARTS = (_GZIP_START, b"PK", b"BZ", b"\xfd7")
_GZIP_SUFFIXES = (".gz", ".tgz", ".crate")
_OTHER_ENCODINGS = re.compile(r"\b(br|deflate|zstd|compress)\b")


class WrongBytes(Trouble):
    """A download is not what its upstream's hash names."""


def examine(remote: Remote, path: Path, encoding: str) -> InspectedArchive:
    """Leaves the named bytes at `path`. Raises WrongBytes, or another KeelError."""
    if not remote.hashes and _OTHER_ENCODINGS.search(encoding):
        raise Trouble(f"{remote.filename} has no hash, and comes in the encoding {encoding[:80]}")
    if "gzip" in encoding and not (remote.hashes and _matches(remote, path)):
        _unwrap(remote, path)
    if not _matches(remote, path):
        raise WrongBytes(f"the bytes of {remote.filename} do not match their upstream's hash")
    blob, own, metadata = ecosystem(remote.ecosystem).upstream().read_archive(remote, path)
    # Resolvers go by what the registry says, so admission must not change their choices.
    stated = decode_manifest(remote.manifest)
    manifest = encode_manifest(
        replace(
            own,
            requires_python=stated.requires_python,
            document=own.document | stated.document,
            integrity=own.integrity or stated.integrity,
            shasum=own.shasum or stated.shasum,
        )
    )
    if len(manifest) > MAX_MANIFEST:
        raise Trouble(f"{remote.filename} needs a manifest of over {MAX_MANIFEST >> 20} MiB")
    entry = replace(
        remote.seen,
        digest=blob.digest,
        size=blob.size,
        manifest=Blob.of(manifest),
        metadata=Blob.of(metadata[0]) if metadata else None,
        state=State.ALLOWED,
        bundles=bool(own.bundled or own.carried),
        inspected=True,
        role=own.role,
    )
    return InspectedArchive(entry, [manifest, *metadata])


def _matches(remote: Remote, path: Path) -> bool:
    for name, expected in list(remote.hashes.items())[:1]:
        with path.open("rb") as file:
            return hashlib.file_digest(file, name).hexdigest() == expected
    return True


def _unwrap(remote: Remote, path: Path) -> None:
    """Take off a Content-Encoding, unless it may be the file's own compression."""
    with path.open("rb") as sent:
        if sent.read(2) != _GZIP_START:
            return
    may_be_own = not remote.hashes and remote.filename.lower().endswith(_GZIP_SUFFIXES)
    inner = path.with_suffix(".inner")
    limit = min(MAX_FILE_BYTES, max(MAX_INFLATION * path.stat().st_size, 256 << 20))
    try:
        with gzip.open(path) as source, inner.open("wb") as file:
            if may_be_own and not source.peek(2).startswith(_ARCHIVE_STARTS):
                return
            while chunk := source.read(CHUNK):
                file.write(chunk)
                if file.tell() > limit:
                    raise Trouble(f"{remote.filename} is over {limit:,} bytes once it is decoded")
        inner.replace(path)
    except (gzip.BadGzipFile, EOFError, zlib.error) as error:
        if not remote.hashes:  # which would have the last word
            raise Trouble(f"{remote.filename} cannot be decoded: {error}") from None
    finally:
        inner.unlink(missing_ok=True)
