"""Which callers may read. Mirrors say so, and their word is kept only briefly."""

import asyncio
import time
from collections import OrderedDict
from contextlib import nullcontext
from typing import NamedTuple

from keelmirror.agent.registry.remote import RemoteCaller
from keelmirror.agent.registry.requests import unauthorized
from keelmirror.client.client import Client
from keelmirror.client.freshness.link import Until
from keelmirror.client.freshness.rights import Rights
from keelmirror.client.selection.jobs import Attempt
from keelmirror.config import CLUSTER_SETTINGS
from keelmirror.errors import KeelError
from keelmirror.node.open_answers import JUDGE_SECONDS, OpenAnswers
from keelmirror.toolchains.registry.interface import Problem
from keelmirror.trust.policy import SIGN_IN_SETTING, read_policy
from keelmirror.trust.tokens import is_identity, reading_token
from keelmirror.verify.beats import Statement
from keelmirror.wire.calls import HttpError
from keelmirror.wire.gateways import READER
from keelmirror.wire.identity import Identity, NoIdentity, current

STANDS_SECONDS = 2  # for tokens that expire. Any write to the catalog ends it at once
REMEMBERED = 20_000
STRANGERS_AT_ONCE = 32  # so that a flood of wrong tokens stays away from the mirrors
OPINIONS = 2  # before a token is turned away, since one mirror's clock may be wrong
OPINION_SECONDS = 1  # for the second, so that a silent mirror prolongs no token


class Reader(NamedTuple):
    token: str  # in a form that can only read
    name: str
    record: bytes  # of the catalog's version when mirrors were asked
    asked: float
    rights: Rights


class Tokens:
    def __init__(self, client: Client) -> None:
        self._client, self.open = client, OpenAnswers[RemoteCaller]()
        self._audiences: tuple[str, ...] = ()
        self._audiences_record, self._proving = b"", asyncio.Lock()
        self._known: OrderedDict[str, Reader] = OrderedDict()
        self._asking: dict[tuple[str, bytes], asyncio.Task[Reader | Problem]] = {}
        self._strangers = asyncio.Semaphore(STRANGERS_AT_ONCE)

    async def keep_judging(self, max_age: float) -> None:
        """Cut the open answers of tokens that have ended, that nobody vouches for any more, or
        that have lost the right to what they are being sent.
        """

        async def judge(caller: RemoteCaller, head: Statement) -> None:
            try:
                await self.reader(caller.token, head)
                if await caller.has_lost_right():
                    self.open.cut(caller)
            except Problem:
                known = self._known.get(caller.token)  # a refusal has removed it
                if not known or time.monotonic() > known.asked + max_age:
                    self.open.cut(caller)
            finally:
                judging.remove(caller)

        judging = set[RemoteCaller]()
        async with asyncio.TaskGroup() as group:
            while True:
                await asyncio.sleep(JUDGE_SECONDS)
                for caller in self.open.admitted():
                    if caller not in judging and (head := self._client.head):
                        judging.add(caller)
                        group.create_task(judge(caller, head))

    def was_admitted(self, token: str) -> bool:
        """Whether the mirrors' last word on it was that it may read."""
        return token in self._known

    async def reader(self, token: str, head: Statement) -> Reader:
        """As of this beat's version or a later one. Raises a 401, or a 503 if no mirror says."""
        known, key = self._known.get(token), (token, record := head.record)
        if known and known.record == record and time.monotonic() < known.asked + STANDS_SECONDS:
            return known
        async with nullcontext() if known or key in self._asking else self._strangers:
            if key not in self._asking:
                self._asking[key] = asyncio.create_task(self._ask(token, head))
                self._asking[key].add_done_callback(lambda _: self._asking.pop(key))
            found = await asyncio.shield(self._asking[key])
        if isinstance(found, Problem):
            raise found
        return found

    async def _reading_form(self, token: str, head: Statement) -> str:
        """Mirrors are shown an identity only if the catalog's rules let its audience only read."""
        if not is_identity(token):
            return reading_token(token)
        async with self._proving:
            if self._audiences_record not in (head.record, (self._client.head or head).record):
                record = (self._client.head or head).record
                rules = await self._client.setting(CLUSTER_SETTINGS, SIGN_IN_SETTING)
                self._audiences, self._audiences_record = read_policy(rules).read_audiences, record
        return await current(Identity(self._audiences, token=token).as_token())

    async def _ask(self, token: str, head: Statement) -> Reader | Problem:
        link, asked, path = self._client.link, time.monotonic(), f"{READER}?version={head.version}"
        try:
            shown = await self._reading_form(token, head)
        except NoIdentity as error:
            self._known.pop(token, None)
            return unauthorized(str(error))
        except KeelError as error:
            return Problem(503, f"no mirror says whether that token may read: {error}")
        caller, names = link.caller.showing(lambda _: shown), list[str]()
        refusals: list[tuple[float, str]] = []  # each with when it stands alone

        async def ask(attempt: Attempt) -> None:
            try:
                name = await caller.read(attempt.place.url, path, patience=attempt.patience)
                names.append(name.decode(errors="replace")[:255])
            except HttpError as error:
                if error.status not in (401, 403):
                    raise
                refusals.append((time.monotonic() + OPINION_SECONDS, error.detail))

        def is_decided() -> bool:
            is_late = any(due < time.monotonic() for due, _ in refusals)
            return bool(names) or len(refusals) >= OPINIONS or is_late

        await (race := link.race(Until(is_decided, ask), lambda _: True)).run(rounds=1)
        if not (names or refusals):
            return Problem(503, f"no mirror says whether that token may read: {race.trouble()}")
        known = self._known.pop(token, None)
        if not names:
            return unauthorized(refusals[0][1])
        rights = known.rights if known else link.rights_of(shown)
        found = self._known[token] = Reader(shown, names[0], head.record, asked, rights)
        if len(self._known) > REMEMBERED:
            self._known.popitem(last=False)
        return found
