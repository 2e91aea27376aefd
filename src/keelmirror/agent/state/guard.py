"""Keeping the caches in step with each new beat."""

import asyncio
import logging
import random
import time
from collections.abc import Callable, Iterator
from contextlib import suppress

from keelmirror.agent.caches.caches import IN_USE, Caches
from keelmirror.agent.state.commands import Commands
from keelmirror.agent.state.service import Service
from keelmirror.client.client import Client
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, KeelError, Refusal
from keelmirror.install.known_stops import KnownStops
from keelmirror.verify.beats import Statement


class CacheWatcher:
    def __init__(self, caches: Caches, known: KnownStops) -> None:
        self.caches, self.commands = caches, Commands(caches.root / IN_USE)
        self.known = known
        self._checking, self._beat = asyncio.Lock(), asyncio.Event()
        self._vetted: Statement | None = None  # the beat of the last check
        self._blind_proofs_due = 0.0

    async def check(self, service: Service) -> None:
        """Returns once the caches are in step with the newest beat."""
        stopped: dict[Target, Refusal] = {}

        def stopping(file: Target, refusal: Refusal) -> None:
            if refusal.cause is Cause.REVOKED and file.version:
                stopped[file] = refusal

        async with self._checking:
            beat = service.client.head
            for cache in self.caches.values():
                await cache.vet(service.client, stopping, self._clients_beside(service))
            if stopped:
                self.known.update(stopped)
            self._vetted = beat
            pause = service.config.max_age * random.uniform(0.1, 0.5)
            self._blind_proofs_due = time.monotonic() + pause
            self.caches.open_for(service.client.fresh_for(beat))

    def _clients_beside(self, service: Service) -> Iterator[Client]:
        """Those of the commands that are running, as of when the first is needed."""
        for other in dict.fromkeys(self.commands.services()):
            if other is not service:
                yield other.client

    async def watch(self, current: Callable[[], Service]) -> None:
        """Until cancelled. It acts well within the slack that a beat's lifetime leaves."""

        def on_beat(*_: object) -> None:
            self._beat.set()

        try:
            while True:
                service = current()
                if on_beat not in service.client.listeners:
                    service.client.listeners.append(on_beat)
                patience = service.config.max_age / 45
                self._beat.clear()
                self.commands.forget_ended()
                await self._step(service, patience)
                with suppress(TimeoutError):
                    async with asyncio.timeout(patience):
                        await self._beat.wait()
        finally:
            self.caches.close()
            self.commands.close()

    async def _step(self, service: Service, patience: float) -> None:
        """The caches are shut once the beat of the last check has expired."""
        client = service.client
        try:
            if self._may_wait(client) or not client.is_fresh(client.head):
                if not client.is_fresh(self._vetted):
                    self.caches.shut()
                return
            with service.in_use():
                checking = asyncio.create_task(self.check(service))
                try:
                    while not (await asyncio.wait([checking], timeout=patience))[0]:
                        if not client.is_fresh(self._vetted):
                            self.caches.shut()
                    await checking
                finally:
                    checking.cancel()
            await self.caches.empty_trash()
        except (KeelError, OSError) as error:
            logging.warning("vetting the installers' caches failed: %s", error)
            with suppress(OSError):
                self.caches.shut()

    def _may_wait(self, client: Client) -> bool:
        """Or each write would have every agent of the fleet ask for proofs at once."""
        if self.commands.installing() or time.monotonic() >= self._blind_proofs_due:
            return False
        return any(cache.needs_blind_proofs(client) for cache in self.caches.values())
