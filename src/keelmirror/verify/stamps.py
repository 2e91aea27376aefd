"""Asking the time: replicas, or one region's signers, stamp the top of a tree of nonces."""

from collections.abc import Container, Sequence
from hashlib import sha256
from typing import Annotated

import msgspec

from keelmirror.errors import BadAnswer
from keelmirror.verify.beats import Count
from keelmirror.verify.leaves import Packed
from keelmirror.verify.roots import Root, is_signed

NONCE_BYTES = 32

# From a nonce up: whether the sibling lies on the left, and its hash.
NoncePath = Annotated[list[tuple[bool, bytes]], msgspec.Meta(max_length=64)]


class Stamp(Packed, frozen=True):
    """One replica's or signer's answer."""

    key: bytes
    time: Count  # milliseconds since 1970
    index: Count  # the last in a replica's log
    signature: bytes


class Reading(Packed, frozen=True):
    time: int  # no earlier than the true time when the nonce was sent
    index: int | None  # at or above every write saved by then; only replicas know it
    earliest: int  # a right key had reached this time when the answer came


def message(top: bytes, time: int, index: int) -> bytes:
    return b"keel-time-1" + top + time.to_bytes(8) + index.to_bytes(8)


def parent(left: bytes, right: bytes) -> bytes:
    return sha256(b"\4" + left + right).digest()


def read(
    nonce: bytes, path: NoncePath, stamps: Sequence[Stamp], root: Root, *, nearby: bool = False
) -> Reading:
    """What a majority of replicas said after this nonce was made.

    If `nearby`, as many signers of any one region will do. So a wrong time takes as many wrong
    keys as among the replicas, and those of different regions do not add up.
    """
    top = nonce
    for on_left, sibling in path:
        top = parent(sibling, top) if on_left else parent(top, sibling)
    for keys in (root.key_ids, *(root.signers if nearby else ())):
        if len(good := _signed_by(keys, top, stamps)) >= root.threshold:
            # One of so many is right, so their latest time is no earlier than the truth.
            times = sorted(each.time for each in good)
            index = max(it.index for it in good) if keys is root.key_ids else None
            return Reading(times[root.threshold - 1], index, times[-root.threshold])
    raise BadAnswer("an answer about the time lacks the signatures of a majority")


def _signed_by(keys: Container[bytes], top: bytes, stamps: Sequence[Stamp]) -> list[Stamp]:
    """At most one for each key."""
    good = {
        it.key: it
        for it in stamps
        if it.key in keys and is_signed(it.key, message(top, it.time, it.index), it.signature)
    }
    return list(good.values())
