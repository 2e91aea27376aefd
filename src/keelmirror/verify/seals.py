"""Intake's signature on what it says of an upstream, which no mirror can then change or reuse."""

from collections.abc import Iterable
from hashlib import sha256

from keelmirror.verify.beats import Count
from keelmirror.verify.leaves import Packed
from keelmirror.verify.roots import is_signed

INTAKE_SETTINGS = "intake"  # an Announcement for each intake node, by its name
# One for each feed that has been read whole, and for each sign of an upstream.
FEED_SETTINGS = "feeds"
# For a named upstream's project: COMPARED, or why it is not listed in the default upstream's name.
COMPARISON_SETTINGS = "comparisons"
COMPARED = "compared"


class UpstreamAddress(Packed, frozen=True):
    ecosystem: str
    source: str  # its name; "" for the default one
    url: str  # without credentials


class Announcement(Packed, frozen=True):
    key: bytes
    upstreams: tuple[UpstreamAddress, ...]


class Seal(Packed, frozen=True):
    dated: Count  # as the newest beat that intake had
    signature: bytes


def sealed(subject: bytes, dated: int) -> bytes:
    return b"keel-seal-1" + dated.to_bytes(8) + sha256(subject).digest()


def is_sealed(seal: Seal, subject: bytes, nodes: Iterable[Announcement], not_before: int) -> bool:
    message = sealed(subject, seal.dated)
    return seal.dated >= not_before and any(
        is_signed(node.key, message, seal.signature) for node in nodes
    )
