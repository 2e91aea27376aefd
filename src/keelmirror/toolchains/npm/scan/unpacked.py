"""The npm release whose files lie in a folder."""

import os
import re
from collections.abc import Iterator
from contextlib import suppress
from functools import lru_cache
from hashlib import file_digest
from pathlib import Path
from urllib.parse import unquote

from keelmirror.ecosystems.npm.document import parse_json, text_map
from keelmirror.ecosystems.pins import (
    GIT_ARCHIVE,
    READ_ERRORS,
    Holding,
    Pin,
    by_identity,
    digest_of,
    file_reader,
    open_regular,
    read_bytes,
)
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError
from keelmirror.toolchains.npm.scan.installed import stated_in
from keelmirror.toolchains.npm.scan.project import settings
from keelmirror.toolchains.npm.scan.records import SOURCE_SLOT, InstallRecords
from keelmirror.toolchains.npm.scan.specs import local_tarball
from keelmirror.toolchains.scan.unpacked import Unpacked, Unreadable, Unsettled, readable, real_path

_NOTES = (
    ".package-lock.json",
    ".pnpm/lock.yaml",
    ".yarn-integrity",
    ".yarn-state.yml",
)
# pnpm and Bun name a folder of the virtual store after where its package is from.
_SLOT = re.compile(r"/node_modules/\.(?:pnpm|bun)/([^/]++)/node_modules/(@[^/]++/)?[^/]++$")
_SOURCE_SPEC = re.compile(
    r"git[+:@]|(github|gitlab|bitbucket):|file:(?!.*\.(tgz|tar))|[\w.-]+/[\w.#-]+$"
)
_IN_BUNS_CACHE = re.compile(r"/((?:@[^/@]++/)?[^/@]++)@(\d+\.\d+\.\d+)(@@[^/]*)?@@@\d+$")
_VENDORED_FOR_YARN = re.compile(
    r'^  resolution: "@?[^@"]++@file:([^#"]++)#[^"]*hash=(\w++)&locator=[^"]*workspace%3A([^"&]++)"'
    r"(?:\n  .*)*?\n  checksum: (?:\w+/)?(\w++)",
    re.M,
)
_NEEDS = ("dependencies", "devDependencies", "optionalDependencies", "overrides", "resolutions")


def unpacked_in(folder: Path, since: int, modules: Path | None = None) -> Iterator[Unpacked]:
    """By its own word, and by its installer's. A copy of a source folder or of a git commit is no
    release: a fork keeps the name and the version that it began with. `modules` is the folder that
    holds it, if the real name of that is not node_modules.
    """
    path, releases, digests = str(folder), list[Target | None](), list[bytes]()
    project, in_modules, name = path.partition("/node_modules/")
    if modules:
        project, in_modules = str(modules.parent), "/"
        name = "/".join(folder.parts[-2 if folder.parent.name.startswith("@") else -1 :])
    modules = modules or Path(project, "node_modules")
    slot, noted = _SLOT.search(path), _noted_at(modules) if in_modules else 0
    is_source = bool(slot and SOURCE_SLOT.match(slot[1])) or folder.name.startswith(("@G@", "@GH@"))
    written = os.stat(path).st_mtime_ns
    if in_modules:
        records = _records(modules, noted, _changed_at(f"{project}/bun.lock"))
        # Notes that are older than the package may be about the one that it has replaced.
        if noted >= written:
            if records.source_of(path):
                return
            releases += records.releases_of(path)
            is_source |= not slot and records.is_from_source(path)
        elif slot:
            releases += records.releases_of(path)
        else:
            is_source |= _is_wanted_as_source(project, name, written) or _is_yarns_source(folder)
            is_source |= records.is_buns_source(path)
            is_source |= not noted and _is_committed_source(folder, Path(project))
        digests = [] if is_source else records.digests_of(path, only_locked=noted < written)
    elif cached := _IN_BUNS_CACHE.search(path):
        releases.append(Target("npm", cached[1], cached[2]))
    # Node loads no package whose manifest is garbled. One that cannot be read raises.
    with suppress(KeelError, FileNotFoundError, NotADirectoryError):
        changed = os.stat(f"{path}/package.json").st_ctime_ns
        releases.append(None if is_source else _stated(path, changed))
    if folder.parent.name == "yarn" and not (in_modules or any(releases)):
        releases.append(Target("npm", "@yarnpkg/cli-dist", folder.name))  # Corepack keeps one file
    pins = tuple(Pin(it) for it in dict.fromkeys(releases) if it)
    pins += tuple(Pin(pins[-1].release if pins else None, (it,), local=True) for it in digests)
    way_out = f"use another version of {{name}}, or delete {modules} and install again"
    holding = Holding(folder, pins, way_out if in_modules else "use another version of {name}")
    # Below another package, and outside of any project, it may be among somebody's sources.
    is_installed = in_modules and ("/node_modules/" not in name or _is_in_project(project))
    if carrier := _carrier_of(path):  # which the next install must then bring again
        yield Unpacked(holding, lambda _: [carrier], installed=True)
    else:
        yield Unpacked(holding, installed=bool(is_installed or slot))


def unpacked_below(modules: Path, since: int) -> Iterator[Unpacked | Unsettled | Unreadable]:
    """The packages directly in a folder of modules whose real name is not node_modules."""
    real = Path(real_path(str(modules)))
    for folder in filter(Path.is_dir, (*real.glob("[!.@]*"), *real.glob("@*/*"))):
        if not folder.is_symlink():
            yield from readable(folder, unpacked_in(folder, since, modules))
            if (changed := _changed_at(str(folder))) >= since > _noted_at(modules):
                yield Unsettled(str(folder), changed)


def repacked_in(path: Path, cwd: Path) -> Iterator[bytes]:
    """The digests of the local tarballs from which Yarn has made a zip, if they are still there.
    Its lockfile has the zip's checksum, and the start of the tarball's.
    """
    for folder in {*path.parents, cwd, *cwd.parents} if "-file-" in path.name else ():
        with suppress(*READ_ERRORS):
            for name, start, member, checksum in _vendored_in(folder / "yarn.lock"):
                tarball = folder / unquote(member) / unquote(name)
                with suppress(*READ_ERRORS):
                    if checksum == _sha512(path) and _sha512(tarball).startswith(start):
                        yield digest_of(tarball)


@file_reader
def _vendored_in(lockfile: str) -> list[tuple[str, str, str, str]]:
    return _VENDORED_FOR_YARN.findall(lockfile.replace("\r\n", "\n"))


@by_identity
def _sha512(path: Path) -> str:
    with open_regular(path) as file:
        return file_digest(file, "sha512").hexdigest()


def _is_in_project(folder: str) -> bool:
    while folder and not os.path.exists(f"{folder}/package.json"):
        folder = folder.rpartition("/")[0]
    return bool(folder)


def _carrier_of(path: str) -> str:
    outer = path.rpartition("/node_modules/")[0]
    with suppress(*READ_ERRORS):
        if "/node_modules/" in outer:
            stated = parse_json(read_bytes(f"{outer}/package.json"))
            if stated.get("bundleDependencies") or stated.get("bundledDependencies"):
                return outer
    return ""


def _is_wanted_as_source(project: str, name: str, written: int) -> bool:
    """While it is being installed, only the project's manifest can say."""
    with suppress(*READ_ERRORS):
        if (changed := os.stat(f"{project}/package.json").st_ctime_ns) <= written:
            return name in _sources_wanted(project, changed)
    return False


@lru_cache(16)
def _sources_wanted(project: str, _changed: int) -> set[str]:
    manifest = parse_json(read_bytes(f"{project}/package.json"))
    specs = (it for kind in _NEEDS for it in text_map(manifest.get(kind)).items())
    return {name for name, spec in specs if _SOURCE_SPEC.match(spec) and not local_tarball(spec)}


def _is_committed_source(folder: Path, above: Path) -> bool:
    """Some repositories keep their own packages in a node_modules that belongs to no manifest.
    Others commit a registry's packages there, none of which is marked as private.
    """
    if not (above / "package.json").exists() and settings(folder / "package.json").get("private"):
        for top in above.parents:
            with suppress(*READ_ERRORS):
                return b"%b/package.json\0" % bytes(folder.relative_to(top)) in _index(
                    top / ".git/index"
                )
    return False


_index = by_identity(read_bytes)


def _is_yarns_source(folder: Path) -> bool:
    """In the cache of Yarn 1."""
    with suppress(*READ_ERRORS):
        remote = parse_json(read_bytes(folder / ".yarn-metadata.json"))["remote"]
        return remote["type"] in ("copy", "git") or bool(re.match(GIT_ARCHIVE, remote["reference"]))
    return False


@lru_cache(50_000)
def _stated(folder: str, _changed: int) -> Target | None:
    return stated_in(folder)


def _changed_at(path: str) -> int:
    return os.stat(path).st_ctime_ns if os.access(path, os.F_OK) else 0


def _noted_at(modules: Path) -> int:
    return max(_changed_at(f"{modules}/{it}") for it in _NOTES)


@lru_cache(16)
def _records(modules: Path, _noted: int, _locked: int) -> InstallRecords:
    return InstallRecords([modules])
