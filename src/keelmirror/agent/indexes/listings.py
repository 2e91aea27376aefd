"""A project's listing: proved on every request, rendered only when it has changed."""

import asyncio
import time
from collections import OrderedDict
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from hashlib import sha256
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from keelmirror.agent.base.addresses import Address, Addresses, Given, address_of
from keelmirror.agent.base.withheld import Withheld
from keelmirror.agent.indexes.attachments import attachments
from keelmirror.agent.indexes.comparison import known_of
from keelmirror.agent.indexes.proved_ahead import CATCHING_UP, ProvedAhead
from keelmirror.client.client import Client
from keelmirror.client.freshness.refusals import is_too_young, refusal_of, unconfirmed
from keelmirror.client.lost import refusal_of_lost_listing
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.listing import (
    Listing,
    Page,
    UpstreamListing,
    gather,
    offered,
    stored_listing,
)
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, Refusal, Refused
from keelmirror.trust.restrictions import name_of
from keelmirror.verify.leaves import Blob, Entry, Leaf, Project, State
from keelmirror.verify.lost import LOST_MANIFEST
from keelmirror.verify.verdict import is_restricted, is_stopped

T = TypeVar("T")
_Names = frozenset[str] | None
_Key = tuple[Target, str, str, int]

CACHE_BYTES = 16 << 20
_LEAF_BYTES = 600  # about what one takes in memory
_BATCH_PATIENCE = 5.0
_MANY_LEAVES = 200
_MANY_LOST = 10
_RECHECK_SECONDS = 0.5


class _Rendered(NamedTuple):
    leaves: list[Leaf]
    page: Page
    etag: str
    given: Given
    lacks_page: bool  # upstream's, which no mirror has sent
    young: list[Target]  # releases

    @property
    def cost(self) -> int:
        return len(self.page.body) + _LEAF_BYTES * len(self.leaves)


class Listings:
    def __init__(self, client: Client, withheld: Withheld, addresses: Addresses) -> None:
        self._client, self._withheld, self._addresses = client, withheld, addresses
        self._cache: OrderedDict[_Key, _Rendered] = OrderedDict()
        self._cost = 0
        self._proved: dict[Target, list[Leaf]] = {}
        self._proved_at, self._proved_leaves = b"", 0
        self.ahead = ProvedAhead(client)
        self._coming: dict[Target, asyncio.Event] = {}
        self._catching_up, self._caught_up = asyncio.Lock(), 0.0

    async def catch_up(self) -> None:
        """Try for every write that is saved so far, since mirrors gather their pushes. Requests
        share a try that began after they came, or one that has just failed.
        """
        came, client = time.monotonic(), self._client
        async with self._catching_up:
            if self._caught_up < came and client.head and not client.link.has_just_failed():
                self._caught_up = time.monotonic()
                await client.refresh(current=True)

    @contextmanager
    def coming(self, projects: Sequence[Target]) -> Iterator[None]:
        """While a batch brings these, requests wait for it rather than each ask a mirror."""
        arrived = asyncio.Event()
        self._coming |= dict.fromkeys(projects, arrived)
        try:
            yield
        finally:
            arrived.set()
            self._coming = {key: it for key, it in self._coming.items() if it is not arrived}

    def has(self, project: Target) -> bool:
        head = self._client.head
        return head is not None and head.record == self._proved_at and project in self._proved

    async def lookup(
        self, projects: Sequence[Target], *, unless_young: bool = False
    ) -> list[list[Leaf]]:
        """Proved once for each version of the catalog, since installers ask one at a time."""
        client = self._client
        if catching_up := CATCHING_UP.get():
            await asyncio.shield(catching_up)
        before = await client.refresh()
        names = [*map(name_of, projects)]
        access = await client.link.rights.access(names)  # an identity may have been replaced
        known = [
            (self._proved[it] if self.has(it) else self.ahead.get(it))
            for it, name in zip(projects, names, strict=True)
            if access is not None and access.may_read(name)
        ]
        is_new = len(found := [it for it in known if it]) < len(projects)
        if is_new:
            found = await client.lookup(projects, unless_young=unless_young)
        # An empty answer is not kept: asking again is how a lagging mirror is found out.
        whole = (pair for pair in zip(projects, found, strict=True) if _is_whole(pair[1]))
        if catching_up or is_new:
            proved = {it: leaves for it, leaves in whole if is_new or self.has(it)}
            if catching_up:
                self.ahead.keep(proved, before)
            if is_new and client.head and client.head.record == before.record:
                self._keep_proved(proved, before.record)
        return found

    def _keep_proved(self, proved: dict[Target, list[Leaf]], record: bytes) -> None:
        if record != self._proved_at or self._proved_leaves * _LEAF_BYTES > CACHE_BYTES:
            self._proved, self._proved_at, self._proved_leaves = {}, record, 0
        self._proved |= proved
        self._proved_leaves += sum(map(len, proved.values()))

    async def leaves(self, project: Target) -> list[Leaf]:
        """All that the catalog says of a project. Refused if that is nothing."""
        if arrived := self._coming.get(project):
            with suppress(TimeoutError):
                async with asyncio.timeout(_BATCH_PATIENCE):
                    await arrived.wait()
        began = time.monotonic()
        try:
            (leaves,) = await self.lookup([project], unless_young=True)
        except Refused as error:
            self._withheld.too_young([project] * any(map(is_too_young, error.refusals)))
            raise
        if not any(isinstance(it, Entry) for it in leaves):
            verdict = project.verdict(leaves)
            if verdict.stopped and (refusal := refusal_of(project, verdict)):
                raise Refused([refusal])
            if self._client.unconfirmed_since(began):  # a 404 would send installers elsewhere
                raise Refused(map(unconfirmed, unlisted(project).refusals))
            raise unlisted(project)
        if entries := [it for it in leaves if isinstance(it, Entry) and is_stopped(it)]:
            self._withheld.left_out(project, entries)
        return leaves

    async def with_leaves(self, target: Target, work: Callable[[list[Leaf]], Awaitable[T]]) -> T:
        """Do something with the leaves of a project or a file, and start again if they change.

        Once a stop is saved, no mirror delivers the blobs that only the earlier leaves named.
        Nor does one deliver those that a restore has lost.
        """

        async def prove() -> list[Leaf]:
            await self._client.refresh()
            if target.filename and not (self.has(target.whole) or self.ahead.get(target.whole)):
                return (await self._client.lookup([target]))[0]
            return await self.leaves(target.whole)

        leaves = await prove()
        while True:
            task, before = asyncio.ensure_future(work(leaves)), leaves
            try:
                while leaves == before:
                    done, _ = await asyncio.wait([task], timeout=_RECHECK_SECONDS)
                    if done and not isinstance(task.exception(), Refused):
                        return task.result()
                    self.ahead.forget(target.whole)
                    leaves = await prove()
                    if not target.filename:
                        files = {it for it in leaves if type(it) is Entry}
                        leaves = await self._client.lost.marked_in(leaves, self._client.head)
                        lost = files - {it for it in leaves if type(it) is Entry}
                        self._withheld.lost(it for it in lost if not _ends_listing(it))
                    elif not done and leaves == before:
                        await self._client.lost.refuse(target, leaves, self._client.head)
                    if done and leaves == before:
                        return task.result()
            finally:
                task.cancel()

    async def listing(
        self,
        project: Target,
        base: str,
        release: Target | None = None,
        *,
        own: bool,
        only: _Names = None,
    ) -> Listing:
        """`base` is the registry's address, and `own` whether that is the agent's.

        With `only`, it has no other files than those.
        """

        async def gathered(leaves: list[Leaf]) -> Listing:
            leaves = _narrowed(leaves, only)
            if release:
                leaves = [it for it in leaves if not isinstance(it, Entry) or release.names(it)]
            listing = await self._gather(project, leaves)
            return listing if own else self._addresses.place(listing, project, base)

        listing = await self.with_leaves(project, gathered)
        self._addresses.remember(Given.by(listing))
        return listing

    async def page(
        self,
        project: Target,
        base: str,
        accept: str,
        *,
        own: bool,
        only: _Names = None,
        whole: bool = False,
    ) -> tuple[Page, str]:
        """The same, rendered, and its ETag. If `whole`, it is never made without upstream's."""
        key = project, base, accept, 0 if own else self._addresses.changes(project)

        def render(listing: Listing, leaves: list[Leaf], young: list[Target]) -> _Rendered:
            listing = listing if own else self._addresses.place(listing, project, base)
            page, etag = page_of(project, listing, base, accept)
            lacks_page = bool(_stored_page(project, leaves)) and not listing.upstream
            return _Rendered(leaves, page, etag, Given.by(listing), lacks_page, young)

        async def rendered(every: list[Leaf]) -> _Rendered:
            leaves = _narrowed(every, only)
            if (kept := self._cache.get(key)) and kept.leaves == leaves and not kept.lacks_page:
                return kept
            listing = await self._gather(project, leaves, whole)
            return await _compute(
                leaves, render, listing, leaves, await self._young(project, every, listing)
            )

        self._keep(key, found := await self.with_leaves(project, rendered))
        self._addresses.remember(found.given)
        self._withheld.too_young(found.young)
        return found.page, found.etag

    async def _young(self, project: Target, leaves: list[Leaf], listing: Listing) -> list[Target]:
        """Intake lists every usable file of its stored page that has the minimum age."""
        names = listing.upstream.records.keys() if listing.upstream else set()
        lacking = names - {it.filename for it in leaves if type(it) is Entry and not it.dropped}
        if not any(it.endswith(ecosystem(project.ecosystem).suffixes) for it in lacking):
            return []
        leaf = next(it for it in leaves if type(it) is Project and project.concerns(it))
        return (await known_of(self._client, leaf, leaves)).young

    async def find(self, within: Target, address: Address) -> Target | None:
        """The file of a project or a release, stopped or not, that is at an address."""

        async def search(leaves: list[Leaf]) -> Target | None:
            upstream = await self._upstream(within.whole, leaves)
            files = [it for it in leaves if isinstance(it, Entry) and within.names(it)]
            files = [it for it in files if not it.dropped]
            records = upstream.records if upstream else {}
            paths = {name: address_of(record.url)[1] for name, record in records.items()}
            name = address[1].rpartition("/")[2]
            # Another registry may have upstream's name for it, under another path.
            renamed = [it for it in files if paths.get(it.filename, "").endswith(f"/{name}")]
            for found in (
                [it for it in renamed if paths[it.filename] == address[1]],
                [it for it in files if it.filename == name],
                renamed,
                files if within.version else [],
            ):
                if len(found) == 1:
                    return Target.of(found[0])
            return None

        return await self.with_leaves(within.whole, search)

    async def of_host(
        self, project: Target, make: Callable[[list[Leaf]], Awaitable[Listing]]
    ) -> Listing:
        """Another index's own, which `make` derives from the project's newest leaves."""
        listing = await self.with_leaves(project, make)
        self._addresses.remember(Given.by(listing))
        return listing

    async def _upstream(
        self, project: Target, leaves: list[Leaf], whole: bool = False
    ) -> UpstreamListing | None:
        """None if there is none, or if only sources that have nothing but files can be reached."""
        fetch = self._client.blobs if whole else self._client.blobs_if_prompt
        if not ((blob := _stored_page(project, leaves)) and (found := await fetch([blob]))):
            return None
        return await _compute(leaves, stored_listing, project, found[blob.digest])

    async def _gather(self, project: Target, leaves: list[Leaf], whole: bool = False) -> Listing:
        upstream = await self._upstream(project, leaves, whole)
        entries = [it for it in offered(leaves) if not (upstream and upstream.record_of(it))]
        lost = [it for it in entries if it.manifest == LOST_MANIFEST and _ends_listing(it)]
        if lost:
            raise Refused([refusal_of_lost_listing(Target.of(it)) for it in lost[:_MANY_LOST]])
        entries = [it for it in entries if it.manifest != LOST_MANIFEST]
        manifests: dict[bytes, bytes] | None = None
        if not ecosystem(project.ecosystem).resolves_by_files:
            manifests = await attachments(self._client, entries)
        elif not any(entry.manifest_stopped for entry in entries):
            blobs = {entry.manifest for entry in entries if entry.manifest}
            manifests = await self._client.blobs_if_prompt(list(blobs))
        if manifests is None:
            bare = {"manifest": None, "metadata": None}
            leaves = [replace(it, **bare) if isinstance(it, Entry) else it for it in leaves]
        return await _compute(leaves, gather, project.project, leaves, manifests or {}, upstream)

    def _keep(self, key: _Key, rendered: _Rendered) -> None:
        if older := self._cache.pop(key, None):
            self._cost -= older.cost
        self._cache[key] = rendered
        self._cost += rendered.cost
        while self._cost > CACHE_BYTES and len(self._cache) > 1:
            self._cost -= self._cache.popitem(last=False)[1].cost


def page_of(project: Target, listing: Listing, base: str, accept: str) -> tuple[Page, str]:
    """With its ETag."""
    page = ecosystem(project.ecosystem).render(listing, base, accept)
    return page, sha256(page.content_type.encode() + page.body).hexdigest()[:32]


def unlisted(target: Target) -> Refused:
    reason, next_step = "the catalog does not have it", "check the name, or publish it"
    return Refused([Refusal(str(target), Cause.UNLISTED, "unlisted", reason, next_step)])


def _ends_listing(lost: Entry) -> bool:
    """Installers would step back from a version that is left out, and keep a made-up description.

    One that upstream has only listed is left out, as in an outage, until intake has it again.
    """
    return lost.state is not State.SEEN and not ecosystem(lost.ecosystem).resolves_by_files


def _stored_page(project: Target, leaves: list[Leaf]) -> Blob | None:
    own = (it for it in leaves if type(it) is Project and project.concerns(it))
    return next((it.document for it in own if it.upstream), None)


def _narrowed(leaves: list[Leaf], only: _Names) -> list[Leaf]:
    return [it for it in leaves if only is None or type(it) is not Entry or it.filename in only]


def _is_whole(leaves: list[Leaf]) -> bool:
    """Not so for an upstream's project of which only some releases have been taken, nor for a
    name that the caller may not read.
    """
    partial = any(type(it) is Project and it.upstream and not it.listed for it in leaves)
    return bool(leaves) and not (partial or is_restricted(leaves))


async def _compute(leaves: list[Leaf], work: Callable[..., T], *arguments: object) -> T:
    """In a thread if it is much, so that other requests do not wait."""
    if len(leaves) > _MANY_LEAVES:
        return await asyncio.to_thread(work, *arguments)
    return work(*arguments)
