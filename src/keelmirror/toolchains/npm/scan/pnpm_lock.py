"""Parsing pnpm-lock.yaml, from its version 5 on."""

import re
from typing import NamedTuple

from keelmirror.ecosystems import semver
from keelmirror.ecosystems.documents import Table, yaml_documents
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError

_NAME = r"(?:@[^/@]++/)?[^/@]++"
NAME_AT = re.compile(rf"/?({_NAME})@(.*)")
_KEY_5 = re.compile(rf"[^@/]*+/({_NAME})/(\d[^_/]*+)(?:_.*)?")
_PROTOCOL = re.compile(rf"/?{_NAME}@([\w.-]++):")
JSON_FORMAT = 13  # from which a package is one entry, with no snapshots apart
NEEDS = ("dependencies", "devDependencies", "optionalDependencies")


class PnpmPackage(NamedTuple):
    name: str
    version: str
    resolution: Table  # `integrity` and `tarball`, or a `type` such as git or directory
    fields: Table  # the whole entry: os, cpu, libc, hasBin, peerDependencies and so on


class PnpmLock(NamedTuple):
    version: float
    importers: dict[str, Table]  # what each of the project's folders needs
    packages: dict[str, PnpmPackage]  # by key, such as a@1.0.0
    # What each package needs, under its key with its peers. Before version 9, the entries again.
    snapshots: dict[str, Table]
    document: Table  # for its settings, overrides, catalogs and patches
    faults: list[str]  # why entries are missing from `packages`


def parse_pnpm_lock(text: str) -> list[PnpmLock]:
    """The last is the project's. One before it locks pnpm itself and its plug-ins."""
    return list(map(_lock, yaml_documents(text)))


def release_in(key: str) -> Target | None:
    named = NAME_AT.fullmatch(key)
    version = named and semver.clean(named[2])
    return Target("npm", named[1], version) if named and version else None


def protocol_of(key: str) -> str:
    """Such as `file`, `crate` or the name of a registry. Empty for the usual registry."""
    return named[1] if (named := _PROTOCOL.match(key)) else ""


def _resolution(key: str, fields: object, version: float) -> object:
    """As format 9 has it."""
    if not isinstance(fields, dict):
        return None
    if version < JSON_FORMAT or not isinstance(stated := fields.get("resolution", {}), dict):
        return fields.get("resolution")
    kinds = {"file": "directory", "workspace": "directory", "crate": "crate"}
    if not stated and (kind := kinds.get(protocol_of(key))):
        stated = {"type": kind}
    return stated | {it: fields[it] for it in ("integrity", "revision") if it in fields} or None


def _lock(document: Table) -> PnpmLock:
    if "lockfileVersion" not in document:
        raise KeelError("it has no lockfileVersion")
    version = float(str(document["lockfileVersion"]).partition("-")[0])
    entries = document.get("packages") or {}
    importers = document.get("projects" if version >= JSON_FORMAT else "importers")
    importers = importers or {".": {it: document.get(it) for it in NEEDS}}
    snapshots = document.get("snapshots") or {} if version >= 9 else entries
    lock = PnpmLock(version, importers, {}, snapshots, document, [])
    for key, fields in entries.items():
        if not isinstance(resolution := _resolution(key, fields, version), dict):
            lock.faults.append(f"the entry {str(key)[:200]!r} has no resolution")
            continue
        name = release = ""
        if named := _KEY_5.fullmatch(key) or NAME_AT.fullmatch(key):
            # Peers follow in brackets, and the name of a registry may come first.
            name, release = named[1], named[2].partition("(")[0].rpartition(":")[2]
        if "tarball" in resolution or not named:
            name, release = str(fields.get("name", name)), str(fields.get("version", release))
        lock.packages[key] = PnpmPackage(name, release, resolution, fields)
    return lock
