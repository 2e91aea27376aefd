"""Making sure that the catalog's project is the one that an installer's index would have supplied.

The agent answers for every index from the catalog, which has one project of each name. So in the
name of an index that is not the project's source, it offers only what that index has vouched for,
or what the installer has locked by its hash.
"""

import asyncio
import time
from collections import OrderedDict, deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, nullcontext, suppress
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

from keelmirror.agent.addresses import address_of, is_below
from keelmirror.agent.callers import CALLER, Process
from keelmirror.agent.comparison import Known, difference, known_of, listed_by, only_named
from keelmirror.agent.listings import Listings
from keelmirror.agent.vouched import Vouched
from keelmirror.client.client import Client
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.installer import Plan, unsafe
from keelmirror.ecosystems.pins import Pin
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import AddressedUpstream, UpstreamProtocol, plain_address
from keelmirror.errors import Cause, KeelError, Refusal, Refused
from keelmirror.verify.leaves import Entry, Leaf, Project

REMEMBERED = 10_000  # refusals
REVALIDATED_AT_ONCE = 150  # intake looks at only so many for clients that wait
INSTALLERS = 256  # whose lockfiles are remembered
MAYBE_ELSEWHERE = "check the name; if only"  # begins the next step for an index that is no upstream

_EVERYWHERE = ("revoked", "held", "unlisted")  # refusals that no index has a part in

Headers = Mapping[str, str]  # of the installer's request, which has its login


class NotAtIndex(KeelError):
    """The index that was asked lacks it, whatever the catalog has."""


class _Installer(NamedTuple):
    process: Process
    hashed: dict[Target, list[Pin]]  # what it checks by its lockfiles' hashes, by project
    plan: Plan
    began: float
    end: Callable[[Refused], None] | None


class Indexes:
    def __init__(self, client: Client, listings: Listings, home: Path) -> None:
        self._client, self._listings, self._vouched = client, listings, Vouched(home / "vouched")
        # By command and project, and then by the address that was refused.
        self._refused: OrderedDict[tuple[str, Target], dict[str, Sequence[Refusal]]] = OrderedDict()
        self._installers: deque[_Installer] = deque()
        self._batches: dict[Target, tuple[float, asyncio.Task[None]]] = {}  # and when each began

    def learn(self, process: Process, plan: Plan, end: Callable[[Refused], None] | None) -> None:
        """Note an installer's lockfiles. With `end`, a refused index must end that installer."""
        hashed: dict[Target, list[Pin]] = {}
        for pin in (
            pin for it in plan.check for pin in it.pins if not (pin.local or pin.installed)
        ):
            if pin.release and (pin.digests or pin.integrity):
                hashed.setdefault(pin.release.whole, []).append(pin)
        self._installers = deque((it for it in self._installers if it.process.alive), INSTALLERS)
        if not self._installers:  # a build's daemon lives on, and must not keep its refusals
            self._refused.clear()
        self._installers.append(_Installer(process, hashed, plan, time.monotonic(), end))

    def _calling(self) -> list[_Installer]:
        pids = caller.pids if self._installers and (caller := CALLER.get()) else ()
        return [it for it in self._installers if it.process.pid in pids and it.process.alive]

    def _pins(self, project: Target) -> list[Pin]:
        return [pin for it in self._calling() for pin in it.hashed.get(project, ())]

    def _versions(self, project: Target) -> set[str]:
        """Those that the caller asks for by name, in a list, a lockfile or a manifest."""
        plan = self._plan()
        pins = (pin for it in plan.check for pin in it.pins if not (pin.local or pin.installed))
        releases = (it.release for it in pins if it.release and it.release.whole == project)
        wanted = {spec for name, spec in plan.wants if name == project.project}
        return wanted | {it.version for it in releases if it.version}

    def _plan(self) -> Plan:
        """The caller's own, and not that of an installer which has started it."""
        return next((it.plan for it in reversed(self._calling())), Plan())

    def _pass_over_if_optional(self, url: str, error: Exception) -> None:
        if any(is_below(address_of(f"{url}/"), it) for it in self._plan().optional):
            raise NotAtIndex(f"{url} is passed over, since {error}") from None

    def revalidate_ahead(self, projects: Sequence[Target]) -> None:
        """In batches, which then serve the installers that are running."""

        async def revalidate(batch: Sequence[Target], after: asyncio.Task[None] | None) -> None:
            if after:
                await after
            with suppress(KeelError):
                await self._client.upstream.revalidate(batch)

        if len(self._batches) > REMEMBERED:
            self._batches.clear()
        task = None
        for at in range(0, len(projects), REVALIDATED_AT_ONCE):
            task = asyncio.create_task(
                revalidate(batch := projects[at:][:REVALIDATED_AT_ONCE], task)
            )
            self._batches |= dict.fromkeys(batch, (time.monotonic(), task))

    async def _revalidate(self, leaf: Project, source: str) -> None:
        began, batch = self._batches.get(project := Target.of(leaf), (0.0, None))
        starts = [it.began for it in self._calling()] if batch else []
        if batch and starts and max(starts) <= began and source in ("", leaf.source):
            await asyncio.shield(batch)
        else:
            await self._client.upstream.revalidate([project], source)

    def _is_settled(self, project: Target, leaves: list[Leaf]) -> bool:
        """Whether the caller needs nothing of a project but locked files that are listed."""
        settled = (it for it in self._calling() if it.plan.settled)
        pins = [pin for it in settled for pin in it.hashed.get(project, ())]
        listed = {it.digest for it in leaves if type(it) is Entry} if pins else set()
        return bool(pins) and not any(listed.isdisjoint(it.digests) for it in pins)

    async def require_login(self, ecosystem_name: str, url: str) -> None:
        """Raise the 401 that an index would, unless it is never asked for its listings."""
        from keelmirror.agent.index_probe import IndexProbe, Unreachable

        index = url.rpartition("/")[0]
        if await self._source_at(Target(ecosystem_name), index) is None:
            with suppress(Unreachable):
                async with IndexProbe(index, {}, CALLER.get()) as probe:
                    await probe.text(url)

    def check(self, target: Target, address: str) -> None:
        """Some pass over an index that refuses. So a refusal holds at every other address for the
        rest of a command, unless its own is asked again with another result.
        """
        caller = CALLER.get() if self._refused else None
        refused = self._refused.get((caller.command, target.whole)) if caller else None
        if refused and address not in refused:
            raise Refused(next(iter(refused.values())))

    @contextmanager
    def _lasting(self, project: Target, address: str) -> Iterator[None]:
        """Keeps the outcome of a comparison for `check`."""
        key = caller.command if (caller := CALLER.get()) else "", project
        try:
            yield
        except Refused as error:
            if key[0] and any(it.state not in _EVERYWHERE for it in error.refusals):
                self._refused.setdefault(key, {})[address] = error.refusals
                if len(self._refused) > REMEMBERED:
                    self._refused.popitem(last=False)
            else:
                self._refused.get(key, {}).pop(address, None)
            raise
        except NotAtIndex:
            self._refused.get(key, {}).pop(address, None)
            raise
        self._refused.get(key, {}).pop(address, None)

    async def offered(self, project: Target, index: str, headers: Headers) -> frozenset[str] | None:
        """The names of the files that may be listed at an index, or None for all of them.

        `index` is "" for the agent's own address. An upstream's project is brought up to date.
        """
        self.check(project, index := index.rstrip("/"))
        kind = ecosystem(project.ecosystem)
        foreign = bool(index) and not _is_public(project, index)
        if not self._calling():  # those that were vetted have caught up as they started
            await self._listings.catch_up()
        try:
            leaf = _project(project, leaves := await self._listings.leaves(project))
        except Refused as error:
            if error.cause is not Cause.UNLISTED or not foreign:
                raise
            if await self._source_at(project, index) is not None:
                raise
            raise _maybe_at(index, project, error) from None
        if not (leaf and leaf.upstream) or self._is_settled(project, leaves):
            return None
        source = await self._source_at(project, index) if foreign else ""
        await self._revalidate(leaf, source or "")
        # The operator has put the named upstreams before the default one.
        if source == "" and not (index and kind.names_by_registry):
            return None
        with self._lasting(project, index):
            leaf = _project(project, leaves := await self._listings.leaves(project))
            if not (leaf and leaf.upstream) or leaf.source == source:
                return None
            try:
                if source == "":
                    raise _of_another_registry(leaf, index)
                return await self._compare(leaf, leaves, index, headers, source)
            except (Refused, NotAtIndex) as error:
                if pins := self._pins(project):
                    known = await self._known(leaf, leaves)
                    if files := known.locked_by(pins):
                        return files
                for installer in self._calling():
                    if installer.end and isinstance(error, Refused):
                        installer.end(Refused(error.refusals))
                raise

    async def _known(self, leaf: Project, leaves: list[Leaf]) -> Known:
        """Once intake has stored a newer page of the source, no mirror delivers the earlier one."""

        async def read(newest: list[Leaf]) -> Known:
            now = _project(Target.of(leaf), newest)
            if now and now.upstream and now.source == leaf.source:
                return await known_of(self._client, now, newest)
            return await known_of(self._client, leaf, leaves)

        return await self._listings.with_leaves(Target.of(leaf), read)

    async def _compare(
        self, leaf: Project, leaves: list[Leaf], index: str, headers: Headers, source: str | None
    ) -> frozenset[str]:
        from keelmirror.agent.index_probe import Deferred, IndexProbe, Unreachable

        project = Target.of(leaf)
        every = frozenset(it.filename for it in leaves if type(it) is Entry)

        async def is_source(url: str) -> bool:
            return (not leaf.source and _is_public(project, url)) or any(
                _same(url, it) for it in await self._source_pages(leaf)
            )

        subject = f"{project} {leaf.source} {index}"
        step = _how_to_add(project, index) if source is None else _HOW_TO_MOVE
        try:
            async with IndexProbe(index, headers, CALLER.get(), is_source) as probe:
                if (page := await probe.page(project)) is None:
                    self._vouched.put(subject)
                    if not probe.logs_in and any(_same(it, index) for it in await _defaults()):
                        return every
                    raise NotAtIndex(f"{index} does not have {project}")
                known = await self._known(leaf, leaves)
                if not (leaf.document or await self._client.upstream.proved_addresses()):
                    # An intake before 0.3.0 tells neither where its upstream is nor all that it
                    # has. So this may be that upstream, and only the files of both can be compared.
                    known.releases.update(
                        ecosystem(leaf.ecosystem).release_id(it.version) for it in page.files
                    )
                why = await difference(leaf, known, page, probe)
                # What else the index has cannot change what an exact version gives.
                named = only_named(leaf, known, page, self._versions(project)) if why else None
                if named and not await difference(leaf, known, named, probe):
                    self._vouched.put(subject)
                    return listed_by(leaf, leaves, named)
        except Deferred:
            self._vouched.put(subject, every)
            return every
        except Unreachable as error:
            if files := self._vouched.get(subject):
                return files
            self._pass_over_if_optional(index, error)
            why = f"{index} may have a project of its own by that name, and {error}"
            step = _WHEN_DOWN + (f", or {step}" if source is None else "")
            raise unsafe(str(project), why, step) from None
        if why:
            self._vouched.put(subject)
            why = f"the catalog has a namesake of the project at {index}: {why}"
            raise unsafe(str(project), why, step)
        self._vouched.put(subject, files := listed_by(leaf, leaves, page))
        return files

    async def check_unlisted(
        self, file: Target, url: str, headers: Headers, *, guessed: bool = False
    ) -> None:
        """For a file that is asked for at an address which no listing gave. If its name is
        `guessed` from that address, even one that is published here may be another.
        """
        kind = ecosystem(file.ecosystem)
        locked = (pin.release.release for pin in self._pins(file.whole) if pin.release)
        if _is_public(file, url) or file.release in locked or file in self._plan().hashed:
            return
        protocol, address = kind.upstream(), plain_address(url, "")
        # Only where addresses follow from names does an installer try the next repository.
        passed_over = isinstance(protocol, AddressedUpstream)
        with self._lasting(file.whole, address) if passed_over else nullcontext():
            if await self._may_differ(file, address, protocol) or guessed:
                ((entry,),) = await self._client.allowed([file])
                await self._compare_file(entry, url, headers, protocol, guessed)

    async def _compare_file(
        self, entry: Entry, url: str, headers: Headers, protocol: UpstreamProtocol, guessed: bool
    ) -> None:
        from keelmirror.agent.index_probe import Deferred, IndexProbe, Unreachable

        file, address, ours = Target.of(entry), plain_address(url, ""), entry.digest.hex()
        algorithm, _, start = entry.origin.partition(":")
        beside = isinstance(protocol, AddressedUpstream) and protocol.CHECKSUM == algorithm != ""
        step = _how_to_add(file.whole, "URL")

        async def is_source(to: str) -> bool:
            to = plain_address(to, "").removesuffix(f".{algorithm}")
            return not guessed and (
                _is_public(file, to) or not await self._may_differ(file, to, protocol)
            )

        try:
            async with IndexProbe(address, headers, CALLER.get(), is_source) as probe:
                stated = beside and start in (await probe.text(f"{address}.{algorithm}")).lower()
                theirs = ours if stated else await probe.digest(url, "sha256")
            if theirs is None and not probe.logs_in and await _default_lacks(file.whole, address):
                return
        except Deferred:
            theirs = ours
        except Unreachable as error:
            if ours in self._vouched.get(address):
                return
            self._pass_over_if_optional(address, error)
            why = f"{address} may be another file of that name, and {error}"
            raise unsafe(str(file), why, f"{_WHEN_DOWN}, or {step}") from None
        self._vouched.put(address, frozenset([ours] if theirs == ours else []))
        if theirs is None:
            raise NotAtIndex(f"there is no file at {address}")
        if theirs != ours:
            why = f"the catalog has a namesake of the file at {address}, with other bytes"
            raise unsafe(str(file), why, step)

    async def _may_differ(self, file: Target, url: str, protocol: UpstreamProtocol) -> bool:
        """Whether the catalog has a file from an upstream, and from another address than this."""
        project, address = file.whole, address_of(url)
        if not isinstance(protocol, AddressedUpstream):
            await self._client.allowed([file])
            leaf = _project(project, leaves := await self._listings.leaves(project))
            if not (leaf and leaf.upstream):
                return False
            if any(is_below(address, it) for it in await self._source_pages(leaf)):
                return False  # so it need not wait for a page that only mirrors have
            return address not in map(address_of, (await self._known(leaf, leaves)).urls)
        every = await self._client.upstream.proved_addresses()
        upstreams = {it.source: it.url for it in every if it.ecosystem == file.ecosystem}
        at = {
            source
            for source, base in upstreams.items()
            if address_of(protocol.usual_url(base, file)) == address
        }
        if "" in at or (at and at == upstreams.keys()):
            return False
        try:
            await self._client.allowed([file])
        except Refused as error:
            if at or error.cause is not Cause.UNLISTED:
                raise
            raise _maybe_at(
                url.removesuffix(protocol.usual_url("", file)), project, error
            ) from None
        leaf = _project(project, (await self._client.lookup([file]))[0])
        return bool(leaf and leaf.upstream and leaf.source not in at)

    async def _source_pages(self, leaf: Project) -> list[str]:
        """The addresses of a project's page at its own upstream."""
        page_url = ecosystem(leaf.ecosystem).upstream().page_url
        return [
            page_url(it.url, leaf.project)
            for it in await self._client.upstream.proved_addresses()
            if (it.ecosystem, it.source) == (leaf.ecosystem, leaf.source)
        ]

    async def _source_at(self, project: Target, index: str) -> str | None:
        """The name of the upstream at an address, if that is one."""
        every = await self._client.upstream.proved_addresses()
        upstreams = (it for it in every if _same(it.url, index))
        return next((it.source for it in upstreams if it.ecosystem == project.ecosystem), None)


_WHEN_DOWN = "try again once it answers, and check its login"
_HOW_TO_MOVE = (
    "the name has come from another upstream; it moves from the default one once each version"
    " that was admitted from there is revoked"
)


async def _defaults() -> list[str]:
    """The catalog makes up for what such an index lacks, unless it is asked with a login: then it
    is a private one, which may hide a project from a login that has expired.
    """
    caller = CALLER.get()
    return await asyncio.to_thread(lambda: caller.defaults) if caller else []


async def _default_lacks(project: Target, address: str) -> bool:
    """Whether an address is one that only the catalog's listing can have given at that index."""
    from keelmirror.agent.index_probe import IndexProbe

    page_url = ecosystem(project.ecosystem).upstream().page_url
    for index in await _defaults():
        if is_below(address_of(address), page_url(index, project.project)):
            async with IndexProbe(index, {}, CALLER.get()) as probe:
                return await probe.page(project) is None
    return False


def _of_another_registry(leaf: Project, index: str) -> Refused:
    why = f"the catalog has that name from the upstream `{leaf.source}`, and not from {index}"
    step = "if you mean that one, name its registry in the dependency; the catalog cannot have both"
    return unsafe(str(Target.of(leaf)), why, step)


def _project(project: Target, leaves: list[Leaf]) -> Project | None:
    return next((it for it in leaves if type(it) is Project and project.concerns(it)), None)


def _is_public(target: Target, url: str) -> bool:
    """The operator's upstreams stand for these, and they must not hear of a private name."""
    kind = ecosystem(target.ecosystem)
    return urlsplit(url).hostname in (*kind.public_hosts, *kind.portal_hosts)


def _same(one: str, other: str) -> bool:
    with suppress(ValueError):
        return address_of(one.rstrip("/")) == address_of(other.rstrip("/"))
    return False


def _maybe_at(index: str, project: Target, unlisted: Refused) -> Refused:
    step = f"{MAYBE_ELSEWHERE} {index} has it, {_how_to_add(project, index)}"
    return Refused([it._replace(next_step=step) for it in unlisted.refusals])


def _how_to_add(project: Target, index: str) -> str:
    return (
        f"have that index added, as by `keel up --upstream {project.ecosystem}:NAME={index}`"
        " beside the other upstreams, or move its packages in with `keel import`"
    )
