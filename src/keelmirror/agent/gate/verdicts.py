"""Quick verdicts for the gate, whose questions hold up a process each."""

import asyncio
import time
from collections.abc import Awaitable, Iterable, Sequence
from contextlib import AbstractContextManager, suppress
from pathlib import Path
from typing import Protocol, TypeVar

from keelmirror.agent.base.withheld import Withheld
from keelmirror.agent.caches.caches import Caches
from keelmirror.agent.caches.restores import Restores
from keelmirror.agent.check.judging import Found, Judge
from keelmirror.client.client import Client
from keelmirror.client.freshness import installs
from keelmirror.config import ClientConfig
from keelmirror.ecosystems.pins import Holding, Pin
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.errors import Cause, KeelError, Refusal, Refused
from keelmirror.install.known_stops import known_stops
from keelmirror.trust.restrictions import name_of

T = TypeVar("T")

_FIRST_LOOK, _FOR_A_BEAT, _FOR_PROOFS = 10.0, 2.5, 10.0  # seconds that installed code may wait
_REMEMBERED = 200_000
_KEPT = 5 * 10**9  # ns
OFFLINE = Refusal(
    "any install",
    Cause.STALE,
    "stale",
    "there is no fresh metadata, so only what is installed can run",
    "connect to a mirror, and try again",
)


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
        self._found_since, self._asker = 0, ""
        self._tried_in_vain = float("-inf")

    async def on(self, pins: Sequence[Pin], install: int | None, since: int) -> dict[Pin, Refusal]:
        """The stopped ones. Raises Refused if that cannot be told: soon, unless for an install.

        No verdict is from before `since`, as files are dated, unless the catalog is unchanged.
        """
        with installs.part_of(install or installs.NO_INSTALL):
            return await self._patiently(self._stopped(pins, since), bool(install)) if pins else {}

    async def builds_among(self, holdings: Sequence[Holding]) -> list[Found]:
        """Of the packages that `on` has cleared, those whose files show them to be the build of
        a stopped sdist.
        """
        if doubted := [*filter(self.service.judge.may_hold_build, holdings)]:
            with installs.part_of(installs.NO_INSTALL), suppress(Refused):  # they are installed
                work = self.service.judge.stopped(doubted, every_digest=False)
                return await self._patiently(work, False)
        return []

    async def unlisted_among(self, releases: Iterable[Target | None]) -> set[Target | None]:
        """Those that the catalog does not allow, for any reason. Raises as `on` does."""
        asked = [it for it in releases if it]
        with installs.part_of(installs.NO_INSTALL):
            refusals = (
                await self._patiently(self._client.verdicts(asked, installed=True), False)
                if asked
                else []
            )
        return {None, *(asked[it.position] for it in refusals)}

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
                async with asyncio.timeout(_FOR_PROOFS):
                    await self._client.refresh(current=True)
        self._found_since = 0  # so that no verdict outlasts a write

    def has_all(self, pins: Sequence[Pin]) -> bool:
        return all(it in self._found for it in pins)

    async def is_served(self, digest: bytes) -> bool:
        """Whether these are the bytes of an allowed file that this machine has been served."""
        file = caches.served_as(digest) if (caches := self.service.caches) else None
        if not (file and self._client.is_fresh(self._client.head)):
            return False
        with suppress(KeelError, TimeoutError):
            async with asyncio.timeout(_FOR_PROOFS):
                return not await self._client.verdicts([file.with_digest(digest)], installed=True)
        return False

    def known_among(self, pins: Sequence[Pin]) -> dict[Pin, Refusal]:
        """The stops that this machine has met, for when it can get no verdict."""
        rights = self._client.link.rights

        def is_anothers(it: Refusal) -> bool:
            return it.is_restricted and rights.was_readable(name_of(parse_target(it.package)))

        return {pin: it for pin, it in self._known.on(pins).items() if not is_anothers(it)}

    async def _patiently(self, work: Awaitable[T], to_install: bool) -> T:
        client, task = self._client, asyncio.ensure_future(work)
        is_fresh = client.is_fresh(client.head)
        has_just_tried = time.monotonic() < self._tried_in_vain + self.service.config.max_age / 3
        try:
            if not is_fresh:
                wait = 0 if has_just_tried else _FOR_A_BEAT if client.head else _FIRST_LOOK
                await asyncio.wait([task], timeout=wait)
                if not client.is_fresh(client.head):
                    raise Refused([OFFLINE])
            # What needs no mirror is answered even while none can be reached.
            patience = 0.3 if is_fresh and has_just_tried else _FOR_PROOFS
            async with asyncio.timeout(None if to_install else patience):
                return await task
        except (KeelError, TimeoutError) as error:
            if not has_just_tried:
                self._tried_in_vain = time.monotonic()
            raise without_answer(error) from None
        finally:
            task.cancel()

    async def _stopped(self, pins: Sequence[Pin], since: int) -> dict[Pin, Refusal]:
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
