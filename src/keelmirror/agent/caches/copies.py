"""The unpacked packages in a cache, and comparing each with an archive.

This goes by names alone, and reads no installer's index. Other things in a cache need no comparing:
the gate knows an archive by its digest, and Cargo and Go keep one beside each copy.
"""

import hashlib
import os
import re
import zipfile
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import cache
from io import BytesIO
from pathlib import Path

from keelmirror.ecosystems.pins import READ_ERRORS, Pin, read_bytes
from keelmirror.ecosystems.targets import Target
from keelmirror.gate import marks
from keelmirror.gate.table import built
from keelmirror.toolchains.file_hashes import Contents, files_in, hash_of, zip_hashes
from keelmirror.toolchains.npm.scan.installed_files import is_bundled, is_from_source
from keelmirror.toolchains.npm.scan.records import InstallRecords
from keelmirror.toolchains.opened import stated_by
from keelmirror.toolchains.pypi.scan import holdings
from keelmirror.toolchains.pypi.scan.replaced import recorded
from keelmirror.toolchains.scan.unpacked import Unpacked, unpacked_in

# Files that are named by their hashes, work in progress, checkouts, and projects' environments.
_PASSED_OVER = re.compile(r"[0-9a-f]{2}|\.?tmp.*|builds-v\d+|git-v\d+|python-envs")
_IN_BUNS_CACHE = re.compile(r"(?!@[A-Z]+@).+@@@\d+")
_BY_YARN = re.compile(r".+-npm-\d+\.\d+\.\d.+\.zip")
_MOVED = re.compile(r"[^/]+\.data/((?:pure|plat)lib/)?")  # by the installer of a wheel
# Where an installer says which archives it has taken, from the folder that holds node_modules.
_NOTES = "node_modules/.package-lock.json", "node_modules/.pnpm/lock.yaml", "bun.lock"
_YARNS_NOTE = ".yarn-metadata.json"
_SCRIPT = re.compile(rb'"(?:pre|post)?install"\s*:')


def copies_in(folder: str) -> Iterator[str]:
    """Of what may have come from a registry."""
    with suppress(OSError):
        entries = [*os.scandir(folder)]
        if infos := [it.path for it in entries if it.name.endswith(".dist-info")]:
            yield from infos
            return
        for entry in entries:
            if entry.is_symlink() or _is_source(folder, entry.name):
                continue
            if is_copy(entry.path):
                yield entry.path
                yield from copies_in(f"{entry.path}/{marks.MODULES}")
            elif entry.is_dir() and not _PASSED_OVER.fullmatch(entry.name):
                yield from copies_in(entry.path) if "@@@" not in entry.name else ()


def copies_among(top: str, paths: Iterable[str]) -> Iterator[str]:
    """Those that `copies_in` would give. What a package vendors, or has as data, is only some of
    its files, and is compared with them.
    """

    @cache
    def has_wheels(folder: str) -> bool:
        with suppress(OSError):
            return top.endswith("/pypi") and any(
                it.endswith(".dist-info") for it in os.listdir(folder)
            )
        return False

    def is_reached(path: str) -> bool:
        folder = top
        for name in path.removeprefix(f"{top}/").split("/"):
            if has_wheels(folder):
                return f"{folder}/{name}" == path and name.endswith(".dist-info")
            if (is_copy(folder) and name != marks.MODULES) or _is_source(folder, name):
                return False
            folder += f"/{name}"
        return True

    below = (it for it in paths if it.startswith(f"{top}/") and is_copy(it))
    return (it for it in below if not _is_passed_over(it.removeprefix(top)) and is_reached(it))


def _is_source(folder: str, name: str) -> bool:
    return name == "src" and "/sdists-v" in folder


def _is_passed_over(path: str) -> bool:
    return any(map(_PASSED_OVER.fullmatch, path.partition(f"/{marks.MODULES}/")[0].split("/")))


def is_copy(path: str) -> bool:
    name = path.rpartition("/")[2]
    is_named = _IN_BUNS_CACHE.fullmatch(name) or _BY_YARN.fullmatch(name)
    return bool(is_named) or name.endswith(".dist-info") or marks.is_in_modules(path)


def stamp_of(copy: str, *, with_edits: bool = False) -> bytes:
    """It changes if another copy is written over this one, with its dates or without. A hard link
    changes a file's ctime, so only the folder's counts, unless it is `with_edits`.
    """
    facts: list[int] = []
    with suppress(OSError):
        facts += (status := os.stat(copy)).st_ino, status.st_ctime_ns
        status = os.stat(f"{copy}/{'RECORD' if copy.endswith('.dist-info') else 'package.json'}")
        facts += status.st_ino, status.st_mtime_ns, status.st_size
        if top := folder_to_install(copy):
            arrived = os.stat(top).st_ctime_ns
            facts += [arrived] * (top != copy)
            if with_edits and built.last_change(os.fsencode(top)) > arrived:
                facts += sorted(it for it in _changes_in(top) if it > arrived)
    return hashlib.sha256(repr(facts).encode()).digest()[:8]


def folder_to_install(copy: str) -> str:
    """What an installer copies into projects. Empty for a tool, which runs where it lies."""
    if copy.endswith(".dist-info"):
        return "" if _is_installed(copy) else os.path.dirname(copy)
    return "" if marks.is_in_modules(copy) and not os.path.exists(f"{copy}/{_YARNS_NOTE}") else copy


def _changes_in(top: str) -> Iterator[int]:
    folders = [top]
    for folder in folders:
        for entry in os.scandir(folder):
            yield entry.stat(follow_symlinks=False).st_ctime_ns
            folders += [entry.path] * entry.is_dir(follow_symlinks=False)


def pins_of(copy: str) -> tuple[Pin, ...]:
    """What it claims to be. Nothing for a source tree, and for what another package bundles."""
    if copy.endswith(".dist-info"):
        return holdings.installed(Path(copy))
    if copy.endswith(".zip"):
        return stated_by(Path(copy), False)[:1]
    outer = copy.rpartition(f"/{marks.MODULES}/")[0]
    while is_copy(outer):
        with suppress(*READ_ERRORS):
            if not _notes(outer) or b'"bundle' in read_bytes(f"{outer}/package.json"):
                return ()
        outer = outer.rpartition(f"/{marks.MODULES}/")[0]
    found = unpacked_in("npm", copy, 0)
    pins = tuple(pin for it in found if isinstance(it, Unpacked) for pin in it.holding.pins)
    is_tools = _notes(copy) and not (folder_to_install(copy) or is_bundled(copy))
    if pins or not (is_tools and _is_restored(copy)) or _is_source_tree(copy):
        return pins
    name = copy.rpartition(f"/{marks.MODULES}/")[2]  # Node loads it whatever it says of itself
    return (Pin(Target("npm", name, "0.0.0")),)


def _is_source_tree(copy: str) -> bool:
    """By its installer's notes."""
    real = os.path.realpath(copy)
    return is_from_source(real, InstallRecords([Path(marks.tree_of(real))]))


def is_named_after(copy: str, project: str) -> bool:
    """An installer names it after what it has asked for, whatever the package says of itself."""
    end = "-".join(copy.rsplit("/", 2)[1:]) + "@"
    return any(project.replace("/", "-") + it in end for it in ("@", "-npm-"))


def is_settled(copy: str) -> bool:
    """Or an installer is still writing it. Outside of environments, a copy appears in one step."""
    if copy.endswith(".dist-info"):
        return not _is_installed(copy) or any(
            it.endswith(".dist-info/INSTALLER") for it, _ in recorded(Path(copy))
        )
    return not marks.is_in_modules(copy) or bool(_notes(copy))


def is_from(copy: str, archive: Contents, *, before_command: bool = False) -> bool:
    """Files may be missing, since installers leave some out. They also differ on odd names.

    A tool may change its own files. So those count only before a command, where a difference
    refuses nothing, and only if they are dated before the tool arrived.
    """
    if copy.endswith(".dist-info"):
        return _is_from_wheel(Path(copy), archive.files)
    if copy.endswith(".zip"):
        with zipfile.ZipFile(copy) as packed:
            found = zip_hashes(packed)
        return {*found.values()} <= {*archive.files.values()}
    if marks.is_in_modules(copy):
        is_noted = any(it.encode() in read_bytes(at) for at in _notes(copy) for it in archive.names)
        if not is_noted or folder_to_install(copy):
            return is_noted and not any(_edited(copy, archive.files))
        arrived = max(map(os.path.getctime, _notes(copy)))
        added = _added(copy, archive.files) if _is_restored(copy) else ()
        edited = _edited(copy, archive.files, added) if before_command else ()
        return all(os.path.getmtime(it) > arrived for it in edited) or _may_be_built(copy)
    return {*files_in(copy).values()} <= {*archive.files.values()}


def is_unedited(copy: str, archive: Contents) -> bool:
    """For a package of a tool, whatever the dates. It may have further files of its own."""
    if copy.endswith(".dist-info"):
        return _is_from_wheel(Path(copy), archive.files)
    return not any(_edited(copy, archive.files, _shadows(copy)))


def _shadows(copy: str) -> list[str]:
    """The files beside a package that Node takes in its place."""
    return [copy + it for it in (".js", ".json", ".node")]


def _is_restored(copy: str) -> bool:
    """Its tree's dates were set afterwards. In any other, an added file is the tool's own, whatever
    its date. Only npm's note can tell, since the others are renamed into place.
    """
    project = copy.partition(f"/{marks.MODULES}/")[0]
    paths = filter(os.path.exists, (f"{project}/{it}" for it in (marks.MODULES, _NOTES[0])))
    return any(it.st_ctime_ns != it.st_mtime_ns for it in map(os.stat, paths))


def _added(copy: str, files: dict[str, str]) -> Iterator[str]:
    """Other files in a package, and those beside it that Node takes in its place."""
    yield from _shadows(copy)
    for folder, folders, names in os.walk(copy):
        folders[:] = (it for it in folders if not _is_installers(copy, f"{folder}/{it}"))
        paths = (f"{folder}/{it}" for it in names)
        yield from (it for it in paths if it[len(copy) + 1 :] not in files)


def _is_installers(copy: str, folder: str) -> bool:
    """A dependency, which is compared by itself, or the folder of their commands."""
    modules = f"{copy}/{marks.MODULES}/"
    is_package = folder.startswith(modules) and os.path.exists(f"{folder}/package.json")
    return (
        is_package and bool(pins_of(folder) or _is_source_tree(folder))
    ) or folder == f"{modules}.bin"


def _edited(copy: str, files: dict[str, str], added: Iterable[str] = ()) -> Iterator[str]:
    """Installers rename some files, and take the CR out of a command's first line."""
    hashes = {*files.values()}
    own = (f"{copy}/{it}" for it in files if marks.MODULES not in it.split("/"))
    for path in (*own, *added):
        if os.path.isfile(path):
            with open(path, "rb") as file:
                if hash_of(file) not in hashes:
                    file.seek(0)
                    if hash_of(BytesIO(file.read().replace(b"\n", b"\r\n", 1))) not in hashes:
                        yield path


def _may_be_built(copy: str) -> bool:
    """An install script may change any package of a tool's tree."""
    return any(
        os.path.exists(f"{it}/binding.gyp") or _SCRIPT.search(read_bytes(f"{it}/package.json"))
        for it in marks.installed(f"{copy.partition(f'/{marks.MODULES}/')[0]}/{marks.MODULES}")
        if os.path.exists(f"{it}/package.json")
    )


def _notes(copy: str) -> list[str]:
    project = copy.partition(f"/{marks.MODULES}/")[0]
    paths = f"{copy}/{_YARNS_NOTE}", *(f"{project}/{it}" for it in _NOTES)
    return [it for it in paths if os.path.exists(it) and os.path.getsize(it)]


def _is_installed(info: str | Path) -> bool:
    return os.path.dirname(info).endswith("-packages")


def _is_from_wheel(info: Path, files: dict[str, str]) -> bool:
    record = f"{info.name}/RECORD"
    if not _is_installed(info):
        found = files_in(str(info.parent)).items()
        return all(files.get(name) == it for name, it in found if name != record)
    differing = set()
    for name, wanted in files.items():
        if name != record and not ((moved := _MOVED.match(name)) and not moved[1]):
            placed = name[moved.end() :] if moved else name
            with suppress(FileNotFoundError), open(info.parent / placed, "rb") as file:
                differing |= {placed} if hash_of(file) != wanted else set()
    others = (it for it in info.parent.glob("*.dist-info") if differing and it != info)
    return not differing.difference(name for it in others for name, _ in recorded(it))
