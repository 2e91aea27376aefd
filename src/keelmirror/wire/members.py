"""A replica's word on who the nodes are now. A configuration only says whom to ask first."""

import msgspec

from keelmirror.config import Moves, Peer
from keelmirror.verify.beats import Count
from keelmirror.verify.leaves import Packed
from keelmirror.verify.stamps import NONCE_BYTES
from keelmirror.wire.messages import Roots, encode

ROSTER = "/v1/members"  # RosterAsk, to a replica; SignedRoster
OPEN_ROSTER = "/v1/login/members"  # the same with no token and no nodes, where people can sign in


class RosterAsk(Packed, frozen=True):
    nonce: bytes
    keys: Count  # the version of the asker's root

    def __post_init__(self) -> None:
        if len(self.nonce) != NONCE_BYTES:
            raise ValueError(f"a nonce has {NONCE_BYTES} bytes")


class Roster(msgspec.Struct, frozen=True):
    version: Count = 0  # of the catalog
    moves: Moves = {}
    nodes: dict[str, tuple[Peer, ...]] = {}  # by role
    changed: tuple[str, ...] = ()  # the roles that have gained or lost a node since the start

    def subject(self, nonce: bytes) -> bytes:
        return b"keel-members-1" + nonce + encode((self.version, self.moves))

    def address_of(self, replica: Peer) -> str:
        """An address that it does not know stands: it may be a proxy's, or newer."""
        for name, urls in self.moves.items():
            if replica.name in (name, "") and replica.url in urls:
                return urls[-1]
        return replica.url


class SignedRoster(Packed, frozen=True):
    roster: Roster
    roots: Roots
    key: bytes = b""  # none from a replica whose keys the root does not list
    signature: bytes = b""
