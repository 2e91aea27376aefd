"""Who installed some packages: the mirrors' answers as one, with what they could not see."""

import asyncio
from collections import defaultdict
from collections.abc import Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple

from keelmirror.config import ClientConfig, Peer
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.errors import BadAnswer, KeelError, UsageError
from keelmirror.incident.queries import ANSWER_BYTES, ask_who, current_mirrors, read_bundlers
from keelmirror.incident.who import BUNDLERS_SECONDS, Row, bundler_fields, coverage_of
from keelmirror.trust.tokens import auditing_token
from keelmirror.wire.calls import NODE_FAILURES, HttpError, describe
from keelmirror.wire.http import Caller
from keelmirror.wire.incidents import Bundlers, Fetchers, Who, utc
from keelmirror.wire.installs import MAX_TARGETS, SEARCH, InstallMatch, InstallMatches, InstallQuery
from keelmirror.wire.messages import MAX_BATCH

NAMED = 10


class InstallAnswer(NamedTuple):
    installs: list[Row]
    mirrors: list[Row]  # this and the next three are as in FetchReport
    unlisted: list[str]
    bundlers: Bundlers
    doubt: str
    unknown: list[str]  # machines with an install whose list of packages never came
    unreported: list[str]  # machines that were sent the files, and reported no install of them
    downloads_unread: list[str]  # why there may be more of those
    restricted: list[str]  # the targets that this token may not read

    @property
    def complete(self) -> bool:
        return not self.gap_lines()

    def gap_lines(self) -> list[str]:
        lines = [f"{each['name']}: {gap}" for each in self.mirrors for gap in each["gaps"]]
        lines += [f"there may be other mirrors: {self.doubt}"] * bool(self.doubt)
        lines += (f"bundled copies may be missing: {gap}" for gap in self.bundlers.gaps)
        lines += (f"{it} is restricted, and was left out" for it in self.restricted[:NAMED])
        return lines + self.machine_gaps()

    def machine_gaps(self) -> list[str]:
        lines = []
        if self.unknown:
            rest = f" and {len(self.unknown) - NAMED:,} more" * (len(self.unknown) > NAMED)
            names = ", ".join(self.unknown[:NAMED]) + rest
            lines.append(f"an install was reported without its packages by {names}")
        if number := len(self.unreported):
            machines = f"{number:,} other machine{'s' * (number > 1)}"
            lines.append(f"{machines} fetched it and reported no install: see `keel who`")
        return lines + self.downloads_unread

    def fields(self) -> Row:
        lacking = [each["name"] for each in self.mirrors if each["gaps"]]
        fields: Row = {"installs": self.installs, "mirrors": self.mirrors, "lacking": lacking}
        fields["machines"] = count_machines(self.installs)
        fields |= {"unknown": self.unknown, "unreported": self.unreported}
        fields |= {"complete": self.complete, "gaps": self.gap_lines(), "unlisted": self.unlisted}
        return fields | bundler_fields(self.bundlers)


def count_machines(installs: list[Row]) -> int:
    return len({(it["machine"], it["address"]) for it in installs})


async def find_installs(
    config: ClientConfig,
    given: Sequence[Target],
    since: int,
    timeout: float,
    silent: Mapping[str, str] = {},
    ago: int = 0,
    *,
    downloads: bool = True,
) -> InstallAnswer:
    """As `find_fetchers`. With `downloads`, the access logs show who has sent no report."""
    (asked, unasked, doubt), bundlers = await asyncio.gather(
        current_mirrors(config), read_bundlers(config, given, min(timeout, BUNDLERS_SECONDS))
    )
    unasked |= {peer: silent[peer.url] for peer in asked if peer.url in silent}
    peers = [it for it in asked if it not in unasked]
    carriers = (each for files in bundlers.found.values() for each in files)
    targets = list(dict.fromkeys([*map(str, given), *carriers]))
    replies, fetchers = await asyncio.gather(
        _ask_all(config, peers, InstallQuery(targets, since, ago), timeout),
        ask_who(config, peers * downloads, Who(targets[:MAX_BATCH], since, ago), timeout),
    )
    mirrors, unlisted = coverage_of(replies, unasked, given)
    answers = {peer: it for peer, it in replies.items() if isinstance(it, InstallMatches)}
    rows = await asyncio.to_thread(_merged, answers)
    installs = [it for it in rows if it["packages"]]
    unknown = {it["machine"] for it in rows if not it["packages"]}
    fetches = (
        it for each in fetchers.values() if isinstance(each, Fetchers) for it in each.fetches
    )
    unreported = {it.machine or it.address for it in fetches} - {it["machine"] for it in installs}
    unread = [
        f"{peer.name or peer.url}: its downloads were not compared: {describe(reply)}"
        for peer, reply in fetchers.items()
        if isinstance(reply, Exception) and peer in answers
    ]
    if downloads and len(targets) > MAX_BATCH:
        unread.append(f"downloads were compared for the first {MAX_BATCH:,} targets only")
    met = _names_in(installs) if unlisted else ()
    unlisted = [it for it in unlisted if it not in met]
    restricted = sorted({it for each in answers.values() for it in each.restricted})
    return InstallAnswer(
        installs,
        mirrors,
        unlisted,
        bundlers,
        doubt,
        sorted(unknown),
        sorted(unreported),
        unread,
        restricted,
    )


async def _ask_all(
    config: ClientConfig, mirrors: Sequence[Peer], query: InstallQuery, timeout: float
) -> dict[Peer, InstallMatches | Exception]:
    caller = Caller(auditing_token(config.token), config.ca)

    async def ask(url: str) -> InstallMatches | Exception:
        whole = InstallMatches(0)
        try:
            for at in range(0, len(query.targets), MAX_TARGETS):
                some = InstallQuery(query.targets[at : at + MAX_TARGETS], query.since, query.ago)
                async with asyncio.timeout(timeout):
                    part = await caller.call(
                        url, SEARCH, some, InstallMatches, patience=timeout, limit=ANSWER_BYTES
                    )
                _extend(whole, part)
        except NODE_FAILURES as error:
            is_old = isinstance(error, HttpError) and error.status == 404
            return KeelError("its release keeps no install records") if is_old else error
        return whole

    try:
        answers = await asyncio.gather(*(ask(mirror.url) for mirror in mirrors))
        return dict(zip(mirrors, answers, strict=True))
    finally:
        await caller.close()


def _extend(whole: InstallMatches, part: InstallMatches) -> None:
    for match in part.matches:
        if max(match.found, default=-1) >= len(part.found):
            raise BadAnswer("its answer refers to packages that it does not name")
        if offset := len(whole.found):
            match.found = [it + offset for it in match.found]
    whole.since, whole.gaps = part.since, list(dict.fromkeys(whole.gaps + part.gaps))
    whole.matches += part.matches
    whole.found += part.found
    whole.unlisted += part.unlisted
    whole.restricted += part.restricted
    whole.removed |= part.removed


def _merged(answers: Mapping[Peer, InstallMatches]) -> list[Row]:
    """A record and its copy are one row."""
    same = defaultdict[tuple[str, str, str, bool], list[tuple[InstallMatch, list[str]]]](list)
    for answer in answers.values():
        for it in answer.matches:
            same[it.machine, it.folder, it.token, not it.found].append((it, answer.found))
    rows = []
    for key in sorted(same):
        latest, names = same[key][0][0], set[str]()
        first = latest.first
        for it, found in same[key]:
            names.update(map(found.__getitem__, it.found))
            first, latest = min(first, it.first), it if it.last > latest.last else latest
        row: Row = {"machine": latest.machine, "address": latest.address, "token": latest.token}
        row |= {"folder": latest.folder, "job": latest.job, "packages": sorted(names)}
        rows.append(row | {"first": utc(first), "last": utc(latest.last)})
    return rows


def _names_in(installs: list[Row]) -> set[str]:
    """A machine can have a package that the catalog lacks."""
    names = {it for row in installs for it in row["packages"]}
    for name in [*names]:
        with suppress(UsageError):
            names.add(str(parse_target(name).whole))
    return names
