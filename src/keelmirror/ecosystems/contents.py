"""Which packages a local archive is or holds, by its content, whatever it is called."""

import re
import zipfile
import zlib
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path

from keelmirror.ecosystems.manifest import MAX_METADATA
from keelmirror.ecosystems.npm import Npm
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

_OTHER_FORMS = (".tar", ".tar.bz2", ".tar.xz")  # pip installs these, and registries take none
SUFFIXES = (".whl", ".zip", ".tgz", ".tar.gz", *_OTHER_FORMS)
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
        start, size = file.read(len(_NPM_TOP)), file.seek(0, 2)
    is_zip, name = start.startswith(b"PK"), path.name.lower()
    named, contents = file_target(name), _Contents(name)
    try:
        for member in _zip_members(path) if is_zip else tar_members(path):
            contents.add(*member)
            if size > MAX_UNNAMED and not (is_zip or expected or named or contents.has_npm_top):
                yield Skipped(path, f"it is over {MAX_UNNAMED >> 20} MiB, and named as no package")
                return
        if contents.is_npm and not is_zip:
            contents.add_bundled(path)
    except READ_ERRORS as error:
        has_npm_top = contents.has_npm_top or start == _NPM_TOP.encode()
        is_package = expected or has_npm_top or contents.own or _VERSIONED.fullmatch(name)
        other_form = name.endswith(_OTHER_FORMS) and not start.startswith(b"\x1f\x8b")
        cause = "it is neither a zip nor a gzipped tar archive" if other_form else cause_of(error)
        yield (Unread if is_package else Skipped)(path, cause)
    else:
        if not (contents.own or contents.npm or contents.inside or (named and contents.builds)):
            is_fault = expected and not contents.builds
            yield (Unread if is_fault else Skipped)(path, "it holds no package's metadata")
    claims = contents.own + ([contents.npm] if contents.npm and contents.is_npm else [])
    if named and (name.endswith(".whl") or (not claims and (expected or contents.builds))):
        claims.insert(0, named.release)  # which is what installers go by
    # A wheel that is none of its release's files counts as built from the sdist.
    pin = Pin(None, (digest_of(path),), installed=name.endswith(".whl"), local=True)
    pins = [pin._replace(release=it) for it in {it.prefix: it for it in claims}.values()] or [pin]
    if contents.is_npm or not contents.own:  # what a Python package holds is its data
        pins += dict.fromkeys(contents.inside)
    yield Holding(path, tuple(pins), f"remove {path.name}, and use another version")


class _Contents:
    def __init__(self, filename: str) -> None:
        self._filename = filename
        self.own: list[Target] = []  # the Python packages that it says it is
        self.npm: Target | None = None
        self.inside: list[Pin] = []  # installed packages, and wheels by their names
        self.builds = self.has_npm_top = False

    @property
    def is_npm(self) -> bool:
        """Many sdists hold a package.json too."""
        return bool(self.npm) and (self.has_npm_top or not self.own)

    def add(self, name: str, read: Callable[[], bytes]) -> None:
        below = name.partition("/")[2]
        self.has_npm_top |= name.startswith(_NPM_TOP)
        self.builds |= below in ("setup.py", "pyproject.toml")
        of_wheel = below == "METADATA" and name.endswith(".dist-info/METADATA")
        if of_wheel if self._filename.endswith(".whl") else below == "PKG-INFO":
            self.own.append(pypi_release(read()))
        elif below == "package.json" and not self._filename.endswith(".whl"):
            try:
                self.npm = npm_release(read())
            except KeelError:
                if self.has_npm_top:
                    raise
        elif _INSTALLED.search(name):
            with suppress(KeelError):  # test fixtures are often no real packages
                if release := (npm_release if name.endswith(".json") else pypi_release)(read()):
                    self.inside.append(Pin(release, installed=release.ecosystem == "pypi"))
        elif name.endswith(".whl") and (file := file_target(name.rpartition("/")[2])):
            self.inside.append(Pin(file.release, filenames=(file.filename or "",)))

    def add_bundled(self, path: Path) -> None:
        """As the catalog would record them, with the tarballs that its dependencies name."""
        inside = packages_inside(Npm().describe(path, path.name).manifest)
        self.inside += [Pin(None, (it.digest,)) if it.digest else Pin(it) for it in inside]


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
