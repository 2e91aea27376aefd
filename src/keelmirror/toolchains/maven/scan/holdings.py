"""Which artifacts lie in jars, in repositories on disk and in the installers' caches."""

import os
import re
import zipfile
import zlib
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from hashlib import sha256
from io import BytesIO
from pathlib import Path

from keelmirror.ecosystems.maven import MAVEN
from keelmirror.ecosystems.maven.paths import release_of, stem_of
from keelmirror.ecosystems.pins import READ_ERRORS, Holding, Pin, by_identity, digest_of
from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.scan.contents import SUFFIXES
from keelmirror.toolchains.scan.finder import ArchiveReader

_PROPERTIES = re.compile(r"(?:^|/)META-INF/maven/([^/]+)/([^/]+)/pom\.properties$")
_VERSION = re.compile(rb"^\s*version\s*[=:]\s*(\S+)", re.MULTILINE)
_DAMAGE = (*READ_ERRORS, zipfile.BadZipFile, zlib.error, RuntimeError, EOFError)
_MAX_PROPERTIES = 64 << 10


def _stated(name: str, read: Callable[[], bytes]) -> Target | None:
    """Maven writes the names of a release into its jar."""
    if (found := _PROPERTIES.search(name)) and (version := _VERSION.search(read())):
        return release_of(found[1], found[2], version[1].decode(errors="replace"))
    return None


def _stated_in(jar: Path | BytesIO) -> list[Target]:
    with suppress(*_DAMAGE), zipfile.ZipFile(jar) as archive:
        names = filter(_PROPERTIES.search, archive.namelist())
        found = (_stated(it, partial(archive.open(it).read, _MAX_PROPERTIES)) for it in names)
        return list(filter(None, found))
    return []  # its digest still counts


def holds_archives(path: Path) -> bool:
    if path.name.endswith(MAVEN.zip_suffixes) and os.path.isfile(path):
        with suppress(*_DAMAGE), zipfile.ZipFile(path) as archive:
            return any(it.lower().endswith(SUFFIXES) for it in archive.namelist())
    return False


class JarReader(ArchiveReader):
    """A shaded jar holds other releases unpacked, and an application's holds their jars."""

    def __init__(self, path: Path) -> None:
        super().__init__(path)
        self.is_package = path.name.lower().endswith(MAVEN.zip_suffixes)
        self._releases: list[Target] = []

    def add(self, name: str, read: Callable[[], bytes]) -> None:
        if name.endswith(MAVEN.zip_suffixes):
            self.inside.append(Pin(None, (sha256(data := read()).digest(),), local=True))
            self.inside += (Pin(it, installed=True) for it in _stated_in(BytesIO(data)))
        elif release := _stated(name, read):
            self._releases.append(release)

    def finish(self, damaged: bool) -> bool:
        named = [it for it in self._releases if self.path.name.startswith(stem_of(it))]
        own = self._releases if len(self._releases) == 1 else named[:1]
        self.own += map(Pin, own)
        self.inside += (Pin(it, installed=True) for it in self._releases if it not in own)
        return False


def at_hand(path: Path, file: Target | None) -> Pin:
    """A file whose place in a repository or a cache may give its names."""
    names = (file.filename,) if file and file.filename else ()
    return Pin(file and file.release, (digest_of(path),), names, local=True)


@by_identity
def _unpacked_in(path: Path) -> tuple[Pin, ...]:
    jar = path.name.endswith(MAVEN.zip_suffixes)
    return tuple(Pin(it, installed=True) for it in (_stated_in(path) if jar else ()))


def local_file(path: Path, file: Target | None = None) -> Holding:
    """By its bytes, by the names that its place gives it, and by those that it states."""
    pins = [at_hand(path, file), *_unpacked_in(path)]
    stated = (it for it in pins[1:] if it.release != pins[0].release)
    return Holding(path, (pins[0], *stated), f"remove {path.name}, and use another version")
