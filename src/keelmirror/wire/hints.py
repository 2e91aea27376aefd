"""Hints: one datagram each way, to a mirror's own port number, says whether to connect to it.
Where datagrams are blocked, the same bytes go over a TCP connection of their own, without TLS.

Nothing is signed, so a hint can only save a connection, or waste one. A question is as large as its
answer, which makes a mirror useless as an amplifier, and no answer reads as a question.
"""

import struct
from bisect import bisect_right
from typing import NamedTuple

NONCE_BYTES = 16
_QUESTION, _ANSWER = b"keel?1", b"keel!1"
_LAYOUT = struct.Struct(f"!6s{NONCE_BYTES}sQQ??B")
SIZE = _LAYOUT.size
# The loads that a datagram can tell, in the byte that it shares with `busy`.
_LOADS = [*range(64), *(int(64 * 2 ** (step / 8)) for step in range(64))]
MOST_LOAD = _LOADS[-1]


class Hint(NamedTuple):
    keys: int  # the version of the root, and the index, of the mirror's newest beat
    beat: int
    has_time: bool  # whether a majority of replicas seems to be in its reach
    has_signers: bool = False  # whether enough of its region's signers have just answered it
    busy: bool = False  # whether it has more work than it can do
    load: int = 0  # the downloads that it is answering


def question(nonce: bytes) -> bytes:
    """Its last byte asks for the load, which a client of 0.5.0 would read as "busy"."""
    return _LAYOUT.pack(_QUESTION, nonce, 0, 0, False, False, 1)


def is_question(asked: bytes) -> bool:
    return len(asked) == SIZE and asked.startswith(_QUESTION)


def answer(asked: bytes, hint: Hint) -> bytes | None:
    if not is_question(asked):
        return None
    _, nonce, *_, wants_load = _LAYOUT.unpack(asked)
    load = bisect_right(_LOADS, hint.load) - 1 if wants_load else 0
    return _LAYOUT.pack(_ANSWER, nonce, *hint[:4], 2 * load + hint.busy)


def read(answered: bytes) -> tuple[bytes, Hint] | None:
    """The nonce and the hint."""
    if len(answered) != SIZE or not answered.startswith(_ANSWER):
        return None
    _, nonce, keys, beat, has_time, has_signers, last = _LAYOUT.unpack(answered)
    return nonce, Hint(keys, beat, has_time, has_signers, bool(last % 2), _LOADS[last // 2])


def to_header(hint: Hint) -> str:
    return " ".join(str(int(field)) for field in hint)


def from_header(text: str) -> Hint | None:
    """A later release may add fields."""
    try:
        keys, beat, has_time, has_signers, busy, *more = map(int, text[:200].split())
    except ValueError:
        return None
    load = min(max(0, more[0]), MOST_LOAD) if more else 0
    return Hint(keys, beat, bool(has_time), bool(has_signers), bool(busy), load)
