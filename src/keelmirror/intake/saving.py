"""Gathering many small writes into a few large ones."""

import asyncio
from collections import deque
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from keelmirror.client.writer import Source, Writer
from keelmirror.errors import KeelError, Rejected
from keelmirror.verify.leaves import Blob
from keelmirror.wire.writes import ENTRY_FILES, AnyOp

LANES = 2
BATCH_BYTES = 16 << 20
ALONE_BYTES = 4 << 20  # a larger write goes by itself, and holds up no batch
ATTEMPTS = 3


@dataclass(eq=False)
class _Part:
    ops: Sequence[AnyOp]
    contents: Mapping[Blob, Source]
    size: int
    saved: asyncio.Future[int]
    attempts: int = 0

    def end(self, result: int | KeelError) -> None:
        if isinstance(result, int) and not self.saved.done():
            self.saved.set_result(result)
        elif isinstance(result, KeelError) and not self.saved.done():
            self.saved.set_exception(result)


@dataclass
class _Queue:
    parts: deque[_Part] = field(default_factory=deque)
    arrived: asyncio.Event = field(default_factory=asyncio.Event)


class Saver:
    """Whatever gathers while one batch is on its way is the next batch, so nothing waits idly.

    Writes with no upload, such as holds, have batches of their own: a replica that is slow to
    store bytes, or has no room for them, still takes those.
    """

    def __init__(self, writer: Writer) -> None:
        self._writer = writer
        self._plain, self._uploads = _Queue(), _Queue()
        self._alone = asyncio.Semaphore(4)
        self.batches = 0

    async def save(self, ops: Sequence[AnyOp], contents: Mapping[Blob, Source] = {}) -> int:
        """Returns the index of a beat that has them, or 0 for no ops."""
        if not ops:
            return 0
        size = sum(blob.size for blob in contents)
        part = _Part(ops, contents, size, asyncio.get_running_loop().create_future())
        if size > ALONE_BYTES:
            async with self._alone:
                await self._send([part])
        else:
            queue = self._uploads if contents else self._plain
            queue.parts.append(part)
            queue.arrived.set()
        return await part.saved

    async def run(self) -> None:
        await asyncio.gather(*map(self._lane, [self._plain, self._uploads] * LANES))

    async def _lane(self, queue: _Queue) -> None:
        while await queue.arrived.wait():
            parts, count, size = [], 0, 0
            while queue.parts and count < ENTRY_FILES and size < BATCH_BYTES:
                parts.append(part := queue.parts.popleft())
                count, size = count + len(part.ops), size + part.size
            if not queue.parts:
                queue.arrived.clear()
            await self._send(parts)

    async def _send(self, parts: list[_Part]) -> None:
        """A part with a problem fails alone: the others are sent again without it."""
        doubt = ""  # a revocation may have come after an attempt that saved them all
        while parts := [part for part in parts if not part.saved.done()]:
            owners = [part for part in parts for _ in part.ops]
            contents = {blob: it for part in parts for blob, it in part.contents.items()}
            try:
                outcome = await self._writer.store([op for p in parts for op in p.ops], contents)
            except KeelError as error:
                for part in parts:
                    part.end(error)
                return
            self.batches += 1
            if any(it.kind == "unknown" for it in outcome.problems):
                doubt = "it may or may not have been saved: an attempt got no answer, and then: "
            for part, problem in {owners[it.position]: it for it in outcome.problems}.items():
                part.attempts += 1
                if problem.kind != "upload" or part.attempts == ATTEMPTS:
                    part.end(Rejected(doubt + problem.message))
            for part in () if outcome.problems else parts:
                part.end(outcome.index)
