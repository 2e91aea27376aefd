"""Reading what an npm tarball says of itself, and of the packages bundled in it."""

import base64
import hashlib
import os
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import IO, Any

import msgspec

from keelmirror.ecosystems import semver
from keelmirror.ecosystems.base import Ecosystem
from keelmirror.ecosystems.manifest import CHUNK, Description, Manifest
from keelmirror.ecosystems.npm import tarball_name
from keelmirror.ecosystems.npm.bundles import Bundles, identity
from keelmirror.ecosystems.npm.document import inside, parse_json, text_map, whole_document
from keelmirror.ecosystems.npm.tarball import ScanLimits, Tarball, open_tarball
from keelmirror.ecosystems.unpack import NoMetadata
from keelmirror.errors import KeelError

_STEP = 64 << 10


def describe(npm: Ecosystem, path: Path) -> Description:
    """Takes whatever an installer would. Raises KeelError if it cannot be read to its end.

    The name or the version is "" if the tarball states none.
    """
    with path.open("rb") as file:
        integrity, shasum = _hashes(file)
        with open_tarball(*_contents(file)) as tarball:
            if not tarball.is_tar:
                raise KeelError("the archive is damaged or cut short (it has no tar header)")
            bundles, text = Bundles(tarball), _package_json(tarball)
    try:
        package = parse_json(text or b"{}")
        document = whole_document(package | _implied(package, set(tarball.files)))
    except (ValueError, RecursionError):
        package, document = {}, {}
    project, version = identity(package)
    manifest = Manifest(
        document=document,
        integrity=integrity,
        shasum=shasum,
        bundled=tuple(sorted(bundles.releases)),
        carried=tuple(sorted(bundles.digests)),
    )
    flaw = None
    try:
        _check_publishable(npm, tarball, text)
    except KeelError as error:
        flaw = error
    return Description(project, version, tarball_name(project, version), manifest, flaw=flaw)


def read_bundles(file: IO[bytes]) -> Manifest:
    """As `Ecosystem.read_bundles`. Nothing is in bytes that are no archive at all."""
    with open_tarball(*_contents(file)) as tarball:
        releases = set((bundles := Bundles(tarball)).releases)
        with suppress(ValueError, RecursionError):
            if all(own := identity(parse_json(_package_json(tarball) or b"{}"))):
                releases.add(own)
    return Manifest(bundled=tuple(sorted(releases)), carried=tuple(sorted(bundles.digests)))


def _contents(file: IO[bytes]) -> tuple[Iterator[bytes], ScanLimits]:
    budget = ScanLimits(file.seek(0, os.SEEK_END))
    file.seek(0)
    return iter(partial(file.read, _STEP), b""), budget


def _package_json(tarball: Tarball) -> bytes | None:
    members = [it for it in tarball.files.get("package.json", ()) if it.regular]
    # Of two, the later is the one left after unpacking.
    return tarball.read(members[-1], "its package.json") if members else None


def _check_publishable(npm: Ecosystem, tarball: Tarball, text: bytes | None) -> None:
    if tarball.damage:
        raise KeelError(f"the archive is damaged or cut short ({tarball.damage})")
    if text is None:
        raise NoMetadata("it has no package.json in its top folder")
    try:
        package = msgspec.json.decode(text.decode("utf-8-sig", "replace"), type=dict[str, Any])
    except (msgspec.DecodeError, RecursionError) as error:
        raise KeelError(f"its package.json cannot be read: {error}") from None
    name, version = package.get("name"), package.get("version")
    if not isinstance(name, str) or not isinstance(version, str):
        raise KeelError("its package.json lacks a name or a version")
    if len(version) > 255 or not semver.clean(version):
        raise KeelError(f"{version[:80]!r} is not a semantic version, such as 1.0.0")
    npm.normalize(name.strip())


def _implied(package: dict[str, Any], files: set[str]) -> dict[str, Any]:
    """The fields that `npm publish` works out from a package's files."""
    implied: dict[str, Any] = {"_hasShrinkwrap": "npm-shrinkwrap.json" in files}
    scripts = text_map(package.get("scripts"))
    builds_itself = scripts.get("install") or scripts.get("preinstall")
    if "binding.gyp" in files and not builds_itself and package.get("gypfile") is not False:
        implied["scripts"] = scripts | {"install": "node-gyp rebuild"}
    if not package.get("bin") and (folder := text_map(package.get("directories")).get("bin")):
        prefix = inside(folder) + "/"
        implied["bin"] = sorted(
            name for name in files if name.startswith(prefix) and "/." not in name
        )
    return implied


def _hashes(file: IO[bytes]) -> tuple[str, str]:
    sha512, sha1 = hashlib.sha512(), hashlib.sha1(usedforsecurity=False)
    while chunk := file.read(CHUNK):
        sha512.update(chunk)
        sha1.update(chunk)
    return "sha512-" + base64.b64encode(sha512.digest()).decode(), sha1.hexdigest()
