"""A Head in the short form in which it is pushed, since every idle agent pays for each byte."""

from typing import Annotated

import msgspec

from keelmirror.verify.beats import Beat, Signature, Statement
from keelmirror.verify.leaves import Packed
from keelmirror.verify.records import Record
from keelmirror.verify.roots import Root
from keelmirror.wire.messages import Head, Roots

KEY_START = 4
ROOT_BYTES = 32


class Push(Packed, frozen=True):
    """It leaves out what a client can work out, and the snapshot, which only nodes check."""

    says: Statement
    # The start of each signer's key, and its signature of the timestamp.
    signatures: Annotated[list[tuple[bytes, bytes]], msgspec.Meta(max_length=16)]
    roots: Roots
    # The records up to the beat's version: what the oldest follows, each one's root of the
    # catalog, and the doubts of those that have any, by their position.
    previous: bytes
    catalogs: Annotated[bytes, msgspec.Meta(max_length=1 << 20)]
    doubts: dict[int, bytes]

    @classmethod
    def of(cls, head: Head) -> "Push":
        records = head.records
        return cls(
            head.beat.says,
            [(each.key[:KEY_START], each.timestamp) for each in head.beat.signatures],
            head.roots,
            records[0].previous if records else b"",
            b"".join(record.root for record in records),
            {at: record.doubts for at, record in enumerate(records) if record.doubts},
        )

    def records(self) -> list[Record]:
        """Not verified: only those count whose hashes lead to that in a signed beat."""
        count, previous, records = len(self.catalogs) // ROOT_BYTES, self.previous, []
        for at in range(count):
            root = self.catalogs[at * ROOT_BYTES : (at + 1) * ROOT_BYTES]
            version = self.says.version - count + at + 1
            records.append(Record(version, root, previous, self.doubts.get(at, b"")))
            previous = records[-1].hash
        return records

    def head(self, trusted: Root) -> Head:
        """Still to be verified, as any Head is."""
        keys = trusted.follow(self.roots).key_ids
        signatures = [
            Signature(key, signature, b"")
            for start, signature in self.signatures
            for key in keys
            if key[:KEY_START] == start
        ]
        return Head(Beat(self.says, signatures), self.roots, self.records())
