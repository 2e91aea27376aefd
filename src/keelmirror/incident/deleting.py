"""Having the nodes choose what to delete, and saving that."""

import asyncio
import re
import time
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import groupby

import msgspec
from msgspec.structs import replace

from keelmirror.client.client import Client
from keelmirror.client.writer import Writer
from keelmirror.config import ClientConfig, Peer, home_path
from keelmirror.ecosystems.targets import parse_target
from keelmirror.errors import Cause, Forbidden, KeelError, Refusal, Refused, UsageError
from keelmirror.incident.queries import current_mirrors, furthest
from keelmirror.incident.space import read_parts, why_not
from keelmirror.node.lanes import each
from keelmirror.trust.tokens import auditing_token
from keelmirror.wire.calls import NODE_FAILURES, HttpError
from keelmirror.wire.deleting import (
    CHOICES,
    MAX_QUESTION,
    SERVED,
    Choice,
    Choose,
    Served,
    ServedFiles,
)
from keelmirror.wire.http import Caller
from keelmirror.wire.queries import MAX_PRESENT, PRESENT, STALLED, STILL_COMPARING, UpstreamQuery
from keelmirror.wire.writes import MAX_OPS, Delete

RETRY_SECONDS = 0.5
QUERIES_AT_ONCE = 4
_REFUSED = re.compile(r"\bHTTP 40[13]\b")  # in why a replica gives no status
FINAL = 400, 404, 413
CHANGED = "it has changed since it was chosen"


@dataclass
class Result:
    spared: list[Choice]
    taken: list[Choice] = field(default_factory=list)
    awaiting: list[Choice] = field(default_factory=list)  # a second person
    overtaken: list[Choice] = field(default_factory=list)  # which the leader has spared
    version: int = 0
    keeping_seconds: int = 0


def _within(earlier: list[Choice], later: list[Choice]) -> list[Choice]:
    """Takes only what both take. More may be due by now, but has not been asked about."""
    taken = {it.target: it for it in earlier if it.fate == "taken"}
    found = [it for it in later if it.fate != "taken" or it.target in taken]
    # The leader spares one that has gained a file.
    found = [replace(it, files=min(it.files, taken.get(it.target, it).files)) for it in found]
    missing = taken.keys() - {it.target for it in later}
    return [*found, *(Choice(it, "spared", CHANGED) for it in taken if it in missing)]


@dataclass
class Deletions:
    config: ClientConfig
    ask: Choose
    reason: str
    timeout: float

    async def choose(self) -> list[Choice]:
        if len(self.ask.targets) > MAX_OPS:
            raise UsageError(f"one command takes at most {MAX_OPS:,} targets")
        choices, began = await self._choose(self.ask), time.monotonic()
        hints = any(it.hints for it in choices)
        unsure = [*{it.target.partition("?")[0]: None for it in choices if it.unsure}]
        spared = await self._not_upstream(unsure) if unsure else {}
        served = await self._served(choices, int(time.monotonic() - began)) if hints else []
        if not (hints or unsure):
            return choices
        again = await self._choose(replace(self.ask, served=served, spared=spared))
        return _within(choices, again)

    async def choose_again(self, shown: list[Choice]) -> list[Choice]:
        """After a prompt, at which any time may have passed."""
        return _within(shown, await self.choose())

    async def _not_upstream(self, copies: list[str]) -> dict[str, str]:
        """Those that their upstreams are not known to have, each with why."""
        spared = dict.fromkeys(copies, "upstream could not be asked whether it still has it")
        queries = [  # of one project each, so that one that fails spares no other
            UpstreamQuery(project.ecosystem, PRESENT, names[at : at + MAX_PRESENT])
            for project, group in groupby(copies, lambda it: parse_target(it).whole)
            for names in [list(group)]
            for at in range(0, len(names), MAX_PRESENT)
        ]

        async def answer(query: UpstreamQuery) -> bytes | None:
            deadline = time.monotonic() + self.timeout
            while True:
                try:
                    if (said := await client.queries.ask(query)) != STILL_COMPARING:
                        return said
                    deadline = time.monotonic() + self.timeout
                except Refused as error:
                    if STALLED not in error.refusals[0].reason or time.monotonic() > deadline:
                        raise

        async def ask(query: UpstreamQuery) -> None:
            with suppress(Refused):
                if said := await answer(query):
                    spared.update(dict.fromkeys(query.subjects, "upstream no longer has it"))
                    for name in msgspec.json.decode(said, type=list[str]):
                        spared.pop(name, None)

        async with Client(self.config, home_path(), timeout=self.timeout) as client:
            await each(queries, ask, QUERIES_AT_ONCE)
        return spared

    async def _choose(self, ask: Choose) -> list[Choice]:
        """By a replica that has every write saved so far."""
        caller = Caller(auditing_token(self.config.token), self.config.ca)
        replicas, deadline = replace(self.config, mirrors=()), time.monotonic() + self.timeout
        try:
            while True:
                try:
                    soon = time.monotonic() + 2 * max(deadline - time.monotonic(), RETRY_SECONDS)
                    url, status, trouble = await furthest(replicas, soon, "no replica answers")
                except KeelError as error:
                    if not replicas.authorities or _REFUSED.search(trouble := str(error)):
                        raise
                try:
                    if not trouble:
                        return await read_parts(
                            caller, url, CHOICES, ask, list[Choice], self.timeout
                        )
                except NODE_FAILURES as error:
                    trouble = f"{status.name}: {why_not(error)}"
                    if isinstance(error, HttpError) and error.status in (401, 403):
                        raise Forbidden(error.detail) from None
                    if isinstance(error, HttpError) and error.status in FINAL:
                        upgrade = ": upgrade, and run `keel admin finish-upgrade`"
                        raise KeelError(trouble + upgrade * (error.status == 404)) from None
                if time.monotonic() + RETRY_SECONDS > deadline:
                    raise KeelError(f"nothing was changed, since {trouble}")
                await asyncio.sleep(RETRY_SECONDS)
        finally:
            await caller.close()

    async def _served(self, choices: list[Choice], waited: int) -> list[bytes]:
        """Raises unless every mirror has a whole record of that time."""
        hints = list({hint for it in choices for hint in it.hints})
        versions = {it.target: it.hints[0] for it in choices if it.hints}
        mirrors = await current_mirrors(self.config)
        caller = Caller(auditing_token(self.config.token), self.config.ca)
        question, gaps = (
            Served(hints, self.ask.older_than + waited, versions),
            [*filter(None, [mirrors.doubt])],
        )
        gaps += [f"{it.name or it.url}: {why}" for it, why in mirrors.unasked.items()]

        async def ask(mirror: Peer) -> list[bytes]:
            try:
                said = await caller.call(
                    mirror.url,
                    SERVED,
                    question,
                    ServedFiles,
                    patience=self.timeout,
                    limit=MAX_QUESTION,
                )
                said.gaps += ["it runs 0.6.0, which overlooks installs"] * (not said.has_installs)
            except NODE_FAILURES as error:
                said = ServedFiles(gaps=[why_not(error)])
            gaps.extend(f"{mirror.name or mirror.url}: {gap}" for gap in said.gaps)
            return said.hints

        try:
            found = await asyncio.gather(*map(ask, mirrors.asked))
        finally:
            await caller.close()
        if gaps:
            why = f"nothing was deleted, as it is not known what was served: {'; '.join(gaps[:5])}"
            step = "start the mirrors that are down, or give a shorter --older-than, or none"
            raise Refused([Refusal(self.ask.prefix, Cause.UNAVAILABLE, "unavailable", why, step)])
        return list({*hints}.intersection(hint for it in found for hint in it))

    async def save(self, choices: list[Choice], *, preview: bool = False) -> Result:
        chosen = [it for it in choices if it.fate == "taken"]
        result = Result([it for it in choices if it.fate != "taken"])
        prunes, undo = not self.ask.targets, self.ask.undo
        async with Writer(self.config, self.timeout) as writer:
            for first in range(0, len(chosen) or 1, MAX_OPS):
                part = chosen[first : first + MAX_OPS]
                ops = [
                    Delete(it.target, it.files, it.seen, self.reason, prunes, it.tagged, undo)
                    for it in part
                ]
                outcome = await writer.write(ops, preview or not ops)
                result.awaiting += (part[at] for at in outcome.awaiting)
                result.overtaken += (replace(part[at], why=CHANGED) for at in outcome.overtaken)
                left = {*outcome.awaiting, *outcome.overtaken}
                result.taken += (it for at, it in enumerate(part) if at not in left)
                result.version, result.keeping_seconds = outcome.version, outcome.keeping_seconds
            if chosen and not preview:
                await writer.spread(outcome)
        return result
