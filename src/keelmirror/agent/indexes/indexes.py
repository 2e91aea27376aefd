"""Answering in the name of an index that is not the source of the catalog's project.

The catalog has one project of each name, and another index may have its own. So that index is asked
each time. The installer gets its listing or its failure, and a file only if the catalog has the
same bytes.
"""

import asyncio
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

from keelmirror.agent.base.addresses import address_of, is_below
from keelmirror.agent.base.callers import CALLER, Process
from keelmirror.agent.base.withheld import Withheld
from keelmirror.agent.indexes.comparison import (
    Known,
    difference,
    known_of,
    listed_by,
    own_file,
    passed_on,
)
from keelmirror.agent.indexes.listings import Listings
from keelmirror.agent.indexes.moves import is_at_default
from keelmirror.agent.indexes.namesakes import Comparisons, RequireCopy
from keelmirror.agent.indexes.placeholders import is_at_placeholder
from keelmirror.agent.indexes.running_installers import RunningInstallers
from keelmirror.agent.indexes.stated_names import StatedNames
from keelmirror.client.client import Client
from keelmirror.client.upstream import REVALIDATE_SECONDS, REVALIDATED_AT_ONCE, admitting_only
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.listing import Listing
from keelmirror.ecosystems.pins import Pin
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import (
    AddressedUpstream,
    Remote,
    UpstreamProtocol,
    plain_address,
)
from keelmirror.errors import Cause, KeelError, Refusal, Refused
from keelmirror.install.conditions import of_pins
from keelmirror.toolchains.installers.installer import Plan, unsafe
from keelmirror.toolchains.registry.problems import HostFailed
from keelmirror.verify.leaves import Entry, Leaf, Project, State
from keelmirror.wire.wants import AT_DEFAULT
from keelmirror.wire.wants import MAYBE_ELSEWHERE as MAYBE_ELSEWHERE

REMEMBERED = 10_000  # projects of batches


_EVERYWHERE = ("revoked", "held", "unlisted")  # refusals that no index has a part in

Headers = Mapping[str, str]  # of the installer's request, which has its login
# An index's own listing, or else the names of the catalog's files to list, or None for all of them.
Offered = Listing | frozenset[str] | None


_Batch = asyncio.Task[dict[Target, Refusal]]


class NotAtIndex(KeelError):
    """The index that was asked lacks it, whatever the catalog has."""


class _Answer(NamedTuple):
    offered: Offered
    require_copy: RequireCopy | None = None
    is_settled: bool = False  # it is published here or locked by hash, so no other index matters


class Indexes:
    def __init__(
        self, client: Client, listings: Listings, withheld: Withheld, home: Path, names: StatedNames
    ) -> None:
        self._client, self._listings, self._withheld = client, listings, withheld
        self._comparisons, self._names = Comparisons(home / "agent/asked", names), names
        self._installers = RunningInstallers()
        self._batches: dict[Target, tuple[float, _Batch]] = {}  # and when each began
        self._last_batch: _Batch | None = None

    def learn(
        self, process: Process, plan: Plan, end: Callable[[Refused], None], skips_indexes: bool
    ) -> None:
        """Note an installer's lockfiles, and how to end it."""
        self._installers.add(process, plan, end, skips_indexes)

    def learn_embedded(self, process: Process, end: Callable[[Refused], None]) -> None:
        """Its program has other work, and so is ended only if it could take a namesake unasked."""
        if not any(it.process.pid == process.pid for it in self._installers.calling()):
            self._installers.add(process, Plan(), end, skips_indexes=False)

    def pin_of(self, file: Target) -> Pin | None:
        """Where the caller's lockfile has this release with a hash."""
        pins = self._installers.pins(file.whole)
        return next((it for it in pins if it.release and it.release.version == file.version), None)

    def before_installer(self) -> None:
        if not self._installers.any_alive():  # a build's daemon must not keep its refusals
            self._comparisons.forget_refusals()

    def _pass_over_if_optional(self, url: str, project: Target, error: Exception) -> None:
        optional = (is_below(address_of(f"{url}/"), it) for it in self._installers.plan().optional)
        if any(optional) or self._names.leave_out(url, project):
            raise NotAtIndex(f"{url} is passed over, since {error}") from None

    def revalidate_ahead(self, projects: Sequence[Target]) -> None:
        """In batches, which then serve the installers that are running."""

        async def revalidate(
            batch: Sequence[Target], after: _Batch | None
        ) -> dict[Target, Refusal]:
            if after:  # intake looks at only so many at once
                await asyncio.wait([after])
            undecided = {}
            with suppress(KeelError):
                undecided = await self._client.upstream.revalidate(batch)
            for project in batch:
                self._listings.ahead.forget(project)
            with suppress(KeelError):
                await self._listings.lookup(batch)
            return undecided

        if len(self._batches) > REMEMBERED:
            self._batches.clear()
        for at in range(0, len(projects), REVALIDATED_AT_ONCE):
            batch = projects[at:][:REVALIDATED_AT_ONCE]
            task = self._last_batch = asyncio.create_task(revalidate(batch, self._last_batch))
            self._batches |= dict.fromkeys(batch, (time.monotonic(), task))

    async def _revalidate(self, leaf: Project, source: str) -> Refusal | None:
        began, batch = self._batches.get(project := Target.of(leaf), (0.0, None))
        starts = [it.began for it in self._installers.calling()] if batch else []
        if batch and starts and max(starts) <= began and source in ("", leaf.source):
            if not batch.done():  # it may be far back in a slow queue
                await asyncio.wait([batch], timeout=REVALIDATE_SECONDS)
            if batch.done():
                return None if source else batch.result().get(project)
        self._listings.ahead.forget(project)
        if source == AT_DEFAULT:
            return await self._client.upstream.objection_at_default(leaf)
        return (await self._client.upstream.revalidate([project], source)).get(project)

    async def require_login(self, ecosystem_name: str, url: str) -> None:
        """Raise the 401 that an index would, unless it is never asked for its listings."""
        from keelmirror.agent.indexes.index_probe import IndexProbe, Unreachable

        index = url.rpartition("/")[0]
        if is_at_placeholder(url):
            return
        if await self._source_at(Target(ecosystem_name), index) is None:
            try:
                with suppress(Unreachable):
                    async with IndexProbe(index, {}, CALLER.get()) as probe:
                        await probe.text(url)
            except HostFailed as error:
                if error.status == 401:
                    raise

    async def check(self, file: Target, address: str) -> None:
        """Some pass over an index that refuses or fails. So that holds at every other address for
        the rest of a command, unless its own is asked again with another result.
        """
        if is_at_default(file, [address], await self._client.upstream.addresses()):
            self._client.upstream.note_asked_at_default([file])
        await self._comparisons.finish(project := file.whole)
        refused = self._comparisons.refused(project)
        lasting = [it for it in refused.values() if any(no.state not in _EVERYWHERE for no in it)]
        if lasting and address not in refused and not self._installers.is_locked(file):
            (leaves,) = await self._client.lookup([project], from_upstream=False)
            if not (leaf := _project(project, leaves)) or leaf.upstream:
                raise Refused(lasting[0])

    @contextmanager
    def _lasting(self, project: Target, address: str) -> Iterator[None]:
        """Around a comparison, which counts as refused unless it gets to its end."""
        why = f"{address} may have its own by that name, and"
        unfinished = unsafe(str(project), f"{why} was not compared", _WHEN_DOWN)
        outcome: Refused | None = unfinished
        try:
            with self._comparisons.under_way(project, address, unfinished.refusals):
                yield
            outcome = None
        except Refused as error:
            outcome = error
            raise
        except HostFailed as error:
            outcome = None
            self._pass_over_if_optional(address, project, error)
            if error.hides_names:
                outcome = unsafe(str(project), f"{why} {error}", _WHEN_DOWN)
            raise
        except NotAtIndex:
            outcome = None
            raise
        finally:
            self._comparisons.keep(project, address, outcome.refusals if outcome else ())
            # With no other listing, it may try again.
            if outcome and self._comparisons.listed(project).keys() - {address}:
                self._end_unless_stopped(project, outcome)

    def _end_unless_stopped(self, project: Target, error: Refused) -> None:
        """An installer that asks for each file by its address is refused there."""
        is_addressed = isinstance(ecosystem(project.ecosystem).upstream(), AddressedUpstream)
        is_everywhere = all(it.state in _EVERYWHERE for it in error.refusals)
        if not (is_addressed or is_everywhere or ecosystem(project.ecosystem).names_by_registry):
            self._installers.end(error)

    async def offered(self, project: Target, index: str, headers: Headers) -> Offered:
        """`index` is "" for the agent's own. An upstream's project is brought up to date."""
        index = "" if index and is_at_placeholder(index) else index.rstrip("/")
        try:
            offered = await self._beside_others(
                project, index, await self._offered(project, index, headers)
            )
        except NotAtIndex as error:
            step = f"{MAYBE_ELSEWHERE} an upstream has it, {_name_an_upstream(project, index)}"
            if not any(project in it.listed for it in self._installers.calling()):
                note = Refusal(str(project), Cause.UNLISTED, "unlisted", str(error), step)
                self._withheld.refused(note)
            raise NotAtIndex(f"{error}; {step}") from None
        for installer in self._installers.calling():
            installer.listed.add(project)
            self._withheld.forget(str(project), Cause.UNLISTED)
        return offered

    async def _beside_others(self, project: Target, index: str, answer: _Answer) -> Offered:
        """Unless another index that the caller has asked may have a project of its own."""
        if answer.is_settled or answer.offered == frozenset():
            return answer.offered
        await self._comparisons.finish(project)
        listed = self._comparisons.listed(project)
        try:
            if answer.require_copy:  # which counts also if the installer passes over a refusal
                self._comparisons.add_listed(project, index, answer.require_copy)
            for address, refusals in self._comparisons.refused(project).items():
                if address != index:
                    raise Refused(refusals)
            self._comparisons.add_listed(project, index, None)
            await self._require_copies(project)
        except Refused as error:
            if files := await self._locked_files(project):
                return files
            if listed.keys() - {index}:
                self._end_unless_stopped(project, error)
            raise
        return answer.offered

    async def _require_copies(self, project: Target) -> None:
        listed = self._comparisons.listed(project)
        if len(listed) > 1 and not ecosystem(project.ecosystem).names_by_registry:
            for require_copy in filter(None, list(listed.values())):
                await require_copy()

    def _copy_check(
        self, project: Target, address: str, files: Sequence[Remote], headers: Headers, step: str
    ) -> RequireCopy:
        from keelmirror.agent.indexes.index_probe import IndexProbe, Unreachable

        caller, is_copy = CALLER.get(), False

        async def require_copy() -> None:
            nonlocal is_copy
            if is_copy:
                return
            leaf = _project(project, leaves := await self._listings.leaves(project))
            if not (leaf and leaf.upstream):
                return
            known = await self._known(leaf, leaves)
            try:
                async with IndexProbe(address, headers, caller) as probe:
                    why = await own_file(known, files, probe.digest)
            except (Unreachable, HostFailed) as error:
                why = f"its files cannot be compared, since {error}"
            if why:
                why = f"another index may have a namesake of the project at {address}: {why}"
                raise unsafe(str(project), why, f"name only one of the two, or {step}")
            is_copy = True

        return require_copy

    async def all_needed(self, project: Target) -> frozenset[str]:
        """The locked files of a project, if the caller will choose no other."""
        leaves = await self._listings.leaves(project)
        if self._installers.is_settled(project, leaves):
            locked = {it for pin in self._installers.pins(project) for it in pin.digests}
            return frozenset(
                it.filename for it in leaves if type(it) is Entry and it.digest in locked
            )
        return frozenset()

    async def _locked_files(self, project: Target) -> frozenset[str]:
        if pins := self._installers.pins(project):
            leaves = await self._listings.leaves(project)
            if leaf := _project(project, leaves):
                return (await self._known(leaf, leaves)).locked_by(pins)
        return frozenset()

    async def _offered(self, project: Target, index: str, headers: Headers) -> _Answer:
        if not index or _is_public(project, index):
            return await self._answer(project, index, headers, foreign=False)
        upstreams = await self._client.upstream.addresses()
        is_default = any(not it.source and _same(it.url, index) for it in upstreams)
        with nullcontext() if is_default else self._lasting(project, index):
            return await self._answer(project, index, headers, foreign=True)

    async def _answer(
        self, project: Target, index: str, headers: Headers, *, foreign: bool
    ) -> _Answer:
        if not self._installers.calling():  # those that were vetted have caught up as they started
            await self._listings.catch_up()
        try:
            leaf = _project(project, leaves := await self._listings.leaves(project))
        except Refused as error:
            if error.cause is not Cause.UNLISTED or not foreign:
                raise
            if await self._source_at(project, index) is not None:
                raise
            raise _maybe_at(index, project, error) from None
        if not (leaf and leaf.upstream) or self._installers.is_settled(project, leaves):
            return _Answer(None, is_settled=True)
        source = await self._source_at(project, index) if foreign else ""
        is_at_default = bool(index) and source == ""
        asked_at = AT_DEFAULT if leaf.source and is_at_default else source or ""
        if (undecided := await self._revalidate(leaf, asked_at)) and source in ("", leaf.source):
            if files := await self._locked_files(project):
                return _Answer(files, is_settled=True)
            self._comparisons.keep(project, AT_DEFAULT, [undecided])
            has_other = self._comparisons.listed(project).keys() - {index}
            (self._installers.end if has_other else self._installers.end_skipping)(
                Refused([undecided])
            )
            raise Refused([undecided])
        if source == "":
            self._comparisons.keep(project, AT_DEFAULT, ())
        # The operator has put the named upstreams before the default one.
        if source == "" and not (index and ecosystem(project.ecosystem).names_by_registry):
            return _Answer(None)
        leaf = _project(project, leaves := await self._listings.leaves(project))
        if not (leaf and leaf.upstream) or leaf.source == source:
            return _Answer(None)
        try:
            if source == "":
                raise _of_another_registry(leaf, index)
            return await self._compare(leaf, leaves, index, headers, source)
        except (Refused, NotAtIndex, HostFailed) as error:
            if files := await self._locked_files(project):
                return _Answer(files, is_settled=True)
            if isinstance(error, Refused):
                self._comparisons.keep(project, index, error.refusals)
                self._installers.end_skipping(error)
            raise

    async def page_at(
        self, kind: str, url: str, headers: Headers, *, needed: bool, may_be_source: bool
    ) -> tuple[str, bytes]:
        """As `Exchange.hosts_page`."""
        from keelmirror.agent.indexes.index_probe import IndexProbe, Unreachable

        address, every = plain_address(url, ""), Target(kind)
        if is_at_placeholder(url):
            raise NotAtIndex(f"{address} is at a placeholder, which has no pages")

        def unread(why: object) -> Refused:
            return unsafe(address, f"it may link to packages, and {why}", _WHEN_DOWN)

        unfinished = unread("it was not read")
        outcome: Refused | None = unfinished
        reading = self._comparisons.under_way(every, address, unfinished.refusals)
        try:
            with reading if may_be_source else nullcontext():
                async with IndexProbe(address, headers, CALLER.get()) as probe:
                    page = await probe.document(url, "text/html")
            outcome = None
        except HostFailed as error:
            outcome = unread(error) if error.hides_names else None
            raise
        except Unreachable as error:
            outcome = unread(error)
            if needed and not self._names.are_known(address):  # then each project is told
                self._installers.end_skipping(outcome)
            raise outcome from None
        finally:
            refusals = outcome.refusals if outcome and may_be_source else ()
            self._comparisons.keep(every, address, refusals)
            is_embedded = (caller := CALLER.get()) and caller.embeds_installer
            if refusals and is_embedded and self._comparisons.has_listings(address):
                self._installers.end(Refused(refusals))
        if not page:
            raise NotAtIndex(f"there is no page at {address}")
        return page

    async def note_links(self, url: str, files: Sequence[Remote], headers: Headers) -> None:
        """As `Exchange.note_links`."""
        address, by_project = plain_address(url, ""), dict[Target, list[Remote]]()
        step = "move its packages in with `keel import`"
        for file in files:
            by_project.setdefault(Target(file.ecosystem, file.project), []).append(file)
        for project, own in by_project.items():
            check = self._copy_check(project, address, own, headers, step)
            self._comparisons.add_listed(project, address, check)
        # The other projects are compared if an index lists them, since no upstream is to hear of
        # all that the page has.
        for project in by_project:
            if any(project in it.listed for it in self._installers.calling()[-1:]):
                try:
                    await self._require_copies(project)
                except Refused as error:
                    if not await self._locked_files(project):
                        self._installers.end(error)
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
    ) -> _Answer:
        from keelmirror.agent.indexes.index_probe import Deferred, IndexProbe, Unreachable

        project = Target.of(leaf)

        async def is_source(url: str) -> bool:
            return (not leaf.source and _is_public(project, url)) or any(
                _same(url, it) for it in await self._source_pages(leaf)
            )

        step = _how_to_add(project, index) if source is None else _HOW_TO_MOVE
        try:
            async with IndexProbe(index, headers, CALLER.get(), is_source) as probe:
                page = await probe.page(project)
        except Deferred:
            return _Answer(None)
        except Unreachable as error:
            self._pass_over_if_optional(index, project, error)
            why = f"{index} may have a project of its own by that name, and {error}"
            step = _WHEN_DOWN + (f", or {step}" if source is None else "")
            raise unsafe(str(project), why, step) from None
        if page is None:
            raise NotAtIndex(f"{index} does not have {project}")
        if not (page.files or page.named):  # uv stops at such a page, and goes on after a 404
            return _Answer(frozenset())
        known = await self._known(leaf, leaves)
        # Maven and Gradle step over a version whose files are refused. And whoever is on the way
        # to a host with an unverified certificate could add dependencies to its page.
        is_addressed = isinstance(ecosystem(leaf.ecosystem).upstream(), AddressedUpstream)
        exact = is_addressed or not probe.trusted
        if why := difference(project, known, page, exact=exact):
            why = f"the catalog has a namesake of the project at {index}: {why}"
            raise unsafe(str(project), why, step if probe.trusted else f"{_TRUST_IT}, or {step}")
        if exact:
            return _Answer(listed_by(project, leaves, page))
        self._withheld.too_young(known.young)
        listing = await self._listings.of_host(
            project, lambda newest: asyncio.to_thread(passed_on, project, newest, known, page)
        )
        return _Answer(listing, self._copy_check(project, index, page.files, headers, step))

    def as_locked(self) -> AbstractContextManager[None]:
        """The calling installer would reject other bytes too, but only after their admission."""
        return admitting_only(lambda it: of_pins(self._installers.kept_pins(it.whole), it))

    async def check_unlisted(
        self, file: Target, url: str, headers: Headers, *, guessed: bool = False
    ) -> None:
        """For a file that is asked for at an address which no listing gave. If its name is
        `guessed` from that address, even one that is published here may be another.
        """
        kind = ecosystem(file.ecosystem)
        if _is_public(file, url) or is_at_placeholder(url):
            return
        protocol, address = kind.upstream(), plain_address(url, "")
        if self._installers.is_locked(file):
            await self._require_locked_bytes(file, address)
            return
        if kind.names_by_registry and not guessed and await self._was_offered(file):
            return  # with the catalog's checksum, which Cargo checks
        # Only where addresses follow from names does an installer try the next repository.
        passed_over = isinstance(protocol, AddressedUpstream)
        with self._lasting(file.whole, address) if passed_over else nullcontext():
            if await self._may_differ(file, address, protocol) or guessed:
                await self._compare_file(file, url, headers, protocol, guessed)

    async def _was_offered(self, file: Target) -> bool:
        """Whether it is admitted, and the caller has had only the catalog's listing of it."""
        listed = self._comparisons.listed(file.whole)
        return bool(listed) and not any(listed.values()) and not await self._client.verdicts([file])

    async def _require_locked_bytes(self, file: Target, address: str) -> None:
        """Its installer would reject other bytes too, but only once they had been admitted."""
        pins = self._installers.pins(file.whole)
        hosts = {address_of(it.url)[0] for it in await self._client.upstream.addresses()}
        if not pins or not hosts or address_of(address)[0] in hosts:
            return
        if not any(it.state == "unlisted" for it in await self._client.verdicts([file])):
            return
        leaf = _project(file.whole, leaves := await self._listings.leaves(file.whole))
        if leaf and (await self._known(leaf, leaves)).rules_out(file.filename or "", pins):
            why = f"the catalog has a namesake of the file at {address}, with other bytes"
            raise unsafe(str(file), why, _how_to_add(file.whole, "URL"))

    async def _admitted(self, file: Target, leaves: list[Leaf] | None = None) -> Entry | None:
        """None if only intake could admit it. Raises Refused if it is stopped or cannot be had."""
        leaves = leaves or (await self._client.lookup([file]))[0]
        leaf, state = _project(file.whole, leaves), file.verdict(leaves).state
        if state in (State.SEEN, State.UNLISTED) and not (leaf and not leaf.upstream):
            return None
        return (await self._client.allowed([file]))[0][0]

    async def _compare_file(
        self, file: Target, url: str, headers: Headers, protocol: UpstreamProtocol, guessed: bool
    ) -> None:
        """The index is asked first, since an admission would tie the name to its upstream."""
        from keelmirror.agent.indexes.index_probe import Deferred, IndexProbe, Unreachable

        address, entry = plain_address(url, ""), await self._admitted(file)
        ours = entry.digest if entry else b""
        algorithm, _, start = (entry.origin if entry else "").partition(":")
        beside = isinstance(protocol, AddressedUpstream) and protocol.CHECKSUM == algorithm != ""
        step = _how_to_add(file.whole, "URL")
        # Then the address may be gone, as that of a registry that has been switched off.
        is_checked = entry and file.release in self._installers.plan().checksummed

        async def is_source(to: str) -> bool:
            to = plain_address(to, "").removesuffix(f".{algorithm}")
            return not guessed and (
                _is_public(file, to) or not await self._may_differ(file, to, protocol)
            )

        # uv reads a wheel in several ranges.
        if any((address, ours) in it.compared for it in self._installers.calling()):
            return
        try:
            async with IndexProbe(address, headers, CALLER.get(), is_source) as probe:
                stated = beside and start in (await probe.text(f"{address}.{algorithm}")).lower()
                theirs = ours.hex() if stated else await probe.digest(url, "sha256")
        except Deferred:
            theirs = ours.hex()
        except (Unreachable, HostFailed) as error:
            if is_checked:
                return
            if isinstance(error, HostFailed):
                raise
            self._pass_over_if_optional(address, file, error)
            why = f"{address} may be another file of that name, and {error}"
            raise unsafe(str(file), why, f"{_WHEN_DOWN}, or {step}") from None
        if theirs is None:
            if is_checked or await self._is_given_by_catalog(file, address, headers, protocol):
                return
            raise NotAtIndex(f"there is no file at {address}")
        if theirs and not entry:
            ours = await self._admit_if(file, bytes.fromhex(theirs), url, protocol)
        if theirs != ours.hex():
            why = f"the catalog has a namesake of the file at {address}, with other bytes"
            raise unsafe(str(file), why, step)
        for installer in self._installers.calling()[-1:]:
            installer.compared.update([(address, ours)] * bool(ours))

    async def _admit_if(
        self, file: Target, digest: bytes, url: str, protocol: UpstreamProtocol
    ) -> bytes:
        """The digest of the catalog's file, or nothing if upstream's has other bytes."""
        try:
            if not await self._client.upstream.admit_if(file, digest):
                return b""
        except Refused as error:
            if error.cause is not Cause.UNLISTED or not isinstance(protocol, AddressedUpstream):
                raise
            index = plain_address(url, "").removesuffix(protocol.usual_url("", file))
            raise _maybe_at(index, file.whole, error) from None
        return (await self._client.allowed([file]))[0][0].digest

    async def _is_given_by_catalog(
        self, file: Target, address: str, headers: Headers, protocol: UpstreamProtocol
    ) -> bool:
        """An index may redirect its listings alone. The catalog's then has this address there."""
        index = address.removesuffix(protocol.usual_url("", file) or "")
        if index != address and not isinstance(protocol, AddressedUpstream):
            with suppress(NotAtIndex, Refused):
                return (await self._offered(file.whole, index.rstrip("/"), headers)).offered is None
        return False

    async def _may_differ(self, file: Target, url: str, protocol: UpstreamProtocol) -> bool:
        """Whether the catalog's file is or would be an upstream's, from another address."""
        project, address = file.whole, address_of(url)
        if not isinstance(protocol, AddressedUpstream):
            (leaves,) = await self._client.lookup([file])
            if not (await self._admitted(file, leaves) and _project(project, leaves)):
                leaves = await self._listings.leaves(project)
            if not ((leaf := _project(project, leaves)) and leaf.upstream):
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
            if at:  # intake says which of the upstreams has the project
                await self._client.allowed([file])
            elif not await self._admitted(file):
                return True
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
_TRUST_IT = "name the CA of its certificate in SSL_CERT_FILE"
_HOW_TO_MOVE = (
    "the name has come from another upstream; it moves from the default one once each version"
    " that was admitted from there is revoked"
)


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


def _name_an_upstream(project: Target, index: str) -> str:
    return (
        "name the public registry or that upstream in the installer's settings, or make this"
        f" index the upstream: `keel up --upstream {project.ecosystem}={index.rstrip('/')}`;"
        " if it is meant to be empty, list it in KEEL_PLACEHOLDERS"
    )


def _how_to_add(project: Target, index: str) -> str:
    return (
        f"have that index added, as by `keel up --upstream {project.ecosystem}:NAME={index}`"
        " with `--upstream-names` for its names, or move its packages in with `keel import`"
    )
