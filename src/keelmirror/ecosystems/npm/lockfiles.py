"""Reading the lockfiles of npm, pnpm, Yarn and Bun.

The YAML ones are split by indentation, which is many times faster than a YAML parser.
"""

import re
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import unquote

import msgspec

from keelmirror.ecosystems.npm import semver
from keelmirror.ecosystems.npm.specs import (
    GIT,
    SOURCE_TREE,
    aliased,
    local_tarball,
    release_in_url,
    suits_this_machine,
)
from keelmirror.ecosystems.pins import Pin, as_node_decodes, file_reader
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError

_MARKER = re.compile(r"\n([<|=>])\1{6}.*")
_NAME = r"(?:@[^/@]+/)?[^/@]+"
NAME_AT = re.compile(rf"/?({_NAME})@(.*)")
_PNPM_5_KEY = re.compile(rf"[^@/]*/({_NAME})/(\d[^_/]*)(?:_.*)?")
PNPM_PACKAGES = re.compile(r"^packages:.*\n((?:(?:[ #].*)?(?:\n|\Z))*+)", re.M)
_PNPM_FIELD = re.compile(r"""[{,\n]\s*(integrity|tarball|type): *["']?([^"'\n,}]*)""")
_YARN_FIELD = re.compile(r"""^ +"?(name|version|resolved|resolution)"?:? +["']?([^"'\n]*)""", re.M)
_INNER_TABLE = re.compile(r"^( +)\S+: *\n(?:\1 .*\n?| *\n)*+", re.M)
_TRAILING_COMMA = re.compile(r",(?=\s*[\]}])")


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
    unknown: tuple[str, ...]  # why an entry gave no release, though it may be a registry's


class Collector:
    def __init__(self) -> None:
        self._pins: dict[Target, None] = {}
        self._downloads: dict[Target, None] = {}
        self._unresolved: dict[Target, None] = {}
        self._files: list[Local] = []
        self._unknown: dict[str, None] = {}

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
    ) -> None:
        """`source` is a URL or a path, or empty for whichever registry is configured."""
        cleaned = semver.clean(version)
        release = Target("npm", name, cleaned) if name and cleaned else None
        if source[:8].lower().startswith(("https://", "http://")):
            # Installers fetch the URL, whatever the entry is called.
            if not (named := release_in_url(source)) and GIT.match(source):
                return
            release = named or release
        elif source and (path := local_tarball(source)):
            self._files.append(Local(path, folder, checksum, release))
            return
        elif source and SOURCE_TREE.match(source):
            return
        if not release:
            self._unknown[f"the entry {name[:200]!r} does not say which version it is"] = None
            return
        self._pins[release] = None
        if download:
            self._downloads[release] = None
            if unresolved:
                self._unresolved[release] = None

    def lock(self) -> Lock:
        return Lock(
            tuple(map(Pin, self._pins)),
            tuple(self._files),
            tuple(self._downloads),
            tuple(self._unresolved),
            tuple(self._unknown),
        )


def _reader(parse: Callable[[str], Lock]) -> Callable[[Path], Lock]:
    return file_reader(parse, as_node_decodes)


class _Package(msgspec.Struct, rename="camel", gc=False):
    name: str = ""
    version: str = ""
    resolved: str | bool | None = None
    integrity: str | None = None
    link: bool = False
    in_bundle: bool = False
    optional: bool = False
    os: list[str] | str = []
    cpu: list[str] | str = []


class _Dependency(msgspec.Struct, gc=False):
    version: str = ""
    resolved: str | bool | None = None
    integrity: str | None = None
    bundled: bool = False
    dependencies: "dict[str, _Dependency]" = {}


class _PackageLock(msgspec.Struct):
    packages: dict[str, _Package] | None = None
    dependencies: dict[str, _Dependency] = {}  # all that the first version has


@_reader
def read_package_lock(text: str) -> Lock:
    """package-lock.json and npm-shrinkwrap.json."""
    found = Collector()
    for side in filter(str.strip, sides(text)):
        try:
            document = msgspec.json.decode(side, type=_PackageLock)
        except msgspec.DecodeError as error:
            raise KeelError(str(error)) from None
        # The second version has both tables. npm 6 installs from this one, and later ones do not.
        _add_nested(found, document.dependencies, used=not document.packages)
        for path, package in (document.packages or {}).items():
            _, installed, name = f"/{path}".rpartition("/node_modules/")
            if installed and not package.link:
                source = package.resolved if isinstance(package.resolved, str) else ""
                elsewhere = package.optional and not suits_this_machine(package.os, package.cpu)
                found.add(
                    package.name or name,
                    package.version,
                    source,
                    checksum=package.integrity or "",
                    download=not (package.in_bundle or elsewhere),
                    unresolved=not source,
                )
    return found.lock()


def _add_nested(found: Collector, dependencies: dict[str, _Dependency], used: bool) -> None:
    for key, each in dependencies.items():
        name, version = aliased(key, each.version)
        source = each.resolved if isinstance(each.resolved, str) else ""
        if ":" in version:
            source = version
        if used or semver.clean(version):
            checksum, download = each.integrity or "", used and not each.bundled
            found.add(name, version, source, checksum=checksum, download=download, unresolved=True)
        _add_nested(found, each.dependencies, used)


@_reader
def read_pnpm_lock(text: str) -> Lock:
    """pnpm-lock.yaml, from its version 5 on. It may hold several documents."""
    if text.strip() and not re.search(r"^lockfileVersion:", text, re.M):
        raise KeelError("it has no lockfileVersion")
    found = Collector()
    for section in (it for side in sides(text) for it in PNPM_PACKAGES.findall(side)):
        for key, body in blocks(section):
            fields = dict(_PNPM_FIELD.findall(body))
            if fields.get("type", "").strip() in ("git", "directory", "binary", "variations"):
                continue
            name = version = ""
            if named := _PNPM_5_KEY.fullmatch(key) or NAME_AT.fullmatch(key):
                # Peers follow in brackets, and the name of a registry may come first.
                name, version = named[1], named[2].partition("(")[0].rpartition(":")[2]
            if source := fields.get("tarball", "").strip():
                stated = dict(re.findall(r"""^ +(name|version): *["']?([^"'\s]+)""", body, re.M))
                name, version = stated.get("name", name), stated.get("version", version)
            elif not named:
                raise KeelError(f"the entry {key!r} names no package")
            found.add(
                name,
                version,
                source,
                checksum=fields.get("integrity", "").strip(),
                download=suits_this_machine(_listed(body, " os: ["), _listed(body, " cpu: [")),
            )
    return found.lock()


def _listed(body: str, opening: str) -> list[str]:
    return re.findall(r"[!\w]+", body.partition(opening)[2].partition("]")[0])


@_reader
def read_yarn_lock(text: str) -> Lock:
    """yarn.lock, as Yarn 1 and later versions write it."""
    found = Collector()
    for key, body in (it for side in sides(text) for it in blocks(side)):
        if key == "__metadata":
            continue
        own = _INNER_TABLE.sub("", body)  # without its dependencies, which have any name
        fields = {name: value.strip() for name, value in reversed(_YARN_FIELD.findall(own))}
        named = NAME_AT.fullmatch(fields.get("resolution") or key.partition(",")[0].strip("\"' "))
        if "version" not in fields:
            raise KeelError(f"the entry {key[:200]!r} has no version")
        name, reference = named.groups() if named else (key, "")
        if "resolution" in fields:
            conditions = re.findall(r"\b(os|cpu)=(\w+)", body.partition(" conditions: ")[2])
            needs = ([v for k, v in conditions if k == kind] for kind in ("os", "cpu"))
            _add_locator(found, name, reference, fields["version"], suits_this_machine(*needs))
        else:
            name, reference = aliased(name, reference)
            source, _, checksum = (fields.get("resolved") or reference).partition("#")
            if not fields.get("resolved") and not re.search(r"[:/]|^\.|\.tgz$", source):
                source = ""  # a range or a tag
            found.add(fields.get("name", name), fields["version"], source, checksum=checksum)
    return found.lock()


@_reader
def read_bun_lock(text: str) -> Lock:
    """bun.lock, which is JSON with trailing commas."""
    found = Collector()
    for side in sides(text):
        try:
            document = msgspec.json.decode(_TRAILING_COMMA.sub("", side), type=dict[str, Any])
        except msgspec.DecodeError as error:
            raise KeelError(str(error)) from None
        if "lockfileVersion" not in document:
            raise KeelError("it has no lockfileVersion")
        for key, entry in document.get("packages", {}).items():
            if not (named := NAME_AT.fullmatch(entry[0])):
                raise KeelError(f"the entry {key[:200]!r} names no package")
            if named[2] != "root:":
                found.add(named[1], named[2], "" if semver.clean(named[2]) else named[2])
    return found.lock()


def _add_locator(found: Collector, name: str, reference: str, version: str, download: bool) -> None:
    reference, _, parameters = reference.partition("::")
    if reference.startswith("npm:"):
        archive = re.search(r"\b__archiveUrl=([^&]+)", parameters)
        found.add(name, reference[4:], unquote(archive[1]) if archive else "", download=download)
    elif reference.startswith("patch:") and (
        patched := NAME_AT.fullmatch(unquote(reference[6:].partition("#")[0]))
    ):
        _add_locator(found, patched[1], patched[2], version, download)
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


def sides(text: str) -> list[str]:
    """The text, or both versions of it if it has merge conflicts, which installers resolve."""
    start, *rest = _MARKER.split(f"\n{text}")
    parts = list(zip(rest[::2], rest[1::2], strict=True))
    kept = ("<>", "=>") if parts else ("",)
    return [start + "".join(part for marker, part in parts if marker in side) for side in kept]


def blocks(text: str) -> Iterator[tuple[str, str]]:
    """The keys of a mapping's outermost level, each with the lines under it."""
    if not (first := re.search(r"^( *)[^\s#]", text, re.M)):
        return
    # YAML puts a long key on a line of its own after `? `, and its value after `: `.
    parts = re.split(rf"\n{first[1]}(?:\? )?([^\s#:].*)", f"\n{text}")
    for line, body in zip(parts[1::2], parts[2::2], strict=True):
        key, _, rest = (line.rstrip() + " ").partition(": ")
        yield key.strip("\"' "), f"\n{rest}" + body.replace(f"\n{first[1]}: ", "\n  ")
