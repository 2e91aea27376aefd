"""Asking the replicas why things are stopped, and intake for its alerts."""

import asyncio
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from keelmirror.client.writer import Writer
from keelmirror.config import ClientConfig, Peer
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.errors import TOO_OLD, BadAnswer, KeelError, UnknownFate, UsageError
from keelmirror.incident.queries import doubt_about, forbidden, read_bundlers
from keelmirror.node.health import ask_all
from keelmirror.trust.tokens import auditing_token
from keelmirror.wire.calls import NODE_FAILURES, HttpError, describe
from keelmirror.wire.http import Caller
from keelmirror.wire.incidents import STOPS, Bundlers, Finding, StopsAsk, StopsPage, Summary
from keelmirror.wire.messages import MAX_BATCH, Status
from keelmirror.wire.wants import PERMIT, REVIEW, Permit, Review

ANSWER_BYTES = 256 << 20
ALERT_SECONDS = 5  # a review does not wait longer for an intake node
BUNDLERS_SECONDS = 3


class Stops(NamedTuple):
    version: int  # of the catalog. No page is from an older one
    findings: dict[Target | None, list[Finding]]  # by target, or under None if there is none
    verdicts: dict[Target, Summary]
    doubt: str = ""  # why it may be out of date


class Alerts(NamedTuple):
    texts: list[str]
    missing: list[str]  # for each intake node that gave none, why
    min_ages: dict[str, float] = {}  # as in its Review


async def read_stops(config: ClientConfig, targets: Sequence[Target], timeout: float) -> Stops:
    """From the replica that is furthest, or the next if it fails. It needs no majority."""
    if not config.authorities:
        raise UsageError("this configuration names no authority: reviewing needs admin.toml")
    answers = await ask_all(config, [peer.url for peer in config.authorities], timeout)
    serving: dict[Peer, Status] = {}
    trouble = ""
    for peer, answer in zip(config.authorities, answers, strict=True):
        if isinstance(answer, Status) and answer.serving:
            serving[peer] = answer
        else:
            trouble = f"{peer.name}: {answer if isinstance(answer, str) else 'catching up'}"
    caller = Caller(auditing_token(config.token), config.ca)
    try:
        for peer in sorted(serving, key=lambda peer: -serving[peer].version):
            try:
                stops = await _read(caller, peer.url, targets, timeout)
                said = replace(serving[peer], version=stops.version)
                return stops._replace(doubt=doubt_about(said, answers))
            except NODE_FAILURES as error:
                if isinstance(error, HttpError) and error.status == 403:
                    lacks = "`keel review` needs a token with the scope revoke or audit"
                    raise forbidden(error, lacks) from None
                trouble = f"{peer.name}: {describe(error)}"
                if isinstance(error, HttpError) and error.status == 404:
                    trouble = f"{peer.name} {TOO_OLD}"
    finally:
        await caller.close()
    raise KeelError(f"no replica can show the holds ({trouble})")


async def read_current_stops(
    config: ClientConfig, targets: Sequence[Target], timeout: float
) -> Stops:
    """For a decision: with every write that was saved before this call."""
    async with Writer(config, timeout) as writer:
        try:
            version = (await writer.write([], preview=True)).version
        except UnknownFate:
            raise KeelError(
                "nothing was changed: no leader can confirm the holds. Look at `keel status`"
            ) from None
    stops = await read_stops(writer.config, targets, timeout)
    if stops.version < version:
        raise KeelError("nothing was changed: only a replica that is behind shows the holds")
    return stops._replace(doubt="")


async def _read(caller: Caller, url: str, targets: Sequence[Target], timeout: float) -> Stops:
    stops = Stops(0, {}, {})
    asked: Sequence[Target | None] = targets or (None,)
    for target in asked:
        ask = StopsAsk(str(target or ""))
        while True:
            page = await caller.call(
                url, STOPS, ask, StopsPage, patience=timeout, limit=ANSWER_BYTES
            )
            stops = stops._replace(version=stops.version or page.version)
            stops.findings.setdefault(target, []).extend(page.findings)
            if target and page.summary:
                stops.verdicts[target] = page.summary
            if not page.rest:
                break
            if page.rest <= ask.start:
                raise BadAnswer("its pages go round in circles")
            ask = StopsAsk(ask.target, page.rest)
    return stops


async def bundlers_of(config: ClientConfig, stopped: Sequence[str], timeout: float) -> Bundlers:
    """Briefly, since it only adds to the answer of a command that has other work."""
    if len(stopped) > MAX_BATCH:
        return Bundlers(gaps=[f"for more than {MAX_BATCH:,} targets, ask `keel who`"])
    targets = list(map(parse_target, stopped))
    patience = min(timeout, BUNDLERS_SECONDS)
    return await read_bundlers(config, targets, patience) if targets else Bundlers()


async def read_alerts(config: ClientConfig, dismiss: bool, timeout: float) -> Alerts:
    alerts, body = Alerts([], [], {}), None
    if dismiss and config.intakes:
        try:
            async with Writer(config, timeout) as writer:
                body = await writer.ask_leader(PERMIT, Permit)
        except KeelError as error:
            return Alerts([], [f"no replica permits their dismissal: {error}"])
    caller = Caller(auditing_token(config.token), config.ca)
    patience = timeout if dismiss else min(timeout, ALERT_SECONDS)

    async def ask(peer: Peer) -> None:
        try:
            said = await caller.call(
                peer.url, REVIEW, body, Review, patience=patience, limit=ANSWER_BYTES
            )
            alerts.texts.extend(said.alerts)
            alerts.min_ages.update(said.min_ages)
        except NODE_FAILURES as error:
            alerts.missing.append(f"{peer.name}: {describe(error)}")

    try:
        await asyncio.gather(*map(ask, config.intakes))
    finally:
        await caller.close()
    return Alerts(list(dict.fromkeys(alerts.texts)), sorted(alerts.missing), alerts.min_ages)
