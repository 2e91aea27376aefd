"""Posting to the webhooks. The audit log and the alarms say what is due, so there is no queue."""

import asyncio
import logging
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import NamedTuple, Protocol

import aiohttp
import lmdb

from keelmirror.config import CLUSTER_SETTINGS
from keelmirror.errors import Damaged
from keelmirror.node.health import LATE_PERIODS
from keelmirror.node.monitor import Monitor
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.trust.signing import SigningKey
from keelmirror.verify.beats import period
from keelmirror.webhooks.alarms import Alarms, RaisedAlarms
from keelmirror.webhooks.messages import Notification, signed_headers
from keelmirror.webhooks.settings import (
    DELIVERED_SETTINGS,
    TRIAL,
    WEBHOOKS_SETTING,
    Webhook,
    unseal,
)
from keelmirror.wire.calls import is_loopback
from keelmirror.wire.offers import STORES_SETTING

log = logging.getLogger(__name__)

LOOK_SECONDS = 1  # also the least time between two messages, which is what chat services allow
SURVEY_SECONDS = 5  # at most
POST_SECONDS = 15
MAX_PAUSE_SECONDS = 60
PARTS_SECONDS = 300  # how long the end of a large stop is waited for
WARN_AFTER = 3  # failures in a row


class Leadership(Protocol):
    """What a replica can do while it leads."""

    def is_stopping(self) -> bool: ...

    def set_later(self, group: str, name: str, value: bytes) -> None: ...


class Notifier:
    def __init__(
        self,
        signed_catalog: SignedCatalog,
        monitor: Monitor,
        keys: Callable[[], Iterable[SigningKey]],
        leadership: Callable[[], Leadership | None],
    ) -> None:
        self.signed_catalog, self.leadership = signed_catalog, leadership
        self._monitor, self._keys = monitor, keys
        self._period = min(period(signed_catalog.config.max_age), SURVEY_SECONDS)
        self.alarms = Alarms(LATE_PERIODS * self._period)
        self.raised = RaisedAlarms(Path(signed_catalog.config.dir) / "raised-alarms")
        self.raises_alarms = False
        self._receivers: list[_Receiver] = []
        self._setting: tuple[bytes, int] | None = None
        self._sealed: list[str] = []  # the webhooks that it cannot open
        self._originals: list[str] = []  # those that a trial leaves alone

    def warnings(self) -> list[str]:
        failing = [
            f"the webhook {it.name} fails: {it.trouble}" for it in self._receivers if it.trouble
        ]
        failing += [
            f"it is restored, and as a trial it leaves the webhook {name} to the original."
            " If that is gone, run `keel admin take-over`"
            for name in self._originals
        ]
        return failing + [f"none of its keys opens the webhook {name}" for name in self._sealed]

    def is_outdated(self) -> bool:
        """Whether the webhooks have changed since they were read."""
        return self._stored() != self._setting

    def _stored(self) -> tuple[bytes, int]:
        """The webhooks, and the version before which those are another cluster's."""
        view = self.signed_catalog.view()
        restored = int(view.setting(*TRIAL) or 0)
        is_taken_over = int(view.setting(CLUSTER_SETTINGS, STORES_SETTING) or 0) >= restored
        hooks = view.setting(CLUSTER_SETTINGS, WEBHOOKS_SETTING) or b"{}"
        return hooks, 0 if is_taken_over else restored

    async def run(self) -> None:
        """No mistake here may end the replica. Damage to the catalog is the replica's to handle."""
        while True:
            try:
                await self._follow_settings()
            except (Damaged, lmdb.Error):
                raise
            except Exception:
                log.exception("the webhooks have failed, and will start again")
                await asyncio.sleep(MAX_PAUSE_SECONDS)

    async def _follow_settings(self) -> None:
        tasks: dict[tuple[str, Webhook], asyncio.Task[None]] = {}
        self._receivers, self._setting = [], None
        try:
            while True:
                if self.is_outdated() or self._sealed:
                    sealed, copied_at = self._setting = self._stored()
                    self._configure(unseal(sealed, self._keys()), copied_at, tasks)
                for task in filter(asyncio.Task.done, tasks.values()):
                    task.result()
                if tasks:
                    await self._survey()
                await asyncio.sleep(self._period if tasks else LOOK_SECONDS)
        finally:
            for task in tasks.values():
                task.cancel()

    def _configure(
        self,
        hooks: dict[str, Webhook | None],
        copied_at: int,
        tasks: dict[tuple[str, Webhook], asyncio.Task[None]],
    ) -> None:
        self._sealed = [name for name, hook in hooks.items() if not hook]
        self._originals = [name for name, hook in hooks.items() if hook and hook.since < copied_at]
        for name in self._originals:
            log.warning("as a trial, it leaves the webhook %s to the original", name)
            del hooks[name]
        self._receivers = [it for it in self._receivers if hooks.get(it.name) == it.hook]
        for gone in tasks.keys() - hooks.items():
            tasks.pop(gone).cancel()
        for name, hook in hooks.items():
            if hook and (name, hook) not in tasks:
                self._receivers.append(receiver := _Receiver(self, name, hook))
                tasks[name, hook] = asyncio.create_task(receiver.run())

    async def _survey(self) -> None:
        """The leader raises alarms. While there is none, the furthest replica does."""
        self.raises_alarms = bool(self.leadership()) or await self._stands_in()
        if self.raises_alarms or any(receiver.told for receiver in self._receivers):
            self.alarms.observe((await self._monitor.health()).warnings, time.monotonic())
        else:
            self.alarms.forget()

    async def _stands_in(self) -> bool:
        health = await self._monitor.health("authority")
        # One whose catalog is behind may not know the webhooks.
        first = max(health.nodes, key=lambda node: -1 if node.version is None else node.version)
        return not health.leader and first.name == self.signed_catalog.config.name


class _Due(NamedTuple):
    body: bytes  # empty if there is nothing to say
    version: int  # up to which it has the stops
    has_stops: bool
    told: dict[str, str]  # the alarms that stand once it has arrived


class _Receiver:
    def __init__(self, notifier: Notifier, name: str, hook: Webhook) -> None:
        self._notifier, self.name, self.hook = notifier, name, hook
        self.trouble = ""
        self.told = notifier.raised.of(name)  # the alarms that this replica has raised there
        notifier.alarms.standing = self.told | notifier.alarms.standing
        self._earlier = set(self.told)  # from before its start: they may have ended and begun again
        self._due: _Due | None = None  # a message that has not arrived yet
        self._delivered = 0  # the version up to which there is nothing more to tell
        self._posted = 0  # and that of the last message with stops, which the catalog is to keep
        self._pause, self._failures = float(LOOK_SECONDS), 0

    async def run(self) -> None:
        # A proxy of the environment's could not reach this machine's loopback.
        async with aiohttp.ClientSession(
            timeout=aiohttp.ClientTimeout(POST_SECONDS),
            cookie_jar=aiohttp.DummyCookieJar(),
            trust_env=not is_loopback(self.hook.host),
        ) as session:
            while True:
                await self._tell(session)
                await asyncio.sleep(self._pause)

    async def _tell(self, session: aiohttp.ClientSession) -> None:
        """A message is sent again unchanged, so that its receiver can tell a repeat by its id."""
        await self._await_parts()
        if self._notifier.is_outdated():  # this one may have been removed
            return None
        due = self._due = self._due or await self._compose()
        if due.body and (trouble := await self._post(session, due.body)):
            return self._failed(trouble)
        self._due, self._posted = None, due.version if due.has_stops else self._posted
        self._save_progress()
        if due.told.keys() != self.told.keys():
            await asyncio.to_thread(self._notifier.raised.keep, self.name, due.told)
        self._delivered, self.told = max(self._delivered, due.version), due.told
        self.trouble, self._pause, self._failures = "", LOOK_SECONDS, 0
        return None

    async def _compose(self) -> _Due:
        notifier, message = self._notifier, Notification()
        config = notifier.signed_catalog.config
        page = f"{config.url}/ui"
        version = await self._add_stops(message, page) if notifier.leadership() else 0
        has_stops, standing = bool(message.counts), self._standing()
        told = {key: standing.get(key, text) for key, text in self.told.items()}
        for key, text in (told | standing).items():
            if (key in told) != (key in standing) and not message.full:  # the rest go next
                message.add_alarms("resolved" if key in told else "alarm", [text])
                if told.pop(key, None) is None:
                    told[key] = text
        self._earlier &= told.keys()
        for key in sorted(self._earlier & notifier.alarms.lasting):
            if not message.full:
                message.add_alarms("alarm", [told[key]])
                self._earlier.remove(key)
        body = message.body(config.name, page, time.time()) if message.counts else b""
        return _Due(body, version, has_stops, told)

    def _saved(self) -> int:
        return int(self._notifier.signed_catalog.view().setting(DELIVERED_SETTINGS, self.name) or 0)

    def _save_progress(self) -> None:
        if (leadership := self._notifier.leadership()) and self._saved() < self._posted:
            leadership.set_later(DELIVERED_SETTINGS, self.name, b"%d" % self._posted)

    async def _await_parts(self) -> None:
        deadline = time.monotonic() + PARTS_SECONDS
        while (it := self._notifier.leadership()) and it.is_stopping():
            if time.monotonic() > deadline:
                break
            await asyncio.sleep(LOOK_SECONDS / 10)

    async def _add_stops(self, message: Notification, page: str) -> int:
        """Returns the version up to which the message then goes."""
        view = self._notifier.signed_catalog.view()
        after = max(self._delivered, self._saved())
        if after <= self.hook.since:
            message.add_alarms("added", [f"the webhook {self.name} is told of stops and alarms"])
        await message.add_stops(view, max(after, self.hook.since), page)
        return view.version

    def _standing(self) -> dict[str, str]:
        """A replica that no longer raises alarms still ends those that it has raised."""
        notifier = self._notifier
        return {
            key: text
            for key, text in notifier.alarms.standing.items()
            if (notifier.raises_alarms or key in self.told)
            and f"the webhook {self.name} fails" not in text
        }

    async def _post(self, session: aiohttp.ClientSession, body: bytes) -> str:
        """What went wrong, if anything: never in the library's words, which may have the URL."""
        headers = signed_headers(self.hook.key, body, time.time())
        try:
            async with session.post(
                self.hook.url, data=body, headers=headers, allow_redirects=False
            ) as response:
                return "" if response.status // 100 == 2 else f"HTTP {response.status}"
        except TimeoutError:
            return "no answer in time"
        except (aiohttp.ClientError, OSError, ValueError) as error:
            return f"cannot post to it ({type(error).__name__})"

    def _failed(self, trouble: str) -> None:
        self._failures += 1
        self._pause = min(2 ** (min(self._failures, 10) - 1), MAX_PAUSE_SECONDS)
        if self._failures >= WARN_AFTER:
            self.trouble = trouble
        log.warning("the webhook %s fails: %s", self.name, trouble)
