"""The files that `keel install` takes from a wheel.

pip reads a wheel by the directory at its end, and uv by the header before each file. Where those
disagree, the wheel is refused. A plain wheel, as nearly all are, takes a short cut to the same
answer in install/store/packed.py.
"""

import os
import struct
import zlib
from array import array
from collections.abc import Iterator, Sequence
from itertools import accumulate, pairwise
from typing import NamedTuple

import deflate
from deflate import _deflate

from keelmirror.ecosystems.archive_files import (
    ArchiveFiles,
    Content,
    check_limits,
    folders_of,
    pieces_of,
    tidy_path,
    unmap_pages,
)
from keelmirror.errors import KeelError
from keelmirror.install.trees.layout import UnknownCompression
from keelmirror.native import twinned

_END, _END_64 = struct.Struct("<10xHLLH"), struct.Struct("<4s28xQQQ4s4xQ4x")
_LISTED, _LOCAL = struct.Struct("<4s4xHH4xLLLHHH4xLL"), struct.Struct("<4s2xHH4xLLLHH")
_EXTRA = struct.Struct("<HH")
_STORED, _DEFLATED = 0, 8
_INSTALLERS_METHODS = 12, 14, 93  # bzip2, LZMA and Zstandard
_ENCRYPTED, _SIZES_FOLLOW, _UTF_8 = 0x61, 0x8, 0x800
_ZIP_64, _UNICODE_PATH = 0x1, 0x7075
_IN_EXTRA = 0xFFFFFFFF
_LIBRARY = os.fsencode(_deflate.__file__)
_STEP = 1 << 20
_SPAN = struct.Struct("5Q")  # a member's start, end, size and CRC, and whether it is deflated
_HEADERS_MAPPED = 32  # reading one may map 2 MB around it

# The files' paths, sizes and whether each is executable, the folders, and the files' spans.
Columns = tuple[list[str], list[int], list[bool], list[str], bytes]


class _Member(NamedTuple):
    header: int
    start: int
    end: int
    size: int
    crc: int
    deflated: bool
    name: str
    executable: bool
    method: int


def unpack_wheel(content: memoryview, scratch: str) -> ArchiveFiles:
    try:
        start, end, count = _directory(content)
        check_limits(len(content), count, 0)
        paths, sizes, executable, listed, spans = _columns(content, start, end, count)
    except (struct.error, UnicodeDecodeError, OverflowError) as error:
        raise _damaged(error) from None
    check_limits(len(content), count, sum(sizes))
    if folders := set(listed) - {""}:
        folders -= set(paths) | folders_of([*folders, *paths])

    def span(place: int) -> bytes:
        return spans[place * _SPAN.size : (place + 1) * _SPAN.size]

    def stream(place: int) -> Iterator[Content]:
        return _inflated(content, paths[place], *_SPAN.unpack(span(place)))

    def read(places: Sequence[int]) -> list[Content]:
        offsets = list(accumulate([sizes[it] for it in places], initial=0))
        whole = inflate_all(_LIBRARY, content, array("Q", b"".join(map(span, places))), offsets[-1])
        unmap_pages(content)
        if whole is None:  # this names the file that is damaged
            return [b"".join(stream(it)) for it in places]
        view = memoryview(whole)
        return [view[start:end] for start, end in pairwise(offsets)]

    return ArchiveFiles(paths, sizes, executable, read, sorted(folders), stream)


def _columns(content: memoryview, start: int, end: int, count: int) -> Columns:
    members = list(_members(content, start, end, count))
    _check_coverage(content, sorted(members), start)
    files = [(path, it) for it in members if (path := tidy_path(it.name)) and it.name[-1] != "/"]
    for member in members:
        if member.method in _INSTALLERS_METHODS:
            check_limits(len(content), count, sum(it.size for it in members))
            raise UnknownCompression(
                f"{member.name[:300]!r} is compressed by a method other than deflate"
            )
    return (
        [path for path, _ in files],
        [it.size for _, it in files],
        [it.executable for _, it in files],
        [tidy_path(it.name) for it in members if it.name.endswith("/")],
        b"".join([_SPAN.pack(*it[1:6]) for _, it in files]),
    )


def _damaged(why: object) -> KeelError:
    return KeelError(f"the archive is damaged or cut short ({why})")


def _directory(content: memoryview) -> tuple[int, int, int]:
    """Where it starts and ends, and how many members it lists."""
    tail = bytes(content[-_END.size - 0xFFFF :])
    if (found := tail.rfind(b"PK\5\6")) < 0:
        raise _damaged("it has no zip directory")
    end = len(content) - len(tail) + found
    count, size, start, _ = _END.unpack_from(content, end)
    if end >= _END_64.size and bytes(content[end - 20 : end - 16]) == b"PK\6\7":
        end -= _END_64.size
        mark, count, size, start, _, located = _END_64.unpack_from(content, end)
        if mark != b"PK\6\6" or located != end:
            raise KeelError("installers disagree on where its zip directory is")
    if start + size != end:
        raise KeelError("installers disagree on where its zip directory is")
    return start, end, count


def _members(content: memoryview, at: int, end: int, count: int) -> Iterator[_Member]:
    for number in range(count):
        if number % _HEADERS_MAPPED == 0:
            unmap_pages(content)
        mark, flags, method, crc, packed, size, named, extra, comment, attributes, header = (
            _LISTED.unpack_from(content, at)
        )
        if mark != b"PK\1\2":
            raise _damaged("bad zip directory")
        at += _LISTED.size + named
        raw = bytes(content[at - named : at])
        name = raw.decode("utf-8" if flags & _UTF_8 or raw.isascii() else "cp437")
        if extra:
            size, packed, header = _extended(content[at : at + extra], name, size, packed, header)
        at += extra + comment
        if flags & _ENCRYPTED or method not in (_STORED, _DEFLATED, *_INSTALLERS_METHODS):
            raise KeelError(f"{name!r} is encrypted, or compressed by an unknown method")
        mark, own_flags, own_method, own_crc, own_packed, own_size, named, extra = (
            _LOCAL.unpack_from(content, header)
        )
        start = header + _LOCAL.size + named
        if extra:
            field = content[start : start + extra]
            own_size, own_packed = _extended(field, name, own_size, own_packed)
        if (mark, own_method, bytes(content[start - named : start])) != (
            b"PK\3\4",
            method,
            raw,
        ) or (
            own_flags & _SIZES_FOLLOW == 0
            and (own_crc, own_packed, own_size) != (crc, packed, size)
        ):
            raise KeelError(f"the zip directory and the header of {name[:300]!r} disagree")
        start += extra
        executable = bool(attributes >> 16 & 0o111)
        yield _Member(
            header, start, start + packed, size, crc, bool(method), name, executable, method
        )
    if at != end:
        raise KeelError("installers disagree on how many files it holds")


def _extended(extra: memoryview, name: str, *numbers: int) -> Sequence[int]:
    """Sizes and offsets, of which those too large for their fields are in the extra one."""
    while len(extra) >= _EXTRA.size:
        kind, size = _EXTRA.unpack_from(extra)
        field, extra = extra[_EXTRA.size : _EXTRA.size + size], extra[_EXTRA.size + size :]
        if kind == _UNICODE_PATH and field[5:] != name.encode():
            raise KeelError(f"installers disagree on the name of {name[:300]!r}")
        if kind == _ZIP_64:
            large = iter(struct.unpack_from(f"<{numbers.count(_IN_EXTRA)}Q", field))
            numbers = tuple(next(large) if it == _IN_EXTRA else it for it in numbers)
    return numbers


def _check_coverage(content: memoryview, members: list[_Member], directory: int) -> None:
    ends, starts = [0, *(it.end for it in members)], [*(it.header for it in members), directory]
    for end, start in zip(ends, starts, strict=True):
        if end > start:
            raise KeelError("its files overlap")
        if start - end >= _LOCAL.size and b"PK\3\4" in bytes(content[end:start]):
            raise KeelError("it holds a file that its zip directory does not list")


@twinned
def inflate_all(
    library: bytes, content: memoryview, spans: "array[int]", size: int
) -> bytes | None:
    """The members' contents, joined, if all are sound."""
    found: list[Content] = []
    for start, end, length, crc, deflated in _SPAN.iter_unpack(spans):
        data: Content = content[start:end]
        try:
            data = deflate.deflate_decompress(data, length + 1) if deflated and data else data
        except deflate.DeflateError:
            return None
        if (len(data), deflate.crc32(data)) != (length, crc):
            return None
        found.append(data)
    return b"".join(found)


def _inflated(
    content: memoryview, name: str, start: int, end: int, size: int, crc: int, deflated: bool
) -> Iterator[Content]:
    """In pieces, which libdeflate cannot give. The check comes after the last."""
    packed, found = content[start:end], 0
    try:
        for piece in _inflating(packed) if deflated and packed else pieces_of(packed):
            if (size := size - len(piece)) < 0:
                break
            found = deflate.crc32(piece, found)
            yield piece
    except zlib.error as error:
        raise _damaged(f"{name!r}: {error}") from None
    if size or found != crc:
        raise _damaged(f"{name!r} does not match its size and checksum")


def _inflating(packed: memoryview) -> Iterator[Content]:
    inflater = zlib.decompressobj(-zlib.MAX_WBITS)
    rest: Content
    for rest in pieces_of(packed, _STEP):
        while not inflater.eof and (piece := inflater.decompress(rest, 4 * _STEP)):
            yield piece
            rest = inflater.unconsumed_tail
    if not inflater.eof:
        raise zlib.error("it ends early")
