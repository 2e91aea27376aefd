"""Reading what a wheel or an sdist says of itself."""

import re
import shutil
import zipfile
from contextlib import suppress
from email.parser import HeaderParser
from pathlib import Path
from tempfile import NamedTemporaryFile
from typing import IO

from keelmirror.ecosystems.base import Ecosystem
from keelmirror.ecosystems.manifest import Description, Manifest
from keelmirror.ecosystems.unpack import NoMetadata, tar_members, zip_members
from keelmirror.errors import KeelError

_WHEEL = re.compile(r"(?P<name>[^-]+)-(?P<version>[^-]+)(-\d[^-]*)?(-[^-]+){3}\.whl")
_SDIST = re.compile(r"(?P<stem>.+)\.(tar\.gz|tgz|zip)")
_WHEEL_METADATA = re.compile(r"([^/]+)\.dist-info/METADATA")
_SDIST_METADATA = re.compile(r"[^/]+/PKG-INFO")


def describe(pypi: Ecosystem, path: Path, filename: str) -> Description:
    if wheel := _WHEEL.fullmatch(filename):
        stem = f"{wheel['name']}-{wheel['version']}"
        metadata = _wheel_metadata(path, pypi.normalize(wheel["name"]))
    elif sdist := _SDIST.fullmatch(filename):
        stem = sdist["stem"]
        metadata = _sdist_metadata(path, filename)
    else:
        raise KeelError("its name is neither NAME-VERSION-PYTHON-ABI-PLATFORM.whl nor an sdist's")
    name, version, requires_python = _fields(metadata, "Name", "Version", "Requires-Python")
    if not name or not version:
        raise KeelError("its metadata lacks a Name or a Version")
    project = pypi.normalize(name)
    pypi.check_version(version)
    # Builds for one kind of GPU often have their label in the file name alone.
    public, _, label = wheel["version"].partition("+") if wheel else ("", "", "")
    if label and pypi.release_id(public) == pypi.release_id(version):
        version = f"{public}+{label}"
    if not _stem_agrees(pypi, stem, project, version):
        raise KeelError(f"its file name disagrees with its metadata, which says {name} {version}")
    manifest = Manifest(requires_python=requires_python or None)
    # An sdist's metadata may change when it is built, so installers are not offered it.
    return Description(project, version, filename, manifest, metadata if wheel else None)


def _fields(metadata: bytes, *keys: str) -> list[str]:
    headers = HeaderParser().parsestr(metadata.decode("utf-8-sig", "replace"))
    return [" ".join(headers.get(key, "").split()) for key in keys]


def stated_releases(pypi: Ecosystem, path: Path) -> set[tuple[str, str]]:
    """The names and versions in an archive's top-level metadata, as far as it can be read."""
    found = set()
    with suppress(KeelError):
        for member, read in (zip_members if zipfile.is_zipfile(path) else tar_members)(path):
            if _WHEEL_METADATA.fullmatch(member) or _SDIST_METADATA.fullmatch(member):
                with suppress(KeelError):
                    name, version = _fields(read(), "Name", "Version")
                    pypi.check_version(version)
                    found.add((pypi.normalize(name), version))
    return found


def read_bundles(pypi: Ecosystem, file: IO[bytes]) -> Manifest:
    with NamedTemporaryFile(prefix="keel-") as copy:
        shutil.copyfileobj(file, copy)
        copy.flush()
        return Manifest(bundled=tuple(sorted(stated_releases(pypi, Path(copy.name)))))


def _wheel_metadata(path: Path, project: str) -> bytes:
    """The wheel's own METADATA, and never that of a package that it vendors."""
    own = other = None
    for name, read in zip_members(path):
        if folder := _WHEEL_METADATA.fullmatch(name):
            if _loosely(folder[1].rpartition("-")[0] or folder[1]) != project:
                other = name
            elif own is None:
                own = read()
            else:
                raise KeelError("it has more than one METADATA of its own")
    if own is not None:
        return own
    if other:
        raise KeelError(f"its file name disagrees with its metadata, which is {other!r}")
    raise NoMetadata("it has no top-level .dist-info/METADATA")


def _sdist_metadata(path: Path, filename: str) -> bytes:
    metadata = None
    for name, read in (zip_members if filename.endswith(".zip") else tar_members)(path):
        if _SDIST_METADATA.fullmatch(name):
            metadata = read()
    if metadata is None:
        raise NoMetadata("it has no PKG-INFO in its top folder")
    return metadata


def _stem_agrees(pypi: Ecosystem, stem: str, project: str, version: str) -> bool:
    # Old sdists have dashes in the name and the version alike, so each dash may be the divide.
    for dash in re.finditer("-", stem):
        stated = stem[dash.end() :]
        if _loosely(stem[: dash.start()]) == project and (
            pypi.release_id(stated) == pypi.release_id(version)
            or stated == re.sub(r"[^\w.]+", "_", version)  # as old wheel builders escaped it
        ):
            return True
    return False


def _loosely(name: str) -> str:
    return re.sub(r"[-_. ]+", "-", name).lower()
