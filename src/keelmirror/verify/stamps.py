"""Asking the time: replicas stamp the top of a tree of nonces with their clock and log index."""

from collections.abc import Sequence
from hashlib import sha256
from typing import Annotated

import msgspec

from keelmirror.errors import BadAnswer
from keelmirror.verify.beats import Count
from keelmirror.verify.leaves import Packed
from keelmirror.verify.roots import Root

NONCE_BYTES = 32

# From a nonce up: whether the sibling lies on the left, and its hash.
NoncePath = Annotated[list[tuple[bool, bytes]], msgspec.Meta(max_length=64)]


class Stamp(Packed, frozen=True):
    """One replica's answer."""

    key: bytes
    time: Count  # milliseconds since 1970
    index: Count  # the last in its log
    signature: bytes


class Reading(Packed, frozen=True):
    time: int  # no earlier than the true time when the nonce was sent
    index: int  # at or above every write saved by then


def message(top: bytes, time: int, index: int) -> bytes:
    return b"keel-time-1" + top + time.to_bytes(8) + index.to_bytes(8)


def parent(left: bytes, right: bytes) -> bytes:
    return sha256(b"\4" + left + right).digest()


def read(nonce: bytes, path: NoncePath, stamps: Sequence[Stamp], root: Root) -> Reading:
    """What a majority of replicas said after this nonce was made."""
    top = nonce
    for on_left, sibling in path:
        top = parent(sibling, top) if on_left else parent(top, sibling)
    good = {
        each.key: each
        for each in stamps
        if root.signed(each.key, message(top, each.time, each.index), each.signature)
    }
    if len(good) < root.threshold:
        raise BadAnswer("an answer about the time lacks the signatures of a majority")
    # Any majority holds a right clock, so its latest time is no earlier than the truth.
    times = sorted(each.time for each in good.values())
    return Reading(times[root.threshold - 1], max(each.index for each in good.values()))
