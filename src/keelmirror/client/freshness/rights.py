"""Learning from mirrors what a token may read. While nothing is restricted, it asks nothing."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Collection
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from keelmirror.client.freshness.trusted import Trusted
from keelmirror.client.selection.jobs import Attempt
from keelmirror.client.selection.race import Race
from keelmirror.disk import replace_file
from keelmirror.errors import KeelError
from keelmirror.trust.restrictions import UNRESTRICTED, ReadAccess, name_of
from keelmirror.trust.tokens import IDENTITY_SOURCE, token_id
from keelmirror.verify.leaves import Blob, Entry
from keelmirror.wire.gateways import ACCESS
from keelmirror.wire.http import Caller
from keelmirror.wire.identity import shown_now
from keelmirror.wire.messages import decode, encode

OPINIONS = 2  # before a name is refused, since one mirror may lie
OPINION_SECONDS = 5  # for the second, at most
REFUSAL_SECONDS = 10  # after which they are asked again
IDENTITY_SECONDS = 5  # for a token that may be another by then
MAX_BYTES = 4 << 20

# Asks the mirrors in turn, until a condition holds.
Racing = Callable[[Callable[[], bool], Callable[[Attempt], Awaitable[None]]], Race]


class _Known(NamedTuple):
    rules: bytes = b""  # the beat's `access`
    access: ReadAccess = UNRESTRICTED
    until: float = 0
    refuses_until: float = 0
    asker: str = ""


class Rights:
    """`token` is as mirrors are shown it. With a `folder`, later processes need not ask again."""

    def __init__(
        self,
        trusted: Trusted,
        caller: Caller,
        race: Racing,
        token: str,
        folder: Path | None,
        signed_in: str = "",
    ) -> None:
        self._trusted, self._caller, self._race = trusted, caller.showing(lambda _: token), race
        self._caller.signed_in = signed_in
        self.holder = "" if token.startswith(IDENTITY_SOURCE) else token_id(token)[:16]
        self._is_fixed = bool(self.holder) and not signed_in  # which may end at any time
        self._path = folder / "access" if folder and self._is_fixed else None
        self._token = token
        self._known, self._asking = _Known(), asyncio.Lock()
        self.trouble = ""  # why no mirror has said

    @property
    def rules(self) -> bytes:
        head = self._trusted.head
        return head.access if head else b""

    @property
    def asker(self) -> str:
        """A verdict may be kept only while this stays the same: an identity can be replaced."""
        return "" if self.holder or not self.rules else shown_now(self._token)

    def at_hand(self, names: Collection[str]) -> ReadAccess | None:
        """As `access`, if that would ask nobody."""
        if not (rules := self.rules):
            return UNRESTRICTED
        if (self._known.rules, self._known.asker) != (rules, self.asker):
            self._known = self._read(rules)
        known, now = self._known, time.monotonic()
        is_sure = now < known.refuses_until or all(map(known.access.may_read, names))
        return known.access if now < known.until and is_sure else None

    async def access(self, names: Collection[str] = ()) -> ReadAccess | None:
        """Under the newest beat, and fit to refuse any of these names. None if no mirror says."""
        if (found := self.at_hand(names)) is not None:
            return found
        async with self._asking:
            if (found := self.at_hand(names)) is not None:
                return found
            rules, asker = self.rules, self.asker
            if (found := await self._ask(names)) is None:
                known = self._known
                return (
                    known.access
                    if known.until and (known.rules, known.asker) == (rules, asker)
                    else None
                )
            now = time.monotonic()
            until = math.inf if self._is_fixed else now + IDENTITY_SECONDS
            refuses = not all(map(found.may_read, names))
            self._known = _Known(rules, found, until, now + REFUSAL_SECONDS * refuses, asker)
            self._write(rules, found)
            return found

    def was_readable(self, name: str) -> bool:
        """As a mirror last told this caller, however long ago."""
        self.at_hand(())
        return bool(self._known.until) and self._known.access.may_read(name)

    def forget(self) -> None:
        """For when a mirror withholds what the token was said to read."""
        self._known = _Known(self.rules)
        self._write(b"", UNRESTRICTED)

    async def may_share(self, wanted: Entry | Blob) -> bool:
        """Whether every token may read it. A manifest does not say whose it is."""
        if not self.rules:
            return True
        if type(wanted) is not Entry or (access := await self.access()) is None:
            return False
        return not access.is_restricted(name_of(wanted))

    async def _ask(self, names: Collection[str]) -> ReadAccess | None:
        head, said, due = self._trusted.head, dict[str, ReadAccess](), math.inf
        path = f"{ACCESS}?version={head.version if head else 0}"

        async def ask(attempt: Attempt) -> None:
            nonlocal due
            url = attempt.place.url
            body = await self._caller.read(url, path, patience=attempt.patience, limit=MAX_BYTES)
            said[url] = decode(body, ReadAccess)
            due = min(due, time.monotonic() + OPINION_SECONDS)

        def readable(access: ReadAccess) -> int:
            return sum(map(access.may_read, names))

        def is_decided() -> bool:
            is_open = any(readable(it) == len(names) for it in said.values())
            return is_open or len(said) >= OPINIONS or due < time.monotonic()

        race = self._race(is_decided, ask)
        if not (await race.run(rounds=1) or said):  # a mirror may be behind, or restarting
            await (race := self._race(is_decided, ask)).run()
        self.trouble = "" if said else race.trouble()
        return max(said.values(), key=readable, default=None)

    def _read(self, rules: bytes) -> _Known:
        with suppress(OSError, KeelError):
            if self._path:
                *key, access = decode(self._path.read_bytes(), tuple[bytes, str, ReadAccess])
                if key == [rules, self.holder]:
                    return _Known(rules, access, math.inf)
        return _Known(rules)

    def _write(self, rules: bytes, access: ReadAccess) -> None:
        with suppress(OSError):
            if self._path:
                replace_file(self._path, encode((rules, self.holder, access)), sync=False)
