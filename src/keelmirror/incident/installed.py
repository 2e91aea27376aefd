"""Who installed some packages: the mirrors' answers as one, with what they could not see."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import TypeVar

from msgspec.structs import replace

from keelmirror.config import ClientConfig, Peer
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.errors import BadAnswer, Cause, KeelError, Refusal, Refused
from keelmirror.incident.queries import ANSWER_BYTES, ask_who, current_mirrors, read_bundlers
from keelmirror.incident.stop_times import StoppedTime, stopped_times
from keelmirror.incident.who import BUNDLERS_SECONDS, Row, bundler_fields, coverage_of
from keelmirror.trust.tokens import auditing_token
from keelmirror.wire import installs
from keelmirror.wire.calls import NODE_FAILURES, HttpError, describe
from keelmirror.wire.http import Caller
from keelmirror.wire.incidents import Bundlers, Fetchers, Who, utc
from keelmirror.wire.installs import (
    FOR_GOOD,
    MAX_MATCHES,
    MAX_TARGETS,
    UNSURE,
    InstallMatch,
    InstallMatches,
    InstallQuery,
    LatestInstalls,
    LatestQuery,
    Wanted,
)
from keelmirror.wire.messages import MAX_BATCH

T = TypeVar("T")
# A machine and its token, and the name and digest of a file that it was sent.
_Fetch = tuple[str, str, Target, bytes]
NAMED = 10
DATING_MS = 2000  # a beat that is dated later than this after a stop's second is not the stop's


@dataclass
class InstallAnswer:
    installs: list[Row]
    refused: list[Row]
    mirrors: list[Row]  # this and the next three are as in FetchReport
    unlisted: list[str]
    bundlers: Bundlers
    doubt: str
    nobody: list[str]  # the targets of which no install is on record
    unreported: dict[str, list[str]]  # machines, with what they were sent and have not reported
    unknown: list[str]  # machines with an install whose list of packages is lost
    unread: list[str]  # what else could not be looked at
    never_stopped: list[str] | None  # with `after_stop`

    def gaps(self) -> list[str]:
        lines = [f"{each['name']}: {gap}" for each in self.mirrors for gap in each["gaps"]]
        lines += [f"there may be other mirrors: {self.doubt}"] * bool(self.doubt)
        lines += (f"bundled copies may be missing: {gap}" for gap in self.bundlers.gaps)
        return lines + self.other_gaps()

    def other_gaps(self) -> list[str]:
        """Those that `keel who` does not have."""
        sent = sorted({it for each in self.unreported.values() for it in each})
        causes = {
            f"fetched it and reported no install: {_some(sent)}": [*self.unreported],
            "reported an install without its packages": self.unknown,
        }
        return [f"{_some(it)} {cause}" for cause, it in causes.items() if it] + self.unread

    def fields(self) -> Row:
        lacking, gaps = [each["name"] for each in self.mirrors if each["gaps"]], self.gaps()
        fields: Row = {"installs": self.installs, "machines": count_machines(self.installs)}
        fields |= {"refused": self.refused, "nobody": self.nobody, "unlisted": self.unlisted}
        fields |= {"unreported": [*self.unreported], "unreported_packages": self.unreported}
        fields |= {"unknown": self.unknown}
        fields |= {} if self.never_stopped is None else {"never_stopped": self.never_stopped}
        fields |= {"mirrors": self.mirrors, "lacking": lacking, "gaps": gaps, "complete": not gaps}
        return fields | bundler_fields(self.bundlers)


def count_machines(rows: list[Row]) -> int:
    return len({(it["machine"], it["address"]) for it in rows})


def _some(names: list[str]) -> str:
    rest = len(names) - NAMED
    return ", ".join(names[:NAMED]) + f" and {rest:,} more" * (rest > 0)


@dataclass
class _Place:
    """What all mirrors have of one row."""

    latest: InstallMatch
    first: int
    packages: set[str] = field(default_factory=set)
    wanted: set[int] = field(default_factory=set)
    wholes: set[str] = field(default_factory=set)


async def find_installs(
    config: ClientConfig,
    given: Sequence[Target],
    since: int,
    timeout: float,
    silent: Mapping[str, str] = {},
    ago: int = 0,
    *,
    after_stop: bool = False,
) -> InstallAnswer:
    """As `find_fetchers`. With `after_stop` there is a row for each install."""
    try:
        stops, doubt = await stopped_times(config, given, timeout) if after_stop else ([], "")
    except KeelError as error:
        if type(error) is not KeelError:
            raise
        why = Cause.UNAVAILABLE, "unavailable", str(error), "look at `keel status`"
        raise Refused([Refusal("the question", *why)]) from None
    unread = [f"later stops may be missing: {doubt}"] * bool(doubt)
    carried = [*dict.fromkeys(it.target.release for it in stops)] if after_stop else given
    (asked, unasked, doubt), bundlers = await asyncio.gather(
        current_mirrors(config), read_bundlers(config, carried, min(timeout, BUNDLERS_SECONDS))
    )
    unasked |= {peer: silent[peer.url] for peer in asked if peer.url in silent}
    peers = [it for it in asked if it not in unasked]
    # Each stands for the target at its own place in `times`, and so do the files that bundle it.
    times = stops if after_stop else [StoppedTime(it, 0, 0) for it in given]
    wanted = [
        (Wanted(name, it.start, it.end), it)
        for it in times
        for name in (str(it.target), *bundlers.found.get(str(_key(it, after_stop)), ()))
    ]
    query = InstallQuery([it for it, _ in wanted], since, ago, after_stop)
    query = replace(query, stops=sorted({it.version for it in stops})[:MAX_TARGETS])
    mirrors = _Mirrors(config, timeout)
    try:
        replies, (fetchers, not_compared) = await asyncio.gather(
            mirrors.search(peers, query), _fetchers(config, peers, query, timeout)
        )
        answers = {peer: it for peer, it in replies.items() if isinstance(it, InstallMatches)}
        places = await asyncio.to_thread(_merged, answers, after_stop)
        later = await mirrors.latest(answers, [it for it in places if not it.latest.is_refusal])
    finally:
        await mirrors.close()
    unread += (f"{it.name or it.url}: {why}" for it, why in not_compared.items() if it in answers)
    coverage, unlisted = coverage_of(replies, unasked, [] if after_stop else given)

    def concluded() -> InstallAnswer:
        dates, rows, refused, met = _dates(stops, answers), [], [], set[Target]()
        for place in (it for it in places if it.packages):
            row, own = _row(place), [wanted[at][1] for at in place.wanted]
            if after_stop and not (row := _after_stop(row, place, own, dates)):
                continue
            if place.latest.is_refusal:
                refused.append(row)
            else:
                rows.append(row | {"gone": _gone(place, later)})
                met.update(it.target for it in own)
        digests = {name: it for each in answers.values() for name, it in each.digests.items()}
        met, stopped = (_widened(it, digests) for it in (met, {it.target for it in stops}))
        unreported = _unreported(fetchers, answers, query.wanted)
        has_it = {str(it) for it in given if it in met}
        return InstallAnswer(
            rows,
            refused,
            coverage,
            [it for it in unlisted if it not in has_it],
            bundlers,
            doubt,
            [str(it) for it in given if it not in met],
            unreported,
            sorted({it.latest.machine for it in places if not it.packages}),
            unread,
            [str(it) for it in given if it not in stopped] if after_stop else None,
        )

    # In a thread, since a replica may be the caller, and a fleet's answers are long.
    return await asyncio.to_thread(concluded)


def _key(time: StoppedTime, after_stop: bool) -> Target:
    return time.target.release if after_stop else time.target


def _widened(targets: set[Target], digests: Mapping[str, list[bytes]]) -> set[Target]:
    """All the ways to ask about them."""
    by_bytes = {Target(digest=digest) for it in targets for digest in digests.get(str(it), ())}
    return by_bytes | {wider for it in targets for wider in (it, it.release, it.whole)}


def _unreported(
    fetched: set[_Fetch], answers: Mapping[Peer, InstallMatches], wanted: Sequence[Wanted]
) -> dict[str, list[str]]:
    """A download is accounted for by that machine's report of its release, or of the same target
    under another name. Machines may share a name, so the token must be the same too.
    """
    releases, renamed = set[tuple[str, str, bytes]](), set[tuple[str, str, bytes]]()
    targets = [parse_target(it.target) for it in wanted]
    for answer in answers.values():
        named = [(_reported(name), [targets[at] for at in its]) for name, its in answer.found]
        for match in (it for it in answer.matches if not it.is_refusal):
            sender = match.machine, match.token
            for release, its in map(named.__getitem__, match.found):
                others = (it for it in its if not release or it.whole != release.whole)
                renamed.update((*sender, it.prefix) for it in others)
                releases.update([(*sender, release.prefix)] if release else ())
    found = defaultdict[str, set[str]](set)
    for machine, token, file, digest in fetched:
        ways = file, file.release, file.whole, Target(digest=digest)
        if (machine, token, file.release.prefix) not in releases and not any(
            (machine, token, it.prefix) in renamed for it in ways
        ):
            found[machine].add(str(file.release if file.project else file))
    return {machine: sorted(found[machine]) for machine in sorted(found)}


def _reported(name: str) -> Target | None:
    """A machine may report any name, or only the start of a digest."""
    try:
        return parse_target(name)
    except KeelError:
        return None


class _Mirrors:
    def __init__(self, config: ClientConfig, timeout: float) -> None:
        self._caller, self._timeout = Caller(auditing_token(config.token), config.ca), timeout
        self.close = self._caller.close

    async def _call(self, peer: Peer, path: str, ask: InstallQuery | LatestQuery, to: type[T]) -> T:
        async with asyncio.timeout(self._timeout):
            call = self._caller.call
            return await call(peer.url, path, ask, to, patience=self._timeout, limit=ANSWER_BYTES)

    async def search(
        self, peers: Sequence[Peer], query: InstallQuery
    ) -> dict[Peer, InstallMatches | Exception]:
        async def ask(peer: Peer) -> InstallMatches:
            whole = InstallMatches(0, FOR_GOOD)
            for at in range(0, len(query.wanted) or 1, MAX_TARGETS):
                some = replace(query, wanted=query.wanted[at : at + MAX_TARGETS])
                part = await self._call(peer, installs.SEARCH, some, InstallMatches)
                _extend(whole, part, at, len(some.wanted))
            return whole

        return await _of_each(peers, ask)

    async def latest(
        self, answers: Mapping[Peer, InstallMatches], places: Sequence[_Place]
    ) -> dict[int, dict[str, int]]:
        """When the last whole install of each tree began in each place, as far as is known.

        Only records count that a mirror has searched, so one that is later than a match lacked it.
        """
        asked = [*{it.latest.place for it in places}][:MAX_MATCHES]
        found = defaultdict[int, dict[str, int]](dict)

        async def ask(peer: Peer) -> None:
            query = LatestQuery(asked, answers[peer].upto)
            said = await self._call(peer, installs.LATEST, query, LatestInstalls)
            for place, whole, began in said.installs:
                for tree in whole.split():
                    found[place][tree] = max(began, found[place].get(tree, 0))

        whole = [peer for peer, it in answers.items() if len(it.matches) < MAX_MATCHES]
        await _of_each(whole if asked else [], ask)
        return found


async def _of_each(
    peers: Sequence[Peer], ask: Callable[[Peer], Awaitable[T]]
) -> dict[Peer, T | Exception]:
    async def attempt(peer: Peer) -> T | Exception:
        try:
            return await ask(peer)
        except NODE_FAILURES as error:
            is_old = isinstance(error, HttpError) and error.status == 404
            return KeelError("its release keeps no install records") if is_old else error

    return dict(zip(peers, await asyncio.gather(*map(attempt, peers)), strict=True))


def _extend(whole: InstallMatches, part: InstallMatches, first: int, count: int) -> None:
    """With the answer for `count` of the wanted, from the `first` on."""
    numbers = (at for it in part.matches for at in it.found)
    wanted = (at for _, each in part.found for at in each)
    if max(numbers, default=-1) >= len(part.found) or max(wanted, default=-1) >= count:
        raise BadAnswer("its answer refers to packages that it does not name")
    for match in part.matches if (offset := len(whole.found)) else ():
        match.found = [it + offset for it in match.found]
    whole.since, whole.upto = part.since, min(whole.upto, part.upto)
    whole.gaps = list(dict.fromkeys(whole.gaps + part.gaps))
    whole.matches += part.matches
    whole.found += ((name, [first + at for at in each]) for name, each in part.found)
    whole.unlisted += part.unlisted
    whole.dates |= part.dates
    whole.digests |= part.digests
    whole.removed |= part.removed


async def _fetchers(
    config: ClientConfig, peers: Sequence[Peer], query: InstallQuery, timeout: float
) -> tuple[set[_Fetch], dict[Peer, str]]:
    """The downloads that the access logs show in the wanted times, and why a mirror's are missing.

    A mirror sends nothing that it knows to be stopped, so a download after a stop counts from the
    end of that stop's second.
    """
    fetched, failures, wanted = (
        set[_Fetch](),
        dict[Peer, str](),
        defaultdict[str, list[Wanted]](list),
    )
    for it in query.wanted:
        wanted[it.target].append(it)

    def is_in_time(file: str, digest: bytes, last: int) -> bool:
        names = file, file.partition("?")[0], f"sha256:{digest.hex()}"
        times = [it for name in names for it in wanted.get(name, ())] or query.wanted
        return any(it.start < last * 1000 < it.end for it in times)

    for at in range(0, len(targets := [*wanted]), MAX_BATCH):
        question = Who(targets[at : at + MAX_BATCH], query.since, query.ago)
        asked = [it for it in peers if it not in failures]
        for peer, reply in (await ask_who(config, asked, question, timeout)).items():
            if not isinstance(reply, Fetchers):
                failures[peer] = f"its downloads were not compared: {describe(reply)}"
                continue
            files = {digest: _reported(name) for digest, name in reply.files.items()}
            fetched.update(
                (
                    it.machine or it.address,
                    it.token,
                    files.get(it.digest) or Target(digest=it.digest),
                    it.digest,
                )
                for it in reply.fetches
                if not query.each or is_in_time(reply.files.get(it.digest, ""), it.digest, it.last)
            )
    return fetched, failures


def _merged(answers: Mapping[Peer, InstallMatches], each: bool) -> list[_Place]:
    """A record and its copy are one row, and so are a folder's installs at several mirrors."""
    places = dict[object, _Place]()
    for answer in answers.values():
        for it in answer.matches:
            key = it.place, it.token, it.is_refusal, not it.found, each and it.first
            if not (place := places.get(key)):
                place = places[key] = _Place(it, it.first)
            place.first = min(place.first, it.first)
            place.wholes |= it.wholes
            place.latest = it if it.last > place.latest.last else place.latest
            for name, wanted in map(answer.found.__getitem__, it.found):
                place.packages.add(name)
                place.wanted.update(wanted)
    return sorted(places.values(), key=lambda it: (it.latest.machine, it.latest.folder, it.first))


def _row(place: _Place) -> Row:
    it = place.latest
    row: Row = {"machine": it.machine, "address": it.address, "token": it.token}
    row |= {"folder": it.folder, "job": it.job, "packages": sorted(place.packages)}
    row["unsure"] = place.wholes == {UNSURE}
    return row | {"first": utc(place.first / 1000), "last": utc(it.last / 1000)}


def _gone(place: _Place, later: Mapping[int, Mapping[str, int]]) -> str | None:
    """When later installs into the same trees had none of its packages."""
    ecosystems = {it.removeprefix("pkg:").partition("/")[0] for it in place.packages}
    times, latest = list[int](), later.get(place.latest.place, {})
    for whole in place.wholes:
        trees = {it.partition(":")[0]: it for it in whole.split()}
        times += (latest.get(trees.get(it, ""), 0) for it in ecosystems)
    return utc(max(times) / 1000) if min(times, default=0) > place.latest.last else None


def _dates(stops: Sequence[StoppedTime], answers: Mapping[Peer, InstallMatches]) -> dict[int, int]:
    """When each stop was saved: the date of the first beat with it, or else its second's start."""

    def date(version: int, start: int) -> int:
        seen = (it.dates.get(version, 0) for it in answers.values())
        return min((it for it in seen if start <= it < start + DATING_MS), default=start)

    return {version: date(version, start) for version, start in {it[1:3] for it in stops}}


def _after_stop(
    row: Row, place: _Place, stops: Sequence[StoppedTime], dates: Mapping[int, int]
) -> Row:
    """Empty if it began in the stop's own second, and before it."""
    began = place.first
    if not (saved := [*_before(began, stops, dates)]):
        return {}
    return row | {"stopped": utc(min(saved) / 1000), "seconds_after": (began - min(saved)) / 1000}


def _before(began: int, stops: Sequence[StoppedTime], dates: Mapping[int, int]) -> Iterator[int]:
    return (dates[it.version] for it in stops if dates[it.version] <= began < it.end)
