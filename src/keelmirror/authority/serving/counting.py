"""Finding the blobs that a large catalog names and a replica lacks, in several processes."""

import asyncio
import os
import sys
from collections.abc import Iterable, Iterator
from contextlib import suppress
from itertools import islice, takewhile
from pathlib import Path

from keelmirror.blobs.store import BlobStore
from keelmirror.catalog.store import Catalog
from keelmirror.errors import BadAnswer
from keelmirror.node.process import run_in_background
from keelmirror.verify.leaves import Blob, Entry, Leaf, Project, State, decode_leaves
from keelmirror.wire.messages import decode, encode

MOST_PROCESSES = 8
MOST_LACKING = 10_000  # that one process reports
SORTED = 250_000  # blobs that are looked up in the index's own order, which is several times faster
STEP = 4000


def blobs_named(leaves: Iterable[Leaf], files: bool = True) -> list[Blob]:
    """Those that a replica must have. Without `files`, only attachments and pages."""
    blobs: list[Blob] = []
    for leaf in leaves:
        if type(leaf) is Entry and leaf.state is not State.REVOKED:
            blobs += leaf.attachments
            if files and leaf.has_bytes:
                blobs.append(leaf.blob)
        elif type(leaf) is Project and leaf.document:
            blobs.append(leaf.document)
    return blobs


async def find_lacking(catalog: Path, store: Path, files: bool = True) -> list[Blob] | None:
    """None if they are very many, or a process has failed."""
    parts = min(len(os.sched_getaffinity(0)), MOST_PROCESSES)
    runs = (_run(catalog, store, part, parts, int(files)) for part in range(parts))
    found = await asyncio.gather(*runs)
    return None if None in found else [blob for part in found for blob in part or ()]


async def _run(*arguments: object) -> list[Blob] | None:
    with suppress(OSError, BadAnswer):
        process = await asyncio.create_subprocess_exec(
            sys.executable, "-Pm", __name__, *map(str, arguments), stdout=asyncio.subprocess.PIPE
        )
        run_in_background(process.pid)
        try:
            return decode((await process.communicate())[0], list[Blob])
        finally:
            if process.returncode is None:
                process.kill()
    return None


def _runs(catalog: Catalog, first: int, end: int, files: bool) -> Iterator[list[Blob]]:
    """The blobs of the keys whose first byte is in a range. No version is kept open for long."""
    blobs, start = list[Blob](), bytes([first])
    while rows := list(
        takewhile(lambda row: row[0][0] < end, islice(catalog.view().rows(b"", start), STEP))
    ):
        blobs += blobs_named((leaf for _, value in rows for leaf in decode_leaves(value)), files)
        start = rows[-1][0] + b"\0"
        if len(blobs) >= SORTED:
            yield blobs
            blobs = []
    yield blobs


def _main(catalog: str, folder: str, part: int, parts: int, files: int) -> None:
    """Write the lacking blobs of one part, or nothing."""
    store, lacking, parent = BlobStore(Path(folder), durable=True), list[Blob](), os.getppid()
    first, end = 256 * part // parts, 256 * (part + 1) // parts
    for run in _runs(Catalog(Path(catalog)), first, end, bool(files)):
        run.sort(key=lambda blob: blob.digest)
        for at in range(0, len(run), STEP):
            blobs = run[at : at + STEP]
            sizes = store.sizes([blob.digest for blob in blobs])
            lacking += [blob for blob, size in zip(blobs, sizes, strict=True) if size != blob.size]
            if len(lacking) > MOST_LACKING or os.getppid() != parent:
                return
    sys.stdout.buffer.write(encode(lacking))


if __name__ == "__main__":
    _main(sys.argv[1], sys.argv[2], *map(int, sys.argv[3:]))
