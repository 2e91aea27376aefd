"""Install reports: what machines tell mirrors that they installed, and the query over them."""

import zlib
from collections.abc import Iterable
from hashlib import sha256
from typing import Annotated

import msgspec

from keelmirror.errors import BadAnswer

REPORT = "/v1/installs/report"  # Reports, to a mirror; MissingLists
COPY = "/v1/installs/copy"  # Copies, from one mirror to another; MissingLists
SEARCH = "/v1/installs/search"  # InstallQuery, to a mirror; InstallMatches

DIGEST_BYTES = 8  # how much of a file's SHA-256 is kept
MAX_REPORTS, MAX_COPIES = 50, 500  # in one message
MAX_MESSAGE = 4 << 20
MAX_LIST = 6 << 20  # all the lists of a message, unpacked: about 100,000 packages
MAX_TARGETS, MAX_QUERY = 20_000, 16 << 20
MAX_MATCHES = 200_000
MAX_TEXT = 500
NO_LIST = "0" * 32  # in the report that stands for those that a machine has had to drop

Text = Annotated[str, msgspec.Meta(max_length=MAX_TEXT)]
ListName = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{32}\Z")]
Seconds = Annotated[int, msgspec.Meta(ge=0, le=1 << 40)]
# `ecosystem/project`, the version, and the start of the file's SHA-256 in hex if that is known.
Package = tuple[str, str, str]


class Report(msgspec.Struct, frozen=True, array_like=True, gc=False):
    packages: ListName
    machine: Text
    folder: Text
    job: Text
    age: Seconds = 0  # since the install. A machine's clock may be anything


class Reports(msgspec.Struct, array_like=True):
    reports: Annotated[list[Report], msgspec.Meta(max_length=MAX_REPORTS)]
    lists: Annotated[list[bytes], msgspec.Meta(max_length=MAX_REPORTS)] = []  # each compressed


class InstallRecord(msgspec.Struct, array_like=True, gc=False):
    """All the installs of one list in one folder of a machine, with one token."""

    packages: ListName
    machine: str
    folder: str
    token: str  # its name
    address: str  # of the last, like the job
    job: str
    first: Seconds
    last: Seconds


class Copies(msgspec.Struct, array_like=True):
    records: Annotated[list[InstallRecord], msgspec.Meta(max_length=MAX_COPIES)]
    lists: Annotated[list[bytes], msgspec.Meta(max_length=MAX_REPORTS)] = []


class MissingLists(msgspec.Struct, array_like=True):
    """The message is stored. Those that name these lists are to be sent again, with the list."""

    names: list[str]


class InstallQuery(msgspec.Struct, frozen=True):
    targets: Annotated[list[str], msgspec.Meta(max_length=MAX_TARGETS)]
    since: Seconds = 0
    ago: int = 0  # as in `Who`


class InstallMatch(msgspec.Struct, array_like=True, gc=False):
    """All the installs in one folder of a machine that had any of the packages."""

    machine: str
    folder: str
    token: str
    # Positions in `InstallMatches.found`. Installs whose lists never came have a row with none.
    found: list[Annotated[int, msgspec.Meta(ge=0)]]
    address: str
    job: str
    first: int
    last: int


class InstallMatches(msgspec.Struct):
    since: int  # where this mirror's records begin
    matches: list[InstallMatch] = []
    found: list[str] = []  # package URLs
    restricted: list[str] = []  # the targets that the asker may not read
    gaps: list[str] = []  # the rest is as in `Fetchers`
    unlisted: list[str] = []
    removed: dict[str, int] = {}


def encode_list(packages: Iterable[Package]) -> bytes:
    return msgspec.json.encode(sorted(set(packages)))


def list_name(encoded: bytes) -> str:
    return sha256(encoded).hexdigest()[:32]


def unpack_lists(compressed: Iterable[bytes]) -> dict[str, str]:
    """As JSON, by name. Raises BadAnswer."""
    lists, room = {}, MAX_LIST
    for each in compressed:
        try:
            encoded = zlib.decompressobj().decompress(each, room + 1)
            if (room := room - len(encoded)) < 0:
                raise BadAnswer(f"the lists of packages are over {MAX_LIST >> 20} MiB")
            msgspec.json.decode(encoded, type=list[Package])
            lists[list_name(encoded)] = encoded.decode()
        except (zlib.error, ValueError, msgspec.DecodeError) as error:
            raise BadAnswer(f"a list of packages cannot be read: {error}") from None
    return lists
