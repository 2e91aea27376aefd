"""Reading uv.lock, poetry.lock, pdm.lock, pylock.toml and Pipfile.lock, told apart by content."""

import json
import re
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from typing import Literal, NamedTuple

from keelmirror.ecosystems.documents import Table, parse_toml
from keelmirror.ecosystems.pins import READ_ERRORS, Pin, cause_of, file_reader
from keelmirror.ecosystems.pypi.filenames import file_target, filename_in, release_of
from keelmirror.errors import KeelError

Tool = Literal["uv", "pylock", "poetry", "pdm", "pipenv"]

_SHA256 = re.compile(r"sha256[:=]([0-9a-f]{64})", re.IGNORECASE)
_VCS = ("git", "hg", "svn", "bzr", "vcs")
_NAME = re.compile(r"(.+[._-])?((uv|poetry|pdm|pipfile)\.lock|pylock(\.[^.]+)?\.toml)|.+\.py\.lock")
_START = re.compile(
    rb"(?:\s|#.*+)*+(?:"
    rb"version *= *\d+\s+(revision|requires-python) *=|(lock-version|created-by) *="  # uv, pylock
    rb"|\[metadata\][^\0]*\nlock_version *="  # PDM
    rb"|\[\[package\]\]\s+name *=.*\s+version *=.*\s+description *=[^\0]*\npython-versions *="
    rb'|\{\s*"_meta": *\{[^\0]*"pipfile-spec")'
)


class LockedFile(NamedTuple):
    filename: str
    url: str
    path: str  # where it is on this machine, from the lockfile's folder
    hashes: dict[str, str]  # in hex, by algorithm
    size: int | None = None

    @property
    def digest(self) -> bytes | None:
        return next(iter(digests_in(f"sha256:{self.hashes.get('sha256')}")), None)


class LockedPackage(NamedTuple):
    name: str
    version: str
    files: list[LockedFile]
    is_tree: bool  # a folder or a commit, and so no file of a registry
    place: str  # the path or address of its own archive or folder, if it has one
    fields: Table  # the whole entry, with its source, markers and dependencies in the tool's form


class PythonLock(NamedTuple):
    tool: Tool
    packages: list[LockedPackage]
    document: Table
    faults: list[str]  # why it may hold more than these packages

    def pins(self) -> Iterator[Pin]:
        for package in (it for it in self.packages if not it.is_tree):
            digests = tuple(filter(None, (file.digest for file in package.files)))
            names = tuple(file.filename for file in package.files if file.filename)
            # pylock.toml may leave the version to the file names.
            release = next((file.release for file in map(file_target, names) if file), None)
            with suppress(KeelError):
                release = release_of(package.name, package.version) if package.version else release
            urls = tuple(file.url for file in package.files if file.url)
            is_whole = len(digests) == len(package.files)
            if release or (digests and is_whole):
                yield Pin(release, digests if is_whole else (), names, urls)
            if not is_whole:
                yield from (Pin(None, (digest,)) for digest in digests)

    def paths(self) -> list[str]:
        """Its local archives and source trees, as the file has them."""
        places = (
            place
            for it in self.packages
            for place in (it.place, *(file.path or file.url for file in it.files))
        )
        return [it for it in dict.fromkeys(places) if it and not _is_remote(it)]


def digests_in(text: str) -> tuple[bytes, ...]:
    return tuple(map(bytes.fromhex, _SHA256.findall(text)))


def is_lockfile(name: str, start: bytes) -> bool:
    """By its name, or by how its tool begins one."""
    return bool(_START.match(start) or _NAME.fullmatch(name.lower()))


def parse_lock(text: str) -> PythonLock:
    lock = json.loads(text) if text.lstrip().startswith("{") else parse_toml(text)
    metadata, entries = lock.get("metadata", {}), lock.get("package", ())
    if "_meta" in lock:
        groups = (group for name, group in lock.items() if name != "_meta")
        entries = [{"name": name} | it for group in groups for name, it in group.items()]
        return _lock("pipenv", lock, entries, _of_pipenv)
    if "lock-version" in lock:
        _require(lock["lock-version"], 1)
        found = _lock("pylock", lock, lock.get("packages", ()), _of_pylock)
        if "packages" not in lock and "created-by" not in lock:
            found.faults.append("it is cut short: it has no packages")
    elif "lock_version" in metadata:
        _require(metadata["lock_version"], 4)
        found = _lock("pdm", lock, entries, _of_pdm)
    elif "metadata" in lock:
        _require(metadata.get("lock-version", 1), 2)
        found = _lock("poetry", lock, entries, lambda it: _of_poetry(it, metadata))
        if not {"lock-version", "content-hash", "files"} & set(metadata):
            found.faults.append("it is cut short: its metadata is empty")
    elif "version" in lock:
        _require(lock["version"], 2)
        found = _lock("uv", lock, entries, _of_uv)
        found.faults.extend(_missing_from_uv(found))
    else:
        raise KeelError("it is not a lockfile of uv, Poetry, PDM or Pipenv, nor a pylock.toml")
    return found


read_lock = file_reader(parse_lock)

# An entry's files, whether it is a source tree, and its own place.
_Parts = tuple[Iterable[Table | None], bool, str]


def _lock(
    tool: Tool, lock: Table, entries: list[Table], read: Callable[[Table], _Parts]
) -> PythonLock:
    found = PythonLock(tool, [], lock, [])
    for entry in entries:
        name = str(entry.get("name", ""))
        try:
            listed, is_tree, place = read(entry)
            files, version = (
                [_file(it) for it in listed if it],
                entry.get("version", "").lstrip("="),
            )
            found.packages.append(LockedPackage(name, version, files, is_tree, str(place), entry))
            release_of(name, version)  # which raises for a garbled name
            is_known = any(it.digest or file_target(it.filename) for it in files)
            if not (version or is_tree or is_known or (place and not _is_remote(place))):
                raise KeelError("it does not say which version it is")
        except READ_ERRORS as error:
            found.faults.append(f"the entry {name[:200]!r} cannot be read: {cause_of(error)}")
    return found


def _file(table: Table) -> LockedFile:
    url, path = str(table.get("url", "")), str(table.get("path", ""))
    name = table.get("file") or table.get("filename") or table.get("name") or url or path
    algorithm, _, value = table.get("hash", "").partition(":")
    hashes = {algorithm: value} if value else dict(table.get("hashes", ()))
    return LockedFile(filename_in(name), url, path, hashes, table.get("size"))


def _of_uv(entry: Table) -> _Parts:
    source, files = entry["source"], [entry.get("sdist"), *entry.get("wheels", ())]
    if "registry" in source:  # a file of a local index is named from that index's folder
        files = [
            it | {"path": f"{source['registry']}/{it['path']}"} if it and "path" in it else it
            for it in files
        ]
    is_tree = any(kind in source for kind in ("git", "directory", "editable", "virtual"))
    return files, is_tree, _first(source, "path", "directory", "editable", "url")


def _of_pylock(entry: Table) -> _Parts:
    files = [entry.get("archive"), entry.get("sdist"), *entry.get("wheels", ())]
    return files, "vcs" in entry or "directory" in entry, entry.get("directory", {}).get("path", "")


def _of_pdm(entry: Table) -> _Parts:
    place = _first(entry, "path", "url")
    is_folder = "path" in entry and not file_target(filename_in(place))
    return entry.get("files", ()), is_folder or any(kind in entry for kind in _VCS), place


def _of_poetry(entry: Table, metadata: Table) -> _Parts:
    source = entry.get("source", {})
    files = entry.get("files") or metadata.get("files", {}).get(entry["name"], ())
    place = source["url"] if source.get("type") in ("file", "directory", "url") else ""
    return files, source.get("type") in ("git", "directory"), place


def _of_pipenv(entry: Table) -> _Parts:
    place = _first(entry, "file", "path")
    named = {"name": place} if file_target(filename_in(place)) else {}
    files = [named | {"hash": it} for it in entry.get("hashes", ())] or [named]
    is_folder = bool(place) and not (named or _is_remote(place))
    return files, is_folder or any(kind in entry for kind in _VCS), place


def _first(table: Table, *keys: str) -> str:
    return next((table[key] for key in keys if key in table), "")


def _is_remote(place: str) -> bool:
    return place[:6].lower().startswith(("http:", "https:"))


def _missing_from_uv(lock: PythonLock) -> Iterator[str]:
    """TOML that is cut between two lines is still valid, but then names packages that it lacks."""
    manifest = lock.document.get("manifest", {})
    if not lock.packages and "requires-python" not in lock.document:
        yield "it is cut short: it has no packages"
    needed = set(manifest.get("members", ()))
    needed.update(it["name"] for it in manifest.get("requirements", ()) if "marker" not in it)
    for entry in (package.fields for package in lock.packages):
        groups = [entry.get(key, {}) for key in ("optional-dependencies", "dev-dependencies")]
        lists = [entry.get("dependencies", ()), *(it for each in groups for it in each.values())]
        needed.update(dependency["name"] for each in lists for dependency in each)
    if missing := needed - {package.name for package in lock.packages}:
        yield f"it is cut short: it needs {min(missing)!r} and has no entry for it"


def _require(version: object, newest: int) -> None:
    if int(str(version).partition(".")[0]) > newest:
        raise KeelError(f"its format, {version}, is newer than this release of keel reads")
