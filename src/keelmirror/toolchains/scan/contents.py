"""Which packages a local archive is or holds, by its content, whatever it is called."""

import re
from collections.abc import Iterable
from pathlib import Path
from typing import IO, Literal, NamedTuple

from keelmirror.ecosystems.pins import (
    READ_ERRORS,
    Holding,
    Pin,
    Reading,
    Skipped,
    Unread,
    cause_of,
    digest_of,
)
from keelmirror.ecosystems.unpack import PACKAGE_ZIPS, UnsupportedArchive, members
from keelmirror.toolchains import SUPPORT
from keelmirror.toolchains.scan.finder import Finder

_MAX_REREAD = 256 << 20  # of a damaged archive that nothing says is a package
NO_METADATA = "it holds no package's metadata"
SUFFIXES = (*PACKAGE_ZIPS, ".zip", ".tgz", ".tar.gz", ".tar", ".tar.bz2", ".tar.xz", ".tar.zst")
_PACKAGES = (*PACKAGE_ZIPS, ".crate")
_VERSIONED = re.compile(r".+-\d+\.\d[^-]*(-[\w.]+)?\.(tgz|zip|tar\.gz)")

# A user, a requirement or a lockfile names it; or it lies in a folder, and may as well be a backup,
# with the suffix of an archive or only the first bytes of one.
Known = Literal["named", "suffix", "content"]


class Contents(NamedTuple):
    """What one pass through an archive shows."""

    pins: tuple[Pin, ...] = ()  # its own come first
    note: Unread | Skipped | None = None
    # Whether it needs a search too: as any folder, or as an installed package with archives in it.
    # Or only for the digests of the wheels in it, which are its own project's or part of a wheel.
    unpack_as: Literal["folder", "package", "digests"] | None = None


def holding_of(path: Path, pins: Iterable[Pin]) -> Holding:
    return Holding(path, tuple(dict.fromkeys(pins)), f"remove {path.name}, and use another version")


def read_plain(path: Path) -> Reading:
    """Any file may have been published, and so stopped, as it is."""
    yield holding_of(path, [Pin(None, (digest_of(path),), local=True)])


def read_archive(
    path: Path, known: Known, finders: Iterable[Finder] = (), as_zip: IO[bytes] | None = None
) -> Contents:
    finders = list(finders) or [kind.finder() for kind in SUPPORT.values()]
    readers, filename = [finder.archive(path) for finder in finders], path.name.lower()
    expected = known == "named" or filename.endswith(PACKAGE_ZIPS)
    is_large, cause, tops = path.stat().st_size > _MAX_REREAD, "", set[str]()
    archives, is_unsupported = set[str](), False
    try:
        for name, read in members(path, as_zip):
            tops.add(name.partition("/")[0])
            if name.lower().endswith(SUFFIXES):
                archives.add(name.lower().rpartition(".")[2])
            for reader in readers:
                reader.add(name, read)
    except UnsupportedArchive as error:
        cause, is_unsupported = cause_of(error), True
    except READ_ERRORS as error:
        if known == "content" and not tops:
            return Contents()  # other data that is compressed
        cause = cause_of(error)
    for reader in readers:
        try:
            if reader.finish(bool(cause) and (expected or not is_large)):
                cause = ""
        except READ_ERRORS as error:
            cause = cause or cause_of(error)
    own = [pin for reader in readers for pin in reader.own]
    is_data = any(reader.rest_is_data for reader in readers)
    inside = [] if is_data else [pin for reader in readers for pin in reader.inside]
    is_package = any(reader.is_package for reader in readers)
    note: Unread | Skipped | None = None
    if cause:
        is_fault = expected or own or is_package or is_unsupported or _VERSIONED.fullmatch(filename)
        note = (Unread if is_fault else Skipped)(path, cause)
    elif not (own or inside) and known != "content":
        note = (Unread if expected and not is_package else Skipped)(path, NO_METADATA)
    pins = []
    if own or inside or known != "content":
        pins = [it._replace(digests=(digest_of(path),), local=True) for it in own or [Pin(None)]]
    found = Contents((*pins, *inside), note)
    # Its reader knows by their names whether the wheels in it are other projects'.
    if is_data and (archives - {"whl"} or any(reader.may_be_bundle for reader in readers)):
        return found._replace(unpack_as="package")
    if is_data or not tops:
        return found._replace(unpack_as="digests") if archives and not cause else found
    # A layer with app/package.json states a release too, so that alone makes no package.
    if filename.endswith(_PACKAGES) or (own and tops == {"package"}):
        return found._replace(unpack_as="package" if archives else None)
    if cause and not (own or is_package):
        found = found._replace(note=None)  # unpacking reads all of it, and says what it cannot
    return found._replace(unpack_as="folder")
