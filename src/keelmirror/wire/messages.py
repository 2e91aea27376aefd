"""What clients, mirrors and replicas say to each other when reading. All of it is MessagePack."""

from itertools import accumulate
from typing import Annotated, TypeVar

import msgspec

from keelmirror.errors import BadAnswer
from keelmirror.verify.beats import Beat, Count
from keelmirror.verify.leaves import FORMAT, KEY_BYTES, PROJECT_BYTES, Packed
from keelmirror.verify.records import Record
from keelmirror.verify.stamps import NONCE_BYTES, NoncePath, Stamp

# The protocol's version is in its paths.
FETCH = "/v1/fetch"  # Ask; frames: HEAD, PROOF for any prefixes, BLOB..., END; TIME for a nonce
WATCH = "/v1/watch"  # Known; frames: HEAD... without end, each with a Push
TIME = "/v1/time"  # TimeAsk; Time
STAMP = "/v1/stamp"  # TimeAsk, to a replica or a signer; Time, with its one stamp
TELL_TIME = (TIME, STAMP)  # for these a token's id will do
FEED = "/v1/feed"  # Known; frames: (DELTA..., HEAD)... without end, or status 410
CATALOG = "/v1/catalog"  # nothing; frames: DUMP, DELTA... with the leaves, END
BLOB_BATCH = "/v1/blobs"  # Pull, between nodes; frames: BLOB..., END
HOLDINGS = "/v1/holdings"  # Holdings, between mirrors; Holdings
POPULAR = "/v1/popular"  # Popular, between mirrors; Popular
WITNESS = "/v1/witness"  # Head, to a replica: the newest beat that a mirror holds; Count
RECEIVING = b"receiving"  # the answer to RELAYING while a large update is on its way there
CATCHING_UP = "catching up"  # the text of a 503 from a node that does not serve yet
RELAYING = "/v1/relaying"  # GET, between mirrors; 502 from a relay that reaches no replica
STATUS = "/v1/status"  # GET; Status, as JSON
BLOB = "/blobs/sha256/"  # GET, with the digest in hex; takes ?recheck, ?direct and ?version=N
# On an answer to FETCH: the date of the mirror's newest beat plus the time since it came, in ms.
DATE_HEADER = "Keel-Date"
NO_DATE = (1 << 63) - 1  # from a mirror that has no signed time. No beat is fresh by it
HINT_HEADER = "Keel-Hint"  # likewise. A mirror of 0.4.0 sends none, and ignores an Ask's nonce

MAX_BATCH = 2000  # prefixes and digests in one request
PUSHED_RECORD_BYTES = 16 << 10  # a longer run of records is left out of a pushed Head
TIME_ROOT_BYTES = 512 << 10  # an asker that lacks more gets the rest when it asks again
TAIL_RECORD_BYTES = 1 << 10  # of the newest records, sent when the run asked for is too long

T = TypeVar("T")
Digest = Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
Nonce = Annotated[bytes, msgspec.Meta(min_length=NONCE_BYTES, max_length=NONCE_BYTES)]
Prefix = Annotated[bytes, msgspec.Meta(min_length=PROJECT_BYTES, max_length=KEY_BYTES)]
Batch = Annotated[list[T], msgspec.Meta(max_length=MAX_BATCH)]
Roots = list[tuple[int, bytes]]  # limited by the size of their message, and not by number


class Known(Packed, frozen=True):
    """What the asker already holds."""

    keys: Count  # the version of its TUF root
    version: Count  # it wants what follows this version of the catalog; 0 for no history
    record_bytes: Count = 0  # and the most that it will take in records
    reads: Count = 1  # the latest format of the catalog that it can read

    @classmethod
    def of(cls, keys: int, version: int, record_bytes: int = 0) -> "Known":
        return cls(keys, version, record_bytes, FORMAT)


class Head(Packed, frozen=True):
    """The sender's newest beat, with what the asker lacks to use it."""

    beat: Beat
    roots: Roots  # numbered, oldest first
    records: list[Record]  # oldest first, ending at the beat's version


class Ask(Packed, frozen=True):
    """One round trip of an install. Proofs are made at the version of the Head that they follow."""

    known: Known
    files: Batch[Prefix]  # prove these, and send the small allowed files under them
    prove: Batch[Prefix]  # only prove these; their branches follow those of `files`
    blobs: Batch[Digest]  # send these, if small and allowed
    # For some of `prove`, the bucket hash that the client has an answer for. If it is still the
    # same, nil stands in for the branch.
    have: Annotated[dict[Prefix, Digest], msgspec.Meta(max_length=MAX_BATCH)] = {}
    index: Count = 0  # wait briefly for a beat at or above this index
    recheck: bool = False  # a proof or bytes came wrong: check them first, and repair them
    machine: Annotated[str, msgspec.Meta(max_length=255)] = ""  # the client's name for itself
    software: Annotated[str, msgspec.Meta(max_length=40)] = ""  # its release, since 0.3.0
    # As in a TimeAsk. One TIME frame comes, between HEAD and END. It is empty if there is no time.
    nonce: Nonce | None = None
    nearby: bool = False
    taken: Batch[Digest] = []  # from a shared cache, for the access log. Since 0.6.0


class Pull(Packed, frozen=True):
    """A node asks another for small blobs."""

    digests: Batch[Digest]
    climb: bool = False  # fetch what is missing from further up, rather than leave it out
    version: Count = 0  # the asker's catalog: wait briefly for it before calling a digest unknown
    direct: bool = False  # climb straight to the replicas: the asker is not below in rank


class Holdings(Packed, frozen=True):
    """A run of the digests that a mirror holds, in order. To ask, send the one to start after."""

    digests: Batch[Digest]


class Popular(Packed, frozen=True):
    """A part of a mirror's list of popular blobs. To ask, send where the last one ended."""

    run: Annotated[bytes, msgspec.Meta(max_length=16)] = b""  # changes when the mirror restarts
    position: Count = 0  # in that list, after these
    digests: Batch[Digest] = []


class TimeAsk(Packed, frozen=True):
    nonce: Nonce
    keys: Count
    relayed: bool = False  # by a mirror, so that it is not passed on to a peer again
    nearby: bool = False  # signers will do, although they give no index


class Time(Packed, frozen=True):
    path: NoncePath
    stamps: Annotated[list[Stamp], msgspec.Meta(max_length=16)]
    roots: Roots


class Dump(Packed, frozen=True):
    """Opens a whole catalog."""

    record: Record
    mark: bytes  # a replica's position in the log
    head: Head | None  # a beat that names the record, if the sender has one


class Shortfall(msgspec.Struct, frozen=True):
    """What a replica lacks, once it has counted its blobs."""

    version: int  # up to which it has all the others
    checksum: int  # of their digests
    unrestored: bool  # it was restored itself, from a backup that lacked them all


class Status(msgspec.Struct, omit_defaults=True):
    """A node's own account of itself. Nothing is trusted on its strength."""

    name: str
    role: str
    region: str
    serving: bool
    version: int
    index: int  # of its newest beat, or 0
    dated: int  # that beat's date, or 0
    root_expires: int
    state: str = ""  # a replica's: recovering, follower, candidate or leader
    leader: str | None = None
    warnings: list[str] = []
    certificate_expires: int = 0  # of the one that it is using, if any
    keys: list[
        str
    ] = []  # a replica's or a signer's: the public halves of the keys in its folder, in hex
    whole: int = 0  # a replica's, once it has caught up: the version whose every file it has
    stocked: int = 0  # the same, without waiting for the count that follows each start
    shortfall: Shortfall | None = None  # instead of `whole`
    software: str = ""  # its release; those before 0.3.0 do not say
    format: int = 0  # of its catalog, unless that is empty. Since 0.6.0
    severities: str = ""  # an intake node's: "no feed", "reading" or "saved". Since 0.6.1
    unrated: int = 0  # and the advisories that give a package none
    disk: str = ""  # a replica's: current, unproven, old or empty
    awaits_restore: bool = False  # a replica's: a peer has been restored, and has yet to go on
    stores: dict[str, bool] = {}  # a replica's: whether each object store works for it
    store_space: dict[str, tuple[int, int]] = {}  # a leader's: free and all bytes, if limited
    store_backlog: int = 0  # blobs that it has yet to copy there, erase there or give up
    places: list[str] = []  # a replica's: its stores, by `place_id`
    filled: list[str] = []  # a leader's: the stores that have every file to be had, by `place_id`
    # A replica's: each version of the last second, and the seconds since it was applied.
    recent: list[tuple[int, float]] | None = None
    stranded: int = 0  # a leader's: blobs that `filled` stores lack, and one that is down may have
    freed_for: int | None = None  # a replica's: a version by which no deleted bytes were due
    old_watchers: int = 0  # a mirror's: agents and gateways that cannot read this release's format
    awaits_merge: bool = False  # it has set aside a catalog that the leader has yet to merge


encode = msgspec.msgpack.Encoder().encode


def first_roots(roots: Roots) -> Roots:
    """As many as fit into a Time."""
    sizes = accumulate(len(raw) for _, raw in roots)
    return [root for root, size in zip(roots, sizes, strict=True) if size <= TIME_ROOT_BYTES]


def decode(data: bytes | memoryview, shape: type[T]) -> T:
    try:
        return msgspec.msgpack.decode(data, type=shape)
    except (msgspec.DecodeError, RecursionError, UnicodeDecodeError) as error:
        raise BadAnswer(f"a message is malformed: {error}") from None
