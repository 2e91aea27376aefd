"""Reporting the packages that the gate has judged for a command under `keel run`."""

import asyncio
from collections.abc import Iterable, Mapping
from pathlib import Path

from keelmirror.client.reports import Reporter
from keelmirror.ecosystems.pins import Pin
from keelmirror.wire.installs import DIGEST_BYTES, Package

MIDWAY_SECONDS = 20  # after which a command that goes on reports what it has so far


class RunReport:
    def __init__(self, reporter: Reporter, folder: Path, env: Mapping[str, str]) -> None:
        self._reporter, self._folder, self._env = reporter, folder, env
        self._pins, self._sent = set[Pin](), 0
        self._midway: asyncio.Task[None] | None = None

    def add(self, pins: Iterable[Pin]) -> None:
        self._pins.update(it for it in pins if it.release)
        if len(self._pins) > self._sent and not self._midway:
            self._midway = asyncio.create_task(self._send_midway())

    async def _send_midway(self) -> None:
        await asyncio.sleep(MIDWAY_SECONDS)
        self.send()

    async def conclude(self) -> None:
        self.send()
        await self._reporter.wait_briefly()

    def send(self) -> None:
        """All that it has, if any of that is new."""
        if self._midway:
            self._midway.cancel()
        if len(self._pins) > self._sent:
            self._reporter.report(map(_package_of, self._pins), self._folder, self._env)
        self._midway, self._sent = None, len(self._pins)


def _package_of(pin: Pin) -> Package:
    assert pin.release
    digest = pin.digests[0][:DIGEST_BYTES].hex() if len(pin.digests) == 1 else ""
    return f"{pin.release.ecosystem}/{pin.release.project}", pin.release.version or "", digest
