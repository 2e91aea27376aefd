"""Unpacking prefetched crates into keel's cache on several cores, while Cargo still resolves.

Cargo unpacks them one after another. It touches a crate's folder only once it has the archive, so
that is put there last, and a request for it waits until then. A crate goes to a registry's folder
only if Cargo's own copy of that registry's index has its checksum. Whatever is unusual or late is
left to Cargo. See journal/cold-builds-of-cargo-and-gradle.md.
"""

import asyncio
import os
import re
import time
from collections.abc import Iterator, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec

from keelmirror.ecosystems.cargo.index import IndexLine
from keelmirror.ecosystems.cargo.names import prefix_of, release_named
from keelmirror.ecosystems.targets import Target
from keelmirror.install.store import files, packed
from keelmirror.toolchains.cargo.scan.holdings import UNPACKED
from keelmirror.toolchains.installers.agent_services import AgentServices
from keelmirror.verify.leaves import Entry

_PAUSE, _IDLE_LOOKS = 0.03, 60  # seconds between two looks at Cargo's index, and how many in vain
_BATCH_FILES, _BATCH_BYTES = 24, 1 << 20
_THREADS, _REMEMBERED = 4, 100_000
_UNUSUAL = re.compile(rb"\.cargo-ok")  # Cargo's own mark
# Cargo gives one date to the files that `cargo package` has written.
_GENERATED = dict.fromkeys((b"Cargo.toml", b"Cargo.lock", b".cargo_vcs_info.json"), 1_153_704_088)
_DATE_AT, _BLOCK = slice(136, 147), 512  # in the header that comes right before a file's content
_Place = tuple[str, str]  # of a crate's folder, and of its archive

_asked_at: dict[bytes, float] = {}  # by digest
_writing: dict[bytes, asyncio.Event] = {}


async def leave_to_cargo(entry: Entry) -> None:
    """Before it is sent to anyone."""
    if len(_asked_at) > _REMEMBERED:
        _asked_at.clear()
    _asked_at[entry.digest] = time.monotonic()
    if written := _writing.get(entry.digest):
        await written.wait()


async def fill(agent: AgentServices, cache: Path, entries: Sequence[Entry], began: float) -> None:
    """`began` is from before Cargo's first request."""

    def is_due(entry: Entry) -> bool:
        return _asked_at.get(entry.digest, 0) < began and entry.digest not in _writing

    turns, idle = asyncio.Semaphore(_THREADS), 0

    async def write(places: dict[Entry, _Place]) -> None:
        async with turns:
            ours = {it: at for it, at in places.items() if is_due(it)}
            digests, written = {it.digest for it in ours}, asyncio.Event()
            _writing.update(dict.fromkeys(digests, written))
            try:
                if ours:
                    await agent.use_contents([*ours], partial(_write, [*ours.values()]))
            finally:
                written.set()
                for digest in digests:
                    del _writing[digest]

    writes, waiting = list[asyncio.Task[None]](), [*entries]
    while (waiting := [*filter(is_due, waiting)]) and idle < _IDLE_LOOKS:
        found = await asyncio.to_thread(_places_of, cache, waiting)
        writes += (asyncio.create_task(write(it)) for it in _batches(found))
        waiting, idle = [it for it in waiting if it not in found], 0 if found else idle + 1
        await asyncio.sleep(_PAUSE)
    await asyncio.gather(*writes, return_exceptions=True)  # Cargo asks for those, and is told why


def _places_of(cache: Path, entries: Sequence[Entry]) -> dict[Entry, _Place]:
    found = {}
    for index in cache.glob("index/*/.cache"):
        registry, tops = index.parent.name, os.listdir(index)
        for entry in entries:
            prefix = prefix_of(entry.project)
            with suppress(OSError):
                if prefix.partition("/")[0] in tops:
                    lines = Path(index, prefix, entry.project).read_bytes()
                    if (
                        release_named(own := _name_in(lines, entry.digest))
                        == Target.of(entry).release
                    ):
                        archive = f"{cache}/cache/{registry}/{own}.crate"
                        found[entry] = f"{cache}/src/{registry}/{own}", archive
    return found


def _name_in(lines: bytes, digest: bytes) -> str:
    """NAME-VERSION, as the index spells them. Cargo keeps its lines with zeros between them."""
    if (at := lines.find(digest.hex().encode())) >= 0:
        line = lines[lines.rfind(0, 0, at) + 1 :].partition(b"\0")[0]
        with suppress(msgspec.DecodeError):
            if (it := msgspec.json.decode(line, type=IndexLine)).cksum == digest.hex():
                return f"{it.name}-{it.vers}"
    return ""


def _batches(places: dict[Entry, _Place]) -> Iterator[dict[Entry, _Place]]:
    batch, size = dict[Entry, _Place](), 0
    for entry in sorted(places, key=lambda it: -it.size):
        batch[entry], size = places[entry], size + entry.size
        if size >= _BATCH_BYTES or len(batch) == _BATCH_FILES:
            yield batch
            batch, size = {}, 0
    yield batch


def _write(places: Sequence[_Place], contents: list[bytes | memoryview | Path]) -> None:
    """Cargo discards a folder without its mark, which is all that a failure leaves."""
    new = {
        at: it.read_bytes() if isinstance(it, Path) else bytes(it)
        for at, it in zip(places, contents, strict=True)
        if not any(map(os.path.lexists, at))
    }
    opened = packed.opened([(memoryview(it), False, ()) for it in new.values()])
    placings, marks, moves, dates = [], [], [], list[tuple[bytes, int]]()
    for ((folder, archive), content), found in zip(new.items(), opened, strict=True):
        tar, _, parts, empty_folders = found or (None, b"", [], "")
        is_usual = tar and tar.startswith(os.fsencode(f"{os.path.basename(folder)}/"))
        if not (tar and is_usual) or empty_folders or any(_UNUSUAL.search(it[0]) for it in parts):
            continue
        try:
            dates += [*_dates_in(tar, os.fsencode(folder), parts)]
        except ValueError:
            continue
        for paths, _, executable, spans in parts:
            actions = bytes([files.COPY]) * len(executable)
            to = os.fsencode(folder)
            placings.append(files.Placing(b"", to, paths, actions, tar, spans + executable))
        registry, name = os.path.split(archive)
        partial_archive = os.fsencode(f"{registry}.part/{name}")
        marks.append(files.NewEntry(partial_archive, content, 0o666))
        marks.append(files.NewEntry(os.fsencode(f"{folder}/{UNPACKED}"), b'{"v":1}', 0o666))
        moves.append(files.Move(partial_archive, os.fsencode(archive)))
    if None not in files.link_files(tuple(placings)):
        for path, date in dates:
            os.utime(path, (date, date))
        files.add_entries(tuple(marks))
        files.move_folders(tuple(moves))


def _dates_in(
    tar: bytes, folder: bytes, parts: list[packed.Columns]
) -> Iterator[tuple[bytes, int]]:
    """As Cargo sets them, since a build script may compare two. It takes 1 for 0."""
    for paths, _, _, spans in parts:
        for path, start in zip(paths.split(b"\0"), memoryview(spans).cast("Q")[::5], strict=False):
            date = tar[start - _BLOCK : start][_DATE_AT]
            yield b"%b/%b" % (folder, path), _GENERATED.get(path) or int(date.strip(b" \0"), 8) or 1
