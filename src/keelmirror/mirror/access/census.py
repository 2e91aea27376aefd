"""Which software and tokens the machines have that fetch here. Each process has its own files."""

import asyncio
import os
import time
from contextlib import suppress
from pathlib import Path

from aiohttp import web

from keelmirror.disk import replace_file, seal, unseal
from keelmirror.errors import KeelError
from keelmirror.node.server import reply
from keelmirror.wire.census import Census, machine_hash
from keelmirror.wire.messages import decode, encode

FORMAT = 1
WRITE_SECONDS = 2
PERIOD_SECONDS = 6 * 3600
EARLIER_PERIODS = 4  # that count beside the present one


def _period() -> int:
    return int(time.time()) // PERIOD_SECONDS


class CensusTaker:
    def __init__(self, folder: Path, kind: type[Census]) -> None:
        self._folder, self._kind, self._census, self._period = folder, kind, kind(), _period()
        self._changed, self._saving = False, asyncio.Lock()

    def note(self, machine: str, software: str) -> None:
        if machine:
            self._census.note(software, machine_hash(machine), time.time_ns() // 1_000_000)
            self._changed = True

    async def run(self) -> None:
        while True:
            await asyncio.sleep(WRITE_SECONDS)
            await self._save()
            if self._period != _period():
                self._census, self._period = self._kind(), _period()

    async def _save(self) -> None:
        async with self._saving:
            if self._changed:
                self._changed = False
                await asyncio.to_thread(self._write, encode(self._census))

    def _write(self, census: bytes) -> None:
        with suppress(OSError):  # nothing depends on it
            self._folder.mkdir(exist_ok=True)
            path = self._folder / f"{self._period}-{os.getpid()}"
            replace_file(path, seal(FORMAT, census), sync=False)
            self._recent_files()

    def _recent_files(self) -> list[Path]:
        """The others are deleted."""
        periods = tuple(f"{_period() - back}-" for back in range(-1, EARLIER_PERIODS + 1))
        files = list(self._folder.glob("*"))
        for path in files:
            if not path.name.startswith(periods):
                path.unlink(missing_ok=True)
        return [path for path in files if path.name.startswith(periods)]

    def _read(self, own: Census) -> Census:
        parts = [own]
        for path in self._recent_files():
            with suppress(OSError, KeelError):
                parts.append(decode(unseal(FORMAT, path.read_bytes(), path), Census))
        return self._kind.join(parts)

    async def count(self) -> Census:
        own = self._kind.join([self._census])
        await self._save()  # so that no other worker gives a lower count after this one
        return await asyncio.to_thread(self._read, own)

    async def serve(self, request: web.Request) -> web.Response:
        whole = await self.count()
        if (name := request.query.get("name")) is not None:
            whole = Census({name: whole.samples.get(name, {})})
        return reply(whole)
