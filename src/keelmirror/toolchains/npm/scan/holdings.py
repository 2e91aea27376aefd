"""What an install takes of npm's packages from a lockfile, node_modules or a tarball."""

import base64
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path

from keelmirror.ecosystems.manifest import Description
from keelmirror.ecosystems.npm import Npm
from keelmirror.ecosystems.npm.document import text_map
from keelmirror.ecosystems.pins import Holding, Pin, Unreadable, by_identity, digest_of
from keelmirror.ecosystems.targets import Target, packages_inside
from keelmirror.errors import KeelError
from keelmirror.toolchains.npm.scan.installed import read_node_modules
from keelmirror.toolchains.npm.scan.lockfiles import (
    Local,
    Lock,
    read_bun_lock,
    read_package_lock,
    read_pnpm_lock,
    read_yarn_lock,
)
from keelmirror.toolchains.npm.scan.specs import local_tarball
from keelmirror.toolchains.npm.scan.ways_out import way_out_of

TARBALLS = (".tgz", ".tar.gz", ".tar")
LOCKFILES: dict[str, Callable[[Path], Lock]] = {
    "npm-shrinkwrap.json": read_package_lock,
    "package-lock.json": read_package_lock,
    "pnpm-lock.yaml": read_pnpm_lock,
    "yarn.lock": read_yarn_lock,
    "bun.lock": read_bun_lock,
}


def locked(path: Path, kind: str) -> tuple[Holding, Lock]:
    """`kind` is the usual name of such a lockfile."""
    lock = LOCKFILES[kind](path)
    files = tuple(pin for each in lock.files for pin in _locked_file(path.parent, each))
    return Holding(path, lock.pins + lock.others + files, way_out_of(path, kind)), lock


def installed(folder: Path) -> Holding:
    return Holding(folder, read_node_modules(folder), f"delete {folder}, and install again")


def tarball(path: Path) -> Holding:
    """A local file: its bytes, the release that it claims to be, and what it bundles."""
    found = described(path)
    inside = packages_inside("npm", found.manifest)
    release = Target("npm", found.project, found.version or None) if found.project else None
    pins = (
        Pin(release, (digest_of(path),), local=True),
        *(Pin(None, (each.digest,)) if each.digest else Pin(each) for each in inside),
    )
    return Holding(path, pins, f"use another file than {path}")


def local_files(paths: Sequence[Path], locks: Iterable[tuple[Holding, Lock]] = ()) -> list[Holding]:
    """These tarballs, the local ones that they need, and what lockfiles say that they were."""
    found, named, queue = [], set(), list(paths)
    for path in queue:
        if (real := path.resolve()) not in named and path.is_file():
            found.append(tarball(path))
            queue += _needed(path)
        named.add(real)
    for holding, lock in locks:
        folder = holding.path.parent
        for each in lock.files:
            if (folder / each.folder / each.path).resolve() in named:
                found.append(holding._replace(pins=_locked_file(folder, each)))
    return found


def _needed(path: Path) -> list[Path]:
    document = described(path).manifest.document
    kinds = ("dependencies", "optionalDependencies", "peerDependencies")
    specs = (spec for kind in kinds for spec in text_map(document.get(kind)).values())
    return [path.parent / it for spec in specs if "\0" not in spec and (it := local_tarball(spec))]


@by_identity
def described(path: Path) -> Description:
    try:
        return Npm().describe(path, path.name)
    except KeelError as error:
        raise Unreadable(f"{path} for what it bundles", str(error)) from None


def _locked_file(folder: Path, local: Local) -> tuple[Pin, ...]:
    path = folder / local.folder / local.path
    found = described(path) if path.is_file() else None
    pins = tarball(path).pins if path.is_file() else ()
    if found:
        integrity, shasum = found.manifest.integrity, found.manifest.shasum
        sha512 = base64.b64decode(integrity.partition("-")[2]).hex()
        if any(each.startswith(local.checksum) for each in (integrity, sha512, shasum)):
            return pins
    # The file is gone or has changed, and an installer may still have the locked bytes cached.
    return (*pins, Pin(local.release)) if local.release else pins
