"""What an upstream says of one project, and the interface by which each ecosystem reads that."""

import base64
import json
import re
import zlib
from abc import abstractmethod
from collections.abc import Mapping, Sequence
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import Any, NamedTuple, Protocol
from urllib.parse import urljoin, urlsplit

import msgspec
from msgspec.structs import replace

from keelmirror.ecosystems.manifest import Manifest, encode_manifest
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError
from keelmirror.verify.leaves import Blob, Entry, State

HASHES = {"sha256": 64, "sha512": 128, "sha384": 96, "sha224": 56, "sha1": 40, "md5": 32}
_HEX = re.compile("[0-9a-f]+")
MAX_FILES = 100_000
MAX_NOTICE = 1000
MAX_PAGE_BYTES = 256 << 20
MAX_DOCUMENT = 64 << 20  # compressed
DOCUMENT_FORMAT = 1
PAGE_URL = "keel-url"  # the one key of a stored document that is not its upstream's
# What reading a document of any other shape can raise.
MALFORMED = (ValueError, LookupError, TypeError, AttributeError, RecursionError, AssertionError)
_ORIGIN_DIGITS = 32
_FOLDER_LISTING = re.compile(rb"<(title|h1)>\s*(index of|directory listing for) ", re.IGNORECASE)


class Remote(NamedTuple):
    """One file of an upstream."""

    ecosystem: str
    project: str
    version: str
    filename: str
    url: str
    hashes: dict[str, str]  # in hex, the most preferred first
    size: int  # 0 if not stated
    published: int  # likewise
    manifest: bytes
    notice: str | None

    @property
    def seen(self) -> Entry:
        digest = bytes.fromhex(self.hashes.get("sha256", ""))
        origins = (f"{name}:{text[:_ORIGIN_DIGITS]}" for name, text in self.hashes.items())
        return Entry(
            *(self.ecosystem, self.project, self.version, self.filename),
            digest,
            self.size,
            self.published,
            Blob.of(self.manifest),
            state=State.SEEN,
            origin="" if digest else next(origins, ""),
        )

    def hashed(self, read: Entry) -> Entry:
        """As `seen`, with what its bytes have shown."""
        return replace(
            self.seen, digest=read.digest, size=read.size, role=read.role, inspected=True
        )

    def contradicts(self, entry: Entry) -> bool:
        return is_contradicted(entry, self.hashes)

    def is_comparable(self, entry: Entry) -> bool:
        """Whether it states a kind of hash that the entry has too."""
        return not self.hashes.keys().isdisjoint(("sha256", entry.origin.partition(":")[0]))


class IndexPage(NamedTuple):
    files: list[Remote]
    tags: dict[str, str] = {}
    named: frozenset[str] = frozenset()  # versions and file names that it has, usable or not
    emptied: str = ""  # how it says in so many words that the project was taken down
    document: bytes = b""  # all of it, as `pack_document` gives it
    open_ended: bool = False  # it lacks the mark of its end, so it may have been cut short
    is_closed: bool = False  # it has that mark, in a form that can do without
    etag: str = ""
    has_others: bool = False  # it has other projects' files too, as a page of links may
    changed: tuple[Remote, ...] = ()  # admitted files whose checksum or size has become another
    unsure: tuple[tuple[str, str], ...] = ()  # versions with a file that failed to answer, and why

    @property
    def is_blank(self) -> bool:
        """Such a page says no more than a 404: some indexes give one for any name."""
        return not (self.files or self.named or self.emptied)


class UpstreamProtocol(Protocol):
    """A module, or a subclass, which gets these defaults. Its readers raise one of MALFORMED for
    any other text.
    """

    ACCEPT: str = "*/*"
    PROBE: str = "/"  # a path at which the registry itself answers
    NAME_LISTS: tuple[str, ...] = ()  # paths that may list its projects
    SEARCHES: tuple[str, ...] = ()  # and some of them. `read_names` reads both
    PUBLIC_CHANGES: str = ""  # the public registry's feed of changes
    TAKEDOWNS: tuple[int, ...] = (451,)  # the statuses for one, besides 404 and 410
    WITNESS: str  # a small and long-lived public project

    def page_url(self, base: str, project: str) -> str: ...

    def read_page(self, project: str, url: str, body: bytes) -> IndexPage: ...

    def read_archive(self, remote: Remote, path: Path) -> tuple[Blob, Manifest, list[bytes]]:
        """A download's bytes, manifest and metadata. Raises KeelError if it cannot be admitted."""

    def usual_url(self, base: str, file: Target) -> str | None:
        """Where every registry has a file, if the protocol says so without a page."""
        return None

    def version_url(self, base: str, project: str, version: str) -> str | None:
        """Where one version is described alone, if the protocol has such a page."""
        return None

    def read_version(self, project: str, url: str, body: bytes) -> IndexPage:
        return self.read_page(project, url, body)

    def read_names(self, body: bytes) -> list[str]:
        return []

    def is_registry(self, start: bytes) -> bool:
        """Whether the answer at PROBE may start like this."""
        return False

    def changes_request(self, feed: str, cursor: str) -> tuple[str, bytes | None]:
        """A URL, and XML to post to it. With no cursor, it asks where the feed has got to."""
        return feed, None

    def read_changes(self, body: bytes, cursor: str) -> tuple[list[str], str]:
        """The projects that have changed, and the next cursor."""
        raise ValueError("this ecosystem has no feed of changes")


class TemplatedUpstream(UpstreamProtocol):
    """A protocol whose pages give no addresses: the document at PROBE says how to make them."""

    @abstractmethod
    def file_url(self, settings: bytes, remote: Remote) -> str:
        """`settings` is that document."""


class FileStatus(NamedTuple):
    size: int  # 0 if not stated
    modified: int  # likewise; in seconds since 1970


class UpstreamFiles(Protocol):
    """One upstream. Each call gives None for a 404, and raises KeelError for other trouble.

    For an `optional` file so does a 403, as from a bucket that may not be listed.
    """

    base: str

    async def read(self, url: str, *, optional: bool = False) -> bytes | None: ...

    async def status(self, url: str, *, optional: bool = False) -> FileStatus | None: ...


class AddressedUpstream(UpstreamProtocol):
    """A protocol in which a file's address follows from its names, and no page lists files.

    `read_page` gives the versions as `named`, and the files that each is sure to have. A page may
    leave versions out.
    """

    CHECKSUM = ""  # an algorithm, if a file's hash lies beside it under that further suffix

    def is_registry(self, start: bytes) -> bool:
        """The protocol has no first page, but a server of files lists its top folder."""
        return bool(_FOLDER_LISTING.search(start))

    @abstractmethod
    def usual_url(self, base: str, file: Target) -> str: ...

    @abstractmethod
    async def find_files(self, upstream: UpstreamFiles, wanted: Target) -> list[Remote]:
        """The usual files of a release that are there, and the wanted one if it names a file."""

    async def stated_date(self, upstream: UpstreamFiles, release: Target) -> int:
        """For files that come without Last-Modified, if the protocol has a date. Otherwise 0."""
        return 0

    async def hashes_of(self, upstream: UpstreamFiles, file: Remote) -> dict[str, str]:
        """What lies beside a file, if the protocol has checksums."""
        return {}

    def remote(self, base: str, file: Target) -> Remote:
        """A file of which nothing is known but its names."""
        names = file.ecosystem, file.project, file.version or "", file.filename or ""
        url = self.usual_url(base, file)
        return Remote(*names, url, {}, 0, 0, encode_manifest(Manifest()), None)


def pack_document(page: Mapping[str, Any], url: str) -> bytes:
    """A page as the catalog stores it. `url` is where it came from."""
    text = json.dumps({**page, PAGE_URL: plain_address(url, "")}, separators=(",", ":"))
    packed = bytes([DOCUMENT_FORMAT]) + zlib.compress(text.encode())
    if len(packed) > MAX_DOCUMENT or len(text) > MAX_PAGE_BYTES:
        raise ValueError("it is too large to be stored")
    return packed


def unpack_document(packed: bytes, words: Sequence[str] = ()) -> dict[str, Any]:
    """With `words`, its lists may lack the items that have none, which spares reading those."""
    if packed[:1] != bytes([DOCUMENT_FORMAT]):
        raise KeelError(f"a stored page is not in format {DOCUMENT_FORMAT}")
    try:
        text = zlib.decompressobj().decompress(packed[1:], MAX_PAGE_BYTES)
        return dict(json.loads(_narrowed(text, words) if words else text))
    except (zlib.error, *MALFORMED) as error:
        raise KeelError(f"a stored page cannot be read: {error}") from None


def _narrowed(text: bytes, words: Sequence[str]) -> bytes:
    wanted = [it.encode() for it in words]
    try:
        fields = msgspec.json.decode(text, type=dict[str, msgspec.Raw])
    except msgspec.DecodeError:  # such as for half a surrogate pair
        return text
    for key, value in fields.items():
        if memoryview(value)[0] == ord("["):
            items = map(bytes, msgspec.json.decode(value, type=list[msgspec.Raw]))
            kept = (it for it in items if any(map(it.__contains__, wanted)))
            fields[key] = msgspec.Raw(b"[%b]" % b",".join(kept))
    return msgspec.json.encode(fields)


def plain_address(page: str, link: str) -> str:
    """A link made absolute, without the login and the query, which may be secret or short-lived."""
    parts = urlsplit(urljoin(page, link))
    return parts._replace(netloc=parts.netloc.rpartition("@")[2], query="").geturl()


def is_contradicted(entry: Entry, hashes: Mapping[str, str]) -> bool:
    """Whether these name other bytes than the entry's."""
    name, _, start = entry.origin.partition(":")
    known = {name: start, "sha256": (entry.digest or entry.disputed).hex()}
    return any(not text.startswith(known.get(name, "")) for name, text in hashes.items())


def usable_hashes(stated: Mapping[str, object]) -> dict[str, str]:
    found = {name.lower(): str(text).lower() for name, text in stated.items()}
    return {
        name: text
        for name, digits in HASHES.items()
        if (text := found.get(name)) and len(text) == digits and _HEX.fullmatch(text)
    }


def integrity_hashes(integrity: str) -> dict[str, str]:
    """Those of a Subresource Integrity string, in hex."""
    stated = {}
    for item in integrity.split():
        name, _, digest = item.partition("?")[0].partition("-")
        with suppress(ValueError):
            stated[name] = base64.b64decode(digest).hex()
    return stated


def seconds_of(text: object) -> int:
    """An ISO time as seconds since 1970, or 0."""
    with suppress(ValueError, OverflowError):
        moment = datetime.fromisoformat(str(text))
        return max(0, int(moment.replace(tzinfo=moment.tzinfo or UTC).timestamp()))
    return 0
