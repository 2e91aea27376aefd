"""Who fetched some files: the mirrors' answers as one, with what they could not see."""

import asyncio
from collections import defaultdict
from collections.abc import Container, Mapping, Sequence
from typing import Any, NamedTuple

from keelmirror.config import ClientConfig, Peer
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError, UsageError
from keelmirror.incident.queries import ask_who, current_mirrors, forbidden, read_bundlers
from keelmirror.wire.calls import HttpError, describe
from keelmirror.wire.incidents import Bundlers, Fetch, Fetchers, Who, utc
from keelmirror.wire.installs import InstallMatches
from keelmirror.wire.messages import MAX_BATCH

Row = dict[str, Any]
BUNDLERS_SECONDS = 20


class FetchReport(NamedTuple):
    fetches: list[Row]
    mirrors: list[Row]  # each with its gaps. One that gave no answer has no `since`
    unlisted: list[str]
    bundlers: Bundlers
    doubt: str  # why there may be other mirrors

    def fields(self) -> Row:
        lacking = [each["name"] for each in self.mirrors if each["gaps"]]
        fields: Row = {"fetches": self.fetches, "mirrors": self.mirrors, "lacking": lacking}
        fields["complete"] = not (lacking or self.doubt or self.bundlers.gaps)
        return fields | bundler_fields(self.bundlers) | {"unlisted": self.unlisted}


async def find_fetchers(
    config: ClientConfig,
    given: Sequence[Target],
    since: int,
    timeout: float,
    silent: Mapping[str, str] = {},
    ago: int = 0,
) -> FetchReport:
    """`silent` has the URLs of mirrors that are not worth waiting for, each with why.

    `ago` is the age that `since` was worked out from, if any.
    """
    targets = [str(target) for target in given]
    if len(targets) > MAX_BATCH:
        raise UsageError(f"one call takes at most {MAX_BATCH:,} targets, not {len(targets):,}")
    (asked, unasked, doubt), bundlers = await asyncio.gather(
        current_mirrors(config), read_bundlers(config, given, min(timeout, BUNDLERS_SECONDS))
    )
    unasked |= {peer: silent[peer.url] for peer in asked if peer.url in silent}
    carriers = {each for files in bundlers.found.values() for each in files} - set(targets)
    if (left_out := len(targets) + len(carriers) - MAX_BATCH) > 0:
        bundlers.gaps.append(f"{left_out:,} of the files that bundle them were not asked for")
    question = Who([*targets, *sorted(carriers)][:MAX_BATCH], since, ago)
    replies = await ask_who(config, [it for it in asked if it not in unasked], question, timeout)
    mirrors, unlisted = coverage_of(replies, unasked, given)
    answers = {_name(peer): it for peer, it in replies.items() if isinstance(it, Fetchers)}
    # In a thread, since a replica may be the caller, and a fleet's answers are long.
    rows = await asyncio.to_thread(_merged, answers)
    return FetchReport(rows, mirrors, unlisted, bundlers, doubt)


def coverage_of(
    replies: Mapping[Peer, Fetchers | InstallMatches | Exception],
    unasked: Mapping[Peer, str],
    given: Sequence[Target],
) -> tuple[list[Row], list[str]]:
    """Each mirror with its gaps, and the targets that none lists."""
    named = {_name(peer): reply for peer, reply in replies.items()}
    answers = {name: each for name, each in named.items() if not isinstance(each, Exception)}
    for it in () if answers else named.values():
        if isinstance(it, HttpError) and it.status in (401, 403):
            lacks = "`keel who` needs a valid token with the scope audit, as admin.toml has"
            raise forbidden(it, lacks)
    lacked = [set(each.unlisted) for each in answers.values()]
    nowhere = set.intersection(*lacked) if lacked else set()
    unlisted = [it for it in map(str, given) if it in nowhere]
    mirrors = [_coverage(name, reply, nowhere) for name, reply in named.items()]
    mirrors += [_coverage(_name(peer), KeelError(why)) for peer, why in unasked.items()]
    removed = {name: when for each in answers.values() for name, when in each.removed.items()}
    for name in sorted(removed.keys() - {each["name"] for each in mirrors}):
        why = f"it was removed at {utc(removed[name])}, with its access log"
        mirrors.append(_coverage(name, KeelError(why)))
    return mirrors, _without_series(unlisted, given)


def _without_series(unlisted: list[str], given: Sequence[Target]) -> list[str]:
    """A snapshot's own name needs no files, if one of its builds has some."""

    def series(it: Target) -> tuple[Target, str | None]:
        return it.whole, ecosystem(it.ecosystem).series(it.version or "") or it.version

    listed = {series(it) for it in given if it.version and str(it) not in unlisted}
    known = {str(it) for it in given if it.is_series and series(it) in listed}
    return [it for it in unlisted if it not in known]


def _name(peer: Peer) -> str:
    return peer.name or peer.url


def bundler_fields(bundlers: Bundlers) -> Row:
    return {"bundled_in": bundlers.found, "bundles_unread": bundlers.gaps}


def _coverage(
    name: str, reply: Fetchers | InstallMatches | Exception, unlisted: Container[str] = ()
) -> Row:
    if isinstance(reply, Exception):
        return {"name": name, "since": None, "gaps": [describe(reply)]}
    behind = [f"its catalog lacks {target}" for target in reply.unlisted if target not in unlisted]
    return {"name": name, "since": utc(reply.since), "gaps": reply.gaps[:10] + behind[:10]}


def _merged(answers: dict[str, Fetchers]) -> list[Row]:
    files = {digest: name for each in answers.values() for digest, name in each.files.items()}
    same: defaultdict[tuple[str, str, str, bytes], dict[str, Fetch]] = defaultdict(dict)
    for mirror, answer in answers.items():
        for fetch in answer.fetches:
            same[fetch.machine, fetch.address, fetch.token, fetch.digest][mirror] = fetch
    return [
        {
            "machine": machine,
            "address": address,
            "token": token,
            "package": files.get(digest, f"sha256:{digest.hex()}"),
            "sha256": digest.hex(),
            "first": utc(min(fetch.first for fetch in fetches.values())),
            "last": utc(max(fetch.last for fetch in fetches.values())),
            "times": sum(fetch.times for fetch in fetches.values()),
            "mirrors": list(fetches),
        }
        for (machine, address, token, digest), fetches in sorted(same.items())
    ]
