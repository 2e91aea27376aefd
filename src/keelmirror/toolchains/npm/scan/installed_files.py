"""The installed npm packages whose origin has yet to be shown, and their files."""

import os
import re
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path

from keelmirror.ecosystems.npm.document import text_map
from keelmirror.ecosystems.pins import READ_ERRORS, Holding, Pin, read_bytes
from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.npm.scan.installed import packages_below
from keelmirror.toolchains.npm.scan.project import settings
from keelmirror.toolchains.npm.scan.records import SOURCE_SLOT, InstallRecords
from keelmirror.toolchains.scan.installed_files import (
    Files,
    InstalledPackage,
    hash_at,
    hash_of_bytes,
    stamp_of,
)

_MODULES = "node_modules"
_PLACE = re.compile(r"(@[^/]+/)?[^/]+|\..*")  # of a package or in a store
_INSIDE = re.compile(r"(^|/)\.|/node_modules/")
_SCRIPTS = "preinstall", "install", "postinstall"
_NOTES = ".yarn-metadata.json", ".yarn-tarball.tgz", ".bun-tag", ".pnpm-needs-build"


def packages_in(holding: Holding) -> Iterator[InstalledPackage]:
    """Of a node_modules, those without a noted hash or from a local tarball. Or the one that it is.

    But for git commits, what another package bundles, and what the project itself patches.
    """
    pins = {it.release: it for it in holding.pins if it.release and it.release.ecosystem == "npm"}
    found: list[tuple[str, Target]] = []
    is_one = _MODULES in holding.path.parts[-3:-1] and os.path.isfile(holding.path / "package.json")
    records = InstallRecords([] if is_one else [holding.path])
    if is_one:
        # In a hidden folder or in another package, as a rule a script has made it.
        real = os.path.realpath(holding.path)
        is_made = bool(_INSIDE.search(real.partition(f"/{_MODULES}/")[2]))
        found = [(real, it) for it in [*pins][-1:] if not is_made or records.digests_of(real)]
    elif pins:
        unhashed = {release for release, it in pins.items() if it.installed and it.unhashed}
        if unhashed or records.has_local_tarballs(os.path.realpath(holding.path)):
            below = (it for it in packages_below(holding.path) if it[1] in pins)
            found = [it for it in below if it[1] in unhashed or records.digests_of(it[0])]
    for folder, release in found:
        if not (is_from_source(folder, records) or is_bundled(folder)):
            with suppress(FileNotFoundError):
                if not _is_patched(folder, release):
                    yield _package(Path(folder), Pin(release, (*records.digests_of(folder),)))


def _package(folder: Path, pin: Pin) -> InstalledPackage:
    manifest = settings(folder / "package.json")
    scripts, commands = text_map(manifest.get("scripts")), manifest.get("bin")
    may_add = any(map(scripts.get, _SCRIPTS)) or os.path.exists(folder / "binding.gyp")
    named = [commands] if isinstance(commands, str) else text_map(commands).values()
    read = partial(_files_of, folder, {*map(os.path.normpath, named)}, may_add)
    return InstalledPackage(folder, pin, read, stamp_of(folder / "package.json"), may_add)


def _files_of(top: Path, commands: set[str], is_built: bool) -> Files:
    """Installers take the CR out of a command's first line, and a script may put a binary there."""
    files = dict[str, list[str]]()
    for folder, folders, names in os.walk(top, onerror=_raise):
        folders[:] = (it for it in folders if it != _MODULES)
        for path in (Path(folder, it) for it in names if not it.startswith(_NOTES)):
            name = str(path.relative_to(top))
            if name in commands and is_built and _is_binary(path):
                continue
            files[name] = [hash_at(path)]
            if name in commands:
                files[name].append(hash_of_bytes(path.read_bytes().replace(b"\n", b"\r\n", 1)))
    return files


def _raise(error: OSError) -> None:
    raise error


def _is_binary(path: Path) -> bool:
    with path.open("rb") as file:
        return file.read(4) == b"\x7fELF"


def is_from_source(folder: str, records: InstallRecords) -> bool:
    slot = re.search(r"/\.(?:pnpm|bun)/([^/]++)/", folder)
    if records.source_of(folder) or (slot and SOURCE_SLOT.match(slot[1])):
        return True
    return records.is_from_source(folder) or records.is_buns_source(folder)


def is_bundled(folder: str) -> bool:
    """Or it is another package's test data."""
    while f"/{_MODULES}/" in (folder := folder.rpartition(f"/{_MODULES}/")[0]):
        if not _PLACE.fullmatch(folder.rpartition(f"/{_MODULES}/")[2]):
            return True
        manifest = settings(Path(folder, "package.json"))
        if manifest.get("bundleDependencies") or manifest.get("bundledDependencies"):
            return True
    return False


def _is_patched(folder: str, release: Target) -> bool:
    """By Yarn, which also has patches of its own, by pnpm or Bun, or by patch-package."""
    project, name = Path(folder.partition(f"/{_MODULES}/")[0]), release.project
    with suppress(*READ_ERRORS):
        if f'"{name}@patch:'.encode() in read_bytes(project / _MODULES / ".yarn-state.yml"):
            return True
    stem = re.escape(name).replace("/", r"(\+|__|%2F)")
    named = re.compile(rf"(.*\+\+)?{stem}([+@]{re.escape(release.version or '')}\b.*)?\.patch")
    return any(named.fullmatch(it.name) for it in project.glob("patches/*.patch"))
