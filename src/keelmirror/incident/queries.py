"""Asking nodes what happened. Their answers are their own word, and no install relies on them."""

import asyncio
import time
from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace

from keelmirror.config import ClientConfig, Peer
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import RESTRICTED, BadAnswer, Forbidden, KeelError, inert
from keelmirror.node.health import ask_all, leader_of
from keelmirror.trust.tokens import auditing_token, reading_token
from keelmirror.wire import incidents
from keelmirror.wire.calls import NODE_FAILURES, HttpError, addresses, describe
from keelmirror.wire.http import Caller
from keelmirror.wire.incidents import Bundlers, Fetchers, LogAsk, LogPage, Who
from keelmirror.wire.messages import MAX_BATCH, Status, decode

MEMBERS_SECONDS = 2
LOOKUP_SECONDS = 8  # a resolver tries its second server after five
REPLICA_SECONDS = 10  # then the mirrors are asked
PAGE_SECONDS = 2  # for the first page, however long it took to choose a node
ANSWER_BYTES = 256 << 20


class MirrorList(NamedTuple):
    asked: tuple[Peer, ...]
    unasked: dict[Peer, str]  # each with why
    doubt: str  # why the cluster may have others still, or empty if these are all


def forbidden(error: HttpError, otherwise: str) -> Forbidden:
    """For a 403, which is about a restricted name or else about the token's scopes."""
    return Forbidden(error.detail if RESTRICTED in error.detail else otherwise)


async def current_mirrors(config: ClientConfig) -> MirrorList:
    """The authority's list, which a configuration may predate. Failing that, the configured one.

    What only a mirror lists is not asked: it could be any host, and would be shown a token.
    """
    majority = len(config.authorities) // 2 + 1  # one replica may be cut off, and behind
    lists, doubt = await _mirror_lists(config, config.authorities, majority), ""
    listed = {peer.url: peer for each in lists for peer in each}
    asked = {peer.url: peer for peer in config.mirrors}
    why = "KEEL_MIRRORS or the configuration leaves it out"
    if len(lists) >= majority:
        asked = listed if config.learn_mirrors else asked
    else:
        doubt = "no majority of the replicas gave their list"
        doubt = doubt if config.authorities else "this configuration names no replica to list them"
        if config.learn_mirrors:
            asked, why = asked | listed, "only another mirror lists it"
        lists = await _mirror_lists(config, list(asked.values()), len(asked))
        listed |= {peer.url: peer for each in lists for peer in each}
    unasked = {peer: f"not asked: {why}" for url, peer in listed.items() if url not in asked}
    return MirrorList(tuple(asked.values()), unasked, doubt)


async def _mirror_lists(
    config: ClientConfig, nodes: Sequence[Peer], enough: int
) -> list[tuple[Peer, ...]]:
    """From the first nodes to answer."""
    caller, lists = Caller(reading_token(config.token), config.ca), []

    async def read(url: str) -> bytes:
        async with asyncio.timeout(LOOKUP_SECONDS):
            await addresses(url)
        return await caller.read(url, incidents.MEMBERS, patience=MEMBERS_SECONDS)

    asks = [asyncio.create_task(read(node.url)) for node in nodes]
    try:
        for ask in asyncio.as_completed(asks):
            with suppress(*NODE_FAILURES):
                lists.append(decode(await ask, tuple[Peer, ...]))
            if len(lists) == enough:
                break
        return lists
    finally:
        for task in asks:
            task.cancel()
        await asyncio.gather(*asks, return_exceptions=True)
        await caller.close()


async def ask_who(
    config: ClientConfig, mirrors: Sequence[Peer], question: Who, timeout: float
) -> dict[Peer, Fetchers | Exception]:
    caller = Caller(auditing_token(config.token), config.ca)

    async def ask(url: str) -> Fetchers | Exception:
        try:
            async with asyncio.timeout(timeout):
                return await caller.call(
                    url, incidents.WHO, question, Fetchers, patience=timeout, limit=ANSWER_BYTES
                )
        except NODE_FAILURES as error:
            return error

    try:
        answers = await asyncio.gather(*(ask(mirror.url) for mirror in mirrors))
        return dict(zip(mirrors, answers, strict=True))
    finally:
        await caller.close()


async def read_bundlers(
    config: ClientConfig, targets: Sequence[Target], timeout: float
) -> Bundlers:
    """From the replica that is furthest. If none can say, that is among the gaps."""
    answer, caller = Bundlers(), Caller(auditing_token(config.token), config.ca)
    try:
        deadline = time.monotonic() + timeout
        url, _, doubt = await furthest(replace(config, mirrors=()), deadline, "none answers")
        for first in range(0, len(targets), MAX_BATCH):
            ask = Who([str(target) for target in targets[first : first + MAX_BATCH]])
            part = await caller.call(
                url, incidents.BUNDLERS, ask, Bundlers, patience=timeout, limit=ANSWER_BYTES
            )
            answer = Bundlers(answer.found | part.found, answer.gaps or part.gaps)
        answer.gaps = [*answer.gaps, *[f"of bundled copies, {doubt}"] * bool(doubt)]
    except (KeelError, *NODE_FAILURES) as error:
        answer.gaps = [f"the replicas could not look for bundled copies: {describe(error)}"]
    finally:
        await caller.close()
    return answer


async def read_log(
    config: ClientConfig, ask: LogAsk, timeout: float
) -> tuple[Status, LogPage, str]:
    """Up to `ask.limit` events, from the replica that is furthest, or else such a mirror.

    The text says why a replica's answer may be out of date.
    """
    deadline = time.monotonic() + timeout
    url, status, doubt = await furthest(config, deadline, "no node can show the log")
    patience = max(deadline - time.monotonic(), min(timeout, PAGE_SECONDS))
    caller, log = Caller(auditing_token(config.token), config.ca), LogPage(status.version, [])
    try:
        while len(log.events) < ask.limit:
            rest = replace(ask, limit=ask.limit - len(log.events), before=log.rest)
            rest = replace(rest, now=int(time.time()) * any(ask.ages))
            page = await caller.call(
                url, incidents.LOG, rest, LogPage, patience=patience, limit=ANSWER_BYTES
            )
            patience = timeout
            if log.rest and page.rest >= log.rest:
                raise BadAnswer("its pages go round in circles")
            log.version = log.version if log.rest else page.version
            log.events += page.events
            log.rest = page.rest
            if not page.rest:
                break
    except NODE_FAILURES as error:
        if isinstance(error, HttpError) and error.status == 403:
            lacks = "`keel log` needs a token with the scope audit, as admin.toml has"
            raise forbidden(error, lacks) from None
        raise KeelError(f"cannot read the log from {status.name}: {describe(error)}") from None
    finally:
        await caller.close()
    return status, log, doubt


def doubt_about(source: Status, replicas: Sequence[Status | str]) -> str:
    """Why one replica's answer may lack a saved write, given the status of them all."""
    known = [it for it in replicas if isinstance(it, Status)]
    leader = leader_of(known, len(replicas))
    if any(it.name == leader and it.version <= source.version for it in known):
        return ""
    why = "is behind the leader" if leader else "is not confirmed by a leader with a majority"
    return f"this may be out of date: the word of {inert(source.name)} {why}"


async def furthest(config: ClientConfig, deadline: float, failure: str) -> tuple[str, Status, str]:
    """A node's URL and status, and for a replica any doubt about it."""
    trouble = ""
    for role, peers in (("authority", config.authorities), ("mirror", config.mirrors)):
        urls = [peer.url for peer in peers]
        left = deadline - time.monotonic()
        patience = min(left / 2, REPLICA_SECONDS) if role == "authority" else left
        serving, answers = [], await ask_all(config, urls, patience)
        for url, answer in zip(urls, answers, strict=True):
            if isinstance(answer, Status) and answer.serving:
                serving.append((url, replace(answer, role=role)))
            else:
                trouble = f"{url}: {answer if isinstance(answer, str) else 'catching up'}"
        if serving:
            url, status = max(serving, key=lambda each: each[1].version)
            return url, status, doubt_about(status, answers) if role == "authority" else ""
    raise KeelError(f"{failure} ({trouble})")
