"""Which releases the lockfiles of npm, pnpm, Yarn and Bun pin, and whether they are whole.

Installers accept many files that are empty or cut short, and resolve anew. So that is no error.
"""

import re
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple
from urllib.parse import unquote

from keelmirror.ecosystems import semver
from keelmirror.ecosystems.cargo.names import release_of as crate_release
from keelmirror.ecosystems.documents import Table, plain_json, sides
from keelmirror.ecosystems.npm.document import parse_json
from keelmirror.ecosystems.pins import Pin, as_node_decodes, file_reader
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError
from keelmirror.toolchains.npm.scan.package_lock import (
    NEWEST,
    NestedPackage,
    carried_places,
    parse_package_lock,
    sections_of,
)
from keelmirror.toolchains.npm.scan.pnpm_lock import (
    JSON_FORMAT,
    NAME_AT,
    NEEDS,
    PnpmLock,
    PnpmPackage,
    parse_pnpm_lock,
    protocol_of,
)
from keelmirror.toolchains.npm.scan.specs import (
    GIT,
    SOURCE_TREE,
    aliased,
    local_tarball,
    release_in_url,
    sha256_in,
    suits_this_machine,
)
from keelmirror.toolchains.npm.scan.yarn_lock import parse_yarn_lock
from keelmirror.toolchains.scan.known import unknown, unknown_keys

_OPEN_END = re.compile(r"(:\s*|\n\s*integrity:? +\S*[^=\s\"'])\Z")
_PROTOCOL = re.compile(r"(?!npm:)[a-zA-Z][\w+.-]++:")
# The formats and the sections that are known.
_NPM = {"name", "version", "lockfileVersion", "requires", "packages", "dependencies"}
_NPM |= {"packageIntegrity", "preserveSymlinks", "npm-shrinkwrap-version", "node-version"}
_PNPM_FORMATS = {5, 5.1, 5.2, 5.3, 5.4, 6, 6.1, 7, 9, 12, JSON_FORMAT}
_PNPM_RULES = {"catalogs", "overrides", "patchedDependencies", "ignoredOptionalDependencies"}
_PNPM_RULES |= {"packageExtensionsChecksum", "pnpmfileChecksum", "untrackedPnpmfileReadPackageHook"}
_PNPM = {"lockfileVersion", "settings", "importers", "projects", "packages", "snapshots", "time"}
_PNPM |= {"specifiers", "dependenciesMeta", "neverBuiltDependencies", "onlyBuiltDependencies"}
_PNPM |= {"publishDirectory", *NEEDS, *_PNPM_RULES}
_PNPM_SETTINGS = {"autoInstallPeers", "excludeLinksFromLockfile", "dedupePeers", "autoDedupe"}
_PNPM_SETTINGS |= {"addMissingPeerTypes", "projectScopedOptionalPeers", "injectWorkspacePackages"}
_PNPM_SETTINGS |= {"peersSuffixMaxLength", "integrityTarget", "ghReleaseTools", *_PNPM_RULES}
_PNPM_SETTINGS |= {"dedupeInjectedDeps", "dedupePeerDependents", "linkWorkspacePackages"}
TOOLS = ("runtime", "tool", "aqua", "gh-release")  # pnpm's protocols for what no registry has
_NEWEST_YARN, _NEWEST_BUN = 10, 2
_BUN = {"lockfileVersion", "configVersion", "workspaces", "packages", "catalog", "catalogs"}
_BUN |= {"overrides", "patchedDependencies", "trustedDependencies"}


class Local(NamedTuple):
    """A tarball that a lockfile names by its path."""

    path: str
    folder: str  # what the path is relative to, within the lockfile's folder
    checksum: str  # SRI, or the start of a SHA-512 or SHA-1 in hex
    release: Target | None


class Lock(NamedTuple):
    pins: tuple[Pin, ...]
    files: tuple[Local, ...]
    downloads: tuple[Target, ...]  # the releases that an install may ask a registry for
    unresolved: tuple[Target, ...]  # those among them for which it must ask for a listing first
    unknown: tuple[str, ...]  # why it may hold more than its pins say, which only a check minds
    names: tuple[str, ...]  # that its entries are asked for by, in order; only Yarn's and pnpm's
    needs: frozenset[str]  # the names that Yarn's entries ask for
    others: tuple[Pin, ...]  # pnpm's tools that are no npm packages
    prefixes: dict[Target, str]  # pnpm's names for the registries of some releases
    unsure: frozenset[str]  # those of them that may as well be protocols
    skipped: tuple[str, ...]  # what it installs that no registry has
    bundled: frozenset[Target]  # the releases that come only inside other packages
    checksummed: frozenset[Target]  # those with an address, whose contents a newer Yarn checks


class PinCollector:
    def __init__(self) -> None:
        self._pins: dict[Target, dict[str, None]] = {}  # each with its addresses
        self._integrity: dict[Target, dict[str, None]] = {}  # entries of one release may differ
        self._downloads: dict[Target, None] = {}
        self._unresolved: dict[Target, None] = {}
        self._bundled: set[Target] = set()
        self._files: list[Local] = []
        self.unknown: list[str] = []
        self.names: list[str] = []
        self.needs: set[str] = set()
        self.others: list[Pin] = []
        self.prefixes: dict[Target, str] = {}
        self.unsure: set[str] = set()
        self.skipped: list[str] = []
        self.checksummed: set[Target] = set()

    def add(
        self,
        name: str,
        version: str,
        source: str = "",
        *,
        checksum: str = "",
        folder: str = "",
        download: bool = True,
        unresolved: bool = False,
        bundled: bool = False,
    ) -> None:
        """`source` is a URL or a path, or empty for whichever registry is configured."""
        cleaned = semver.clean(version)
        release = Target("npm", name, cleaned) if name and cleaned else None
        url = source if source[:8].lower().startswith(("https://", "http://")) else ""
        if url:
            # Installers fetch the URL, whatever the entry is called.
            if not (named := release_in_url(source)) and GIT.match(source):
                return
            release = named or release
        elif source and (path := local_tarball(source)):
            self._files.append(Local(path, folder, checksum, release))
            return
        elif source and SOURCE_TREE.match(source):
            return
        elif protocol := _PROTOCOL.match(source):
            self.unknown.append(unknown("the protocol", protocol[0]))
        if not release:
            self.unknown.append(f"the entry {name[:200]!r} does not say which version it is")
            return
        self._pins.setdefault(release, {})[url] = None
        self._integrity.setdefault(release, {})[checksum] = None
        if bundled:
            self._bundled.add(release)
        elif download:
            self._downloads[release] = None
            if unresolved:
                self._unresolved[release] = None

    def lock(self) -> Lock:
        return Lock(
            tuple(
                Pin(it, urls=tuple(filter(None, urls)), integrity=integrity)
                for it, urls in self._pins.items()
                for integrity in list(filter(None, self._integrity[it])) or [""]
            ),
            tuple(self._files),
            tuple(self._downloads),
            tuple(self._unresolved),
            tuple(dict.fromkeys(self.unknown)),
            tuple(self.names),
            frozenset(self.needs),
            tuple(self.others),
            self.prefixes,
            frozenset(self.unsure),
            tuple(dict.fromkeys(self.skipped)),
            frozenset(self._bundled.difference(self._downloads)),
            frozenset(self.checksummed),
        )


def _reader(collect: Callable[[PinCollector, str], None]) -> Callable[[Path], Lock]:
    def parse(text: str) -> Lock:
        found = PinCollector()
        if not text.strip():
            found.unknown.append("it is empty")
        for side in filter(str.strip, sides(text)):
            collect(found, side)
        return found.lock()

    return file_reader(parse, as_node_decodes)


@_reader
def read_package_lock(found: PinCollector, text: str) -> None:
    lock = parse_package_lock(text)
    found.unknown += lock.faults
    found.unknown += (unknown("its section", it) for it in sections_of(text) if it not in _NPM)
    if lock.version > NEWEST:
        found.unknown.append(f"its format, {lock.version}, is newer than this keel reads")
    elif not (lock.version or lock.packages or lock.dependencies):
        found.unknown.append("it has no lockfileVersion")
    _add_nested(found, lock.dependencies, used=not lock.packages)
    carried = carried_places(lock.packages)
    for path, package in lock.packages.items():
        _, installed, name = f"/{path}".rpartition("/node_modules/")
        if installed and not package.link:
            source = package.resolved if isinstance(package.resolved, str) else ""
            elsewhere = package.optional and not suits_this_machine(package.os, package.cpu)
            found.add(
                package.name or name,
                package.version,
                source,
                checksum=package.integrity or "",
                download=not elsewhere,
                bundled=path in carried,
                unresolved=not source,
            )


def _add_nested(
    found: PinCollector, dependencies: dict[str, NestedPackage], used: bool, is_inside: bool = False
) -> None:
    for key, each in dependencies.items():
        name, version = aliased(key, each.version)
        source = each.resolved if isinstance(each.resolved, str) else ""
        if ":" in version:
            source = version
        if used or semver.clean(version):
            found.add(
                name,
                version,
                source,
                checksum=each.integrity or "",
                download=used,
                unresolved=True,
                bundled=used and is_inside and each.bundled,
            )
        _add_nested(found, each.dependencies, used, is_inside=True)


@_reader
def read_pnpm_lock(found: PinCollector, text: str) -> None:
    if not (locks := parse_pnpm_lock(text)):
        found.unknown.append("it has no lockfileVersion")
    for lock in locks:
        stated = lock.document.get("settings") or {}
        for key, package in lock.packages.items():
            _add_pnpms(found, key, package, stated.get("integrityTarget") == "tar")
        if lock.version not in _PNPM_FORMATS:
            found.unknown.append(unknown("its format", lock.document["lockfileVersion"]))
        found.unknown += unknown_keys(lock.document, _PNPM)
        found.unknown += unknown_keys(stated, _PNPM_SETTINGS, "its setting")
        found.names += (name for name, _ in _pnpm_needs(*lock.importers.values()))
        found.unknown += [*lock.faults, *_cuts_in_pnpm_lock(lock)]


def _add_pnpms(found: PinCollector, key: str, package: PnpmPackage, hashes_tar: bool) -> None:
    name, version, resolution, fields = package
    kind, protocol = resolution.get("type"), protocol_of(key)
    if kind == "crate" and (crate := crate_release(name, version)):
        found.others.append(Pin(crate, sha256_in(str(resolution.get("integrity")))))
        found.skipped.append(f"it does not lock the crates that {name[:200]!r} is built with")
    elif protocol in TOOLS or kind == "binary":
        found.others += (Pin(None, (it,)) for it in sha256_in(str(resolution)))
        found.skipped.append(f"{key[:200]!r} is a tool from no registry")
    elif kind in (None, "variations"):
        if protocol and "tarball" not in resolution and (cleaned := semver.clean(version)):
            found.prefixes[Target("npm", name, cleaned)] = f"{protocol}:"
            found.unsure.update([] if "resolution" in fields else [f"{protocol}:"])
        variants = (it["resolution"] for it in resolution.get("variants") or ())
        for each in (resolution, *variants):
            # A hash of the uncompressed archive says nothing of a registry's file.
            checksum = "" if hashes_tar or "revision" in each else str(each.get("integrity", ""))
            suits = suits_this_machine(fields.get("os"), fields.get("cpu"))
            source = str(each.get("tarball", ""))
            found.add(name or key, version, source, checksum=checksum, download=suits)
    elif kind not in ("git", "directory"):
        found.unknown.append(unknown("the kind of resolution", kind))


def _pnpm_needs(*entries: Table | None) -> Iterator[tuple[str, str]]:
    for table in (each.get(kind) for each in entries if each for kind in NEEDS):
        for name, it in table.items() if isinstance(table, dict) else ():
            yield name, str(it.get("version", "") if isinstance(it, dict) else it)


def _cuts_in_pnpm_lock(lock: PnpmLock) -> Iterator[str]:
    if lock.version >= JSON_FORMAT:
        return  # which does not parse if it is cut
    if not all(lock.document.get(key, {}) is not None for key in ("importers", "packages")):
        yield "it is cut short: a key has no value"
    # A key is the name and the version, or the version alone for an alias or an address.
    keys = {key.removeprefix("/").partition("(")[0] for key in lock.packages}
    needs = _pnpm_needs(*lock.importers.values(), *lock.snapshots.values())
    wanted = [each for each in needs if not each[1].startswith("link:")]
    for name, reference in wanted:
        version = reference.removeprefix("/").partition("(")[0]
        if keys.isdisjoint((f"{name}@{version}", f"{name}/{version}", version)):
            yield f"it is cut short: it needs {str(name)[:200]!r} and has no entry for it"
            return
    if wanted and len(lock.snapshots) < len(lock.packages):
        yield "it is cut short: it has fewer snapshots than packages"


@_reader
def read_yarn_lock(found: PinCollector, text: str) -> None:
    entries = parse_yarn_lock(text)
    metadata, fields = entries.pop("__metadata", None), Table()
    for key, fields in entries.items():
        requests = (NAME_AT.fullmatch(each.strip()) for each in str(key).split(","))
        found.names += (each[1] for each in requests if each)
        if not isinstance(fields, dict) or "version" not in fields:
            found.unknown.append(f"the entry {str(key)[:200]!r} has no version")
            continue
        found.needs.update(map(str, fields.get("dependencies") or ()))
        named = NAME_AT.fullmatch(fields.get("resolution") or key.partition(",")[0])
        name, reference = named.groups() if named else (key, "")
        version = str(fields["version"])
        if "resolution" in fields:
            conditions = re.findall(r"\b(os|cpu)=(\w+)", str(fields.get("conditions")))
            needs = ([v for k, v in conditions if k == kind] for kind in ("os", "cpu"))
            add_locator(found, name, reference, version, suits_this_machine(*needs))
            if fields.get("checksum") and "__archiveUrl=" in reference:
                found.checksummed.add(Target("npm", name, semver.clean(version) or version))
        else:
            name, reference = aliased(name, reference)
            source, _, checksum = (fields.get("resolved") or reference).partition("#")
            if not fields.get("resolved") and not re.search(r"[:/]|^\.|\.tgz$", source):
                source = ""  # a range or a tag
            if source.startswith(("https://", "http://")):
                checksum = str(fields.get("integrity") or checksum)
            found.add(fields.get("name", name), version, source, checksum=checksum)
    if not entries and "yarn lockfile v1" not in text:
        found.unknown.append("it has neither entries nor Yarn 1's heading")
    elif metadata:
        if float(metadata.get("version", 0)) > _NEWEST_YARN:
            found.unknown.append(unknown("its format", metadata["version"]))
        if ("linkType" if "cacheKey" in metadata else "resolution") not in (fields or ()):
            found.unknown.append("it is cut short in its last entry")
    elif entries and _OPEN_END.search(text[-400:]):
        found.unknown.append("it is cut short in its last entry")


def add_locator(
    found: PinCollector, name: str, reference: str, version: str, download: bool
) -> None:
    reference, _, parameters = reference.partition("::")
    if reference.startswith("npm:"):
        archive = re.search(r"\b__archiveUrl=([^&]+)", parameters)
        found.add(name, reference[4:], unquote(archive[1]) if archive else "", download=download)
    elif reference.startswith("patch:") and (
        patched := NAME_AT.fullmatch(unquote(reference[6:].partition("#")[0]))
    ):
        add_locator(found, patched[1], patched[2], version, download)
    else:
        checksum = re.search(r"\bhash=(\w+)", parameters)
        parent = re.search(r"@workspace:([^&]*)", unquote(parameters))
        found.add(
            name,
            version,
            reference.partition("#")[0],
            checksum=checksum[1] if checksum else "",
            folder=parent[1] if parent else "",
        )


@_reader
def read_bun_lock(found: PinCollector, text: str) -> None:
    """bun.lock is JSON with trailing commas."""
    document = parse_json(plain_json(text).encode())
    if "lockfileVersion" not in document:
        raise KeelError("it has no lockfileVersion")
    found.unknown += unknown_keys(document, _BUN)
    if document["lockfileVersion"] not in range(_NEWEST_BUN + 1):
        found.unknown.append(unknown("its format", document["lockfileVersion"]))
    for key, entry in document.get("packages", {}).items():
        if not (isinstance(entry, list) and entry and (named := NAME_AT.fullmatch(str(entry[0])))):
            found.unknown.append(f"the entry {key[:200]!r} names no package")
        elif semver.clean(named[2]):
            address = next((it for it in entry[1:2] if isinstance(it, str)), "")
            integrity = next((it for it in entry[3:4] if isinstance(it, str)), "")
            fields = next((it for it in entry[2:3] if isinstance(it, dict)), {})
            suits = suits_this_machine(fields.get("os"), fields.get("cpu"))
            found.add(named[1], named[2], address, checksum=integrity, download=suits)
        elif named[2] != "root:":
            found.add(named[1], named[2], named[2])
