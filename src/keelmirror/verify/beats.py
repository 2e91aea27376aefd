"""Beats: a TUF timestamp and its snapshot, in the compact form in which they travel.

Replicas sign the canonical JSON of real TUF metadata. Both documents follow from a few fields, so
only those and the signatures are sent, and the reader writes the JSON out again to check it.
"""

import time
from typing import Annotated, Any

import msgspec

from keelmirror.errors import BadAnswer
from keelmirror.verify.leaves import FORMAT, Packed
from keelmirror.verify.roots import Root, canonical

SPEC_VERSION = "1.0.31"
# A snapshot is only ever reached through a fresh timestamp, and only writes may raise its version.
SNAPSHOT_EXPIRES = "2200-01-01T00:00:00Z"

Count = Annotated[int, msgspec.Meta(ge=0, le=1 << 46)]


def period(max_age: float) -> float:
    """Seconds between beats when nothing is written: 5 of 90."""
    return max_age / 18


def lifetime_ms(max_age: float) -> int:
    """How long a beat is usable: 85 s of 90. The rest is slack for clocks."""
    return int((max_age - period(max_age)) * 1000)


def allowance_ms(max_age: float) -> int:
    """How far ahead of a good clock a beat may be dated: 2 s of 90."""
    return int(period(max_age) * 400)


class Statement(Packed, frozen=True):
    """What a beat says."""

    index: Count  # in the authority's log; the timestamp's version
    dated: Count  # milliseconds since 1970
    lifetime: Count  # milliseconds
    version: Count  # of the catalog; the snapshot's version
    root: bytes  # of the catalog
    record: bytes  # the hash of that version's record
    keys: Count  # the version of the TUF root in force, and of the targets
    format: Count = 1  # of the catalog
    access: bytes = b""  # while any names are restricted: a hash of the rules for who may read

    def snapshot(self) -> dict[str, Any]:
        return self._document("snapshot", self.version, SNAPSHOT_EXPIRES, "targets", self.keys)

    def timestamp(self) -> dict[str, Any]:
        end = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime((self.dated + self.lifetime) // 1000))
        document = self._document("timestamp", self.index, end, "snapshot", self.version)
        document["x-keel"] |= {"dated": self.dated, "lifetime": self.lifetime, "keys": self.keys}
        if self.access:
            document["x-keel"]["access"] = self.access.hex()
        return document

    def _document(self, role: str, version: int, end: str, child: str, of: int) -> dict[str, Any]:
        return {
            "_type": role,
            "spec_version": SPEC_VERSION,
            "version": version,
            "expires": end,
            "meta": {f"{child}.json": {"version": of}},
            "x-keel": {"format": self.format, "root": self.root.hex(), "record": self.record.hex()},
        }


class Signature(Packed, frozen=True):
    """One replica's signatures of a statement."""

    key: bytes
    timestamp: bytes
    snapshot: bytes


class Beat(Packed, frozen=True):
    says: Statement
    signatures: Annotated[list[Signature], msgspec.Meta(max_length=16)]


decode_beat = msgspec.msgpack.Decoder(Beat).decode


def signers(beat: Beat, root: Root, *, whole: bool) -> set[bytes]:
    """The distinct replica keys that have signed a beat.

    The timestamp repeats all that the snapshot says, under the same keys, so it is enough for a
    client. A node that passes the beat on to stock TUF clients checks it `whole`.
    """
    timestamp = canonical(beat.says.timestamp())
    snapshot = canonical(beat.says.snapshot()) if whole else None
    return {
        each.key
        for each in beat.signatures
        if root.signed(each.key, timestamp, each.timestamp)
        and (snapshot is None or root.signed(each.key, snapshot, each.snapshot))
    }


def verify(beat: Beat, root: Root, *, whole: bool) -> Statement:
    """What a beat says, if a majority of the root's replicas have signed it."""
    verified_signers(beat, root, whole=whole)
    return beat.says


def verified_signers(beat: Beat, root: Root, *, whole: bool) -> set[bytes]:
    if beat.says.keys != root.version:
        raise BadAnswer(f"a beat is signed under root {beat.says.keys}, not {root.version}")
    if not root.is_majority(keys := signers(beat, root, whole=whole)):
        raise BadAnswer("a beat lacks the signatures of a majority")
    if beat.says.format > FORMAT:
        raise BadAnswer(too_old(FORMAT, beat.says.format))
    return keys


def still_counts(beat: Beat, newest: Root) -> bool:
    """Whether a beat under any root has the signatures of a majority of the newest root's keys."""
    return newest.is_majority(signers(beat, newest, whole=False))


def too_old(reads: int, needed: int) -> str:
    return (
        f"this keel is too old for the cluster: it reads format {reads}, and the catalog has"
        f" format {needed}. Upgrade keel on this machine"
    )
