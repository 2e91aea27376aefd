"""Installs and writes that go on while a test causes faults, and must all end well."""

import asyncio
import shutil
import time
from contextlib import contextmanager
from functools import partial
from itertools import count
from pathlib import Path

from msgspec.structs import replace

from keelmirror.client.client import Client
from keelmirror.client.writer import Upload, Writer
from keelmirror.config import Peer
from keelmirror.ecosystems.targets import parse_target
from keelmirror.wire.writes import Stop
from tests.support.background import in_background
from tests.support.cluster import eventually
from tests.support.mirrors import PATIENCE, File, contents

_serial = count()


def client_of(cluster, *urls, home=None, **options):
    """A client of these mirrors or of all, on a fresh machine unless a home is named."""
    config = cluster.client_config
    config = replace(config, mirrors=tuple(map(Peer, urls))) if urls else config
    return Client(config, cluster.base / (home or f"machine-{next(_serial)}"), **options)


async def install(client, some):
    """Check the delivered bytes, and return the beat that allowed them."""
    delivery = await client.fetch([parse_target(file.target) for file in some])
    found = {entry.digest: delivery.content(entry) for (entry,) in delivery.files}
    found = {d: c.read_bytes() if isinstance(c, Path) else bytes(c) for d, c in found.items()}
    assert found == contents(some)
    return delivery.head


async def states(client, some):
    """Why the client refuses each of the files that it refuses."""
    return [each.state for each in await client.verdicts([parse_target(f.target) for f in some])]


class Load:
    def __init__(self, cluster, some, urls, cold, writers):
        self._cluster, self._some, self._urls = cluster, some, urls
        self._lanes = [self._install_warm, *[self._install_cold] * cold, *[self._write] * writers]
        self._rounds = [0] * len(self._lanes)
        self.failures = []
        self.waits = []  # of the installs, in seconds
        self.saved = []  # when each write was sent and when it was confirmed
        self.kept, self.revoked = [], []

    def carry_on(self, rounds=2):
        """Return once every installer and writer has begun and finished more work."""
        before = list(self._rounds)

        def reached(more):
            assert not self.failures, self.failures
            return all(now - then >= more for now, then in zip(self._rounds, before, strict=True))

        for more in (*range(2, rounds, 2), rounds):  # so that the deadline grows with the work
            eventually(partial(reached, more), 2 * PATIENCE, "more installs and writes")

    async def _install(self, client):
        began = time.monotonic()
        head = await install(client, self._some)
        self.waits.append(time.monotonic() - began)
        return head.version

    async def _install_warm(self):
        home, seen = f"warm-{next(_serial)}", 0
        while True:
            async with client_of(self._cluster, *self._urls, home=home) as client:
                before, seen = seen, await self._install(client)
            assert seen >= before
            yield

    async def _install_cold(self):
        while True:
            home = f"cold-{next(_serial)}"
            async with client_of(self._cluster, *self._urls, home=home) as client:
                await self._install(client)
            shutil.rmtree(self._cluster.base / home)
            yield

    async def _write(self):
        async def save(write, before):
            sent, version = time.monotonic(), (await write).version
            self.saved.append((sent, time.monotonic()))
            assert version > before
            return version

        version = 0
        async with Writer(self._cluster.admin_config, timeout=PATIENCE) as writer:
            while True:
                good, bad = (File(f"written-{next(_serial)}") for _ in range(2))
                uploads = [Upload(file.entry, file.data) for file in (good, bad)]
                version = await save(writer.publish(uploads), version)
                version = await save(writer.write([Stop("revoke", bad.target, "a test")]), version)
                self.kept.append(good)
                self.revoked.append(bad)
                yield

    async def _run(self, ended):
        async def lane(number, steps):
            try:
                async for _ in steps:
                    self._rounds[number] += 1
                    if ended.is_set():
                        break
                    await asyncio.sleep(0.05)
            except Exception as error:
                self.failures.append(repr(error))
            await steps.aclose()

        await asyncio.gather(*(lane(number, each()) for number, each in enumerate(self._lanes)))
        if self.kept and not self.failures:
            async with client_of(self._cluster, *self._urls) as client:
                await client.refresh(current=True)
                await install(client, self.kept)
                assert await states(client, self.revoked) == ["revoked"] * len(self.revoked)


@contextmanager
def loaded(cluster, some, *urls, cold=1, writers=0):
    """A used machine and `cold` fresh ones install some published files again and again.

    No install or write may fail, and in the end every confirmed write must be in force.
    """
    load = Load(cluster, some, urls, cold, writers)
    with in_background(load._run):
        load.carry_on(1)
        yield load
        load.carry_on()
    assert not load.failures
