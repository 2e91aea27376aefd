"""Which callers may read. Mirrors say so, and their word is kept only briefly."""

import asyncio
import time
from collections import OrderedDict
from contextlib import nullcontext
from typing import NamedTuple

from keelmirror.agent.requests import unauthorized
from keelmirror.client.freshness import Link, Until
from keelmirror.client.jobs import Attempt
from keelmirror.machine.registry import Problem
from keelmirror.trust.tokens import is_identity, reading_token
from keelmirror.wire.calls import HttpError
from keelmirror.wire.gateways import READER
from keelmirror.wire.identity import Identity, NoIdentity, current

STANDS_SECONDS = 2  # for tokens that expire. Any write to the catalog ends it at once
REMEMBERED = 20_000
STRANGERS_AT_ONCE = 32  # so that a flood of wrong tokens stays away from the mirrors
OPINIONS = 2  # before a token is turned away, since one mirror may lag


class Reader(NamedTuple):
    token: str  # in a form that can only read
    name: str
    record: bytes  # of the catalog's version when mirrors were asked
    asked: float


class Tokens:
    def __init__(self, link: Link, audiences: tuple[str, ...]) -> None:
        self._link, self._audiences = link, audiences
        self._known: OrderedDict[str, Reader] = OrderedDict()
        self._asking: dict[tuple[str, bytes], asyncio.Task[Reader | Problem]] = {}
        self._strangers = asyncio.Semaphore(STRANGERS_AT_ONCE)

    async def reader(self, token: str, record: bytes) -> Reader:
        """As of the version with this record. Raises a 401, or a 503 if no mirror says."""
        known, key = self._known.get(token), (token, record)
        if known and known.record == record and time.monotonic() < known.asked + STANDS_SECONDS:
            return known
        async with nullcontext() if known or key in self._asking else self._strangers:
            if key not in self._asking:
                self._asking[key] = asyncio.create_task(self._ask(token, record))
                self._asking[key].add_done_callback(lambda _: self._asking.pop(key))
            found = await asyncio.shield(self._asking[key])
        if isinstance(found, Problem):
            raise found
        return found

    async def _ask(self, token: str, record: bytes) -> Reader | Problem:
        link, asked, identity = self._link, time.monotonic(), Identity(self._audiences, token=token)
        try:
            shown = (
                await current(identity.as_token()) if is_identity(token) else reading_token(token)
            )
        except NoIdentity as error:
            return unauthorized(str(error))
        caller, names, refusals = link.caller.showing(lambda _: shown), list[str](), list[str]()

        async def ask(attempt: Attempt) -> None:
            try:
                name = await caller.read(attempt.place.url, READER, patience=attempt.patience)
                names.append(name.decode(errors="replace")[:255])
            except HttpError as error:
                if error.status not in (401, 403):
                    raise
                refusals.append(error.detail)

        job = Until(lambda: bool(names) or len(refusals) >= OPINIONS, ask)
        await (race := link.race(job, lambda _: True)).run(rounds=1)
        if not (names or refusals):
            return Problem(503, f"no mirror says whether that token may read: {race.trouble()}")
        self._known.pop(token, None)
        if not names:
            return unauthorized(refusals[0])
        found = self._known[token] = Reader(shown, names[0], record, asked)
        if len(self._known) > REMEMBERED:
            self._known.popitem(last=False)
        return found
