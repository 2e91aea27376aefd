"""Install reports: what machines tell mirrors that they installed, and the queries over them."""

import zlib
from collections.abc import Iterable
from typing import Annotated

import msgspec

from keelmirror.errors import BadAnswer

REPORT = "/v1/installs/report"  # Reports, to a mirror
COPY = "/v1/installs/copy"  # Copies, from one mirror to another
SEARCH = "/v1/installs/search"  # InstallQuery, to a mirror; InstallMatches
LATEST = "/v1/installs/latest"  # LatestQuery, to a mirror; LatestInstalls

DIGEST_BYTES = 8  # how much of a file's SHA-256 is kept
NO_DIGEST = bytes(DIGEST_BYTES)
MAX_PACKAGES = 50_000  # in one report. A longer list is sent as several
MAX_LIST = 2 << 20  # packed
MAX_NAMES = 16 << 20  # of a list, unpacked
MAX_MESSAGE = 4 << 20
MAX_TARGETS, MAX_QUERY = 20_000, 16 << 20
MAX_MATCHES = 200_000
MAX_TEXT = 500
FOR_GOOD = 1 << 60
UNSURE = "unsure:"  # in place of `Report.whole`: the command may have used each of its packages

Text = Annotated[str, msgspec.Meta(max_length=MAX_TEXT)]
Time = Annotated[int, msgspec.Meta(ge=0, le=FOR_GOOD)]  # in milliseconds since 1970
Index = Annotated[int, msgspec.Meta(ge=0, le=FOR_GOOD)]
Place = Annotated[int, msgspec.Meta(ge=-(1 << 63), le=(1 << 63) - 1)]  # a machine and a folder
# `ECOSYSTEM/PROJECT VERSION`, and the file's SHA-256 if that is known. Either may be empty.
Package = tuple[str, bytes]


class Report(msgspec.Struct, frozen=True, array_like=True, gc=False):
    machine: Text
    folder: Text
    job: Text
    began: Time  # by the signed time
    is_refusal: bool  # then its packages are those that it was refused
    whole: Text  # the trees that have no other packages: `ECOSYSTEM:HASH`, with spaces between
    packages: Annotated[bytes, msgspec.Meta(max_length=MAX_LIST)]  # empty if the list is lost


class Reports(msgspec.Struct, array_like=True):
    reports: list[Report]


class InstallRecord(msgspec.Struct, frozen=True, array_like=True, gc=False):
    report: Report
    address: str
    token: str  # its name


class Copies(msgspec.Struct, array_like=True):
    records: list[InstallRecord]


class Wanted(msgspec.Struct, frozen=True, array_like=True):
    """A target, and the time in which its installs began."""

    target: str
    start: Time = 0
    end: Time = FOR_GOOD


class InstallQuery(msgspec.Struct, frozen=True):
    wanted: Annotated[list[Wanted], msgspec.Meta(max_length=MAX_TARGETS)]
    since: Index = 0  # in seconds, as in `Who`
    ago: int = 0
    each: bool = False  # a match for each install, and not for each folder
    stops: Annotated[list[Index], msgspec.Meta(max_length=MAX_TARGETS)] = []  # versions to date


class InstallMatch(msgspec.Struct, array_like=True, gc=False):
    """The installs or the refusals in one folder of a machine that had any of the packages."""

    place: Place
    token: str
    is_refusal: bool
    machine: str
    folder: str
    address: str  # of the last, like the job
    job: str
    first: Time
    last: Time
    found: list[Index]  # in `InstallMatches.found`. None, for installs whose lists are lost
    wholes: set[str]  # each `Report.whole` among them


class InstallMatches(msgspec.Struct):
    since: int  # in seconds: where this mirror's records begin
    upto: Index = 0  # the last record that was searched
    matches: list[InstallMatch] = []
    found: list[tuple[str, list[Index]]] = []  # package URLs, each with the `wanted` that it is
    dates: dict[int, Time] = {}  # of the first beat that it saw with each of the `stops`
    digests: dict[str, list[bytes]] = {}  # with `each`, those of each wanted target's files
    gaps: list[str] = []  # the rest is as in `Fetchers`
    unlisted: list[str] = []
    removed: dict[str, int] = {}


class LatestQuery(msgspec.Struct, frozen=True):
    places: Annotated[list[Place], msgspec.Meta(max_length=MAX_MATCHES)]
    upto: Index


class LatestInstalls(msgspec.Struct):
    """For each place and each `Report.whole`, when the last such install began."""

    installs: list[tuple[Place, str, Time]]


def pack(packages: Iterable[Package]) -> bytes:
    """Their number, their digests and their compressed names. Equal lists give equal bytes."""
    ordered = sorted({(name, digest[:DIGEST_BYTES] or NO_DIGEST) for name, digest in packages})
    names = "\n".join(name.replace("\n", " ") for name, _ in ordered).encode(errors="replace")
    digests = b"".join(digest for _, digest in ordered)
    return len(ordered).to_bytes(4) + digests + zlib.compress(names, 1)


def unpack(packed: bytes) -> tuple[bytes, bytes]:
    """The names with line breaks between, and the joined digests. Raises BadAnswer."""
    count = int.from_bytes(packed[:4])
    end, inflating = 4 + count * DIGEST_BYTES, zlib.decompressobj()
    try:
        names = inflating.decompress(packed[end:], MAX_NAMES)
    except zlib.error as error:
        raise BadAnswer(f"a list of packages cannot be read: {error}") from None
    if not inflating.eof or names.count(b"\n") != max(count - 1, 0):
        raise BadAnswer("a list of packages is cut short")
    return names, packed[4:end]
