"""Judging again what a running build has read. A stop takes a package out of keel's caches, so the
gate keeps what each was, in a form that only this module reads.
"""

import time
from collections.abc import Iterable
from pathlib import Path

from msgspec import msgpack

from keelmirror.agent.gate.answers import Message, first_stop, sparing_installed, told_stop
from keelmirror.agent.gate.verdicts import NotKnown, Verdicts, stops_in
from keelmirror.ecosystems.pins import Holding, Pin

_DECODER = msgpack.Decoder(tuple[tuple[Pin, ...], str])


def for_gate(pins: Iterable[Pin], way_out: str) -> bytes:
    return msgpack.encode(([*pins], way_out))


async def judge_read(verdicts: Verdicts, question: Message) -> Message:
    read = [Holding(Path("this build"), *_DECODER.decode(it)) for it in question["read"]]
    pins = [pin for it in read for pin in it.pins]
    verdict = await verdicts.on(pins, None, time.time_ns())
    stopped = sparing_installed(stops_in(verdict))
    stops = [told_stop(no, it) for it in read if (no := first_stop(stopped, it))]
    return {"stops": stops, "unchecked": isinstance(verdict, NotKnown)}
