"""The leader keeps the keys of reading jobs' providers in the catalog, where mirrors find them."""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress

import msgspec

from keelmirror.authority.replication.epochs import is_merging
from keelmirror.authority.replication.sequencer import Deposed, Sequencer, WriteJob
from keelmirror.config import CLUSTER_SETTINGS
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.trust.policy import (
    KEYS_SETTING,
    SIGN_IN_SETTING,
    ProviderKeys,
    SignInPolicy,
    read_policy,
    read_provider_keys,
)
from keelmirror.verify.beats import period
from keelmirror.wire.writes import Set

LOOK_SECONDS = 0.2


class KeyFollower:
    """A provider that cannot be read keeps the keys that it had, and delays no other."""

    def __init__(self, catalog: SignedCatalog, leading: Callable[[], Sequencer | None]) -> None:
        self._catalog, self._leading = catalog, leading
        self._found: ProviderKeys = {}
        self._failing: dict[str, tuple[float, str]] = {}  # by provider: since when, and why

    def warnings(self) -> list[str]:
        """At once if its jobs cannot read, and otherwise after `max-age`."""
        saved = read_provider_keys(self._setting(KEYS_SETTING)) if self._failing else {}
        return [
            f"it cannot read the keys of a provider: {why}"
            for name, (since, why) in self._failing.items()
            if name not in saved or time.monotonic() - since > self._catalog.config.max_age
        ]

    async def run(self) -> None:
        while True:
            if (sequencer := self._leading()) and (rules := self._setting(SIGN_IN_SETTING)):
                with suppress(Deposed):
                    await self._follow(sequencer, rules)
            await asyncio.sleep(LOOK_SECONDS)

    def _setting(self, name: str) -> bytes | None:
        return self._catalog.view().setting(CLUSTER_SETTINGS, name)

    async def _follow(self, sequencer: Sequencer, rules: bytes) -> None:
        providers = (policy := read_policy(rules)).read_providers
        tasks = [asyncio.create_task(self._keep_reading(it, policy)) for it in providers]
        try:
            while self._leading() is sequencer and self._setting(SIGN_IN_SETTING) == rules:
                saved = read_provider_keys(self._setting(KEYS_SETTING))
                keys = {it: saved[it] for it in providers.values() if it in saved} | self._found
                if keys != saved and not is_merging(self._catalog.view()):
                    op = Set(CLUSTER_SETTINGS, KEYS_SETTING, msgspec.json.encode(keys))
                    await sequencer.submit(WriteJob([op], who=f"node:{self._catalog.config.name}"))
                await asyncio.sleep(LOOK_SECONDS)
        finally:
            for task in tasks:
                task.cancel()
            self._found, self._failing = {}, {}

    async def _keep_reading(self, issuer: str, policy: SignInPolicy) -> None:
        from keelmirror.signin.provider import Provider  # slow to import

        name = policy.read_providers[issuer]
        while True:
            try:
                self._found[name] = await Provider(issuer, policy.ca).public_keys()
                self._failing.pop(name, None)
            except Exception as error:  # whatever it has sent, it is read again
                since, _ = self._failing.get(name, (time.monotonic(), ""))
                self._failing[name] = since, str(error)
            await asyncio.sleep(period(self._catalog.config.max_age))
