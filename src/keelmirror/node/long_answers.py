"""Answers that take long to work out. Another process does that, so that no beat or write waits."""

import asyncio
import os
import sys
import time
from asyncio.subprocess import PIPE
from collections.abc import Iterable
from contextlib import suppress

from aiohttp import web

from keelmirror.wire.deleting import PART
from keelmirror.wire.frames import END, frame
from keelmirror.wire.messages import encode

PART_ROWS = 1000
PART_SECONDS = 0.5  # an empty part shows progress
_turns = asyncio.Semaphore(2)


async def stream_from(
    request: web.Request, module: str, question: object, *arguments: object
) -> web.StreamResponse:
    """Run a module that reads the question and calls `write_parts`. If it fails, END is missing."""
    response = web.StreamResponse()
    await response.prepare(request)
    async with _turns:
        process = await asyncio.create_subprocess_exec(
            sys.executable, "-Pm", module, *map(str, arguments), stdin=PIPE, stdout=PIPE
        )
        assert process.stdin and process.stdout
        try:
            process.stdin.write(encode(question))
            process.stdin.close()
            while content := await process.stdout.read(1 << 16):
                async with asyncio.timeout(60):  # it holds a version of the catalog
                    await response.write(content)
        except TimeoutError:
            pass
        finally:
            with suppress(ProcessLookupError):
                process.kill()
    return response


def write_parts(rows: Iterable[object | None]) -> None:
    """In that process. A row that is None only says that work goes on."""
    os.nice(5)
    part, due, out = list[object](), time.monotonic() + PART_SECONDS, sys.stdout.buffer
    with suppress(BrokenPipeError):
        for row in rows:
            part += [row] * (row is not None)
            if len(part) >= PART_ROWS or time.monotonic() >= due:
                out.write(frame(PART, encode(part)))
                out.flush()
                part, due = [], time.monotonic() + PART_SECONDS
        out.write(frame(PART, encode(part)) + frame(END))
        out.flush()
