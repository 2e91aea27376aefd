"""Finding every file that npm, pnpm or Yarn might unpack from a tarball.

They disagree on where the next header is after a bad one, a folder with a size, or the end marker.
But it is always at a multiple of 512 bytes, so every such block with a right checksum is taken.
Only while all headers have been plain do they agree, and so none looks into a file's content.
"""

import gzip
import re
import tarfile
import zlib
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from itertools import chain, product
from mmap import PROT_READ, mmap
from tempfile import SpooledTemporaryFile
from typing import IO, NamedTuple

from keelmirror.ecosystems.archive_files import check_limits
from keelmirror.ecosystems.manifest import CHUNK, MAX_METADATA
from keelmirror.ecosystems.npm.document import inside
from keelmirror.ecosystems.npm.tar_extensions import readings
from keelmirror.errors import KeelError

BLOCK = 512
MAX_LAYERS = 4  # of compression: Yarn 1 takes off this many
MAX_PATH = 4096  # no file system takes a longer one
_IN_MEMORY = 2 << 20
_GZIP = b"\x1f\x8b"
_ZLIB = (b"\x78\x01", b"\x78\x9c", b"\x78\xda")
_UNSUPPORTED = {b"\x28\xb5\x2f\xfd": "Zstandard", b"1AY&SY": "bzip2"}
_CHECKSUM = re.compile(rb"[\s\0]{0,7}\+?[0-7]")
_NUMBER = re.compile(rb"[\s\0]*\+?([0-7]*)")
# Numbers in plain octal and no link's name. A high bit would make a later field a binary number.
# Where others have the prefix, GNU's format has the map of a sparse file.
_PLAIN = re.compile(
    rb"[^\0].{99}(?:[0-7]{6}[0-7 ][ \0]|\0{8}){3}(?:[0-7]{10}[0-7 ][ \0]){2}[0-7]{6}[\0 ]{2}"
    rb"[05x]\0{100}ustar(?:\x0000|  \0(?=.{80}\0{167})).{64}[\0 0-7]{16}.{131}[\0 0-7]{36}",
    re.DOTALL,
)
# Some installers take a path without a slash for a number, and some round a size.
_PLAIN_PAX = re.compile(
    rb"(?:\d+ (?:path=[^\n\0=/]*/[^\n\0=]*|size=\d{1,12}|(?:[amc]time|[ug]id)=[\d.]+)\n)*"
)
_EXTENDED = b"LNKxXg"
_LINKS = b"12"
_NO_FILES = b"23456"


class ScanLimits:
    """The limits of one tarball, which all those inside it count against."""

    def __init__(self, size: int) -> None:
        self._size, self._members, self._bytes = size, 0, 0

    def spend(self, *, members: int = 0, unpacked: int = 0) -> None:
        self._members += members
        self._bytes += unpacked
        check_limits(self._size, self._members, self._bytes)


class TarMember(NamedTuple):
    offset: int
    size: int
    regular: bool  # the header before it leads to it, as in any sound archive


class TarHeader(NamedTuple):
    """A member that is no extended header, with each way in which installers may read it."""

    kind: int
    mode: int
    offset: int
    names: list[str]  # as they are written
    sizes: list[int]
    targets: set[str]  # of a link
    ended: bool  # it comes after the end marker


class _Extension(NamedTuple):
    """A value from an extended header, which some installer may apply to a later member."""

    end: int  # of that header
    key: str
    value: str
    is_global: bool
    usual: bool  # any installer applies it


class Tarball:
    """Paths are relative to the package. Of several members with one path, any may be unpacked."""

    def __init__(self, tar: IO[bytes], budget: ScanLimits, damage: str) -> None:
        self._tar, self.budget = tar, budget
        self.damage = damage  # what installers put up with, and `keel publish` does not
        self.files: dict[str, list[TarMember]] = {}
        self.links: set[tuple[str, str]] = set()  # each path with a target
        self.headers: list[TarHeader] = []  # those that the one before leads to
        self.is_whole = True  # no header is bad, and no member is cut short
        self.is_tar = self._ended = False
        self._scan()

    def chunks(self, member: TarMember) -> Iterator[bytes]:
        end = member.offset + member.size
        for at in range(member.offset, end, CHUNK):
            self._tar.seek(at)
            if not (chunk := self._tar.read(min(CHUNK, end - at))):
                return
            self.budget.spend(unpacked=len(chunk))
            yield chunk

    def read(self, member: TarMember, what: str) -> bytes:
        if member.size > MAX_METADATA:
            raise KeelError(f"{what} is over the limit of {MAX_METADATA >> 20} MiB")
        return b"".join(self.chunks(member))

    def view(self) -> memoryview:
        """The whole archive, decompressed. It outlives the tarball."""
        self._tar.flush()
        return memoryview(mmap(self._tar.fileno(), 0, prot=PROT_READ))

    def _headers(self, size: int) -> Iterator[tuple[int, bytes]]:
        for start in range(0, size, CHUNK):
            self._tar.seek(start)
            data = self._tar.read(CHUNK)
            for at in range(0, len(data) - BLOCK + 1, BLOCK):
                if _CHECKSUM.match(data, at + 148) and _is_header(block := data[at : at + BLOCK]):
                    yield start + at, block

    def _scan(self) -> None:
        length, expected = self._tar.seek(0, 2), 0
        pending: list[_Extension] = []
        is_agreed = True
        for at, header in self._headers(length):
            if is_agreed and at < expected:
                continue
            is_agreed &= at == expected and bool(_PLAIN.fullmatch(header))
            is_agreed &= b"\0" not in header[:100].rstrip(b"\0")
            self.budget.spend(members=1)
            self.is_tar = True
            if at > expected and not self._ended:
                self._ended = self._check_end(expected)
            kind, member = (
                header[156],
                TarMember(at + BLOCK, _number(header[124:136]), at >= expected),
            )
            if kind in _EXTENDED:
                sizes = [member.size]
                if member.regular or member.size <= MAX_METADATA:
                    end = member.offset + member.size
                    text = self.read(member, "a tar header")
                    is_agreed &= bool(_PLAIN_PAX.fullmatch(text)) and not pending
                    # Some installers give a stated size to the next header, also an extended one.
                    others = sorted({int(it.value) for it in pending if it.key == "size"})
                    resized = (member._replace(size=it) for it in others if it <= MAX_METADATA)
                    texts = [text, *(self.read(it, "a tar header") for it in resized)]
                    is_global = kind == tarfile.XGLTYPE[0]
                    pending += (
                        _Extension(end, *each, is_global, member.regular and not is_global)
                        for each in chain.from_iterable(readings(kind, it) for it in texts)
                    )
                    self.budget.spend(members=len(pending))
            else:
                stated = [each for each in pending if each.end <= at]
                # npm passes over a header whose link field does not suit its type.
                if header[0] and (kind in _LINKS) == bool(header[157]):
                    pending = [each for each in pending if each.end > at or each.is_global]
                self.budget.spend(members=len(pending))
                sizes = self._add(header, member, stated)
                is_agreed = is_agreed and _has_one_length(self.headers[-1], _text(header[:100]))
            if member.regular:
                expected = member.offset + sizes[-1] + -sizes[-1] % BLOCK
        if expected > length or not length:
            self.damage, self.is_whole = self.damage or "unexpected end of data", False
        elif not self._ended:
            self._check_end(expected)

    def _check_end(self, offset: int) -> bool:
        self._tar.seek(offset)
        if any(self._tar.read(BLOCK)):
            self.damage, self.is_whole = self.damage or "bad tar header", False
        return True

    def _add(self, header: bytes, member: TarMember, stated: list[_Extension]) -> list[int]:
        """Under every name that it may get. Returns the sizes that it may have, the usual last."""
        kind, name, prefix = header[156], _text(header[:100]), _text(header[345:500])
        # Only some installers look whether the format has a prefix field.
        usual = [f"{prefix}/{name}"] if prefix else []
        usual += [name] if not prefix or header[257:265] != tarfile.POSIX_MAGIC else []
        names = [*usual, *(it.value for it in stated if it.key == "path")]
        names += _names_past_null(header)
        usual = [it.value for it in stated if it.key == "path" and it.usual] or usual
        sizes = [member.size, *(int(it.value) for it in stated if it.key == "size")]
        targets = {
            _text(header[157:257]),
            *(it.value for it in stated if it.key == "linkpath"),
        }
        if member.regular:
            others = [it.value for it in stated if it.key == "path"]
            spellings, mode = [*usual, *others], _number(header[100:108])
            self.headers.append(
                TarHeader(kind, mode, member.offset, spellings, sizes, targets, self._ended)
            )
        if kind == tarfile.DIRTYPE[0]:
            return [0]
        usual_paths = set(chain.from_iterable(map(_paths, usual)))
        files = (_paths(it) for it in names if not it.endswith("/"))
        for path in dict.fromkeys(chain.from_iterable(files)):
            self.budget.spend(unpacked=(len(path) + BLOCK * len(sizes)) * len(targets))
            for target in (it for it in targets if kind in _LINKS and len(it) <= MAX_PATH):
                from_top = kind == tarfile.LNKTYPE[0] or target.startswith("/")
                target = target.partition("/")[2] if from_top else f"{path}/../{target}"
                self.links.add((path, inside(target)))
            if kind not in _NO_FILES and (kind not in _LINKS or sizes[-1]):
                regular = member.regular and path in usual_paths
                self.files.setdefault(path, []).extend(
                    TarMember(member.offset, size, regular) for size in sizes
                )
        return [0] if usual[-1].endswith("/") else sizes


@contextmanager
def open_tarball(
    chunks: Iterable[bytes], budget: ScanLimits, scratch: str | None = None
) -> Iterator[Tarball]:
    """Raises KeelError if it is compressed and cannot be decompressed."""
    stream, damage = _Stream(chunks), ""
    layers: list[tuple[bool, _Stream]] = []
    try:
        while (start := stream.peek(10)).startswith((_GZIP, *_ZLIB)):
            if len(layers) == MAX_LAYERS:
                raise KeelError(f"it is compressed more than the limit of {MAX_LAYERS} times")
            layers.append((start.startswith(_GZIP), stream))
            stream = _Stream(_inflate(stream, budget))
        for magic, method in _UNSUPPORTED.items():
            if start.startswith(magic) or start[4:] == magic:
                raise KeelError(f"it is compressed by {method}, which keel cannot read")
        with SpooledTemporaryFile(_IN_MEMORY, dir=scratch) as tar:
            while chunk := stream.read():
                tar.write(chunk)
            if [is_gzip for is_gzip, _ in layers] != [True]:
                damage = "it is not gzipped exactly once"
            elif layers[0][1].peek(1):
                damage = "other data follows the gzip stream"
            yield Tarball(tar, budget, damage)
    except (zlib.error, gzip.BadGzipFile) as error:
        raise KeelError(f"the archive is damaged or cut short ({error})") from None


class _Stream:
    """Chunks of bytes, with a way to look ahead and to put some back."""

    def __init__(self, chunks: Iterable[bytes]) -> None:
        self._chunks, self.ahead = filter(None, chunks), b""

    def peek(self, size: int) -> bytes:
        while len(self.ahead) < size and (chunk := next(self._chunks, b"")):
            self.ahead += chunk
        return self.ahead[:size]

    def read(self) -> bytes:
        chunk, self.ahead = self.ahead or next(self._chunks, b""), b""
        return chunk


def _inflate(stream: _Stream, budget: ScanLimits) -> Iterator[bytes]:
    """All gzip members in a row. Unlike the gzip module, this leaves other data after them."""
    while True:
        budget.spend(members=1)
        inflater = zlib.decompressobj(32 + zlib.MAX_WBITS)  # either kind of header
        while not inflater.eof:
            data = inflater.unconsumed_tail or stream.read()
            chunk = inflater.decompress(data, CHUNK)
            if not (data or chunk or inflater.eof):
                raise gzip.BadGzipFile("unexpected end of data")
            budget.spend(unpacked=len(chunk))
            yield chunk
        stream.ahead = inflater.unused_data
        budget.spend(unpacked=len(stream.ahead) // 8)  # which was copied, for each of many members
        while stream.peek(1) == b"\0":
            stream.ahead = stream.ahead.lstrip(b"\0")
        if stream.peek(2) != _GZIP:
            return


def _has_one_length(header: TarHeader, own_name: str) -> bool:
    """Some installers pass over a folder's size, and some take a name with a slash for a folder."""
    names = (own_name, *header.names)
    is_folder = header.kind == tarfile.DIRTYPE[0] or any(it.endswith(("/", "\\")) for it in names)
    return len({*header.sizes, *[0] * is_folder}) == 1


def _names_past_null(header: bytes) -> list[str]:
    """npm and pnpm 12 read on after a field's first null byte, if more than padding follows."""
    name, prefix = header[:100], header[345 : 500 if header[475] else 475]
    if not any(b"\0" in it.rstrip(b"\0") for it in (name, prefix)):
        return []
    readings = ({_text(it), it.rstrip(b"\0").decode("utf-8", "replace")} for it in (prefix, name))
    return sorted("/".join(filter(None, parts)) for parts in product(*readings))


def _is_header(block: bytes) -> bool:
    stated, unsigned = _number(block[148:156]), sum(block[:148]) + 256 + sum(block[156:])
    return stated == unsigned


def _number(field: bytes) -> int:
    if field[0] == 0x80:
        return int.from_bytes(field[1:])
    digits = _NUMBER.match(field)
    return int(digits[1] or b"0", 8) if digits else 0


def _text(field: bytes) -> str:
    return field.partition(b"\0")[0].decode("utf-8", "replace")


def _paths(name: str) -> Iterator[str]:
    """Installers strip the top folder whatever it is called, before or after they tidy a path."""
    for spelling in {name, name.replace("\\", "/"), inside(name)}:
        if 0 < len(path := inside(spelling.split("/", 1)[-1])) <= MAX_PATH:
            yield path
