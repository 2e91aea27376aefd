"""Reading the targets of a very large revocation, in other processes.

It finds the plain ones: where all that the rules would do is to give some files that have one name
each a tombstone, revoke them, and close their version, or where all that has been done. The others
are left to the rules.
"""

import asyncio
import gc
import os
import sys
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path

from keelmirror.catalog.store import Catalog
from keelmirror.catalog.view import View
from keelmirror.ecosystems.generic import UBIQUITOUS
from keelmirror.ecosystems.linked import is_linked
from keelmirror.ecosystems.oci import OCI
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.errors import BadAnswer, UsageError
from keelmirror.node.process import processor_time, run_in_background
from keelmirror.trust.restrictions import ReadAccess, name_of
from keelmirror.verify.leaves import (
    Entry,
    FileRole,
    Packed,
    Release,
    State,
    Tombstone,
    tombstone_key,
)
from keelmirror.wire.messages import decode, encode

STALLED_SECONDS = 15  # without any computing, after which the rules do a process's work
FEWEST = 5000  # targets that are worth starting a process for
MOST_PROCESSES = 12
BATCH = 2000


class _Batch(Packed, frozen=True):
    first: int  # its position
    targets: list[str]


class PlainFile(Packed, frozen=True):
    tombstone: bytes  # its key
    digest: bytes
    key: bytes = b""  # of its entry, if it has one


class PlainTarget(Packed, frozen=True):
    position: int
    files: list[PlainFile]  # to revoke: none if there is nothing left to do
    prefix: bytes = b""  # of a version
    names: tuple[str, ...] = ()  # its ecosystem, project and version
    revoked: tuple[Entry, ...] = ()  # its other files


def plain_targets(view: View, first: int, texts: Sequence[str]) -> Iterator[PlainTarget]:
    for position, text in enumerate(texts, first):
        try:
            target = parse_target(text)
        except UsageError:
            continue
        if is_linked(target) or target.digest in UBIQUITOUS:
            continue
        if view.restrictions and ReadAccess(tuple(view.restrictions)).is_restricted(
            name_of(target)
        ):
            continue  # the trie of pending revocations has no placeholders, and would show its name
        if target.digest:
            found = _digest(view, position, target.digest)
        else:
            found = (
                None if target.filename or not target.version else _version(view, position, target)
            )
        if found:
            yield found


def _digest(view: View, position: int, digest: bytes) -> PlainTarget | None:
    keys, stops = list({*view.keys_naming(digest)}), view.at(tombstone := tombstone_key(digest))
    if keys[1:] or [*map(type, stops)] not in ([], [Tombstone]):
        return None
    if not keys and any(view.projects(f"{OCI.name}/")):  # it may be an index or a layer's diff ID
        return None
    entries = []
    if keys:
        match view.at(keys[0]):
            case [Entry() as it] if is_linked(it):
                return None
            case [Entry() as it] if it.digest == digest and (it.state is State.REVOKED) == bool(
                stops
            ):
                entries.append(it)
            case _:
                return None
    if stops:
        return PlainTarget(position, [], revoked=tuple(entries))
    return PlainTarget(position, [PlainFile(tombstone, digest, *keys)])


def _version(view: View, position: int, target: Target) -> PlainTarget | None:
    files, revoked, last, prefix = [], [], b"", target.prefix
    leaves, closed = view.proved(prefix), False
    match leaves:
        case [(key, Release(state=State.REVOKED) as release), *rest] if target.includes(release):
            leaves, last, closed = rest, key, True
    for key, entry in leaves:
        if type(entry) is not Entry or key == last or not target.names(entry):
            return None
        digest, last = entry.digest, key
        if not digest or entry.unchecked or entry.role is not FileRole.CODE:
            return None
        if {*view.keys_naming(digest)} != {key}:
            return None
        stops = view.at(tombstone := tombstone_key(digest))
        if not stops and entry.state is not State.REVOKED:
            files.append(PlainFile(tombstone, digest, key))
        elif entry.state is State.REVOKED and [*map(type, stops)] == [Tombstone]:
            revoked.append(entry)
        else:
            return None
    names = target.ecosystem, target.project, target.version or ""
    plain = revoked and not files if closed else files
    return PlainTarget(position, files, prefix, names, tuple(revoked)) if plain else None


async def in_processes(
    folder: Path, texts: list[str], found: Callable[[list[PlainTarget]], None]
) -> None:
    """What a process fails to read counts as not plain, so the rules meet the same trouble.

    While one computes, `found` gets empty lists: on busy cores its first answer can take minutes.
    """
    batches = (_Batch(at, texts[at : at + BATCH]) for at in range(0, len(texts), BATCH))

    async def watch(process: asyncio.subprocess.Process) -> None:
        used, idle = None, 0
        with suppress(OSError):  # it has ended
            while idle < STALLED_SECONDS:
                await asyncio.sleep(1)
                idle = idle + 1 if used == (used := processor_time(process.pid)) else 0
                found([])
            process.kill()

    async def run() -> None:
        pipe = asyncio.subprocess.PIPE
        with suppress(OSError, EOFError, BadAnswer):
            process = await asyncio.create_subprocess_exec(
                sys.executable, "-Pm", __name__, folder, stdin=pipe, stdout=pipe, limit=1 << 20
            )
            run_in_background(process.pid)
            assert process.stdin and process.stdout
            watching = asyncio.create_task(watch(process))
            try:
                for batch in batches:
                    process.stdin.write(_sized(encode(batch)))
                    size = int.from_bytes(await process.stdout.readexactly(8))
                    found(decode(await process.stdout.readexactly(size), list[PlainTarget]))
            finally:
                watching.cancel()
                process.stdin.close()

    count = min(len(os.sched_getaffinity(0)), MOST_PROCESSES, len(texts) // FEWEST)
    await asyncio.gather(*(run() for _ in range(count)))


def _sized(message: bytes) -> bytes:
    return len(message).to_bytes(8) + message


def _main(folder: Path) -> None:
    gc.disable()
    catalog, requests, answers = Catalog(folder), sys.stdin.buffer, sys.stdout.buffer
    with suppress(BrokenPipeError):
        while size := int.from_bytes(requests.read(8)):
            batch = decode(requests.read(size), _Batch)
            targets = plain_targets(catalog.view(), batch.first, batch.targets)
            answers.write(_sized(encode(list(targets))))
            answers.flush()


if __name__ == "__main__":
    _main(Path(sys.argv[1]))
