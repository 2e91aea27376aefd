"""The leaves of the catalog, and the keys that they live under.

A key is 24 bytes: hashes of the project, the release and the file name, in that order. So a
project's listing, a release and a single file are each everything under one key prefix.
"""

from collections.abc import Callable
from enum import IntEnum
from functools import lru_cache
from hashlib import sha256

import msgspec

PROJECT_BYTES = 12
RELEASE_BYTES = 18
KEY_BYTES = 24
TOMBSTONES = b"\xff"  # how their keys start, as do those of one project in 256


class State(IntEnum):
    ALLOWED = 0
    HELD = 1  # reversible
    REVOKED = 2  # permanent
    SEEN = 3  # listed upstream and not yet admitted: never installable


class Packed(msgspec.Struct, array_like=True, frozen=True, omit_defaults=True, gc=False):
    """A record that is encoded as an array. New fields go last and have defaults."""


class Blob(Packed, frozen=True):
    """Names some bytes."""

    digest: bytes  # SHA-256
    size: int

    @classmethod
    def of(cls, data: bytes) -> "Blob":
        return cls(sha256(data).digest(), len(data))


class Entry(Packed, frozen=True, tag=0):
    """One file. Only its state and reason ever change, once it is admitted."""

    ecosystem: str
    project: str  # in the ecosystem's normal form
    version: str
    filename: str
    digest: bytes  # SHA-256; empty while SEEN, if upstream gives none
    size: int
    published: int = 0  # seconds since 1970
    manifest: Blob | None = None  # what a listing shows of this file, and its chunk hashes
    metadata: Blob | None = None  # what is too large for a listing: a wheel's METADATA
    state: State = State.ALLOWED
    reason: str = ""
    bundles: bool = False  # it holds other packages, which its manifest names
    origin: str = ""  # an upstream's `ALGORITHM:HEX` for it, shortened, where that is no SHA-256
    dropped: bool = False  # SEEN once, and now as good as absent: leaves are never deleted

    @property
    def standing(self) -> State:
        """Its state, where a SEEN file with a reason is held. It has no bytes to release."""
        return State.HELD if self.state is State.SEEN and self.reason else self.state

    @property
    def blob(self) -> Blob:
        return Blob(self.digest, self.size)

    @property
    def attachments(self) -> list[Blob]:
        return list(filter(None, (self.manifest, self.metadata)))


class Release(Packed, frozen=True, tag=1):
    """What is said of a version as a whole. Most versions have no such leaf."""

    ecosystem: str
    project: str
    version: str
    state: State = State.ALLOWED  # HELD: new files start held; REVOKED: closed to new files
    reason: str = ""
    notice: str | None = None  # why it is deprecated (npm) or yanked (PyPI)
    # What intake has stopped it for: each cause with its reason, or "" once a person released it.
    flags: dict[str, str] = {}


class Project(Packed, frozen=True, tag=2):
    """What is said of a project as a whole."""

    ecosystem: str
    project: str
    upstream: bool = False  # taken from a public registry rather than published here
    state: State = State.ALLOWED  # HELD: new files start held
    reason: str = ""
    tags: dict[str, str] = {}
    listed: bool = False  # upstream's whole listing is here, and not only some releases
    flags: dict[str, str] = {}  # as a Release's


class Tombstone(Packed, frozen=True, tag=3):
    """A revoked digest, catalogued or not."""

    digest: bytes
    reason: str
    shared: bool = False  # the bytes are also another file's attachment, and stay as that


class Setting(Packed, frozen=True, tag=4):
    """Cluster-wide configuration that changes at run time, such as a new root or a token."""

    group: str
    name: str
    value: bytes


class Act(Packed, frozen=True, tag=5):
    """A line of the audit log: what one write did in one version, or a part of that."""

    version: int
    number: int  # within the version; the parts of a line share it
    time: int  # seconds since 1970
    who: str  # the name of the token
    action: str
    detail: str  # the reason, or what was set
    keys: bytes  # of the leaves that it changed, joined


Leaf = Entry | Release | Project | Tombstone | Setting | Act

encode_leaf = msgspec.msgpack.Encoder().encode
decode_leaf: Callable[[bytes], Leaf] = msgspec.msgpack.Decoder(Leaf).decode


def _hash(text: str, length: int) -> bytes:
    return sha256(text.encode()).digest()[:length]


@lru_cache(1024)
def project_prefix(ecosystem: str, project: str) -> bytes:
    return _hash(f"pkg:{ecosystem}/{project}", PROJECT_BYTES)


def release_prefix(ecosystem: str, project: str, release: str) -> bytes:
    """`release` is the ecosystem's identity of a version: the same for 1.0 and 1.0.0 on PyPI."""
    return project_prefix(ecosystem, project) + _hash(release, RELEASE_BYTES - PROJECT_BYTES)


def file_key(ecosystem: str, project: str, release: str, filename: str) -> bytes:
    return release_prefix(ecosystem, project, release) + _hash(filename, KEY_BYTES - RELEASE_BYTES)


def own_key(prefix: bytes) -> bytes:
    """The key of the Project or Release leaf of a prefix, which sorts before its files."""
    return prefix.ljust(KEY_BYTES, b"\0")


def tombstone_key(digest: bytes) -> bytes:
    """Tombstones lie together, so that many new ones share pages and paths to the root."""
    return TOMBSTONES + sha256(b"revoked:" + digest).digest()[: KEY_BYTES - 1]


def act_key(act: Act) -> bytes:
    """By content, so that acts spread over the buckets, and two histories can be joined."""
    return sha256(b"act:" + encode_leaf(act)).digest()[:KEY_BYTES]


def settings_prefix(group: str) -> bytes:
    return _hash(f"settings:{group}", PROJECT_BYTES)


def setting_key(group: str, name: str) -> bytes:
    return settings_prefix(group) + _hash(name, KEY_BYTES - PROJECT_BYTES)
