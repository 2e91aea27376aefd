"""Versions of the catalog: the delta that makes each, and the hash chain of their records."""

from collections.abc import Iterable, Mapping
from hashlib import sha256

import msgspec

from keelmirror.verify.leaves import Packed, Value, encode_value

DOUBT_BYTES = 8
EVERY_FILE = sha256(b"every file").digest()[:DOUBT_BYTES]  # a doubt that ends all facts

# The leaves that a version adds or replaces, as keys and encoded values in key order.
Changes = list[tuple[bytes, bytes]]
decode_delta = msgspec.msgpack.Decoder(Changes).decode


def encode_delta(leaves: Mapping[bytes, Value]) -> bytes:
    return msgspec.msgpack.encode([(key, encode_value(leaves[key])) for key in sorted(leaves)])


class Record(Packed, frozen=True):
    """What a client needs to carry its facts from the version before to this one."""

    version: int
    root: bytes
    previous: bytes  # the hash of the record before
    # The first DOUBT_BYTES of each digest that was held or revoked, or whose release has grown.
    doubts: bytes

    @property
    def hash(self) -> bytes:
        return sha256(b"\3" + msgspec.msgpack.encode(self)).digest()

    @property
    def weight(self) -> int:
        """About how many bytes it takes to send."""
        return 80 + len(self.doubts)

    def doubted(self) -> set[bytes]:
        doubts = self.doubts
        return {doubts[at : at + DOUBT_BYTES] for at in range(0, len(doubts), DOUBT_BYTES)}

    def next(self, root: bytes, doubted: Iterable[bytes]) -> "Record":
        doubts = b"".join(sorted({digest[:DOUBT_BYTES] for digest in doubted}))
        return Record(self.version + 1, root, self.hash, doubts)


decode_record = msgspec.msgpack.Decoder(Record).decode
