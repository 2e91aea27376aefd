"""Telling an install from installed code while there is no fresh metadata.

An installer that keel knows is refused at its start. Any other shows only by what it leaves: a
package, or the map of Yarn's Plug'n'Play, that is younger than the command and than the outage.
A copy that an earlier command has made in the outage shows by its date too.
"""

import os
import re
import time
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

from keelmirror.agent.base.callers import Process
from keelmirror.client.client import Client
from keelmirror.ecosystems.pins import Holding
from keelmirror.gate.attributes import Spans, description_of, laid_at, package_laid_at
from keelmirror.gate.copiers import spans_in

_MAPS = (".pnp.cjs", ".pnp.js")
_NAMED_MAP = re.compile(r"""[^\s="']*\.pnp\.c?js""")


def start_of_outage(client: Client, since: int) -> int:
    """As files are dated, and not before `since`. It may lie ahead, if only an answer is late."""
    trusted = client.link.trusted
    if not client.head or (now := trusted.now()) is None:
        return since
    left = trusted.end_of(client.head) - now
    if left > 0 and not client.is_fresh(client.head):  # it is stale for another reason
        return since
    return max(since, time.time_ns() + left * 10**6)


def is_laid_since(holding: Holding, start: int, spans: Spans) -> bool:
    """`spans` are the times in which its command was only setting attributes."""
    return package_laid_at(str(holding.path), spans) >= start


def copied_among(
    holdings: Iterable[Holding], client: Client, home: Path, setting: Spans
) -> Iterator[Holding]:
    """Those that were written in this outage while a program such as cp ran below any gate."""
    start = start_of_outage(client, 0)
    spans = [(max(began, start), end) for began, end in spans_in(str(home)) if end >= start]
    for holding in holdings if spans else ():
        dates = [package_laid_at(str(holding.path), setting)]
        with suppress(OSError):  # a write in place leaves the folder's date
            dates.append(os.stat(description_of(str(holding.path))).st_mtime_ns)
        if any(began <= it <= end for it in dates if it >= start for began, end in spans):
            yield holding


def runs_from_earlier_map(archive: Path, reader: int, start: int, spans: Spans) -> bool:
    """Whether a process that reads one of Yarn's zips works in a project that was installed."""
    dates = (laid_at(str(it), spans) for it in _maps(archive, reader))
    return next(filter(None, dates), start) < start


def _maps(archive: Path, reader: int) -> Iterator[Path]:
    """Where its map may be, the likeliest first."""
    folders = [*archive.parents]
    with suppress(OSError):
        call = Process(reader).call
        words = os.fsdecode(Path(f"/proc/{reader}/cmdline").read_bytes()).split("\0")
        for word in (*words, call.env.get("NODE_OPTIONS", "")):
            named = [word] if word.endswith(_MAPS) else _NAMED_MAP.findall(word)
            yield from (call.cwd / it for it in named)
        scripts = (call.cwd / it for it in words[1:2])
        folders[:0] = call.cwd, *call.cwd.parents, *(it for each in scripts for it in each.parents)
    yield from (folder / name for folder in folders for name in _MAPS)
