"""Finding the files of a private cache that a power cut has emptied or cut short.

Installers do not sync what they cache, and most take it again unread. So a new agent checks what
was written last. Older files are on disk, and `Restores` compares the copies of uv and Bun.
"""

import hashlib
import os
import re
import time
import zipfile
import zlib
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path

from keelmirror.ecosystems.golang.paths import DOWNLOADS
from keelmirror.ecosystems.pins import digest_of
from keelmirror.toolchains import file_hashes

WRITE_BACK_SECONDS = 300  # by when the kernel has written a file, which by default takes 35

_BY_HASH = re.compile(r"pnpm-store/[^/]+/files/(\w\w)/(\w{126})(-exec)?")
_YARNS = re.compile(r"(yarn-cache/[^/]+/npm-[^/]+/node_modules/(?:@[^/]+/)?[^/]+)/.+")
_GO = re.compile(r"mod/(?!cache/)([^@]+)@([^/]+)/.+")
_BUNS_MANIFEST = re.compile(r"bun/(@[^/]+/)?[^/]+/package\.json")
_YARNS_ZIP = re.compile(r"yarn/(projects/[^/]+/)?cache/[^/]+\.zip")
# The downloads of Maven, of Gradle and of Cargo.
_AS_SERVED = re.compile(r"downloads/.+|[^/]+/caches/modules-[^/]+/files-.+|cache/[^/]+/.+\.crate")


def damaged_in(folder: Path, may_be: Callable[[str, bytes], bool]) -> str | None:
    """The first such file or package. `may_be` says whether a name was served with a digest."""
    checks: dict[str, Callable[[], bool]] = {}
    for name in _written_last(folder):
        path = folder / name
        if found := _BY_HASH.fullmatch(name):
            checks[name] = partial(_has_hash, path, found[1] + found[2])
        elif found := _YARNS.fullmatch(name):
            checks[found[1]] = partial(_is_its_tarball, folder / found[1])
        elif found := _GO.fullmatch(name):
            module, archive = f"mod/{found[1]}@{found[2]}", f"{found[1]}/@v/{found[2]}.zip"
            checks[module] = partial(
                _is_its_zip, folder / module, folder / "mod" / DOWNLOADS / archive
            )
        elif _BUNS_MANIFEST.fullmatch(name):
            checks[name] = partial(_has_content, path)
        elif _YARNS_ZIP.fullmatch(name):
            checks[name] = partial(_is_whole_zip, path)
        elif _AS_SERVED.fullmatch(name):
            checks[name] = partial(_is_as_served, path, may_be)
    if suspects := [name for name, check in checks.items() if not _passes(check)]:
        time.sleep(1)  # an installer that has outlived the last agent may be writing them
    return next((it for it in suspects if not _passes(checks[it])), None)


def _written_last(folder: Path) -> Iterator[str]:
    """By the date that installers cannot set."""
    dates = {}
    for parent, _, names in os.walk(folder):
        for path in (f"{parent}/{it}" for it in names):
            with suppress(FileNotFoundError):
                dates[path] = os.lstat(path).st_ctime
    start = max(dates.values(), default=0) - WRITE_BACK_SECONDS
    return (it.removeprefix(f"{folder}/") for it, date in dates.items() if date >= start)


def _passes(check: Callable[[], bool]) -> bool:
    try:
        return check()
    except FileNotFoundError:  # an installer is still writing it, or will fetch it again
        return True
    except file_hashes.ERRORS:
        return False


def _has_content(path: Path) -> bool:
    return path.stat().st_size > 0


def _is_whole_zip(path: Path) -> bool:
    with suppress(zlib.error, EOFError), zipfile.ZipFile(path) as packed:
        return packed.testzip() is None
    return False


def _is_as_served(path: Path, may_be: Callable[[str, bytes], bool]) -> bool:
    return may_be(path.name, digest_of(path))


def _has_hash(path: Path, sha512: str) -> bool:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha512").hexdigest() == sha512


def _is_its_tarball(package: Path) -> bool:
    if not _has_content(package / ".yarn-metadata.json"):  # which Yarn writes last
        return False
    with (package / ".yarn-tarball.tgz").open("rb") as file:
        wanted = file_hashes.of_tarball(file)[1].files
    return all(
        wanted.get(name, it) == it for name, it in file_hashes.files_in(str(package)).items()
    )


def _is_its_zip(module: Path, archive: Path) -> bool:
    if archive.with_suffix(".partial").exists():  # Go is still unpacking it
        return True
    with zipfile.ZipFile(archive) as packed:
        files = (it for it in packed.infolist() if not it.is_dir())
        paths = {module / it.filename.partition("@")[2].partition("/")[2]: it.CRC for it in files}
    is_whole = all(zlib.crc32(path.read_bytes()) == it for path, it in paths.items())
    return is_whole and _has_content(archive.with_suffix(".ziphash"))
