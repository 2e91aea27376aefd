"""Judging the files that a command has written, or noting that it has built them."""

import asyncio
import os
import stat
import time
from collections.abc import Iterable, Iterator
from contextlib import suppress
from hashlib import sha256
from itertools import islice
from pathlib import Path

from keelmirror.agent.gate.answers import Message, first_stop, told_stop
from keelmirror.agent.gate.verdicts import Verdicts
from keelmirror.ecosystems.pins import READ_ERRORS, Holding, Pin, digest_of
from keelmirror.errors import Refusal, Refused
from keelmirror.install.origins import note_known

_WAY_OUT = "use another version"
_BESIDE_NAMES, _BESIDE_BYTES = 10_000, 256 << 20
_LARGE = 16 << 20  # bytes, which take as long to hash as a round trip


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
    if digest := question.get("piped"):
        holdings.append(Holding(Path("a download"), (Pin(None, (digest,)),), _WAY_OUT))
    pins = [it.pins[0] for it in holdings]
    if question.get("with others") and not verdicts.has_all(pins):
        others = _programs_beside(question["written"][0], question["since"])
        pins += (it.pins[0] for it in await asyncio.to_thread(list, _hashed(others)))
    stopped, is_unchecked = await _stopped(verdicts, pins, question["since"])
    stops = [
        told_stop(refusal, it) | {"place": str(it.path)}
        for it in holdings
        if (refusal := first_stop(stopped, it))
    ]
    return {"stops": stops, "unchecked": is_unchecked, "record": verdicts.record}


async def require_not_stopped(verdicts: Verdicts, digests: list[bytes]) -> None:
    """Of an answer that the proxy passes on."""
    stopped, _ = await _stopped(verdicts, [Pin(None, (it,)) for it in digests], time.time_ns())
    if stopped:
        raise Refused([*stopped.values()])


async def _stopped(
    verdicts: Verdicts, pins: list[Pin], since: int
) -> tuple[dict[Pin, Refusal], bool]:
    """With whether only the stops that this machine knows could be had, as in an outage."""
    try:
        return await verdicts.on(pins, None, since), False
    except Refused:
        return verdicts.known_among(pins), True


def _programs_beside(program: str, since: int) -> Iterator[str]:
    """A build often runs all that it has linked into one folder, and each takes a round trip."""
    room = _BESIDE_BYTES
    with suppress(OSError), os.scandir(os.path.dirname(program)) as entries:
        for entry in (it for it in islice(entries, _BESIDE_NAMES) if "." not in it.name):
            status = entry.stat(follow_symlinks=False)
            is_new = stat.S_ISREG(status.st_mode) and status.st_ctime_ns >= since
            if is_new and status.st_mode & stat.S_IXUSR and status.st_size <= min(room, _LARGE):
                room -= status.st_size
                yield entry.path


def _hashed(paths: Iterable[str]) -> Iterator[Holding]:
    for path in map(Path, paths):
        with suppress(*READ_ERRORS):  # it is gone again
            yield Holding(path, (Pin(None, (digest_of(path),)),), _WAY_OUT)
