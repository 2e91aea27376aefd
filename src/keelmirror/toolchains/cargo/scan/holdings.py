"""Which crates lie in lockfiles, vendored folders, archives and Cargo's home."""

import json
import re
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from keelmirror.ecosystems.cargo.manifests import MANIFEST, package_of
from keelmirror.ecosystems.cargo.names import release_named, release_of
from keelmirror.ecosystems.documents import parse_toml, sides
from keelmirror.ecosystems.pins import (
    Holding,
    Pin,
    by_identity,
    digest_of,
    file_reader,
    read_bytes,
)
from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.scan.finder import ArchiveReader

T = TypeVar("T")

LOCKFILE = "Cargo.lock"
VENDORED = ".cargo-checksum.json"  # marks a crate in a vendored folder
UNPACKED = ".cargo-ok"  # and one in the cache. Cargo writes it last
_REGISTRIES = ("registry+", "sparse+")
_SHA256 = re.compile(r"[0-9a-fA-F]{64}")


def _digests(checksum: object) -> tuple[bytes, ...]:
    return (bytes.fromhex(str(checksum)),) if _SHA256.fullmatch(str(checksum)) else ()


def _parse_lockfile(text: str) -> tuple[Pin, ...]:
    pins = dict[Pin, None]()
    for lock in map(parse_toml, sides(text)):
        if lock and {"package", "version", "root"}.isdisjoint(lock):
            raise ValueError("it is not Cargo's lockfile")
        for it in lock.get("package", ()):
            if (source := it.get("source", "")).startswith(_REGISTRIES):
                # The first format has the checksums apart.
                key = f"checksum {it['name']} {it['version']} ({source})"
                digests = _digests(it.get("checksum") or lock.get("metadata", {}).get(key))
                if not ((release := release_of(it["name"], it["version"])) or digests):
                    raise ValueError(f"{it['name'][:100]!r} has no valid name and version")
                pins[Pin(release, digests)] = None
    return tuple(pins)


_locked_in = file_reader(_parse_lockfile)


def lockfile(path: Path) -> Holding:
    way_out = "run `cargo update -p {name}`, or `cargo update` if there are several"
    return Holding(path, _locked_in(path), way_out)


def _stated(manifest: bytes) -> Target | None:
    package = package_of(parse_toml(manifest.decode("utf-8-sig")))
    return release_of(package.get("name"), package.get("version", "0.0.0"))


_stated_in = by_identity(lambda path: _stated(read_bytes(path)))
_checksum_in = by_identity(lambda path: str(json.loads(read_bytes(path)).get("package") or ""))


def vendored(folder: Path) -> Holding:
    """One that came from git has no checksum, and is not judged."""
    checksum = _checksum_in(folder / VENDORED)
    pin = Pin(_stated_in(folder / MANIFEST), _digests(checksum), installed=True)
    way_out = "use another version of {name}, and vendor again without this source replacement"
    return Holding(folder, (pin,) if checksum and (pin.release or pin.digests) else (), way_out)


def unpacked(folder: Path) -> Holding:
    """A checkout from git has the same mark, and a commit for its name."""
    release = release_named(folder.absolute().name)
    return Holding(folder, (Pin(release, installed=True),) if release else (), f"remove {folder}")


def crate_file(path: Path) -> Holding:
    """In a local registry, where Cargo finds it by its name."""
    pin = Pin(release_named(path.stem), (digest_of(path),), local=True)
    return Holding(path, (pin,), f"remove {path.name}, and use another version")


def installed_programs(path: Path) -> Holding:
    """From the record that `cargo install` keeps, whose keys are `NAME VERSION (SOURCE)`."""
    keys = (
        it.split(" ", 2) for it in parse_toml(read_bytes(path).decode("utf-8-sig")).get("v1", ())
    )
    releases = (release_of(*it[:2]) for it in keys if it[2][1:].startswith(_REGISTRIES))
    pins = tuple(Pin(it, installed=True) for it in releases if it)
    return Holding(path, pins, "run `cargo uninstall {name}`")


class CrateReader(ArchiveReader):
    """Besides a crate, it finds those that another archive has vendored."""

    def __init__(self, path: Path) -> None:
        super().__init__(path)
        self.is_package = path.name.lower().endswith(".crate")
        self._manifests: dict[str, Target | None] = {}
        self._checksums: dict[str, object] = {}

    def add(self, name: str, read: Callable[[], bytes]) -> None:
        folder, _, last = name.rpartition("/")
        if last == VENDORED:
            self._checksums[folder] = _lenient(lambda: json.loads(read()).get("package"))
        elif last == MANIFEST:
            self._manifests[folder] = _lenient(lambda: _stated(read()))

    def finish(self, damaged: bool) -> bool:
        for folder, release in self._manifests.items():
            if release and (checksum := self._checksums.get(folder)):
                self.inside.append(Pin(release, _digests(checksum), installed=True))
            elif release and release == release_named(folder):
                self.own.append(Pin(release))
        return False


def _lenient(read: Callable[[], T]) -> T | None:
    """Archives of all kinds hold templates and test data under these names."""
    with suppress(ValueError, TypeError, AttributeError):
        return read()
    return None
