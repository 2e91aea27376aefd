"""Judging the files that a command has written, or noting that it has built them."""

import asyncio
from collections.abc import Iterator
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

from keelmirror.agent.gate.answers import Message, first_stop, told_stop
from keelmirror.agent.gate.verdicts import Verdicts
from keelmirror.ecosystems.pins import READ_ERRORS, Holding, Pin, digest_of
from keelmirror.errors import Refused
from keelmirror.install.origins import note_known

_WAY_OUT = "use another version"


async def note_built(verdicts: Verdicts, question: Message) -> Message:
    def note() -> None:
        for holding in _hashed(question["built"]):
            note_known(verdicts.service.home, holding.pins[0].digests[0])

    await asyncio.to_thread(note)
    return {"unchecked": False}


async def judge_written(verdicts: Verdicts, question: Message) -> Message:
    """Any file may have been published as it is, and so counts by its digest."""
    holdings = await asyncio.to_thread(list, _hashed(question["written"]))
    holdings += (
        Holding(Path("an argument"), (Pin(None, (sha256(it + end).digest(),)),), _WAY_OUT)
        for it in question.get("scripts", ())
        for end in (b"", b"\n", b"\n\n")  # which a shell has taken off
    )
    pins, is_unchecked = [it.pins[0] for it in holdings], False
    try:
        stopped = await verdicts.on(pins, None, question["since"])
    except Refused:
        stopped, is_unchecked = verdicts.known_among(pins), True
    stops = [
        told_stop(refusal, it) | {"place": str(it.path)}
        for it in holdings
        if (refusal := first_stop(stopped, it))
    ]
    return {"stops": stops, "unchecked": is_unchecked, "record": verdicts.record}


def _hashed(paths: list[str]) -> Iterator[Holding]:
    for path in map(Path, paths):
        with suppress(*READ_ERRORS):  # it is gone again
            yield Holding(path, (Pin(None, (digest_of(path),)),), _WAY_OUT)
