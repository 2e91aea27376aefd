"""Reading which packages lie in node_modules folders and in Yarn's project caches."""

import os
import re
from collections.abc import Iterator
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

from keelmirror.ecosystems.npm.bundles import identity
from keelmirror.ecosystems.npm.document import parse_json
from keelmirror.ecosystems.pins import (
    Pin,
    Unreadable,
    by_identity,
    cause_of,
    read_bytes,
)
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError
from keelmirror.toolchains.npm.scan.records import InstallRecords

# Where pnpm, Yarn and Bun keep the real folders that the links at the top lead to.
STORES = (".pnpm", ".store", ".bun")
CACHED = re.compile(r"(.+)-npm-(\d+\.\d+\.\d.*)-[0-9a-f]{10}-\w+\.zip")
_VERSION_START = re.compile(r"-\d+\.\d+\.\d")
_REMEMBERED = 50_000
_stated: dict[bytes, Target | None] = {}


def stated_release(package_json: bytes) -> Target | None:
    """None if it states none, as a private package may. Raises KeelError if it is garbled."""
    try:
        name, version = identity(parse_json(package_json))
    except ValueError as error:
        raise KeelError(f"it is no valid package.json ({error})") from None
    return Target("npm", name, version) if name and version else None


def stated_in(folder: str) -> Target | None:
    """As `stated_release`. Installs lay the same manifests again, so it goes by their bytes."""
    content = read_bytes(f"{folder}/package.json")
    if (key := sha256(content).digest()) not in _stated:
        if len(_stated) > _REMEMBERED:
            _stated.clear()
        _stated[key] = stated_release(content)
    return _stated.get(key) or stated_release(content)


def read_package(folder: Path) -> tuple[Pin, ...]:
    """The one installed package in a folder, if there is one."""
    real = os.path.realpath(folder)
    releases = InstallRecords().releases_of(real) if os.path.isdir(real) else []
    with suppress(KeelError, FileNotFoundError, NotADirectoryError):
        releases += filter(None, [stated_release(read_bytes(folder / "package.json"))])
    return tuple(map(Pin, dict.fromkeys(releases)))


def read_node_modules(folder: Path) -> tuple[Pin, ...]:
    """For an install, which replaces a package whose package.json is garbled."""
    found, notes = installed_releases(folder, set())
    for path, outcome in notes:
        if isinstance(outcome, OSError):
            raise Unreadable(path, cause_of(outcome))
    return found


def installed_releases(
    folder: Path, seen: set[tuple[int, int]]
) -> tuple[tuple[Pin, ...], list[tuple[str, Exception | str]]]:
    """By their own word and their installer's. Also why paths were not read, or do not count."""
    found: list[Target] = []
    notes: list[tuple[str, Exception | str]] = []
    records = InstallRecords()
    for path, outcome in _walk(folder, seen):
        package = os.path.dirname(path)
        if isinstance(outcome, Exception):
            notes.append((path, outcome))
        if source := records.source_of(package):
            notes.append((package, f"it is a copy of the source folder {source}"))
            continue
        recorded = records.releases_of(package)
        found += [outcome, *recorded] if isinstance(outcome, Target) else recorded
        if not (outcome or recorded):
            notes.append((package, "it states no name and version"))
    return tuple(map(Pin, dict.fromkeys(found))), notes


def packages_below(folder: Path) -> Iterator[tuple[str, Target]]:
    """The real folder of each package that states a release."""
    found = _walk(folder, set())
    return ((os.path.dirname(path), it) for path, it in found if isinstance(it, Target))


def _walk(
    folder: Path, seen: set[tuple[int, int]]
) -> Iterator[tuple[str, Target | KeelError | OSError | None]]:
    """Each package.json at any depth with its release, or a path with why it could not be read.

    Folders whose device and inode are in `seen` are left out.
    """
    pending = [os.path.realpath(folder)]
    while pending:
        packages = []
        try:
            for entry in _children(modules := pending.pop(), seen):
                if entry.name in STORES:
                    for each in _children(entry.path, seen):
                        pending += [each.path, f"{each.path}/node_modules"]
                elif entry.name.startswith("@"):
                    pending.append(entry.path)
                elif entry.is_symlink():
                    # A link into a store elsewhere is followed. One to a workspace is not.
                    if (target := os.readlink(entry.path)).count("/node_modules/"):
                        store = target.rpartition("/node_modules/")[0] + "/node_modules"
                        pending.append(os.path.normpath(os.path.join(modules, store)))
                elif entry.name[0] != "." and entry.name != "node_modules" and entry.is_dir():
                    pending.append(f"{entry.path}/node_modules")
                    packages.append(f"{entry.path}/package.json")
        except OSError as error:
            yield error.filename, error
        for path in packages:
            try:
                yield path, stated_release(read_bytes(path))
            except FileNotFoundError:
                yield path, None
            except (KeelError, OSError) as error:
                yield path, error


def _children(folder: str, seen: set[tuple[int, int]]) -> Iterator[os.DirEntry[str]]:
    """Nothing for a folder that is missing, or was reached before by another link."""
    try:
        status = os.stat(folder)
        if (status.st_dev, status.st_ino) in seen:
            return
        seen.add((status.st_dev, status.st_ino))
        with os.scandir(folder) as entries:
            yield from entries
    except (FileNotFoundError, NotADirectoryError):
        return


def files_under(folder: Path) -> Iterator[Path]:
    def fail(error: OSError) -> None:
        raise KeelError(f"{error.filename}: {error.strerror}")

    for parent, _, names in os.walk(folder, onerror=fail):
        yield from (Path(parent, name) for name in names)


@by_identity
def read_project_cache(folder: Path) -> dict[Target, list[str]]:
    """The files of Yarn's cache or offline mirror, under each release that their names can mean.

    Yarn finds them by name. A name does not say where its scope ends or its version starts.
    """
    found: dict[Target, list[str]] = {}
    for filename in os.listdir(folder):
        if named := CACHED.fullmatch(filename):
            readings = [named.groups()]
        elif filename.endswith(".tgz"):
            starts = (each.start() for each in _VERSION_START.finditer(filename))
            readings = [(filename[:at], filename[at + 1 : -4]) for at in starts]
        else:
            continue
        for slug, version in readings:
            dashes = (at for at, letter in enumerate(slug) if letter == "-")
            names = (
                [f"{slug[:at]}/{slug[at + 1 :]}" for at in dashes] if slug[:1] == "@" else [slug]
            )
            for name in names:
                found.setdefault(Target("npm", name, version), []).append(filename)
    return found
