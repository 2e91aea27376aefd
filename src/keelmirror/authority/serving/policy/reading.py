"""Reading files' licences from a replica's own blobs, so that no writer's word is needed.

Archives are opened in other processes: that work must not hold up the log.
"""

import asyncio
import os
import sys
import tempfile
from contextlib import aclosing, suppress
from pathlib import Path
from typing import IO

import msgspec

from keelmirror.authority.blobs.origin import OriginStore
from keelmirror.authority.blobs.stores.answers import StoreError
from keelmirror.authority.rules.overlay import Files, Licenses
from keelmirror.authority.rules.policy import is_subject
from keelmirror.ecosystems import licenses
from keelmirror.ecosystems.licenses import Stated
from keelmirror.ecosystems.maven.pom import MAX_PARENTS
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError
from keelmirror.node.lanes import each
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.verify.digests import matches
from keelmirror.verify.leaves import Blob, Entry
from keelmirror.wire.frames import INLINE_LIMIT

PROCESSES = 4  # of which one caller uses half
REMEMBERED = 200_000  # archives


class LicenseReader:
    def __init__(self, origin: OriginStore) -> None:
        self._origin = origin
        self._known: dict[tuple[str, bytes], Stated] = {}  # by ecosystem and digest
        self._orphans: dict[Target, set[bytes]] = {}  # the keys of files, by the POM that they lack
        self._idle: list[asyncio.subprocess.Process] = []
        self._turns = asyncio.Semaphore(PROCESSES)

    async def read(self, files: Files, pace: TimeSlicer) -> Licenses:
        """Of those that have bytes here. They may be about to be saved."""
        files = [row for row in files if row[1].has_bytes and is_subject(row[1])]
        found: Licenses = {}
        rest: Files = []
        for key, entry in files:
            blob, stated = licenses.attachment_of(entry), None
            if blob and (data := await self._bytes(blob)) is not None:
                with suppress(KeelError):
                    stated = licenses.in_attachment(entry.ecosystem, data)
            # A manifest has what the registry said, and some leave the licence out.
            if stated is None or not (stated or blob == entry.metadata):
                rest.append((key, entry))
            found[key, entry.digest] = stated
            if pace.due():
                await pace.rest()
        beside = {Target.of(entry): entry for _, entry in rest}

        async def in_archive(row: tuple[bytes, Entry]) -> None:
            found[row[0], row[1].digest] = await self._inherited(*row, beside)
            if pace.due():
                await pace.rest()

        await each(rest, in_archive, PROCESSES // 2)
        return found

    async def _bytes(self, blob: Blob) -> bytes | None:
        store, data = self._origin.store, b""
        with suppress(OSError, KeelError):
            if blob.size <= INLINE_LIMIT:
                data = bytes(store.read(blob.digest) or b"")
            else:
                data = await self._origin.in_thread(Path(store.own_file(blob.digest)).read_bytes)
        return data if matches(data, blob.digest) else None

    async def _inherited(self, key: bytes, file: Entry, beside: dict[Target, Entry]) -> str | None:
        """A parent that is not here leaves it unknown until it comes: to hold a POM would keep its
        parent out.
        """
        source, chain = licenses.stating_file(Target.of(file)), list[Stated]()
        while source and len(chain) < MAX_PARENTS and not licenses.is_settled(chain):
            if not (entry := beside.get(source) or self._admitted(source)):
                if not chain:
                    return None
                self._orphans.setdefault(source, set()).add(key)
                break
            if not (stated := await self._stated(entry)):
                return None
            source, chain = stated.parent, [*chain, stated]
        return licenses.inherited(chain)

    def adopted(self) -> list[bytes]:
        """The keys of the saved files whose parent has come since they were read, each once."""
        view, found = self._origin.signed_catalog.view(), list[bytes]()
        for parent in [*filter(self._admitted, self._orphans)]:
            keys = self._orphans.pop(parent)
            saved = {
                it for it in keys for leaf in view.at(it) if type(leaf) is Entry and leaf.has_bytes
            }
            found += saved
            self._orphans.update({parent: keys - saved} if keys - saved else {})
        return found

    def _admitted(self, file: Target) -> Entry | None:
        leaves = self._origin.signed_catalog.view().at(file.prefix)
        entries = (it for it in leaves if type(it) is Entry and file.names(it))
        return next((it for it in entries if it.has_bytes), None)

    async def _stated(self, entry: Entry) -> Stated | None:
        if (name := (entry.ecosystem, entry.digest)) not in self._known:
            with suppress(OSError, EOFError, KeelError):
                async with self._turns:
                    stated = await self._open(entry)
                if len(self._known) >= REMEMBERED:
                    self._known.clear()
                self._known[name] = stated
        return self._known.get(name)

    async def _open(self, entry: Entry) -> Stated:
        origin = self._origin
        path = origin.store.path(entry.digest) if entry.size > INLINE_LIMIT else None
        if path:
            return await self._ask(entry, str(path))
        with tempfile.TemporaryFile(buffering=0, dir=origin.store.folder) as copy:
            if (data := await self._bytes(entry.blob)) is not None:
                copy.write(data)
            else:
                await self._download(entry.blob, copy)
            return await self._ask(entry, f"/proc/{os.getpid()}/fd/{copy.fileno()}")

    async def _download(self, blob: Blob, copy: IO[bytes]) -> None:
        for store in self._origin.stores:
            copy.seek(0)
            with suppress(KeelError, StoreError):
                async with aclosing(store.large(blob, 0, blob.size)) as chunks:
                    async for chunk in chunks:
                        await self._origin.in_thread(copy.write, chunk)
                if copy.tell() == blob.size:
                    return

    async def _ask(self, entry: Entry, path: str) -> Stated:
        pipe = asyncio.subprocess.PIPE
        self._idle = [it for it in self._idle if it.returncode is None]
        process = (
            self._idle.pop()
            if self._idle
            else await asyncio.create_subprocess_exec(
                sys.executable,
                "-Pm",
                f"{__package__}.opening",
                stdin=pipe,
                stdout=pipe,
                limit=1 << 20,
            )
        )
        assert process.stdin and process.stdout
        try:
            process.stdin.write(msgspec.json.encode((entry, path)) + b"\n")
            answer = await process.stdout.readuntil()
        except BaseException:
            process.stdin.close()
            raise
        self._idle.append(process)
        stated: Stated | None = msgspec.json.decode(answer, type=Stated | None)
        if stated is None:
            raise KeelError(f"the bytes of {entry.filename} are not here")
        return stated
