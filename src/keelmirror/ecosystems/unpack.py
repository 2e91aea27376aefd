"""Reading through zip and tar archives in bounded memory, checking every checksum."""

import bz2
import gzip
import lzma
import tarfile
import zipfile
import zlib
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from functools import partial
from pathlib import Path
from typing import IO, Any, Literal, NamedTuple, cast

import pyzstd

from keelmirror.ecosystems import ECOSYSTEMS
from keelmirror.ecosystems.archive_files import check_limits
from keelmirror.ecosystems.manifest import MAX_METADATA
from keelmirror.ecosystems.pins import open_regular
from keelmirror.errors import KeelError

PACKAGE_ZIPS = tuple(it for kind in ECOSYSTEMS.values() for it in kind.zip_suffixes)
_EXTENDED = b"LKxgX"  # long names and pax headers, which tarfile reads whole
_STEP = 1 << 20
# It may start with a skippable frame, as from pzstd. Those have sixteen magic numbers.
_ZSTANDARD = b"\x28\xb5\x2f\xfd", *(b"%c\x2a\x4d\x18" % it for it in range(0x50, 0x60))
Opener = Callable[..., Any]
_COMPRESSED: dict[bytes, Opener] = {
    b"\x1f\x8b": gzip.open,
    b"BZh": bz2.open,
    b"\xfd7zXZ": lzma.open,
    **dict.fromkeys(_ZSTANDARD, pyzstd.open),
}

# A member's path, and a function that reads it. That works only until the next member is taken.
Member = tuple[str, Callable[[], bytes]]


class Item(NamedTuple):
    """A member of any kind. It can be opened only until the next one is taken."""

    name: str
    kind: Literal["file", "folder", "symlink", "hardlink"]
    size: int
    open: Callable[[], AbstractContextManager[IO[bytes]]]
    target: str = ""  # of a link in a tar archive. One in a zip archive counts as a file


class UnsupportedArchive(KeelError):
    """The archive is compressed in a way that keel cannot read."""


class NoMetadata(KeelError):
    """The archive is sound, but lacks the file in which a package describes itself."""


def may_be_archive(start: bytes) -> bool:
    """Whether a file's first bytes are those of a zip archive, a tar archive or compressed data."""
    return start.startswith((b"PK\3\4", *_COMPRESSED)) or start[257:262] == b"ustar"


def members(path: Path, as_zip: IO[bytes] | None = None) -> Iterator[Member]:
    """The files of an archive of any usual form. Of a zip, only those read are checked.

    `as_zip` is read in the file's place.
    """
    return _files(_zip_items(path, False, as_zip) if as_zip else items(path))


def items(path: Path) -> Iterator[Item]:
    with open_regular(path) as file:
        start = file.read(8)
        # A zip archive is read from its end, and so may start with anything.
        may_be_zip = path.suffix.lower() in (".zip", *PACKAGE_ZIPS) or start.startswith(b"#!")
        is_zip = may_be_zip and zipfile.is_zipfile(file)
    if is_zip or start.startswith((b"PK\3\4", b"PK\5\6")):
        return _zip_items(path, check_all=False)
    if start.startswith(_ZSTANDARD):
        try:
            with pyzstd.open(path) as unpacked:
                unpacked.read(tarfile.BLOCKSIZE)
        except (pyzstd.ZstdError, EOFError) as error:  # also for a dictionary, or a huge window
            raise UnsupportedArchive(f"its Zstandard data cannot be read ({error})") from None
    return _tar_items(path, next((v for k, v in _COMPRESSED.items() if start.startswith(k)), open))


def zip_members(path: Path, check_all: bool = True) -> Iterator[Member]:
    """The files of a zip archive. With `check_all`, it is known to be sound once all are taken."""
    return _files(_zip_items(path, check_all))


def _zip_items(path: Path, check_all: bool, content: IO[bytes] | None = None) -> Iterator[Item]:
    def opened(member: zipfile.ZipInfo) -> IO[bytes]:
        # Only these two methods unpack a step at a time, and registries accept no others.
        if member.compress_type not in (zipfile.ZIP_STORED, zipfile.ZIP_DEFLATED):
            raise KeelError(f"{member.filename!r} is compressed by a method other than deflate")
        return archive.open(member)

    with _damage_reported(), zipfile.ZipFile(content or path) as archive:
        listed = archive.infolist()
        check_limits(path.stat().st_size, len(listed), sum(each.file_size for each in listed))
        for member in listed:
            if check_all:
                with opened(member) as file:
                    while file.read(_STEP):
                        pass
            is_folder, read = member.filename.endswith("/"), partial(_opened, opened, member)
            yield Item(member.filename, "folder" if is_folder else "file", member.file_size, read)


def tar_members(path: Path, opener: Opener = gzip.open) -> Iterator[Member]:
    """The regular files of a tar archive. It is known to be sound once all are taken."""
    return _files(_tar_items(path, opener))


def _tar_items(path: Path, opener: Opener) -> Iterator[Item]:
    size = path.stat().st_size
    with _damage_reported(), opener(path, "rb") as unpacked:
        stream = _LastRead(unpacked)
        with tarfile.open(fileobj=cast(IO[bytes], stream), mode="r:", tarinfo=_Header) as archive:
            count = 0
            while member := archive.next():
                count += 1
                check_limits(size, count, max(archive.offset, member.size))
                archive.members.clear()  # type: ignore[attr-defined]  # or it keeps them all
                read = partial(_opened, archive.extractfile, member)
                if member.isfile():
                    yield Item(member.name, "file", member.size, read)
                elif member.isdir():
                    yield Item(member.name, "folder", 0, read)
                elif member.issym():
                    yield Item(member.name, "symlink", 0, read, member.linkname)
                elif member.islnk():
                    yield Item(member.name, "hardlink", 0, read, member.linkname)
        # tarfile takes a bad header for the end of the archive.
        if any(stream.last):
            raise tarfile.ReadError("bad tar header")
        while unpacked.read(_STEP):  # the checksum comes last
            check_limits(size, count, unpacked.tell())


class _Header(tarfile.TarInfo):
    """Keeps tarfile from reading a header of any size that the archive claims."""

    def _proc_member(self, archive: tarfile.TarFile) -> object:  # tarfile's hook for subclasses
        if self.type in _EXTENDED and not 0 <= self.size <= MAX_METADATA:
            raise KeelError(f"a tar header is over the limit of {MAX_METADATA >> 20} MiB")
        return super()._proc_member(archive)  # type: ignore[misc]  # not in the stubs


class _LastRead:
    def __init__(self, file: IO[bytes]) -> None:
        self._read, self.seek, self.tell = file.read, file.seek, file.tell
        self.last = b""

    def read(self, size: int) -> bytes:
        self.last = self._read(size)
        return self.last

    def seekable(self) -> bool:
        return True


def _files(found: Iterator[Item]) -> Iterator[Member]:
    return ((it.name.removeprefix("./"), partial(_read, it)) for it in found if it.kind == "file")


def _read(item: Item) -> bytes:
    if item.size > MAX_METADATA:
        raise KeelError(f"{item.name!r} is over the limit of {MAX_METADATA >> 20} MiB")
    with item.open() as file:
        return file.read(item.size)


@contextmanager
def _opened(opener: Callable[..., IO[bytes] | None], info: object) -> Iterator[IO[bytes]]:
    with _damage_reported(), cast(IO[bytes], opener(info)) as file:
        yield file


@contextmanager
def _damage_reported() -> Iterator[None]:
    try:
        yield
    except (
        zipfile.BadZipFile,
        gzip.BadGzipFile,
        tarfile.TarError,
        zlib.error,
        lzma.LZMAError,
        pyzstd.ZstdError,
        EOFError,
        ValueError,  # a name that is not text, or an offset before the start
        RuntimeError,  # encrypted, or needs a newer zip version
    ) as error:
        raise KeelError(f"the archive is damaged or cut short ({error or 'no data'})") from None
