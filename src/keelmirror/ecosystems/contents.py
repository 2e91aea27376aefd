"""Which packages a local archive is or holds, by its content, whatever it is called."""

import re
import tarfile
import zipfile
import zlib
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path

from keelmirror.ecosystems.manifest import MAX_METADATA
from keelmirror.ecosystems.npm import Npm
from keelmirror.ecosystems.npm.document import parse_json
from keelmirror.ecosystems.npm.installed import stated_release as npm_release
from keelmirror.ecosystems.pins import (
    READ_ERRORS,
    Holding,
    Pin,
    Reading,
    Skipped,
    Unread,
    cause_of,
    digest_of,
    open_regular,
)
from keelmirror.ecosystems.pypi.checking import stated_release as pypi_release
from keelmirror.ecosystems.pypi.filenames import file_target
from keelmirror.ecosystems.targets import Target, packages_inside
from keelmirror.ecosystems.unpack import Member, tar_members
from keelmirror.errors import KeelError

MAX_UNNAMED = 256 << 20  # of a tar archive that nothing says is a package; all of it must be read

SUFFIXES = (".whl", ".zip", ".tgz", ".tar.gz", ".tar", ".tar.bz2", ".tar.xz")
_VERSIONED = re.compile(r".+-\d+\.\d[^-]*(-[\w.]+)?\.(tgz|zip|tar\.gz)")
_NPM_TOP = "package/"
_INSTALLED = re.compile(r"(^|/)node_modules/(@[^/]+/)?[^/]+/package\.json$|\.dist-info/METADATA$")


def found_archive(path: Path) -> Reading:
    """One that lies in a folder, and may as well be a backup or a download of any kind."""
    return _read(path, expected=path.name.lower().endswith(".whl"))


def named_archive(path: Path) -> Reading:
    """One that a user, a requirement or a lockfile names."""
    return _read(path, expected=True)


def _read(path: Path, expected: bool) -> Reading:
    with open_regular(path) as file:
        start, size = file.read(262), file.seek(0, 2)
    is_zip, name = start.startswith(b"PK"), path.name.lower()
    is_plain = start[257:] == b"ustar"
    members = _zip_members if is_zip else _plain_members if is_plain else tar_members
    named, contents = file_target(name), _Contents(name)
    cause = ""
    try:
        for member in members(path):
            contents.add(*member)
            if size > MAX_UNNAMED and not (is_zip or expected or named or contents.has_npm_top):
                yield Skipped(path, f"it is over {MAX_UNNAMED >> 20} MiB, and named as no package")
                return
    except READ_ERRORS as error:
        other_form = start.startswith((b"BZh", b"\xfd7zXZ"))
        cause = "keel does not unpack bzip2 or xz" if other_form else cause_of(error)
    # Many sdists hold a package.json too. npm unpacks much that the library refuses.
    may_be_npm = contents.has_package_json or (cause and (expected or size <= MAX_UNNAMED))
    if not is_zip and (contents.has_npm_top or (may_be_npm and not contents.own)):
        try:
            if contents.add_npm(path):
                cause = ""
        except READ_ERRORS as error:
            cause = cause or cause_of(error)
    claims = contents.own + contents.npm
    if cause:
        is_package = expected or claims or contents.has_npm_top or _VERSIONED.fullmatch(name)
        yield (Unread if is_package else Skipped)(path, cause)
    elif not (claims or contents.inside or (named and contents.builds)):
        is_fault = expected and not (contents.builds or contents.has_package_json)
        yield (Unread if is_fault else Skipped)(path, "it holds no package's metadata")
    if named and (name.endswith(".whl") or (not claims and (expected or contents.builds))):
        claims.insert(0, named.release)  # which is what installers go by
    # A wheel that is none of its release's files counts as built from the sdist.
    pin = Pin(None, (digest_of(path),), installed=name.endswith(".whl"), local=True)
    pins = [pin._replace(release=it) for it in {it.prefix: it for it in claims}.values()] or [pin]
    if contents.npm or not contents.own:  # what a Python package holds is its data
        pins += dict.fromkeys(contents.inside)
    yield Holding(path, tuple(pins), f"remove {path.name}, and use another version")


class _Contents:
    def __init__(self, filename: str) -> None:
        self._filename = filename
        self.own: list[Target] = []  # the Python packages that it says it is
        self.npm: list[Target] = []
        self.inside: list[Pin] = []  # installed packages, and wheels by their names
        self.builds = self.has_npm_top = self.has_package_json = False

    def add(self, name: str, read: Callable[[], bytes]) -> None:
        below = name.partition("/")[2]
        self.has_npm_top |= name.startswith(_NPM_TOP)
        self.builds |= below in ("setup.py", "pyproject.toml")
        of_wheel = below == "METADATA" and name.endswith(".dist-info/METADATA")
        if of_wheel if self._filename.endswith(".whl") else below == "PKG-INFO":
            self.own.append(pypi_release(read()))
        elif below == "package.json":
            self.has_package_json = True
            if self.has_npm_top:
                parse_json(read())  # which raises if it is garbled
        elif _INSTALLED.search(name):
            with suppress(KeelError):  # test fixtures are often no real packages
                if release := (npm_release if name.endswith(".json") else pypi_release)(read()):
                    self.inside.append(Pin(release, installed=release.ecosystem == "pypi"))
        elif name.endswith(".whl") and (file := file_target(name.rpartition("/")[2])):
            self.inside.append(Pin(file.release, filenames=(file.filename or "",)))

    def add_npm(self, path: Path) -> bool:
        """What it is and bundles, as the catalog would record them. True if it has no flaw."""
        described = Npm().describe(path, path.name)
        if described.project and described.version:
            self.npm.append(Target("npm", described.project, described.version))
        inside = packages_inside(described.manifest)
        self.inside += [Pin(None, (it.digest,)) if it.digest else Pin(it) for it in inside]
        return described.flaw is None


def _plain_members(path: Path) -> Iterator[Member]:
    """Of a tar archive that is not compressed, which installers take too."""

    def read(member: tarfile.TarInfo) -> bytes:
        if member.size > MAX_METADATA:
            raise KeelError(f"{member.name!r} is over the limit of {MAX_METADATA >> 20} MiB")
        file.seek(member.offset_data)
        return file.read(member.size)

    try:
        with open_regular(path) as file, tarfile.open(path, "r:") as archive:
            files = (it for it in archive if it.isfile())
            yield from ((it.name.removeprefix("./"), partial(read, it)) for it in files)
    except tarfile.TarError as error:
        raise KeelError(f"the archive is damaged or cut short ({error})") from None


def _zip_members(path: Path) -> Iterator[Member]:
    """Unpacks only the members that are read, since the digest covers the rest."""

    def read(member: zipfile.ZipInfo) -> bytes:
        if member.compress_type not in (zipfile.ZIP_STORED, zipfile.ZIP_DEFLATED):
            raise KeelError(f"{member.filename!r} is compressed by a method other than deflate")
        if member.file_size > MAX_METADATA:
            raise KeelError(f"{member.filename!r} is over the limit of {MAX_METADATA >> 20} MiB")
        try:
            with archive.open(member) as file:
                return file.read(MAX_METADATA)
        except (zipfile.BadZipFile, zlib.error, EOFError, RuntimeError) as error:
            raise KeelError(f"the archive is damaged or cut short ({error})") from None

    try:
        with zipfile.ZipFile(path) as archive:
            yield from ((it.filename, partial(read, it)) for it in archive.infolist())
    except (zipfile.BadZipFile, RuntimeError) as error:
        raise KeelError(f"the archive is damaged or cut short ({error})") from None
