"""What lockfiles and environments hold, in the one shape that all their readers return."""

import codecs
import os
import stat
from collections import OrderedDict
from collections.abc import Callable, Iterator
from functools import wraps
from hashlib import file_digest, sha256
from io import BufferedReader, BytesIO, TextIOWrapper
from json import JSONDecodeError
from pathlib import Path
from threading import Lock
from typing import Any, NamedTuple, TypeVar

from keelmirror.ecosystems.documents import check_values
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError

T = TypeVar("T")

MAX_LOCKFILE = 128 << 20
READ_ERRORS = (
    *(KeelError, OSError, ValueError),
    *(TypeError, LookupError, AttributeError, RecursionError),  # a document of the wrong shape
)
# The mark of UTF-32 starts with that of UTF-16.
_MARKS = (
    (codecs.BOM_UTF8, "utf-8-sig"),
    ((codecs.BOM_UTF32_LE, codecs.BOM_UTF32_BE), "utf-32"),
    ((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE), "utf-16"),
)
# The archives of one commit that git hosts make. Node reads this pattern too.
GIT_ARCHIVE = (
    r"https://(codeload\.github\.com/|github\.com/[^/]+/[^/]+/archive/"
    r"|bitbucket\.org/[^/]+/[^/]+/get/|gitlab\.com/[^?]+/(repository/archive|-/archive/))"
)
UNKNOWN_REGISTRY = "https://unknown.invalid"  # as a pin's address, where it may be any
_TOO_LARGE = f"it is over the limit of {MAX_LOCKFILE >> 20} MiB"
_REMEMBERED_FILES = 20_000
_REMEMBERED_TEXTS = 32


class Pin(NamedTuple):
    """One package that is locked, installed or named. It has a release, digests, or both."""

    release: Target | None
    digests: tuple[bytes, ...] = ()  # SHA-256 of the only files that it may be
    filenames: tuple[str, ...] = ()  # or, without digests, their names
    urls: tuple[str, ...] = ()  # where a lockfile says that they are
    # With neither digests nor names, any of the release's files would do for a requirement.
    # What is installed came from one of them: a wheel with these tags, else any.
    installed: bool = False
    tags: frozenset[str] = frozenset()
    local: bool = False  # its bytes are at hand, whether or not the catalog lists them
    integrity: str = ""  # a lockfile's other hashes of its file, as Subresource Integrity
    unhashed: bool = False  # a lockfile has it downloaded, and states no hash of the file
    required: bool = False  # it is a Python requirement, for which an installer chooses the file


class Holding(NamedTuple):
    """A lockfile, an environment or an archive, and the packages in it."""

    path: Path
    pins: tuple[Pin, ...]
    way_out: str = ""  # a refusal's next step. `{name}` stands for the package's name


class Unread(NamedTuple):
    """Something that may hold packages, of which a part or all could not be read."""

    path: Path
    cause: str


class Skipped(NamedTuple):
    """Something that was passed over on purpose."""

    path: Path
    cause: str


class Uncompared(Skipped):
    """Locked hashes that were compared with nothing, so a stop of those bytes would not show."""


class Reference(NamedTuple):
    """A file that another one names, and the reader for it."""

    path: Path
    read: "Reader | None" = None  # None for an archive


Reading = Iterator[Holding | Unread | Skipped | Reference]
Reader = Callable[[Path], Reading]


class Unreadable(KeelError):
    def __init__(self, path: Path | str, cause: str) -> None:
        super().__init__(f"cannot read {path}: {cause}")
        self.cause = cause


class _Memory:
    def __init__(self, size: int) -> None:
        self._size, self._lock = size, Lock()
        self._items: OrderedDict[object, Any] = OrderedDict()

    def recall(self, key: object, make: Callable[[], T]) -> T:
        with self._lock:
            known: T | None = self._items.pop(key, None)
        value = make() if known is None else known
        with self._lock:
            self._items[key] = value
            if len(self._items) > self._size:
                self._items.popitem(last=False)
        return value


def open_regular(path: Path | str) -> BufferedReader:
    """Never opens a pipe or a device, which could block or never end."""
    if not stat.S_ISREG(os.stat(path).st_mode):
        raise Unreadable(path, "it is not a regular file")
    return open(path, "rb")


def read_bytes(path: Path | str) -> bytes:
    with open_regular(path) as file:
        if os.fstat(file.fileno()).st_size > MAX_LOCKFILE:
            raise Unreadable(path, _TOO_LARGE)
        data = file.read()
    try:
        check_values(data, b"\n", b"\r", b",", b"[", b"{")
    except ValueError as error:
        raise Unreadable(path, str(error)) from None
    return data


def marked_encoding(data: bytes) -> str | None:
    """The one that a byte order mark names."""
    return next((name for marks, name in _MARKS if data.startswith(marks)), None)


def read_text(path: Path, errors: str = "strict") -> str:
    """A file that users write, with plain line ends. It may be a pipe."""
    try:
        with open(path, "rb") as file:
            data = file.read(MAX_LOCKFILE + 1)
        if len(data) > MAX_LOCKFILE:
            raise Unreadable(path, _TOO_LARGE)
        return TextIOWrapper(BytesIO(data), marked_encoding(data) or "utf-8", errors).read()
    except OSError as error:
        raise Unreadable(path, str(error.strerror)) from None
    except UnicodeDecodeError:
        raise Unreadable(path, "it is not UTF-8 text") from None


def as_node_decodes(data: bytes) -> str:
    return data.decode("utf-8-sig", "replace")


def file_reader(
    parse: Callable[[str], T], decode: Callable[[bytes], str] = lambda it: it.decode("utf-8-sig")
) -> Callable[[Path], T]:
    """Turns a parser of text into a reader of files that remembers results by their content.

    The parser gets plain line ends, and may fail in any of the ways that a document of the wrong
    shape causes.
    """
    memory: _Memory = _Memory(_REMEMBERED_TEXTS)

    @wraps(parse)
    def read(path: Path) -> T:
        try:
            data = read_bytes(path)
            return memory.recall(
                sha256(data).digest(),
                lambda: parse(decode(data).replace("\r\n", "\n").replace("\r", "\n")),
            )
        except READ_ERRORS as error:
            raise Unreadable(path, cause_of(error)) from None

    return read


def cause_of(error: Exception) -> str:
    """What one of READ_ERRORS says about the file that was being read."""
    if isinstance(error, Unreadable):
        return error.cause
    if isinstance(error, OSError) and error.strerror:
        return error.strerror
    if isinstance(error, UnicodeDecodeError):
        return f"it is not {error.encoding.upper()} text"
    if isinstance(error, JSONDecodeError):
        return f"it is not valid JSON: {error}"
    if isinstance(error, KeelError | OSError | ValueError):
        return str(error)[:500]
    return f"it does not have the expected shape ({type(error).__name__}: {error})"[:500]


def guarded(path: Path, read: Reader, is_data: bool = False) -> Reading:
    """What a reader gives until it fails, and then why it did. What `is_data` may be garbled."""
    try:
        for each in read(path):
            yield Skipped(*each) if is_data and type(each) is Unread else each
    except READ_ERRORS as error:
        is_data &= not isinstance(error, PermissionError)
        yield (Skipped if is_data else Unread)(path, cause_of(error))


def by_identity(read: Callable[[Path], T]) -> Callable[[Path], T]:
    """Remembers what a function makes of a file, until the kernel says that the file changed."""
    memory: _Memory = _Memory(_REMEMBERED_FILES)

    @wraps(read)
    def remembered(path: Path) -> T:
        at = os.stat(path)
        key = path, at.st_dev, at.st_ino, at.st_size, at.st_mtime_ns, at.st_ctime_ns
        return memory.recall(key, lambda: read(path))

    return remembered


@by_identity
def digest_of(path: Path) -> bytes:
    with open_regular(path) as file:
        return file_digest(file, "sha256").digest()
