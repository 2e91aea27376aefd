"""Naming the machines of a census, which has only hashes, from the access log."""

import asyncio
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import msgspec
from aiohttp import web

from keelmirror.mirror.access import segments
from keelmirror.mirror.access.log import FLUSH_SECONDS, all_written
from keelmirror.mirror.access.segments import AccessRecord
from keelmirror.node.server import read_message, reply
from keelmirror.wire.census import MachineNames, machine_hash

SEARCH_SECONDS = 5


def find_names(folder: Path, hashes: Iterable[int], seconds: float) -> dict[int, str]:
    """Newest segment first, until all are found or the time is up."""
    wanted, found, deadline = set(hashes), dict[int, str](), time.monotonic() + seconds
    decode = msgspec.msgpack.Decoder(list[AccessRecord]).decode
    for path in reversed(segments.listed(folder)):
        with suppress(FileNotFoundError):
            batches = filter(None, segments.batches(path.read_bytes()))
            names = {visit.machine for batch in batches for visit in decode(batch.visits)}
            found |= {it: name for name in names if (it := machine_hash(name)) in wanted}
        if len(found) == len(wanted) or time.monotonic() > deadline:
            break
    return found


class MachineNamer:
    def __init__(self, folder: Path) -> None:
        self._folder, self._searching = folder, asyncio.Lock()

    async def serve(self, request: web.Request) -> web.Response:
        ask = await read_message(request, MachineNames)
        await all_written(4 * FLUSH_SECONDS)
        async with self._searching:
            found = await asyncio.to_thread(find_names, self._folder, ask.names, SEARCH_SECONDS)
        return reply(MachineNames(found))
