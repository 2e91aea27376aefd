"""The client library. `keel fetch`, the agent and the load generator all install through it."""

import asyncio
import random
import time
from collections.abc import AsyncGenerator, Awaitable, Iterable, Sequence
from contextlib import aclosing, suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple, Self

from keelmirror.client.bundles import carriers_of
from keelmirror.client.delivery import Delivery
from keelmirror.client.final_check import FinalCheck
from keelmirror.client.freshness import installs
from keelmirror.client.freshness.link import RECENT_MS, Link
from keelmirror.client.freshness.listening import Listener
from keelmirror.client.freshness.refusals import is_too_young, unavailable
from keelmirror.client.head_start import HeadStart
from keelmirror.client.lookup import Decision, Lookup
from keelmirror.client.lost import LostBlobs
from keelmirror.client.queries import UpstreamQueries
from keelmirror.client.replicas import find_replicas
from keelmirror.client.selection.patience import Patience
from keelmirror.client.shared_sources import Sharing
from keelmirror.client.transfer.cache import Cache, Progress
from keelmirror.client.transfer.downloads import (
    CachedDownloads,
    Downloads,
    Receiver,
    StreamedDownloads,
)
from keelmirror.client.transfer.fetcher import Fetcher
from keelmirror.client.upstream import TRIES, Upstream
from keelmirror.config import CLUSTER_SETTINGS, MIRRORS_SETTING, ClientConfig, Peer
from keelmirror.ecosystems import may_bundle
from keelmirror.ecosystems.linked import is_linked, tagged
from keelmirror.ecosystems.manifest import CHUNK
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, KeelError, Refusal, Refused, UsageError
from keelmirror.trust.clock import SYSTEM, Clock
from keelmirror.verify.beats import Statement
from keelmirror.verify.leaves import Blob, Entry, Leaf, Project, Setting, setting_key
from keelmirror.verify.verdict import allowed_files

PROMPT_SECONDS = 3.0  # well within what installers wait for an answer
LEARNING_SECONDS = 1.0
RENEWAL_MS = 100
SLOW_SECONDS = 0.5  # for blobs, after which it asks whether a restore has lost some


class Beginning(NamedTuple):
    moment: int  # since boot. The verdict goes by a beat that was asked for after it
    located: asyncio.Task[None]  # once the client knows which mirror to ask
    looking: asyncio.Task[None]  # for that beat
    install: int
    head_start: HeadStart | None = None


class Listed(NamedTuple):
    troubles: dict[Target, str]  # why intake could not list a project
    upstream: set[Target]  # the projects that are taken from an upstream
    too_young: set[Target]  # what upstream has, and a minimum age keeps out


class Client:
    """Create it inside the event loop. Every method that releases anything raises Refused unless
    the newest beat is fresh, allows it and is on disk, and its install has had an answer: see
    `installs` and `questions`.
    """

    def __init__(
        self, config: ClientConfig, home: Path, *, timeout: float = 30.0, clock: Clock = SYSTEM
    ) -> None:
        self._config, self._replicas = config, config.authorities
        self.link = self._link = Link(config, home, timeout, clock)
        self._cache, self.cache_bytes = Cache(home, config.cache_bytes), config.cache_bytes
        self._fetcher = Fetcher(self._link, self._cache, config.sources, self._is_allowed)
        self._sharing = Sharing(config, home, self._link, self._cache, self._fetcher, self._release)
        self.timeout = timeout
        self.prompt_seconds = min(PROMPT_SECONDS, timeout / 3) if config.sources else timeout
        self.upstream = Upstream(self._link, self._fetcher, config)
        self.queries = UpstreamQueries(self._link, self.upstream)
        self.lost = LostBlobs(self._fetcher)
        self.listeners = self._link.listeners  # each is called with every newer beat
        self._is_located = False
        self._looking: set[asyncio.Task[None]] = set()

    async def __aenter__(self) -> Self:
        await self.locate()
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def locate(self, connections: int = 0) -> None:
        """Find the nearest region, unless that is known. Entering the client does so.

        Meanwhile it begins up to so many `connections`, as far as the distance calls for them.
        """
        await self._link.locate(connections)
        self._is_located = True

    async def close(self) -> None:
        for task in self._looking:
            task.cancel()
        await asyncio.gather(*self._looking, return_exceptions=True)
        await self._fetcher.close()
        await self._link.close()
        with suppress(KeelError):  # nothing was released on the strength of what is unsaved
            await self.save()
        self._cache.close()

    async def save(self) -> None:
        await self._link.trusted.sync()
        self._link.facts.save()

    @property
    def head(self) -> Statement | None:
        """The newest beat seen, fresh or not."""
        return self._link.trusted.head

    def fresh_for(self, beat: Statement | None) -> float:
        """The seconds until a beat expires."""
        return self._link.trusted.fresh_for(beat)

    def is_fresh(self, beat: Statement | None) -> bool:
        return self._link.trusted.staleness(beat) is None

    async def is_answered(self, seconds: float) -> bool:
        """Whether this task's install has its answer, or gets it so soon."""
        return await self._fetcher.questions.answered(installs.began(), time.monotonic() + seconds)

    @property
    def metadata_bytes(self) -> int:
        return self._link.metadata_bytes

    def unconfirmed_since(self, moment: float) -> Statement | None:
        """The last beat that it has gone by since a (monotonic) moment although no mirror could
        show it to be current, if any. The catalog may then be stale, as of that beat's date.
        """
        when, beat = self._link.unconfirmed or (moment, None)
        return beat if when >= moment else None

    def doubts_since(self, record: bytes) -> set[bytes] | None:
        """The starts of the digests doubted since a beat's record, or None if that is unknown."""
        return self._link.facts.doubts_since(record)

    async def watch(self) -> None:
        """Listen for beats until cancelled."""
        with self._sharing.tended(self):
            await Listener(self._link).run()

    async def follow_mirrors(self) -> None:
        """Learn of added and removed mirrors until cancelled, for this home's later clients too.

        It asks on a timer of its own, so that a write makes no client ask for anything.
        """
        version = 0
        while self._config.learn_mirrors:
            await asyncio.sleep(self._config.max_age * random.uniform(1, 2))
            await self.locate()  # a laptop moves, and a region comes back
            head = self.head
            if head and head.version > version and await self._learn_mirrors(self.timeout):
                version = head.version

    async def learn_mirrors_if_due(self) -> None:
        """For a command that has just been served: a brief question, once in `max_age` a home."""
        if self._config.learn_mirrors and self._link.members.take_turn(self._config.max_age):
            await self._learn_mirrors(LEARNING_SECONDS)

    async def _learn_mirrors(self, timeout: float) -> bool:
        key = setting_key(CLUSTER_SETTINGS, MIRRORS_SETTING)
        with suppress(KeelError, OSError, ValueError):
            evidence = self._fetcher.begin()
            if await self._fetcher.prove([key], evidence, Patience(timeout)):
                for leaf in evidence.leaves([key]):
                    if type(leaf) is Setting:
                        self._link.members.adopt(leaf.value)
                return True
        return False

    async def setting(self, group: str, name: str) -> bytes | None:
        """As a mirror proves it. Raises if none does."""
        key, evidence = setting_key(group, name), self._fetcher.begin()
        if not await self._fetcher.prove([key], evidence, Patience(self.timeout)):
            raise KeelError(f"no mirror proves the setting {name}")
        settings = (it for it in evidence.leaves([key]) if type(it) is Setting)
        return next((it.value for it in settings if (it.group, it.name) == (group, name)), None)

    async def replicas(self) -> tuple[Peer, ...]:
        """Where writes go."""
        if not self._config.authorities:
            self._replicas = await find_replicas(self._link, self._replicas, self.timeout)
        return self._replicas

    async def catch_up(self) -> int:
        """Try for about 2 s for a beat that holds every write saved so far. Says when it began."""
        started = self._link.clock.since_boot()
        self._fetcher.begin()
        await self._link.catch_up(started)
        return started

    async def refresh(self, *, current: bool | Awaitable[int] = False) -> Statement:
        """The newest beat. With `current`, after a `catch_up`, which may have been begun before."""
        if not current and (head := self._head_at_hand()):
            return head
        started, deadline = self._link.clock.since_boot(), Patience(self.timeout).deadline()
        install = installs.began()
        if current is False:
            self._fetcher.begin()
        else:
            started = await (self.catch_up() if current is True else current)
        head = await self._fetcher.questions.fresh_head(install, started, deadline)
        await self._link.trusted.sync()
        return head

    async def renew_beat(self) -> None:
        """Ask for one now, if a verdict that is about to be made would have to."""
        link = self._link
        if not link.listening and link.clock.since_boot() - link.heard > RECENT_MS - RENEWAL_MS:
            with suppress(KeelError):  # the verdict tries again, and then hears of it
                await link.look_around(link.clock.since_boot(), 0)

    def _head_at_hand(self) -> Statement | None:
        """What `refresh` would give, if it would wait for nothing. An agent asks for each file."""
        link = self._link
        link.reload()
        trusted, head = link.trusted, link.trusted.head
        if not (head and head == trusted.on_disk and link.answered >= installs.began()):
            return None
        if not (link.listening and trusted.is_recent(head.dated)) or trusted.staleness(head):
            return None
        return head

    async def fetch(
        self,
        targets: Sequence[Target],
        progress: Progress | None = None,
        *,
        large: bool = True,
        wasted: float = 0,
        connections: int = 1,
    ) -> Delivery:
        """All the files of some releases, or single files: verified, and all or nothing.

        Without `large`, the bytes of files over INLINE_LIMIT are left to `stream`. `wasted` is the
        part of the timeout that the caller has already waited in vain. More `connections` are
        faster where they are new, since each has to open its window.
        """
        for target in targets:
            if target.version is None:
                raise UsageError(f"{target} has no version, so it names no file to fetch")
        downloads = CachedDownloads(self._cache, progress, large=large, all_or_nothing=True)
        downloads.connections = connections
        lookup = Lookup(self._link, self._fetcher, targets, downloads, wasted=wasted)
        if delivery := self._deliver_at_once(lookup, downloads):
            return delivery
        head, files, _ = await self._release(lookup, from_upstream=True)
        lookup.downloads = None
        return Delivery(head, files, downloads, self._final_check(lookup, files))

    async def fetch_if_at_hand(self, file: Target, seconds: float) -> Delivery | None:
        """A small file that is allowed and here, or that a prefetch brings so soon. It sends no
        request and refuses nothing, which is left to `fetch`.
        """
        downloads = CachedDownloads(self._cache)
        lookup = Lookup(self._link, self._fetcher, [file], downloads)
        await self._fetcher.await_others(lookup.prefixes, seconds, files=True)
        return self._deliver_at_once(lookup, downloads)

    def _deliver_at_once(self, lookup: Lookup, downloads: CachedDownloads) -> Delivery | None:
        if not (decision := self._decide_at_once(lookup)):
            return None
        lookup.downloads, check = None, self._final_check(lookup, decision.files)
        if not any(may_bundle(entry) for each in decision.files for entry in each):
            check.allowed_by = decision.head
        return Delivery(decision.head, decision.files, downloads, check)

    def begin(self) -> Beginning:
        """Connect, and ask for the time and a beat, while the caller works out what it wants."""
        link = self._link

        moment, install = link.clock.since_boot(), installs.began()

        async def connect() -> None:
            most = 0 if link.facts.version else StreamedDownloads.connections  # all is to download
            if self._is_located:
                link.connect_ahead(most)
            else:
                await self.locate(most or 1)

        async def look() -> None:
            installs.begin(install)
            await located
            if not link.trusted.head:  # the first request for proofs brings both
                return
            with suppress(KeelError):  # whoever needs a beat tries again, and then hears of it
                if link.listening:  # a push may be on its way
                    await link.look_around(moment, 0)
                await self.refresh()

        located, looking = asyncio.create_task(connect()), asyncio.create_task(look())
        for task in (located, looking):
            self._looking.add(task)
            task.add_done_callback(self._looking.discard)
        return Beginning(moment, located, looking, install)

    async def ask_ahead(self, begun: Beginning, prefixes: list[bytes]) -> Beginning:
        """Start on the files of some targets that `deliver` will be given."""
        await begun.located
        saving: list[asyncio.Task[None]] = []

        async def save() -> None:
            with suppress(KeelError):  # the verdict tries again, and then hears of it
                await self._link.trusted.sync()

        def save_once() -> None:
            """Later, that sync would wait for the tree's files too, and the verdict for both."""
            if not saving and self._link.answered >= begun.install:
                saving.append(asyncio.create_task(save()))
                self._looking.update(saving)

        start = HeadStart(self._fetcher, prefixes, self.timeout, save_once)
        self._looking.add(start.task)
        return begun._replace(head_start=start)

    async def deliver(
        self, targets: Sequence[Target], receiver: Receiver, begun: Beginning | None = None
    ) -> FinalCheck:
        """Hand a receiver verified files as they arrive, and end with one verdict on all of them
        and on what they bundle. Returns the check that has allowed them, or raises Refused.
        """
        since, located, looking, install, start = begun or self.begin()
        await located
        downloads = StreamedDownloads(receiver)
        lookup = Lookup(self._link, self._fetcher, targets, downloads, since=since)
        lookup.install = install
        expected = {key for at, key in enumerate(lookup.prefixes) if receiver.expects(at)}
        try:
            if start and start.hand_to(receiver, expected):
                lookup.downloads = downloads = start.downloads
                lookup.patience = start.patience
                await start.task
            downloads.expected = expected
            files = (await self._release(lookup, from_upstream=True)).files
            lookup.downloads = None
            await (check := self._final_check(lookup, files)).run(receiver.prepare(files), looking)
            return check
        except Refused:
            receiver.erase(lookup.revoked())
            raise
        finally:
            for task in downloads.ahead:
                task.cancel()

    def _final_check(self, lookup: Lookup, files: list[list[Entry]]) -> FinalCheck:
        async def bundles() -> tuple[dict[Target, Entry], Lookup]:
            with installs.part_of(lookup.install):
                carriers = await carriers_of(self, (entry for each in files for entry in each))
                return carriers, Lookup(
                    self._link, self._fetcher, [*carriers], since=lookup.started
                )

        release = partial(self._release, lookup, again=True)
        return FinalCheck(self._link, lookup.evidence, release, bundles, self._decide)

    async def allowed(
        self, targets: Sequence[Target], *, installed: bool = False, since: int | None = None
    ) -> list[list[Entry]]:
        """As `fetch`, without the bytes. Deleted files pass if they are `installed` already.

        `since` is when the install began that this is a part of.
        """
        lookup = Lookup(self._link, self._fetcher, targets, since=since)
        lookup.installed = installed
        return (await self._release(lookup, from_upstream=True)).files

    async def verdicts(
        self,
        targets: Sequence[Target],
        *,
        insist: bool = False,
        seeks_stops: bool = False,
        installed: bool = False,
    ) -> list[Refusal]:
        """Which targets are revoked, held or unlisted. Raises Refused if that cannot be told.

        With `insist`, one is unlisted only by a beat that has every write saved so far. For a
        caller that only `seeks_stops`, any fresh beat will do. `installed` is as in `allowed`.
        """
        lookup = self._lookup(targets)
        lookup.seeks_stops, lookup.installed = seeks_stops, installed
        return (await self._decide(lookup, insist=insist)).refusals

    async def lookup(
        self,
        targets: Sequence[Target],
        *,
        from_upstream: bool = True,
        unless_young: bool = False,
        seeks_stops: bool = False,
    ) -> list[list[Leaf]]:
        """Every leaf within each target, and those of its version, its project and its bytes.

        A fresh beat is enough, even where it finds nothing: see `unconfirmed_since`. With
        `unless_young`, a sole project that is all below the minimum age is refused.
        """
        (lookup := self._lookup(targets, use_facts=False)).seeks_stops = seeks_stops
        lookup.widen(range(len(targets)))
        listings = all(target.project and target.version is None for target in targets)
        sole = listings and len(targets) == 1
        head, _, refusals = await self._decide(lookup, from_upstream=listings and from_upstream)
        no = refusals[0] if sole and refusals else None
        if no and (no.cause is Cause.UNAVAILABLE or (unless_young and is_too_young(no))):
            raise Refused(refusals, head.version)  # an upstream may well have it
        return [
            [it for it in lookup.leaves(at) if target.concerns(it) or target.includes(it)]
            for at, target in enumerate(targets)
        ]

    async def tagged(self, tag: Target, *, from_upstream: bool, current: bool = False) -> Target:
        """The release that an image's tag points to, stopped or not. It is proved anew each time.

        With `current`, only a beat that has every write saved so far will do.
        """
        (lookup := self._lookup([tag], use_facts=False)).widen([0])
        await lookup.prove()
        known = lookup.proved and tagged(tag, lookup.leaves(0))
        if known and from_upstream:
            await self.upstream.revalidate([tag])
            lookup.evidence.require_head()
        head, _, refusals = await self._decide(
            lookup, from_upstream=from_upstream, insist=current or not known, again=lookup.proved
        )
        if not (release := tagged(tag, lookup.leaves(0))) or refusals[0].cause is Cause.STALE:
            raise Refused(refusals, head.version)
        return release

    async def list_upstream(self, projects: Sequence[Target], again: Sequence[Target]) -> Listed:
        """Have intake list projects, held ones too, and briefly look at some of them `again`."""
        await self.refresh(current=True)
        await self.upstream.revalidate(again)
        await (lookup := self._lookup(projects, use_facts=False)).prove()
        await self.upstream.bring(lookup, even_held=True)
        await lookup.decide()
        failed = (no for no in lookup.misses.values() if no.cause is Cause.UNAVAILABLE)
        upstream = {
            project
            for at, project in enumerate(projects)
            for leaf in lookup.leaves(at)
            if type(leaf) is Project and project.concerns(leaf) and leaf.upstream
        }
        if repositories := [it for it in projects if is_linked(it)]:  # which nobody lists whole
            addresses = await self.upstream.proved_addresses({it.ecosystem for it in repositories})
            hosts = tuple(f"{it.source}/" for it in addresses)
            upstream.update(it for it in repositories if it.project.startswith(hosts))
        young = {projects[no.position] for no in lookup.misses.values() if is_too_young(no)}
        return Listed({projects[no.position]: no.reason for no in failed}, upstream, young)

    async def prefetch(
        self, targets: Sequence[Target], *, large: bool = True, downloads: Downloads | None = None
    ) -> list[Entry]:
        """Bring the allowed ones of these files to the cache or `downloads`, as far as that goes.

        The entries that it gives are no verdict: nothing may be released on their strength.
        """
        downloads = downloads or CachedDownloads(self._cache, keep=False, large=large)
        named = list(dict.fromkeys(target for target in targets if target.version))
        downloads.connections = min(StreamedDownloads.connections, 1 + len(named) // 20)
        await (lookup := Lookup(self._link, self._fetcher, named, downloads)).prove()
        await self.upstream.bring(lookup)
        entries = [
            entry
            for at, target in enumerate(named)
            if lookup.verdicts[at]
            for entry in allowed_files(lookup.leaves(at))
            if target.names(entry)
        ]
        await self._fetcher.obtain(entries, lookup.evidence, lookup.patience, downloads)
        return entries

    async def blobs(
        self, blobs: Iterable[Blob], timeout: float | None = None
    ) -> dict[bytes, bytes]:
        """Manifests and metadata, by digest. The entries that name them vouch for them."""
        downloads, wanted, found = CachedDownloads(self._cache), list(blobs), {}
        patience = Patience(timeout or self.timeout)
        if not downloads.has_at_hand(wanted):
            await self._fetcher.obtain(wanted, self._fetcher.begin(), patience, downloads)
        for blob in wanted:
            if downloads.lacks(blob):
                raise Refused([unavailable(Target(digest=blob.digest), "it", patience.trouble)])
            content = downloads.get(blob.digest)
            found[blob.digest] = (
                content.read_bytes() if isinstance(content, Path) else bytes(content)
            )
        return found

    async def blobs_ahead(self, blobs: Iterable[Blob]) -> dict[bytes, bytes]:
        """As `blobs`, for work ahead of an installer, which must not wait for what is lost."""
        task = asyncio.ensure_future(self._blobs_kept(wanted := list(blobs)))
        try:
            done, _ = await asyncio.wait([task], timeout=SLOW_SECONDS)
            if done or not (lost := await self.lost.among(wanted, self.head)):
                return await task
        finally:
            task.cancel()
        return await self._blobs_kept([it for it in wanted if it.digest.hex() not in lost])

    async def _blobs_kept(self, blobs: list[Blob]) -> dict[bytes, bytes]:
        for digest, content in (found := await self.blobs(blobs)).items():
            self._cache.ahead.put(digest, content)
        return found

    async def blobs_if_prompt(self, blobs: Sequence[Blob]) -> dict[bytes, bytes] | None:
        """None if they do not come soon, and third parties may have the archives instead."""
        try:
            return await self.blobs(blobs, self.prompt_seconds) if blobs else {}
        except Refused as error:
            if error.cause is Cause.UNAVAILABLE and self._config.sources:
                return None
            raise

    async def stream(
        self, entry: Entry, start: int = 0, stop: int | None = None
    ) -> AsyncGenerator[bytes, None]:
        """Part of a file, each chunk as soon as it is verified, and only while it stays allowed."""
        targets = [Target.of(entry)]
        stop = entry.size if stop is None else min(stop, entry.size)
        lookup = self._lookup(targets)
        await self._release(lookup)
        chunks = (await self._fetcher.chunk_hashes([entry], lookup.patience)).get(entry.digest, ())
        file = None
        if not chunks:
            content = (await self.fetch(targets, wasted=lookup.patience.wasted)).content(entry)
            if not isinstance(content, Path):
                yield bytes(content[start:stop])
                return
            file = content
        numbers = range(start // CHUNK, -(-stop // CHUNK))
        async with aclosing(self._fetcher.large.chunks(entry, chunks, numbers, file)) as each:
            for number in numbers:
                chunk = await anext(each)
                await self._release(lookup)
                if isinstance(chunk, str):
                    raise Refused([unavailable(targets[0], "its bytes", chunk, 0)])
                yield chunk[max(0, start - number * CHUNK) : stop - number * CHUNK]

    async def _is_allowed(self, entry: Entry) -> bool:
        await (lookup := self._lookup([Target.of(entry)], use_facts=False)).prove()
        return not any(verdict and verdict.stopped for verdict in lookup.verdicts)

    def _lookup(self, targets: Sequence[Target], *, use_facts: bool = True) -> Lookup:
        """Facts say which files are allowed, and nothing of notices or holds."""
        lookup = Lookup(self._link, self._fetcher, targets)
        lookup.evidence.use_facts = use_facts
        return lookup

    async def _release(
        self, lookup: Lookup, *, from_upstream: bool = False, again: bool = False
    ) -> Decision:
        """The one way by which files go out. `again` says that it has allowed them before."""
        decision = await self._decide(
            lookup, from_upstream=from_upstream, insist=True, strict=True, again=again
        )
        if refusals := decision.refusals:
            if decision.files:  # all are allowed, and only bytes are lacking
                with suppress(KeelError):
                    refusals = await self.lost.explained(refusals, decision.files, decision.head)
            # Absence and holds do not roll forward, and the head may have moved since their proof.
            findings, prefixes = lookup.evidence.findings, lookup.prefixes
            passing = [no for no in refusals if no.state in ("unlisted", "held")]
            keys = (prefixes[no.position] for no in passing)  # a restricted name has no proof
            proved = [findings[key].version for key in keys if key in findings]
            if any(no.state == "revoked" for no in refusals):  # not before that was proved
                proved = [max(it.version for it in findings.values())] if passing else []
            raise Refused(refusals, min([decision.head.version, *proved]))
        return decision

    def _decide_at_once(self, lookup: Lookup) -> Decision | None:
        with installs.part_of(lookup.install):
            head = self._head_at_hand()
        return lookup.decide_by_facts(head) if head else None

    async def _decide(
        self,
        lookup: Lookup,
        *,
        from_upstream: bool = False,
        insist: bool = False,
        strict: bool = False,
        again: bool = False,
    ) -> Decision:
        if at_once := self._decide_at_once(lookup):
            return at_once
        if not (again and lookup.evidence.stands()):
            await lookup.prove()
        if from_upstream:
            await self.upstream.bring(lookup)
        try:
            for tries_left in reversed(range(TRIES)):
                await lookup.confirm(insist=insist)
                decision = await lookup.decide(strict=strict)
                if not (tries_left and strict and lookup.lacks_deleted_copy(decision)):
                    break
                await self.upstream.bring(lookup)
            return decision
        finally:
            self._cache.erase(lookup.revoked())
