"""Parsing package-lock.json and npm-shrinkwrap.json."""

from typing import Any, NamedTuple

import msgspec

from keelmirror.errors import KeelError

NEWEST = 4


class PlacedPackage(msgspec.Struct, rename="camel", gc=False):
    """Fields that npm copies from a package.json may have any shape."""

    name: str = ""  # only where its place does not give it
    version: str = ""
    resolved: str | bool | None = None
    integrity: str | None = None  # one or more hashes, with spaces between
    link: bool = False  # to the place in `resolved`
    in_bundle: bool = False
    dev: bool = False
    optional: bool = False
    dev_optional: bool = False
    peer: bool = False
    extraneous: bool = False
    has_install_script: bool = False
    has_shrinkwrap: bool = False
    dependencies: Any = None
    dev_dependencies: Any = None
    optional_dependencies: Any = None
    peer_dependencies: Any = None
    peer_dependencies_meta: Any = None
    bundle_dependencies: Any = None
    bundled_dependencies: Any = None
    workspaces: Any = None
    bin: Any = None
    engines: Any = None
    os: Any = None
    cpu: Any = None
    libc: Any = None


class NestedPackage(msgspec.Struct, gc=False):
    version: str = ""  # or an alias, an address or a path
    resolved: str | bool | None = None
    integrity: str | None = None
    bundled: bool = False
    dev: bool = False
    optional: bool = False
    requires: Any = None
    dependencies: "dict[str, NestedPackage]" = {}


class PackageLock(NamedTuple):
    version: int  # 0 if it states none
    packages: dict[str, PlacedPackage]  # by place, such as node_modules/a. The project's is ""
    dependencies: dict[str, NestedPackage]  # the tree of versions 1 and 2, which npm 6 installs
    faults: list[str]  # why entries are missing from these
    entries: dict[str, msgspec.Raw]  # `packages`, as the file has them


def carried_places(packages: dict[str, PlacedPackage]) -> set[str]:
    """Those that come in another package's tarball. npm downloads any other, even if `inBundle`."""
    carried, children = set[str](), dict[str, list[str]]()
    for place in (key for key, it in packages.items() if it.in_bundle):
        folder, _, name = place.rpartition("/node_modules/")
        children.setdefault(folder, []).append(name)
    for carrier, package in packages.items():
        names = package.bundle_dependencies or package.bundled_dependencies
        if not names or "/node_modules/" not in f"/{carrier}":
            continue
        pending = [(carrier, it) for it in _names(package.dependencies if names is True else names)]
        for folder, name in pending:
            while (place := f"{folder}/node_modules/{name}") not in packages and folder != carrier:
                folder = folder.rpartition("/node_modules/")[0] or carrier
            if (found := packages.get(place)) and found.in_bundle and place not in carried:
                carried.add(place)
                tables = found.dependencies, found.optional_dependencies, found.peer_dependencies
                pending += (
                    (place, it) for table in (*tables, children.get(place)) for it in _names(table)
                )
    return carried


def _names(table: object) -> list[str]:
    return [it for it in table if isinstance(it, str)] if isinstance(table, list | dict) else []


def sections_of(text: str) -> list[str]:
    return list(msgspec.json.decode(text, type=dict[str, msgspec.Raw]))


class _Document(msgspec.Struct, rename="camel"):
    lockfile_version: int = 0
    packages: dict[str, msgspec.Raw] = {}
    dependencies: dict[str, msgspec.Raw] = {}


def parse_package_lock(text: str) -> PackageLock:
    try:
        document = msgspec.json.decode(text, type=_Document)
    except msgspec.DecodeError as error:
        raise KeelError(str(error)) from None
    lock = PackageLock(document.lockfile_version, {}, {}, [], document.packages)
    tables: list[tuple[dict[str, msgspec.Raw], type, dict[str, Any]]] = [
        (document.packages, PlacedPackage, lock.packages),
        (document.dependencies, NestedPackage, lock.dependencies),
    ]
    for entries, shape, table in tables:
        decoder: msgspec.json.Decoder[Any] = msgspec.json.Decoder(shape)
        for key, entry in entries.items():
            try:
                table[key] = decoder.decode(entry)
            except msgspec.DecodeError as error:
                lock.faults.append(f"the entry {key[:200]!r} cannot be read: {error}")
    return lock
