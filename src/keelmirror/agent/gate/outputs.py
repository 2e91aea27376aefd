"""Judging the files that a command has written, or noting that it has built them."""

import asyncio
import os
import re
import shutil
import stat
import time
from collections.abc import Iterable, Iterator
from contextlib import suppress
from hashlib import sha256
from itertools import islice
from pathlib import Path

from keelmirror.agent.gate import tunnels
from keelmirror.agent.gate.answers import Message, first_stop, told_stop, told_unknown
from keelmirror.agent.gate.verdicts import NotKnown, Verdicts, stops_in
from keelmirror.ecosystems.pins import READ_ERRORS, Holding, Pin, digest_of
from keelmirror.errors import Refused
from keelmirror.install.origins import note_known

_WAY_OUT = "use another version"
_DATA = {".json", ".jsonl", ".csv", ".tsv", ".txt", ".xml", ".yaml", ".yml", ".toml", ".html"}
_DATA |= {".md", ".log", ".sql", ".pem", ".asc", ".sha256", ".dat", ".png", ".jpg", ".pdf"}
_VALUE = re.compile(rb"(\w[\w.,:+-]*)[\w .,:+-]*\r?\n?")  # one line of plain words
_LONGEST_VALUE = 80  # bytes
_RUN_OTHERS = {"eval", "exec", "source", "command", "builtin", "time", "trap", "coproc"}
_EMPTY = Pin(None, (sha256().digest(),))
_BESIDE_NAMES, _BESIDE_BYTES = 10_000, 256 << 20
_LARGE = 16 << 20  # bytes, which take as long to hash as a round trip


async def note_built(verdicts: Verdicts, question: Message) -> Message:
    def note() -> None:
        for holding in _hashed(question["built"]):
            note_known(verdicts.service.home, holding.pins[0].digests[0])

    await asyncio.to_thread(note)
    return {"unchecked": False}


async def judge_written(verdicts: Verdicts, question: Message) -> Message:
    """Any file may have been published as it is, and so counts by its digest. Without a verdict,
    a download may be kept and read but not run, and a command's own work runs.
    """
    files = await asyncio.to_thread(list, _hashed(question["written"]))
    if question.get("loaded"):  # a program may load thousands, so only a noted one is asked about
        verdicts.unjudged.notes()
        if not (files := [it for it in files if verdicts.unjudged.has_download(it.pins[0])]):
            return {"stops": [], "unchecked": True, "record": verdicts.record}
    started = {*map(Path, question.get("started", ()))}
    holdings, code = [*files], [it for it in files if it.path in started or not _is_data(it.path)]
    if question.get("read by shell"):
        code = [it for it in code if not _is_value(it.path)]
    for text, is_code in question.get("scripts", ()):
        for end in (b"", b"\n", b"\n\n"):  # which a shell has taken off
            pin = Pin(None, (sha256(text + end).digest(),))
            holdings.append(Holding(Path("an argument"), (pin,), _WAY_OUT))
            code += holdings[-1:] * is_code
    if digest := question.get("piped"):
        holdings.append(Holding(Path("a download"), (Pin(None, (digest,)),), _WAY_OUT))
    pins = [it.pins[0] for it in holdings]
    if question.get("with others") and not verdicts.has_all(pins):
        others = _programs_beside(question["written"][0], question["since"])
        pins += (it.pins[0] for it in await asyncio.to_thread(list, _hashed(others)))
    new = [it for it in code if is_download(verdicts, it.path, it.pins[0].digests[0], question)]
    if question.get("read by shell") and not new:
        verdict = await verdicts.briefly_on(pins, question["since"])
    else:
        verdict = await verdicts.on(pins, None, question["since"])
    stops = [
        told_stop(refusal, it) | {"place": str(it.path)}
        for it in holdings
        if (refusal := first_stop(stops_in(verdict), it))
    ]
    answer = {"stops": stops, "unchecked": isinstance(verdict, NotKnown), "record": verdicts.record}
    if not isinstance(verdict, NotKnown):
        return answer
    if digest:
        verdicts.unjudged.note_streams(pins)
        return answer | {"if code": told_unknown(verdict, holdings[0])}
    if saved_since := question.get("saved since"):
        named = {*map(Path, question["named" if "named" in question else "written"])}
        verdicts.unjudged.note_downloads((it for it in files if it.path in named), saved_since)
        return answer
    return answer | {"stops": stops or [told_unknown(verdict, it) for it in new]}


def is_download(verdicts: Verdicts, file: Path, digest: bytes, question: Message) -> bool:
    """One that has had no verdict."""
    verdicts.unjudged.notes()
    if (pin := Pin(None, (digest,))) == _EMPTY:
        return False
    with suppress(OSError):
        if tunnels.may_have_brought(file, question["top"]) and not verdicts.has_judged(
            pin, file.stat().st_ctime_ns
        ):
            return True
    return verdicts.unjudged.has_download(pin)


def _is_data(file: Path) -> bool:
    """A shell opens a program's input just as it does a script, so only the name can tell."""
    return file.suffix.lower() in _DATA


def _is_value(file: Path) -> bool:
    """Such as "ok", which any answer may be too. A shell would find no command in it."""
    with suppress(OSError):
        if file.stat().st_size <= _LONGEST_VALUE and (line := _VALUE.fullmatch(file.read_bytes())):
            return not ((first := line[1].decode()) in _RUN_OTHERS or shutil.which(first))
    return False


async def require_not_stopped(verdicts: Verdicts, digests: list[bytes]) -> None:
    """Of an answer that the proxy passes on. Without a verdict it may be read, but not run."""
    pins = [Pin(None, (it,)) for it in digests]
    if isinstance(verdict := await verdicts.on(pins, None, time.time_ns()), NotKnown):
        verdicts.unjudged.note_streams(pins)
    if stopped := stops_in(verdict):
        raise Refused([*stopped.values()])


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
