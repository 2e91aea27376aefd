"""The leaves of the catalog, and the keys that they live under.

A key is 24 bytes: hashes of the project, the release and the file name, in that order. So a
project's listing, a release and a single file are each everything under one key prefix. Keys only
say where to look: names can share one, so readers go by the full names in the leaves.
"""

import re
from collections.abc import Callable
from enum import IntEnum
from functools import lru_cache
from hashlib import sha256
from typing import Final

import msgspec

from keelmirror.native import twinned

FORMAT: Final = 6  # of the catalog. Every beat names it, and a reader refuses a later one
PREVIOUS_FORMAT: Final = 5  # which an upgraded cluster keeps until `keel admin finish-upgrade`
PROJECT_BYTES = 12
RELEASE_BYTES = 18
KEY_BYTES = 24
TOMBSTONES = b"\xff"  # how their keys start, as do those of one project in 256
OWN = "published"  # as an entry's `origin`


class State(IntEnum):
    ALLOWED = 0
    HELD = 1  # reversible
    REVOKED = 2  # permanent
    SEEN = 3  # listed upstream and not yet admitted: never installable
    UNLISTED = 4  # only ever a verdict
    DELETED = 5  # published here, and then taken out. From format 6


_NOT_SERVED = State.SEEN, State.DELETED


class Packed(msgspec.Struct, array_like=True, frozen=True, omit_defaults=True, gc=False):
    """A record that is encoded as an array. New fields go last and have defaults."""


class Strict(Packed, frozen=True, forbid_unknown_fields=True):
    """A record that writers send to the leader, which would save it without a field it lacks."""


class Blob(Strict, frozen=True):
    """Names some bytes."""

    digest: bytes  # SHA-256
    size: int

    @classmethod
    def of(cls, data: bytes) -> "Blob":
        return cls(sha256(data).digest(), len(data))


class HoldSource(IntEnum):
    PERSON = 0  # which one is in the audit log
    ADVISORY = 1
    REMOVAL = 2  # from upstream
    POLICY = 3  # only in a file's own entry. Since format 6


class HoldStatus(IntEnum):
    ACTIVE = 0
    ENDED = 1  # by a person. It is kept so that its source does not place it again
    EXEMPT = 2  # a person has exempted this version or file from its owner's wider hold
    WARNING = 3  # the policy's, during its grace


class Range(Strict, frozen=True):
    start: str  # "" is before all versions
    end: str = ""  # "" is after all
    inclusive: bool = False  # of the end


EVERYTHING = Range("")


class Hold(Packed, frozen=True):
    """A stop that can end. Its scope is the leaf that has it, or some of a project's versions."""

    source: HoldSource
    id: str = ""  # of the advisory
    reason: str = ""
    status: HoldStatus = HoldStatus.ACTIVE
    versions: tuple[str, ...] = ()
    ranges: tuple[Range, ...] = ()
    via: str = ""  # on bytes: the file that has them, and that the advisory names
    # An advisory's is about a public namesake, so it refuses no publish here, and its open ranges
    # spare a named upstream's own files. A proposal is a person's own word and no review's, so it
    # spares no copy.
    claimed: bool = False
    since: int = 0  # the version of the catalog in which it was last placed, changed or ended
    proposer: str = ""  # a pseudonym of the token that wants it revoked, and may not alone
    # Of an advisory on a project: a tag of each feed, and when its newest record was modified.
    # Of the policy's: 0, and when its grace began.
    dates: tuple[tuple[int, int], ...] = ()
    publisher: str = ""  # a pseudonym of the publisher that placed it alone. Since format 6

    @property
    def owner(self) -> tuple[HoldSource, str]:
        return self.source, self.id

    @property
    def whole(self) -> bool:
        """Whether it covers all that its leaf is about."""
        return not (self.versions or self.ranges) or EVERYTHING in self.ranges[:1]


class FileRole(IntEnum):
    CODE = 0  # its bytes are its version's own, and are stopped with it under every name
    SHARED = 1  # unrelated versions have the same bytes, so only a stop of the digest reaches those


class Deletion(Packed, frozen=True):
    """From format 6. Times are in seconds since 1970."""

    time: int
    freed: int = 0  # when the leader gave up its bytes, if it has
    pruned: bool = False  # it was chosen by count or age, and not by name


class Entry(Strict, frozen=True, tag=0):
    """One file. Its names and bytes never change, once it is admitted."""

    ecosystem: str
    project: str  # in the ecosystem's normal form
    version: str
    filename: str
    digest: bytes  # SHA-256; empty while SEEN, if upstream gives none
    size: int
    published: int = 0  # seconds since 1970
    manifest: Blob | None = None  # what a listing shows of this file, and its chunk hashes
    metadata: Blob | None = None  # what is too large for a listing: a wheel's METADATA
    # The outcome of every stop that covers it, so that an install needs no other leaf.
    state: State = State.ALLOWED
    reason: str = ""
    bundles: bool = False  # it holds other packages, which its manifest names
    # An upstream's `ALGORITHM:HEX` for it, shortened if no SHA-256: see `disputed`. For an image's
    # manifest, a `linked.Kind`, unless that entered before 0.6.0.
    origin: str = ""
    # True: see `dropped`. Or its last deletion, which stands only while it is DELETED or, as an
    # upstream's file, SEEN. They share a field, since earlier releases refuse any new one.
    gone: bool | Deletion = False
    holds: tuple[Hold, ...] = ()
    manifest_stopped: bool = False  # those bytes were stopped, so it is made again from the file
    inspected: bool = False  # intake has read its bytes. Format 1 admitted some that it could not
    role: FileRole = FileRole.CODE

    @property
    def standing(self) -> State:
        """Its state, where a SEEN or DELETED file with a reason is held."""
        return State.HELD if self.reason and self.state in _NOT_SERVED else self.state

    @property
    def dropped(self) -> bool:
        """SEEN once, and now as good as absent: leaves are never removed."""
        return self.gone is True

    @property
    def deletion(self) -> Deletion | None:
        gone = self.gone
        return gone if type(gone) is Deletion and self.state in _NOT_SERVED else None

    @property
    def is_freed(self) -> bool:
        return bool((deletion := self.deletion) and deletion.freed)

    @property
    def is_kept(self) -> bool:
        """Whether it is deleted, and its bytes are still here."""
        return bool((deletion := self.deletion) and not deletion.freed)

    @property
    def has_bytes(self) -> bool:
        return self.is_stored or self.is_kept

    @property
    def was_admitted(self) -> bool:
        """Or revoked. Then its digest never changes."""
        return self.state is not State.SEEN or type(self.gone) is Deletion

    @property
    def restored(self) -> "Entry":
        """As it would be without its deletion."""
        state = State.HELD if self.reason else State.ALLOWED
        return msgspec.structs.replace(self, state=state) if self.deletion else self

    @property
    def is_stored(self) -> bool:
        """Whether it is admitted, and its bytes are here to stay."""
        return self.state in (State.ALLOWED, State.HELD)

    @property
    def is_own(self) -> bool:
        """Whether it is published here, although its project is an upstream's."""
        return self.origin == OWN

    @property
    def unchecked(self) -> bool:
        """Whether its digest is only upstream's word. With another `origin`, it stated none."""
        hashed = self.inspected or (self.origin and not self.disputed)
        return not self.was_admitted and bool(self.digest) and not hashed

    @property
    def disputed(self) -> bytes:
        """The SHA-256 that upstream stated for a stopped file, if another name had it too.

        It is kept whole in `origin`, and is the `digest` again only if the file cannot be had.
        """
        stated = re.fullmatch("sha256:([0-9a-f]{64})", self.origin) if self.origin else None
        return bytes.fromhex(stated[1]) if stated else b""

    @property
    def blob(self) -> Blob:
        return Blob(self.digest, self.size)

    @property
    def attachments(self) -> list[Blob]:
        manifest = None if self.manifest_stopped else self.manifest
        if self.state is State.DELETED and self.is_freed:
            return [manifest] if manifest else []  # which ties installed copies to it
        return list(filter(None, (manifest, self.metadata)))

    @property
    def digests(self) -> list[bytes]:
        """All that it has ever named."""
        return [it.digest for it in (self.blob, self.manifest, self.metadata) if it]


class Links(Packed, frozen=True):
    """How a version refers to others, in a format whose versions are digests or tags."""

    parts: tuple[bytes, ...] = ()  # the blobs of a manifest, which others may share
    variants: tuple[bytes, ...] = ()  # the manifests of an index
    referrers: tuple[bytes, ...] = ()  # the manifests that are about this one, such as signatures
    points_to: str = ""  # of a tag: the version that it names now

    @property
    def contents(self) -> tuple[bytes, ...]:
        return self.parts + self.variants


NOTICE_ENDED = "its notice was taken back"  # as the reason of a release that is not revoked


class Release(Packed, frozen=True, tag=1):
    """What is said of a version as a whole. Most versions have no such leaf."""

    ecosystem: str
    project: str
    version: str
    state: State = State.ALLOWED  # REVOKED closes it to new files; HELD is format 1's
    reason: str = ""
    notice: str | None = None  # why it is deprecated (npm) or yanked (PyPI)
    flags: dict[str, str] = {}  # format 1's
    holds: tuple[Hold, ...] = ()
    links: Links | None = None
    unfinished: str = ""  # the name of a publish that has saved only some of its files


class Project(Packed, frozen=True, tag=2):
    """What is said of a project as a whole."""

    ecosystem: str
    project: str
    upstream: bool = False  # taken from a public registry rather than published here
    state: State = State.ALLOWED  # HELD is format 1's
    reason: str = ""
    tags: dict[str, str] = {}
    listed: bool = False  # upstream's whole listing is here, and not only some releases
    flags: dict[str, str] = {}  # format 1's
    holds: tuple[Hold, ...] = ()
    source: str = ""  # the name of its upstream; "" if published here, or taken before format 3
    document: Blob | None = None  # its upstream's page, compressed
    former: tuple[bytes, ...] = ()  # digests of the public namesake's files that were held


class Tombstone(Packed, frozen=True, tag=3):
    """A revoked digest, catalogued or not."""

    digest: bytes
    reason: str
    shared: bool = False  # format 1's: the bytes were also another file's attachment


class HeldBytes(Packed, frozen=True, tag=6):
    """The holds on a digest. It has the key of the tombstone, which replaces it."""

    digest: bytes
    holds: tuple[Hold, ...] = ()


class Setting(Packed, frozen=True, tag=4):
    """Cluster-wide configuration that changes at run time, such as a new root or a token."""

    group: str
    name: str
    value: bytes


class AuditEvent(Packed, frozen=True, tag=7):
    """A line of the audit log: what one write did in one version, or a part of that."""

    version: int
    number: int  # within the version; the parts of a line share it
    time: int  # seconds since 1970
    who: str  # the name of the token
    action: str
    detail: str  # the reason, or what was set
    keys: bytes  # of the leaves that it changed, joined
    salt: bytes = b""  # so that its hash confirms no guess
    subjects: tuple[str, ...] = ()  # what it changed that is not the first leaf at its key


class OpenAuditEvent(AuditEvent, frozen=True, tag=5):
    """Format 1's, which proofs show in full."""


class Concealed(Packed, frozen=True, tag=8):
    """What the tree and its proofs have in place of an AuditEvent."""

    hash: bytes


Leaf = (
    Entry | Release | Project | Tombstone | HeldBytes | Setting | AuditEvent | OpenAuditEvent
) | Concealed


class Collision(Packed, frozen=True, tag=9):
    """The leaves of names that share a key, in the order in which they came."""

    leaves: list[Leaf]


class Pending(Packed, frozen=True, tag=10):
    """All of a bucket's pending revocations, as keys and encoded leaves in key order."""

    rows: list[tuple[bytes, bytes]]


Value = Leaf | Collision | Pending  # all that is at one key

encode_value = msgspec.msgpack.Encoder().encode
decode_value: Callable[[bytes], Value] = msgspec.msgpack.Decoder(Value).decode


def leaves_in(value: Value) -> list[Leaf]:
    if type(value) is Collision:
        return value.leaves
    return [] if type(value) is Pending else [value]  # type: ignore[list-item]  # a Leaf by now


def decode_leaves(encoded: bytes) -> list[Leaf]:
    return leaves_in(decode_value(encoded))


def _hash(text: str, length: int) -> bytes:
    return sha256(text.encode()).digest()[:length]


@lru_cache(1024)
def project_prefix(ecosystem: str, project: str) -> bytes:
    return _hash(f"pkg:{ecosystem}/{project}", PROJECT_BYTES)


def release_prefix(ecosystem: str, project: str, release: str) -> bytes:
    """`release` is the ecosystem's identity of a version: the same for 1.0 and 1.0.0 on PyPI."""
    return project_prefix(ecosystem, project) + _hash(release, RELEASE_BYTES - PROJECT_BYTES)


@twinned
def file_key(ecosystem: str, project: str, release: str, filename: str) -> bytes:
    return release_prefix(ecosystem, project, release) + _hash(filename, KEY_BYTES - RELEASE_BYTES)


def own_key(prefix: bytes) -> bytes:
    """The key of the Project or Release leaf of a prefix, which sorts before its files."""
    return prefix.ljust(KEY_BYTES, b"\0")


@lru_cache(1024)
def tombstone_key(digest: bytes) -> bytes:
    """Tombstones lie together, so that many new ones share pages and paths to the root."""
    return TOMBSTONES + sha256(b"revoked:" + digest).digest()[: KEY_BYTES - 1]


def settings_prefix(group: str) -> bytes:
    return _hash(f"settings:{group}", PROJECT_BYTES)


def setting_key(group: str, name: str) -> bytes:
    return settings_prefix(group) + _hash(name, KEY_BYTES - PROJECT_BYTES)
