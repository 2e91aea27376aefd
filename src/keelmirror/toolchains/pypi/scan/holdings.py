"""The Python packages in an environment, an archive or a folder of archives."""

import json
import os
import re
from collections.abc import Collection, Iterator
from contextlib import suppress
from html import unescape
from pathlib import Path
from urllib.parse import unquote

from keelmirror.ecosystems.pins import (
    READ_ERRORS,
    Holding,
    Pin,
    Unread,
    Unreadable,
    by_identity,
    digest_of,
    read_bytes,
)
from keelmirror.ecosystems.pypi.filenames import expand_tags, file_target, filename_in, release_of
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError
from keelmirror.roots import real_path
from keelmirror.toolchains import SUPPORT
from keelmirror.toolchains.pypi.scan.import_path import added_folders
from keelmirror.toolchains.pypi.scan.lockfiles import digests_in
from keelmirror.toolchains.pypi.scan.requirements import ARCHIVES, local_path
from keelmirror.toolchains.pypi.scan.suffixes import COMING, GOING

INSTALLED = re.compile(
    r"(?P<name>.+?)-(?P<version>\d[^-]*)(-py[\d.]+.*)?"
    rf"\.(dist-info|egg-info|egg|{GOING[1:]}|{COMING[1:]})",
    re.IGNORECASE,
)
BUILT_BY_UV, BUILT_BELOW_GATE = _BUILD_MARKS = "uv_build.json", "keel_build"  # in a .dist-info
_DIGEST_MARK = "keel_sha256"  # on what an installer took from a folder of links
_HREF = re.compile(r"""href\s*+=\s*+["']?([^"'>#?]+)""", re.IGNORECASE)


def sites_of(folder: Path) -> list[Path]:
    """The folders that packages are installed in, under an environment or a `--target`."""
    patterns = ("lib*/py*/*-packages", "local/lib*/py*/*-packages")  # the second is Debian's
    sites = {Path(real_path(site)) for pattern in patterns for site in folder.glob(pattern)}
    return sorted(sites) or ([folder] if any(folder.glob("*.dist-info")) else [])


def environment(site: Path, way_out: str = "uninstall {name}") -> Holding:
    pins: list[Pin] = []
    with suppress(FileNotFoundError, NotADirectoryError), os.scandir(site) as entries:
        for entry in entries:
            if entry.name.endswith(("-info", ".egg")):
                with suppress(FileNotFoundError):
                    pins += installed(info := Path(entry.path)) or misnamed(info)
    return Holding(site, tuple(pins), way_out)


def elsewhere(site: Path, own: Collection[str]) -> Iterator[Holding]:
    """What its Python imports from other folders. Its `own` projects hide their namesakes there,
    unless those may come first.
    """
    hidden = set(own)
    for folder, _, may_be_first in added_folders(site):
        if folder.suffix == ".egg":
            pins = installed(folder)
        elif folder.suffix == ".whl":
            pins = archive(folder).pins
        else:
            found = environment(folder).pins if os.access(folder, os.R_OK | os.X_OK) else ()
            shown = (it for it in found if it.release and it.release.project not in hidden)
            pins = found if may_be_first else tuple(shown)
            hidden.update(it.release.project for it in pins if it.release)
        if pins:
            yield Holding(folder, pins, "uninstall {name} there, or take that off the import path")


@by_identity
def installed(info: Path) -> tuple[Pin, ...]:
    """The package that a .dist-info, an .egg-info or an .egg stands for, by its name."""
    if not (match := INSTALLED.fullmatch(info.name)):
        return ()
    digests: tuple[bytes, ...] = ()
    fetched = None
    with suppress(*READ_ERRORS):
        origin = json.loads(read_bytes(info / "direct_url.json"))
        if "dir_info" in origin or "vcs_info" in origin:
            return ()  # a source tree or a git commit, which is no file of the catalog
        noted, fetched = origin["archive_info"], file_target(filename_in(origin.get("url", "")))
        hashes = f"sha256:{noted.get('hashes', {}).get('sha256')} {noted.get('hash')}"
        digests = digests_in(hashes)[:1]
        # uv notes no hash of a local file, which will do itself if it has not changed since.
        file = None if digests else local_path(origin.get("url", "://"), info)
        if file and is_archive(file) and file.stat().st_ctime_ns <= info.stat().st_mtime_ns:
            digests = (digest_of(file),)
    tags: list[str] = []
    if not any((info / it).exists() for it in _BUILD_MARKS):
        with suppress(OSError, KeelError):  # without tags, it counts as any file of its release
            wheel = read_bytes(info / "WHEEL").decode(errors="replace")
            tags = re.findall(r"(?m)^Tag:[ \t]*+(\S{1,255})", wheel)[:100]
    try:
        release = release_of(match["name"], match["version"])
    except KeelError:  # such as the `~name` that an interrupted pip leaves
        return ()
    pin = Pin(release, digests, installed=True, tags=frozenset().union(*map(expand_tags, tags)))
    with suppress(*READ_ERRORS):
        if linked := digests_in(f"sha256:{read_bytes(info / _DIGEST_MARK).decode()}"):
            return pin, pin._replace(digests=linked)
    is_other = fetched and fetched.release.prefix != release.prefix
    return (pin, pin._replace(release=fetched.release)) if fetched and is_other else (pin,)


def misnamed(info: Path) -> tuple[Pin, ...]:
    """The package of a record whose name does not say which it is, while it has code there.

    pip renames a record to `~ame` before the code, and an .egg-info need not name its version.
    """
    site = info.parent
    with suppress(*READ_ERRORS):
        if info.name.startswith("~") and info.suffix == ".dist-info":
            release = stated_release(read_bytes(info / "METADATA"))
            record = read_bytes(info / "RECORD").decode(errors="surrogateescape")
            modules = re.findall(r"(?m)^([^,\n]+\.(?:py|so)),", record)
            others = (it.release for other in site.glob("[!~]*-info") for it in installed(other))
            is_replaced = any(it and it.project == release.project for it in others)
            if not is_replaced and any(os.path.exists(site / it) for it in modules):
                return (Pin(release, installed=True),)
        elif info.suffix == ".egg-info" and site.name.endswith("-packages"):
            metadata = read_bytes(info / "PKG-INFO" if info.is_dir() else info)
            return (
                ()
                if INSTALLED.fullmatch(info.name)
                else (Pin(stated_release(metadata), installed=True),)
            )
    return ()


def stated_release(metadata: bytes) -> Target:
    from email.parser import HeaderParser

    headers = HeaderParser().parsestr(metadata.decode("utf-8-sig", "replace"))
    if not headers["Name"] or not headers["Version"]:
        raise KeelError("its metadata lacks a Name or a Version")
    return release_of(str(headers["Name"]), str(headers["Version"]))


def is_archive(path: Path) -> bool:
    return path.name.lower().endswith(ARCHIVES) and os.path.isfile(path)


def archive(path: Path) -> Holding:
    """A local wheel or sdist, as `keel check` reads it."""
    return _archive(path) if os.path.isfile(path) else Holding(path, ())


@by_identity
def _archive(path: Path) -> Holding:
    from keelmirror.toolchains.scan.contents import NO_METADATA, holding_of, read_archive

    pins, note, _ = read_archive(path, "named", [SUPPORT["pypi"].finder()])
    # Where its name says which release it is, the installer says best what is wrong with it.
    if type(note) is Unread and note.cause != NO_METADATA and not pins[0].release:
        raise Unreadable(path, note.cause)
    return holding_of(path, pins)


def archives_under(place: Path) -> Iterator[Path]:
    """The local archives that an installer can reach from a folder of links, an index or a page."""
    if os.path.isdir(place):
        pages = [*place.glob("*.htm*"), *place.glob("*/index.html")]
        listed = (*place.iterdir(), *place.glob("*/*"))  # installers go by NAME-VERSION
        yield from (it for it in listed if "-" in it.name and is_archive(it))
    else:
        pages = [place] if place.suffix in (".html", ".htm") and os.path.isfile(place) else []
        yield from filter(is_archive, [place])
    for page in filter(os.path.isfile, pages):
        for link in map(unescape, _HREF.findall(read_bytes(page).decode(errors="replace"))):
            path = local_path(link if ":" in link else unquote(link), page.parent)
            if path and is_archive(path):
                yield path
