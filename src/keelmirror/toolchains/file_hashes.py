"""The hash of each file in an archive or a folder, in the form that a wheel's RECORD has."""

import base64
import csv
import hashlib
import os
import stat
import zipfile
from functools import partial
from typing import IO, NamedTuple

from keelmirror.ecosystems.manifest import CHUNK, MAX_METADATA
from keelmirror.ecosystems.npm.tarball import ScanLimits, open_tarball
from keelmirror.ecosystems.pins import READ_ERRORS
from keelmirror.ecosystems.pypi.filenames import release_of
from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.npm.scan.installed import stated_release
from keelmirror.toolchains.pypi.scan import holdings
from keelmirror.toolchains.scan.installed_files import encoded_hash

ERRORS = (*READ_ERRORS, zipfile.BadZipFile, csv.Error)


class Contents(NamedTuple):
    """Of an archive."""

    files: dict[str, str]  # each path with its hash, as a wheel's RECORD has them
    names: tuple[str, ...] = ()  # its own hashes, as installers note them


def of_wheel(file: IO[bytes], *, as_recorded: bool = False) -> tuple[Target | None, Contents]:
    """`as_recorded` reads only its end, and believes its RECORD, which is sometimes wrong."""
    with zipfile.ZipFile(file) as wheel:
        tops = (it.partition("/") for it in wheel.namelist())
        info = next((it for it, _, name in tops if name == "RECORD" and ".dist-info" in it), "")
        if as_recorded:
            with wheel.open(f"{info}/RECORD") as record:
                rows = csv.reader(record.read(MAX_METADATA).decode().splitlines())
            files = {it[0]: it[1] for it in rows if it[1:]}
        else:
            files = zip_hashes(wheel)
    named = holdings.INSTALLED.fullmatch(info)
    return release_of(named["name"], named["version"]) if named else None, Contents(files)


def of_tarball(file: IO[bytes]) -> tuple[Target | None, Contents]:
    names, files, release = [], {}, None
    for kind in ("sha512", "sha1"):
        file.seek(0)
        digest = hashlib.file_digest(file, kind).digest()  # type: ignore[call-overload]
        names += [base64.b64encode(digest).decode(), digest.hex()]
    limits = ScanLimits(file.seek(0, os.SEEK_END))
    file.seek(0)
    with open_tarball(iter(partial(file.read, CHUNK), b""), limits) as tarball:
        for name, members in tarball.files.items():
            for member in (it for it in members if it.regular):
                hasher = hashlib.sha256()
                for chunk in tarball.chunks(member):
                    hasher.update(chunk)
                files[name] = encoded_hash(hasher.digest())
                if name == "package.json":
                    release = stated_release(tarball.read(member, name))
    return release, Contents(files, tuple(names))


def zip_hashes(archive: zipfile.ZipFile) -> dict[str, str]:
    found = {}
    for member in (it for it in archive.infolist() if not it.is_dir()):
        if stat.S_ISLNK(member.external_attr >> 16) and member.filename.startswith("node_modules"):
            continue
        with archive.open(member) as file:
            found[member.filename] = hash_of(file)
    return found


def files_in(top: str) -> dict[str, str]:
    found = {}
    for folder, _, names in os.walk(top):
        for path in filter(os.path.isfile, (f"{folder}/{it}" for it in names)):
            with open(path, "rb", buffering=0) as file:
                found[path[len(top) + 1 :]] = hash_of(file)
    return found


def hash_of(file: IO[bytes]) -> str:
    hasher = hashlib.sha256()
    while chunk := file.read(1 << 16):
        hasher.update(chunk)
    return encoded_hash(hasher.digest())
