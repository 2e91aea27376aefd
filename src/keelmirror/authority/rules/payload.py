"""What an entry of the log holds, and how a catalog remembers the last one that changed it."""

from typing import Literal

from keelmirror.catalog.view import View
from keelmirror.consensus.messages import START, Position
from keelmirror.verify.leaves import Packed
from keelmirror.wire.messages import decode

Format = Literal[1, 2, 3, 4, 5, 6]


class Payload(Packed, frozen=True):
    format: Format  # a replica must know this format of the catalog to apply it
    lifetime: int  # of its beat: the leader's setting, so that all replicas sign the same bytes
    delta: bytes = b""


def position_of(view: View) -> Position:
    return decode(view.mark, Position) if view.mark else START
