"""Quick verdicts for the gate, whose questions hold up a process each."""

import asyncio
import time
from collections.abc import Iterable, Sequence
from contextlib import AbstractContextManager, suppress
from contextvars import ContextVar
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

from keelmirror.agent.base.withheld import Withheld
from keelmirror.agent.caches.caches import Caches
from keelmirror.agent.caches.restores import Restores
from keelmirror.agent.check.judging import Found, Judge
from keelmirror.agent.gate.patience import Patience
from keelmirror.agent.gate.unjudged import unjudged_in
from keelmirror.client.client import Client
from keelmirror.client.freshness import installs
from keelmirror.config import ClientConfig
from keelmirror.ecosystems.pins import Holding, Pin
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.errors import Cause, KeelError, Refusal, Refused
from keelmirror.gate import copiers
from keelmirror.install.known_stops import known_stops
from keelmirror.trust.restrictions import name_of

_TO_CATCH_UP = _FOR_A_FACT = _BETWEEN_SETTLINGS = 10.0  # seconds
_REMEMBERED = 200_000
_KEPT = 5 * 10**9  # ns
_is_brief = ContextVar("is_brief", default=False)
OFFLINE = Refusal(
    "any install",
    Cause.STALE,
    "stale",
    "there is no fresh metadata, so only what is installed can run",
    "connect to a mirror, and try again",
)


Stops = dict[Pin, Refusal]


@dataclass(frozen=True)
class NotKnown:
    """The third answer, beside allowed and stopped. Installed code goes on running unless this
    machine has met its stop. Nothing new may run, and nothing is deleted or killed for it.
    """

    why: Refusal
    stopped: Stops  # those that this machine has met


def stops_in(verdict: Stops | NotKnown) -> Stops:
    """For installed code."""
    return verdict.stopped if isinstance(verdict, NotKnown) else verdict


def without_answer(error: KeelError | TimeoutError) -> Refused:
    """Mirrors that reject the credentials leave a machine as offline as those that are away."""
    if isinstance(error, TimeoutError):
        return Refused([OFFLINE])
    if isinstance(error, Refused):
        return Refused(error.refusals)
    return Refused([OFFLINE._replace(reason=str(error), next_step="put that right, and try again")])


class Source(Protocol):
    """The agent's service, or a stand-in for it."""

    config: ClientConfig
    client: Client
    home: Path
    judge: Judge
    withheld: Withheld
    is_closed: bool

    @property
    def caches(self) -> Caches | None: ...

    @property
    def restores(self) -> Restores | None: ...

    def in_use(self) -> AbstractContextManager[None]: ...


class Verdicts:
    """The client keeps facts of what is allowed. No record doubts what is absent, so that is kept
    here: until the next write, or where writes come quickly, for a few seconds of one command.
    """

    def __init__(self, service: Source) -> None:
        self.service, self._client = service, service.client
        self._known = known_stops(service.home)
        self.record, self._found = b"", dict[Pin, Refusal | None]()  # all as of that, or later
        self._found_since, self._asker, self._answered_at = 0, "", 0
        self._patience = Patience(service.client, service.config.max_age)
        self._brief = Patience(service.client, service.config.max_age, is_brief=True)
        self.unjudged = unjudged_in(service.home)
        self._settling: asyncio.Task[None] | None = None

    async def on(self, pins: Sequence[Pin], install: int | None, since: int) -> Stops | NotKnown:
        """The stopped ones. In an outage it ends soon, unless it is for an install.

        No verdict is from before `since`, as files are dated, unless the catalog is unchanged.
        """
        if not pins:
            return {}
        patience = self._brief if _is_brief.get() and not install else self._patience
        try:
            with installs.part_of(install or installs.NO_INSTALL):
                stopped = await patience.wait_for(
                    lambda: self._stopped(pins, since), to_install=bool(install)
                )
        except (KeelError, TimeoutError) as error:
            return NotKnown(without_answer(error).refusals[0], self._known_among(pins))
        self._answered_at = time.time_ns()
        with suppress(OSError):  # those copies were made in no outage, or in one that has ended
            (self.service.home / copiers.LOG).unlink()
        if (not self._settling or self._settling.done()) and self.unjudged.notes():
            self._settling = asyncio.create_task(self._settle())
        return stopped

    async def briefly_on(self, pins: Sequence[Pin], since: int) -> Stops | NotKnown:
        """For what goes on without a verdict anyway."""
        token = _is_brief.set(True)
        try:
            return self.at_once(pins) or await self.on(pins, None, since)
        finally:
            _is_brief.reset(token)

    def at_once(self, pins: Sequence[Pin]) -> NotKnown | None:
        """The answer without a fresh beat, for what is not worth the wait for one."""
        is_fresh = self._client.is_fresh(self._client.head)
        return None if is_fresh else NotKnown(OFFLINE, self._known_among(pins))

    async def _settle(self) -> None:
        """All that has come in an outage is judged, so that it is installed code in the next."""
        notes = self.unjudged.notes()
        pins = [pin for each in notes.values() for it in each for pin in it.pins]
        verdict = await self.on(pins, installs.moment(), time.time_ns())
        if not isinstance(verdict, NotKnown):
            for name in notes:
                self.unjudged.close(name, verdict)
        await asyncio.sleep(_BETWEEN_SETTLINGS if self.unjudged.notes() else 0)

    async def builds_among(self, holdings: Sequence[Holding]) -> list[Found] | NotKnown:
        """Of the packages that `on` has cleared, those whose files show them to be the build of
        a stopped sdist.
        """
        judge = self.service.judge
        if not (doubted := [*filter(judge.may_hold_build, holdings)]):
            return []
        try:
            with installs.part_of(installs.NO_INSTALL):
                return await self._patience.wait_for(
                    lambda: judge.stopped(doubted, every_digest=False)
                )
        except (KeelError, TimeoutError) as error:
            return NotKnown(without_answer(error).refusals[0], {})

    async def unlisted_among(self, releases: Iterable[Target | None]) -> set[Target | None]:
        """Those that the catalog is not known to allow, for any reason."""
        if not (asked := [it for it in releases if it]):
            return {None}
        with installs.part_of(installs.NO_INSTALL), suppress(KeelError, TimeoutError):
            refusals = await self._patience.wait_for(
                lambda: self._client.verdicts(asked, installed=True)
            )
            return {None, *(asked[it.position] for it in refusals)}
        return {None, *asked}

    async def require_fresh(self, install: int) -> None:
        try:
            with installs.part_of(install):
                await self._client.refresh()
        except KeelError as error:
            raise without_answer(error) from None

    async def catch_up(self) -> None:
        """With every write so far, if a mirror is in reach."""
        if self._client.is_fresh(self._client.head):
            with installs.part_of(installs.NO_INSTALL), suppress(KeelError, TimeoutError):
                async with asyncio.timeout(_TO_CATCH_UP):
                    await self._client.refresh(current=True)
        self._found_since = 0  # so that no verdict outlasts a write

    def has_judged(self, pin: Pin, since: int) -> bool:
        return pin in self._found and self._answered_at > since

    def has_all(self, pins: Sequence[Pin]) -> bool:
        return all(it in self._found for it in pins)

    async def is_served(self, digest: bytes) -> bool:
        """Whether these are the bytes of an allowed file that this machine has been served."""
        file = caches.served_as(digest) if (caches := self.service.caches) else None
        if not (file and self._client.is_fresh(self._client.head)):
            return False
        with suppress(KeelError, TimeoutError):
            async with asyncio.timeout(_FOR_A_FACT):
                return not await self._client.verdicts([file.with_digest(digest)], installed=True)
        return False

    def _known_among(self, pins: Sequence[Pin]) -> dict[Pin, Refusal]:
        """The stops that this machine has met, for when it can get no verdict."""
        rights = self._client.link.rights

        def is_anothers(it: Refusal) -> bool:
            return it.is_restricted and rights.was_readable(name_of(parse_target(it.package)))

        return {pin: it for pin, it in self._known.on(pins).items() if not is_anothers(it)}

    async def _stopped(self, pins: Sequence[Pin], since: int) -> Stops:
        record, now = (await self._client.refresh()).record, time.time_ns()
        is_recent = max(since, now - _KEPT) <= self._found_since <= now
        if (record != self.record and not is_recent) or len(self._found) > _REMEMBERED:
            self.record, self._found, self._found_since = record, {}, now
        if (asker := self._client.link.rights.asker) != self._asker:
            self._asker, self._found = asker, {}
        found = self._found
        served = await self._served({it for it in pins if it not in found})
        found.update(dict.fromkeys(served))
        self._known.note(served, {})
        if new := list({it for it in pins if it not in found}):
            self._client.link.facts.adopt(self._client.head)  # an install's, before its scripts
            # A holding each, since an installed package may be judged as other versions too.
            holdings = [Holding(Path(str(at)), (pin,)) for at, pin in enumerate(new)]
            stopped = await self.service.judge.stopped_in_use(holdings)
            refusals = {new[int(it.holding.path.name)]: it.refusal for it in stopped}
            found.update(dict.fromkeys(new) | refusals)
            self._known.note(new, refusals)
        return {pin: refusal for pin in pins if (refusal := found[pin])}

    async def _served(self, pins: set[Pin]) -> list[Pin]:
        """Those that are just an allowed file which this machine was served. They need no proof."""
        files, caches = {}, self.service.caches
        for pin in (it for it in pins if len(it.digests) == 1):
            file = caches.served_as(pin.digests[0]) if caches else None
            if file and pin.release in (None, file.release):
                files[pin] = file.with_digest(pin.digests[0])
        refusals = await self._client.verdicts([*files.values()], installed=True) if files else []
        refused = {it.position for it in refusals}
        return [pin for at, pin in enumerate(files) if at not in refused]
