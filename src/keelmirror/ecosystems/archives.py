"""Turning package archives into catalog entries."""

import os
from collections.abc import Iterable, Iterator
from functools import cache
from hashlib import sha256
from operator import attrgetter
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from keelmirror.ecosystems import ECOSYSTEMS, Ecosystem
from keelmirror.ecosystems.manifest import (
    CHUNK,
    MAX_MANIFEST,
    Description,
    Manifest,
    encode_manifest,
)
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.unpack import NoMetadata
from keelmirror.errors import KeelError, Rejected, UsageError
from keelmirror.verify.leaves import Blob, Entry

SUFFIXES = tuple(dict.fromkeys(each for kind in ECOSYSTEMS.values() for each in kind.suffixes))


class InspectedArchive(NamedTuple):
    entry: Entry
    attachments: list[bytes]  # the bytes of `entry.attachments`, in that order


def inspect(
    path: Path | str,
    *,
    filename: str | None = None,
    ecosystem: str | None = None,
    stated: Target | None = None,
) -> InspectedArchive:
    """Check a whole archive and describe it. Raises Rejected, with the cause.

    `filename` is its real name where `path` is a temporary file. Without `ecosystem`, the name
    and the content decide. `stated` is the file as the address of an upload names it.
    """
    return _inspect(path, filename, ecosystem, stated)[0]


def files_from(path: Path) -> list[tuple[InspectedArchive, Path | bytes]]:
    """What publishing a file adds, with the contents: itself, and those that are made from it."""
    archive, found = _inspect(path, None, None, None)
    own, manifest = archive.entry, encode_manifest(Manifest())
    files: list[tuple[InspectedArchive, Path | bytes]] = [(archive, path)]
    for name, data in found.parts:
        names, blob = (own.ecosystem, own.project, own.version, name), Blob.of(data)
        entry = Entry(*names, blob.digest, blob.size, manifest=Blob.of(manifest))
        files.append((InspectedArchive(entry, [manifest]), data))
    return files


def _inspect(
    path: Path | str, filename: str | None, ecosystem: str | None, stated: Target | None
) -> tuple[InspectedArchive, Description]:
    shown = filename or path
    path = Path(path)
    try:
        before = path.stat()
        if stated:
            found = _sound((kind := ECOSYSTEMS[stated.ecosystem]).describe_upload(path, stated))
        else:
            kind, found = _describe(path, filename or path.name, ecosystem)
        kind.check_version(found.version)
        kind.check_filename(found.filename)
        blob, chunks = hash_file(path)
        after = path.stat()
        if (before.st_size, before.st_mtime_ns) != (after.st_size, after.st_mtime_ns):
            raise KeelError("it changed while it was being read")
        manifest = encode_manifest(replace(found.manifest, chunks=chunks))
        if len(manifest) > MAX_MANIFEST:
            raise KeelError(f"its manifest is over the limit of {MAX_MANIFEST >> 20} MiB")
    except (KeelError, OSError) as error:
        cause = error.strerror if isinstance(error, OSError) else error
        raise Rejected(f"cannot publish {shown}: {cause}") from None
    entry = Entry(
        kind.name,
        found.project,
        found.version,
        found.filename,
        blob.digest,
        blob.size,
        manifest=Blob.of(manifest),
        metadata=Blob.of(found.metadata) if found.metadata else None,
        bundles=bool(found.manifest.bundled or found.manifest.carried),
        role=found.manifest.role,
    )
    attachments = [manifest, found.metadata] if found.metadata else [manifest]
    return InspectedArchive(entry, attachments), found


def find_archives(paths: Iterable[Path | str]) -> list[Path]:
    """The named files, and the archives at any depth of the named folders, each once and with
    its companions.
    """
    found: list[Path] = []
    for path in map(Path, paths):
        if path.is_dir():
            if not (inside := sorted(filter(_is_archive, walk(path)), key=attrgetter("parts"))):
                raise UsageError(f"{path} holds no archive ({', '.join(SUFFIXES)})")
            found += inside
        elif path.is_file():
            found.append(path)
        else:
            raise UsageError(f"there is no file or folder {path}")
    return list(dict.fromkeys(_with_companions(found)))


def _with_companions(paths: list[Path]) -> Iterator[Path]:
    neighbours = cache(lambda folder: sorted(os.listdir(folder)))
    for path in paths:
        yield path
        name = path.name
        for kind in ECOSYSTEMS.values():
            if name.endswith(kind.suffixes) and kind.claims(path):
                yield from map(path.with_name, kind.companions(path, neighbours(path.parent)))


def walk(folder: Path) -> Iterator[Path]:
    """Its files at any depth, and its links to folders, which are not followed."""

    def fail(error: OSError) -> None:
        raise KeelError(f"cannot read {error.filename}: {error.strerror}")

    for parent, folders, names in os.walk(folder, onerror=fail):
        # Hidden things are never meant: `.venv`, `.git`, and the `._NAME` files of macOS.
        folders[:] = [name for name in folders if name[0] != "." and name != "node_modules"]
        inside = Path(parent).joinpath
        yield from filter(Path.is_symlink, map(inside, folders))
        yield from (inside(name) for name in names if name[0] != ".")


def _is_archive(path: Path) -> bool:
    claims = (kind.claims(path) for kind in ECOSYSTEMS.values())
    return (path.name.lower().endswith(SUFFIXES) or any(claims)) and not path.is_dir()


def _describe(path: Path, filename: str, only: str | None) -> tuple[Ecosystem, Description]:
    for kind in () if only else ECOSYSTEMS.values():
        if kind.claims(path):
            return kind, _sound(kind.describe(path, filename))
    candidates = [
        (rank, name)
        for name, kind in ECOSYSTEMS.items()
        for rank, suffix in enumerate(kind.suffixes)
        if filename.lower().endswith(suffix) and only in (None, name)
    ]
    # Where ecosystems share a suffix, the one in which it is more usual goes first. PyPI wins
    # the tie for .tar.gz, as it must: many sdists hold a package.json.
    candidates.sort(key=lambda candidate: candidate[0])
    if not candidates:
        suffixes = ECOSYSTEMS[only].suffixes if only else SUFFIXES
        raise KeelError(f"its name does not end in one of {', '.join(suffixes)}")
    missing = []
    for _, name in candidates:
        try:
            return ECOSYSTEMS[name], _sound(ECOSYSTEMS[name].describe(path, filename))
        except NoMetadata as error:
            missing.append(str(error))
    raise KeelError(", and ".join(missing))


def _sound(found: Description) -> Description:
    if found.flaw:
        raise found.flaw
    return found


def hash_file(path: Path) -> tuple[Blob, tuple[bytes, ...]]:
    """A file's name as a blob, and a manifest's `chunks`."""
    whole, size, chunks = sha256(), 0, []
    with path.open("rb") as file:
        while chunk := file.read(CHUNK):
            whole.update(chunk)
            size += len(chunk)
            chunks.append(sha256(chunk).digest())
    return Blob(whole.digest(), size), tuple(chunks) if size > CHUNK else ()
