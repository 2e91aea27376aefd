"""Describing a version's files, and checking its zip by the rules of the go command."""

import json
import re
import time
import zipfile
from contextlib import suppress
from pathlib import Path

from keelmirror.ecosystems.archive_files import folders_of
from keelmirror.ecosystems.golang import GOLANG
from keelmirror.ecosystems.golang.modfiles import parse_mod
from keelmirror.ecosystems.golang.paths import (
    DOWNLOADS,
    PREFIX,
    escape,
    file_named,
    file_of,
    module_at,
    pseudo_time,
    release_of,
    unescape,
)
from keelmirror.ecosystems.manifest import Description, Manifest
from keelmirror.ecosystems.pins import open_regular
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.unpack import NoMetadata, zip_members
from keelmirror.ecosystems.upstream import seconds_of
from keelmirror.errors import KeelError

MAX_ZIP = 500 << 20  # also of its contents
MAX_TEXT = 16 << 20  # of go.mod, and of LICENSE
_NAME = re.compile(r"(?:[\w!#$%&()+,.=@\[\]^{}~ -]|[^\x00-\x7f])+(?<!\.)")
_DEVICE = re.compile(r"(con|prn|aux|nul|(com|lpt)[1-9])(\..*)?", re.I)


def describe(path: Path, filename: str) -> Description:
    """A zip with no .mod beside it brings its own. The .info goes with that."""
    if filename.endswith(".mod"):
        if not (file := file_named(module := _module_beside(path), filename)):
            raise KeelError(f"{module} cannot have that version")
        check_text(path, file)
        parts = _info_beside(path, file)
    else:
        release, go_mod = check_zip(path)
        file, parts = file_of(release, ".zip"), {f"{release.version}.mod": go_mod}
        if GOLANG.claims(Path(filename)):
            if unescape(filename) != file.filename:
                raise KeelError(f"it holds {release}")
            parts = {} if path.with_suffix(".mod").is_file() else parts | _info_beside(path, file)
    names = file.project, file.version or "", file.filename or ""
    return Description(*names, Manifest(), parts=tuple(parts.items()))


def _info_beside(path: Path, file: Target) -> dict[str, bytes]:
    """In one spelling, since a module cache rewrites what its proxy sent."""
    if not (info := path.with_suffix(".info")).is_file():
        return {}
    check_text(info, named := file_of(file, ".info"))
    return {str(named.filename): info_of(file, seconds_of(json.loads(_read(info)).get("Time")))}


def info_of(release: Target, seconds: int) -> bytes:
    version, moment = (
        release.version or "",
        time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(seconds)),
    )
    return json.dumps({"Version": version, "Time": pseudo_time(version) or moment}).encode()


def _module_beside(path: Path) -> str:
    """By a zip, by its place in a module cache, or by the go.mod, which a fork leaves as it was."""
    folder = path.absolute().parent
    zips = [path.with_suffix(".zip"), *(folder.glob("v*.zip") if folder.name == "@v" else ())]
    for each in zips:
        with suppress(OSError, zipfile.BadZipFile, IndexError), zipfile.ZipFile(each) as archive:
            if found := PREFIX.match(archive.namelist()[0]):
                return found[1]
    _, cached, rest = str(folder).rpartition(f"/{DOWNLOADS}/")
    if cached and folder.name == "@v" and (module := module_at(rest.split("/")[:-1])):
        return module.project
    with suppress(ValueError):
        stated = parse_mod(_read(path).decode(errors="replace")).module
        if stated and (folder.name != "@v" or str(folder).endswith(f"/{escape(stated)}/@v")):
            return stated
    raise KeelError("neither a zip beside it nor its own text says whose it is")


def _read(path: Path) -> bytes:
    with open_regular(path) as file:
        if len(data := file.read(MAX_TEXT + 1)) > MAX_TEXT:
            raise KeelError(f"it is over Go's limit of {MAX_TEXT >> 20} MiB")
    return data


def check_text(path: Path, file: Target) -> None:
    """Of a .mod or an .info: that it is no error page. The go command forgives much in them."""
    data = _read(path)
    if str(file.filename).endswith(".mod"):
        if data.lstrip().startswith((b"<", b"{", b"\x1f\x8b")):
            raise KeelError("it is no go.mod")
    elif version_in(data) != file.version:
        raise KeelError(f"it does not describe {file.version}")


def version_in(info: bytes) -> str:
    with suppress(ValueError, LookupError, TypeError, RecursionError):
        return str(json.loads(info)["Version"])
    return ""


def check_zip(path: Path) -> tuple[Target, bytes]:
    """Its release, and the go.mod that a proxy gives for it."""
    if path.stat().st_size > MAX_ZIP:
        raise NoMetadata(f"it is over Go's limit of {MAX_ZIP >> 20} MiB")
    names = [name for name, _ in zip_members(path, check_all=False)]
    if not (names and (prefix := PREFIX.match(names[0]))):
        raise NoMetadata("its files are not in a folder MODULE@VERSION, as a Go module's are")
    if not (release := release_of(prefix[1], prefix[2])):
        raise KeelError(
            f"{prefix[0][:300]!r} is no module and version that Go takes. From v2 on, the path"
            " ends in the major version, or the version in +incompatible"
        )
    with zipfile.ZipFile(path) as archive:
        _check_members(archive.infolist(), prefix[0])
    go_mod = [read() for name, read in zip_members(path) if name == f"{prefix[0]}go.mod"]
    return release, go_mod[0] if go_mod else f"module {release.project}\n".encode()


def _check_members(members: list[zipfile.ZipInfo], prefix: str) -> None:
    if sum(it.file_size for it in members) > MAX_ZIP:
        raise KeelError(f"it unpacks to more than Go's limit of {MAX_ZIP >> 20} MiB")
    files, folders = list[str](), set[str]()
    for member in members:
        # Go writes UTF-8, and reads any name as such.
        raw = member.orig_filename.encode("utf-8" if member.flag_bits & 0x800 else "cp437")
        if not (name := raw.decode(errors="replace")).startswith(prefix):
            raise KeelError(f"{name[:300]!r} is not in {prefix}")
        if not (name := name.removeprefix(prefix)):
            continue
        if not all(map(_is_portable, name.removesuffix("/").split("/"))):
            raise KeelError(f"Go takes no file named {name[:300]!r}")
        if name != "go.mod" and f"/{name}".lower().endswith("/go.mod"):
            raise KeelError(f"it holds {name[:300]!r}, and Go takes only a go.mod at the top")
        if name in ("go.mod", "LICENSE") and member.file_size > MAX_TEXT:
            raise KeelError(f"its {name} is over Go's limit of {MAX_TEXT >> 20} MiB")
        folders.add(name[:-1]) if name.endswith("/") else files.append(name)
    seen = set[str]()
    for name in (*files, *folders | folders_of([*files, *folders])):
        if (folded := "".join(map(_folded, name))) in seen:
            raise KeelError(f"it holds {name[:300]!r} twice, or in two letter cases")
        seen.add(folded)


def _folded(letter: str) -> str:
    """Unicode's simple folding, as Go has it: the long s is an s, but the sharp s is no `ss`."""
    return next((it for it in (letter.casefold(), letter.lower()) if len(it) == 1), letter)


def _is_portable(name: str) -> bool:
    letters = name.isascii() or all(it.isascii() or it.isalpha() for it in name)
    return letters and bool(_NAME.fullmatch(name)) and not _DEVICE.fullmatch(name)
