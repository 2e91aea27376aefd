"""Reading uv.lock, poetry.lock, pdm.lock, pylock.toml and Pipfile.lock."""

import json
import re
import tomllib
from collections.abc import Iterator
from typing import Any, NamedTuple

from keelmirror.ecosystems.pins import Pin, file_reader
from keelmirror.ecosystems.pypi.filenames import file_target, filename_in, release_of
from keelmirror.errors import KeelError

Table = dict[str, Any]

_SHA256 = re.compile(r"sha256[:=]([0-9a-f]{64})", re.IGNORECASE)
_TREES = ("git", "vcs", "directory", "editable", "virtual")  # sources that are no catalogued file


class Lock(NamedTuple):
    pins: tuple[Pin, ...] = ()
    paths: tuple[str, ...] = ()  # local archives, indexes and source trees, as the file has them
    unknown: tuple[str, ...] = ()  # why it may hold more than its pins say
    names: frozenset[str] = frozenset()  # of all its packages, source trees included


def digests_in(text: str) -> tuple[bytes, ...]:
    return tuple(map(bytes.fromhex, _SHA256.findall(text)))


@file_reader
def read_lock(text: str) -> Lock:
    """Any of those in TOML, told apart by content."""
    lock, unknown = tomllib.loads(text), []
    if "lock-version" in lock:
        _require(lock["lock-version"], 1)
        if "packages" not in lock and "created-by" not in lock:
            unknown.append("it is cut short: it has no packages")
        packages = [
            (it, [it.get("archive"), it.get("sdist"), *it.get("wheels", ())], it)
            for it in lock.get("packages", ())
        ]
    elif "lock_version" in lock.get("metadata", ()):
        _require(lock["metadata"]["lock_version"], 4)
        packages = [(it, it.get("files", []), _pdm_source(it)) for it in lock.get("package", ())]
    elif "metadata" in lock:
        if not {"lock-version", "content-hash", "files"} & set(lock["metadata"]):
            unknown.append("it is cut short: its metadata is empty")
        _require(lock["metadata"].get("lock-version", 1), 2)
        old_files = lock["metadata"].get("files", {})
        packages = [
            (it, it.get("files") or old_files.get(it["name"], []), _poetry_source(it))
            for it in lock.get("package", ())
        ]
    elif "version" in lock:
        _require(lock["version"], 2)
        packages = [
            (it, [it.get("sdist"), *it.get("wheels", ())], it["source"])
            for it in lock.get("package", ())
        ]
        unknown += _missing_from_uv(lock)
    else:
        raise KeelError("it is not a lockfile of uv or Poetry, nor a pylock.toml")
    pins: list[Pin] = []
    paths: list[str] = []
    for package, listed, source in packages:
        files = [file for file in listed if file]
        paths += _paths(source, files)
        if any(kind in source for kind in _TREES):
            continue
        pin = _pin(package, files)
        if pin.release or pin.digests:
            pins.append(pin)
        else:
            unknown.append(f"the entry {package.get('name')!r} does not say which version it is")
        if not pin.digests:  # only some of its files have one
            pins += [Pin(None, (digest,)) for digest in _digests(files)]
    names = frozenset(package.get("name", "") for package, _, _ in packages)
    return Lock(tuple(pins), tuple(dict.fromkeys(paths)), tuple(unknown), names)


@file_reader
def read_pipfile_lock(text: str) -> Lock:
    lock = json.loads(text)
    if "_meta" not in lock:
        raise KeelError("it is not a Pipfile.lock: it has no _meta")
    pins, paths, unknown = [], [], []
    groups = (group for name, group in lock.items() if name != "_meta")
    for name, entry in (item for group in groups for item in group.items()):
        digests = digests_in(" ".join(entry.get("hashes", ())))
        place = entry.get("file") or entry.get("path") or ""
        if place and not place.lower().startswith(("http:", "https:")):
            paths.append(place)
        elif file := file_target(filename_in(place)):
            pins.append(Pin(file.release, digests, (filename_in(place),)))
        elif version := entry.get("version", "").lstrip("="):
            pins.append(Pin(release_of(name, version), digests))
        elif digests:
            pins.append(Pin(None, digests))
        elif not {"git", "hg", "svn", "bzr"} & set(entry):
            unknown.append(f"the entry {name!r} does not say which version it is")
    return Lock(tuple(pins), tuple(paths), tuple(unknown))


def _missing_from_uv(lock: Table) -> list[str]:
    """TOML that is cut between two lines is still valid, but then names packages that it lacks."""
    packages, manifest = lock.get("package", ()), lock.get("manifest", {})
    if not packages and "requires-python" not in lock:
        return ["it is cut short: it has no packages"]
    needed = set(manifest.get("members", ()))
    needed.update(it["name"] for it in manifest.get("requirements", ()) if "marker" not in it)
    for package in packages:
        groups = [package.get(key, {}) for key in ("optional-dependencies", "dev-dependencies")]
        lists = [package.get("dependencies", ()), *(it for each in groups for it in each.values())]
        needed.update(dependency["name"] for each in lists for dependency in each)
    missing = sorted(needed - {package["name"] for package in packages})
    return [f"it is cut short: it needs {name!r} and has no entry for it" for name in missing[:1]]


def _pdm_source(package: Table) -> Table:
    is_tree = "path" in package and not file_target(filename_in(package["path"]))
    return {"directory": package["path"]} if is_tree else package


def _require(version: object, newest: int) -> None:
    if int(str(version).partition(".")[0]) > newest:
        raise KeelError(f"its format, {version}, is newer than this release of keel reads")


def _poetry_source(package: Table) -> Table:
    source = package.get("source", {})
    kind = {"file": "path", "legacy": "registry"}.get(source.get("type"), source.get("type"))
    return {kind: source["url"]} if kind else {}


def _paths(source: Table, files: list[Table]) -> Iterator[str]:
    places = [source.get(key) for key in ("path", "directory", "editable", "url")]
    # uv names a file of a local index from that index's folder.
    index = f"{source['registry']}/" if "registry" in source else ""
    places += [index + file["path"] if "path" in file else file.get("url") for file in files]
    for place in places:
        path = place["path"] if isinstance(place, dict) else place
        if path and not path.lower().startswith(("http:", "https:")):
            yield path


def _digests(files: list[Table]) -> tuple[bytes, ...]:
    hashes = [it.get("hash") or f"sha256:{it.get('hashes', {}).get('sha256')}" for it in files]
    return digests_in(" ".join(hashes))


def _pin(package: Table, files: list[Table]) -> Pin:
    digests = _digests(files)
    keys = ("file", "filename", "name", "url", "path")
    names = [filename_in(next((it[key] for key in keys if key in it), "")) for it in files]
    # pylock.toml may leave the version to the file names.
    release = next((file.release for file in map(file_target, names) if file), None)
    return Pin(
        release_of(package["name"], package["version"]) if package.get("version") else release,
        digests if len(digests) == len(files) else (),
        tuple(filter(None, names)),
        tuple(file["url"] for file in files if "url" in file),
    )
