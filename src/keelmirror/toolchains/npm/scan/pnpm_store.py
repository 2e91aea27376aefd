"""Which packages are in a store of pnpm's, by its index."""

import os
import re
import sqlite3
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path

from keelmirror.ecosystems.cargo.names import release_of as crate_release
from keelmirror.ecosystems.pins import (
    READ_ERRORS,
    Holding,
    Pin,
    Reading,
    Skipped,
    Unread,
    cause_of,
    open_regular,
    read_bytes,
)
from keelmirror.ecosystems.pypi.filenames import file_target
from keelmirror.errors import KeelError
from keelmirror.toolchains.npm.scan.installed import files_under, stated_release
from keelmirror.toolchains.npm.scan.pnpm_lock import release_in
from keelmirror.toolchains.npm.scan.specs import GIT, SOURCE_TREE, release_in_url, sha256_in
from keelmirror.toolchains.scan.known import unknown

_LAYOUTS = ("v3", "v10", "v11")
_MAX_KEY = 8192
# A tool that is no registry's package, an archive at an address or a path, and pnpm's own notes.
_UNNAMED = re.compile(r"(.*@)?(runtime|tool|aqua|gh-release|file|https?):")
_NOTE = re.compile(r"[a-z-]+-v\d+:[0-9a-f]+")


def is_store(path: Path, entries: set[str]) -> bool:
    if not (re.fullmatch(r"v\d+", path.absolute().name) and "files" in entries):
        return False
    is_marked = path.name == "v3" or any(it.startswith(("index", "projects")) for it in entries)
    with suppress(OSError):
        return is_marked and all(
            re.fullmatch("[0-9a-f]{1,2}", it) for it in os.listdir(path / "files")
        )
    return False


def pnpm_store(folder: Path) -> Reading:
    """A store that has changed its kind of index keeps both."""
    pins, layout = dict[Pin, None](), folder.absolute().name
    database, index = folder / "index.db", folder / ("files" if layout == "v3" else "index")
    keys = pnpm_store_keys(database) if database.is_file() else []
    if layout not in _LAYOUTS:
        yield Unread(folder, unknown("the store layout", layout))
    elif not (database.is_file() or index.is_dir()) and any((folder / "files").iterdir()):
        yield Unread(folder, "it is a store of pnpm's without an index that keel knows")
    for path in files_under(index) if index.is_dir() else ():
        try:
            if path.suffix == ".json":
                named = release_in(re.sub(r"^(@[^+]+)\+", r"\1/", path.stem.partition("-")[2]))
                stated = stated_release(read_bytes(path))
                pins |= {Pin(it): None for it in (stated, named) if it}
                if not (stated or named):
                    yield Skipped(path, "it states no name and version")
            elif layout != "v3":
                keys.append(_key_of(path))
        except READ_ERRORS as error:
            yield Unread(path, cause_of(error))
    unnamed = 0
    for key in keys:
        package = key.rpartition("\t")[2]
        pins |= dict.fromkeys(found := list(pins_of_key(key)))
        if any(it.release for it in found) or _NOTE.fullmatch(key):
            continue
        if _UNNAMED.match(package) or SOURCE_TREE.match(package) or GIT.match(package):
            unnamed += 1
        else:
            yield Unread(folder, unknown("its entry", package))
    if unnamed:
        yield Skipped(folder, f"{unnamed:,} of its entries name no release of a registry")
    yield Holding(folder, tuple(pins), "run `pnpm store prune` once no project uses {name}")


def pnpm_store_keys(path: Path) -> list[str]:
    """A key ends in an integrity, a tab, and NAME@VERSION or an address."""
    # Unless a writer is at work, the plain read-only mode would leave files of its own behind.
    mode = "mode=ro" if os.path.exists(f"{path}-wal") else "immutable=1"
    try:
        with closing(sqlite3.connect(f"{path.absolute().as_uri()}?{mode}", uri=True)) as database:
            return [key for (key,) in database.execute("SELECT key FROM package_index")]
    except sqlite3.Error as error:
        raise KeelError(f"its {path.name} cannot be read: {error}") from None


def _key_of(path: Path) -> str:
    """An index of files has each key after its length."""
    with open_regular(path) as file:
        length = int.from_bytes(file.read(4), "little")
        if not 0 < length <= _MAX_KEY or len(key := file.read(length)) < length:
            raise KeelError("it is no entry of pnpm's index that keel knows")
    return key.decode()


def pins_of_key(key: str) -> Iterator[Pin]:
    *start, package = key.split("\t")
    digests, (kind, _, rest) = sha256_in(" ".join(start)), package.partition(":")
    if kind == "crate":
        yield Pin(crate_release(*rest.partition("@")[::2]), digests)
    elif kind == "python" and (file := file_target(rest)):
        yield Pin(file.release, digests, (rest,))
    elif _UNNAMED.match(package):
        yield from map(Pin, filter(None, [release_in_url(package)]))
        yield from (Pin(None, (it,)) for it in digests)
    elif release := release_in(re.sub(r"(?<=.)@[\w.-]+:", "@", package)):  # a named registry's
        yield Pin(release)
