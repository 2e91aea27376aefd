"""The client library. `keel fetch`, the agent and the load generator all install through it."""

import asyncio
import math
import random
from collections.abc import AsyncGenerator, Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Self

from keelmirror.client.batch import Errand
from keelmirror.client.cache import Basket, Cache, Progress
from keelmirror.client.courier import Courier
from keelmirror.client.delivery import Delivery
from keelmirror.client.link import Link
from keelmirror.client.upstream import Upstream
from keelmirror.client.verdicts import judge, unavailable
from keelmirror.config import CLUSTER_SETTINGS, MIRRORS_SETTING, ClientConfig
from keelmirror.ecosystems.manifest import CHUNK
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, KeelError, Refusal, Refused, UsageError
from keelmirror.trust.clock import SYSTEM, Clock
from keelmirror.verify.beats import Statement
from keelmirror.verify.leaves import Blob, Entry, Leaf, Setting, State, setting_key


class Client:
    """Create it inside the event loop. Every method that releases anything raises Refused unless
    the newest beat is fresh, allows it and is on disk.
    """

    def __init__(
        self, config: ClientConfig, home: Path, *, timeout: float = 30.0, clock: Clock = SYSTEM
    ) -> None:
        self._config = config
        self._link = Link(config, home, timeout, clock)
        self._cache = Cache(home / "blobs", config.cache_bytes)
        self._courier = Courier(self._link, self._cache, config.sources, self._is_allowed)
        self.has_sources, self.timeout = bool(config.sources), timeout
        self._upstream = Upstream(self._link, self._courier, config.upstreams)
        self.listeners = self._link.listeners  # each is called with every newer beat

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        await self._courier.close()
        await self._link.close()
        with suppress(KeelError):  # nothing was released on the strength of what is unsaved
            await self.save()
        self._cache.store.close()

    async def save(self) -> None:
        await self._link.trusted.sync()
        self._link.facts.save()

    @property
    def head(self) -> Statement | None:
        """The newest beat seen, fresh or not."""
        return self._link.trusted.head

    @property
    def metadata_bytes(self) -> int:
        return self._link.metadata_bytes

    def doubts_since(self, record: bytes) -> set[bytes] | None:
        """The starts of the digests doubted since a beat's record, or None if that is unknown."""
        return self._link.facts.doubts_since(record)

    async def watch(self) -> None:
        """Listen for beats until cancelled. Meanwhile, what is cached needs no request."""
        await self._link.watch()

    async def follow_mirrors(self) -> None:
        """Learn of added and removed mirrors until cancelled, for this home's later clients too.

        It asks on a timer of its own, so that a write makes no client ask for anything.
        """
        key, version = setting_key(CLUSTER_SETTINGS, MIRRORS_SETTING), 0
        while self._config.learn_mirrors:
            await asyncio.sleep(self._config.max_age * random.uniform(1, 2))
            if (head := self.head) and head.version > version:
                with suppress(KeelError, OSError, ValueError):
                    if await self._courier.prove(errand := self._courier.errand(), [key]):
                        version = head.version
                        for leaf in errand.findings[key].leaves:
                            if type(leaf) is Setting:
                                self._link.adopt_mirrors(leaf.value)

    async def refresh(self, *, current: bool = False) -> Statement:
        """The newest beat. With `current`, it tries for one that holds every write saved so far."""
        errand = self._courier.errand()
        deadline = errand.deadline()
        if current:
            await self._link.catch_up(errand.started)
        head = await self._link.fresh_head(errand.started, deadline)
        await self._link.trusted.sync()
        return head

    async def fetch(
        self,
        targets: Sequence[Target],
        progress: Progress | None = None,
        *,
        large: bool = True,
        wasted: float = 0,
    ) -> Delivery:
        """All the files of some releases, or single files: verified, and all or nothing.

        Without `large`, the bytes of files over INLINE_LIMIT are left to `stream`. `wasted` is the
        part of the timeout that the caller has already waited in vain.
        """
        for target in targets:
            if target.version is None:
                raise UsageError(f"{target} has no version, so it names no file to fetch")
        errand = self._courier.errand(Basket(self._cache, progress=progress))
        errand.all_or_nothing, errand.large, errand.bring = True, large, True
        errand.wasted = wasted
        prefixes = [target.prefix for target in targets]
        head, files = await self._release(errand, targets, prefixes, with_bytes=True)

        async def judge_again() -> Statement:
            return (await self._release(errand, targets, prefixes))[0]

        return Delivery(head, files, errand.basket, judge_again)

    async def allowed(self, targets: Sequence[Target]) -> list[list[Entry]]:
        """As `fetch`, without the bytes."""
        errand, prefixes = self._courier.errand(), [target.prefix for target in targets]
        errand.bring = True
        return (await self._release(errand, targets, prefixes))[1]

    async def verdicts(self, targets: Sequence[Target]) -> list[Refusal]:
        """Which targets are revoked, held or unlisted. Raises Refused if that cannot be told."""
        errand, prefixes = self._courier.errand(), [target.prefix for target in targets]
        _, _, refusals = await self._settle(errand, targets, prefixes)
        return refusals

    async def lookup(self, targets: Sequence[Target], *, current: bool = False) -> list[list[Leaf]]:
        """Every leaf under each target: a project's listing, a release, a file or a tombstone."""
        if current:
            await self._link.catch_up(self._link.clock.since_boot())
        errand, prefixes = self._courier.errand(), [target.prefix for target in targets]
        errand.use_facts = False  # they say which files are allowed, and nothing of notices
        errand.bring = all(target.version is None for target in targets)
        head, _, refusals = await self._settle(errand, targets, prefixes)
        if len(targets) == 1 and refusals and refusals[0].cause is Cause.UNAVAILABLE:
            raise Refused(refusals, head.version)  # an upstream may well have it
        return [list(errand.findings[prefix].leaves) for prefix in prefixes]

    async def prefetch(self, targets: Sequence[Target], *, large: bool = True) -> list[Entry]:
        """Bring the allowed ones of these files into the cache, as far as that goes.

        The entries that it gives are no verdict: nothing may be released on their strength.
        """
        errand = self._courier.errand(Basket(self._cache, keep=False))
        errand.large = large
        named = {target.prefix: target for target in targets if target.version}
        if await self._courier.prove(errand, list(named), with_bytes=True):
            await self._upstream.bring(errand, list(named.values()), list(named), with_bytes=True)
        entries = [
            leaf
            for prefix, found in errand.findings.items()
            for leaf in found.leaves
            if type(leaf) is Entry and leaf.state is State.ALLOWED and named[prefix].names(leaf)
        ]
        await self._courier.obtain(errand, entries)
        return entries

    async def blobs(
        self, blobs: Iterable[Blob], timeout: float | None = None
    ) -> dict[bytes, bytes]:
        """Manifests and metadata, by digest. The entries that name them vouch for them."""
        errand, wanted = self._courier.errand(Basket(self._cache), timeout), list(blobs)
        await self._courier.obtain(errand, wanted)
        found = {}
        for blob in wanted:
            if blob.digest not in errand.basket:
                raise Refused([unavailable(Target(digest=blob.digest), "it", errand.trouble)])
            content = errand.basket.get(blob.digest)
            found[blob.digest] = (
                content.read_bytes() if isinstance(content, Path) else bytes(content)
            )
        return found

    async def stream(
        self, entry: Entry, start: int = 0, stop: int | None = None
    ) -> AsyncGenerator[bytes, None]:
        """Part of a file, each chunk as soon as it is verified, and only while it stays allowed."""
        targets = [Target.of(entry)]
        stop = entry.size if stop is None else min(stop, entry.size)
        errand, prefixes = self._courier.errand(), [targets[0].prefix]
        await self._release(errand, targets, prefixes)
        chunks = (await self._courier.chunk_hashes(errand, [entry])).get(entry.digest, ())
        if not chunks:
            content = (await self.fetch(targets, wasted=errand.wasted)).content(entry)
            if not isinstance(content, Path):
                yield bytes(content[start:stop])
                return
        for number in range(start // CHUNK, -(-stop // CHUNK)):
            chunk = await self._courier.large.chunk(entry, chunks, number)
            await self._release(errand, targets, prefixes)
            if isinstance(chunk, str):
                raise Refused([unavailable(targets[0], "its bytes", chunk, 0)])
            yield chunk[max(0, start - number * CHUNK) : stop - number * CHUNK]

    async def _is_allowed(self, entry: Entry) -> bool:
        errand, target = self._courier.errand(), Target.of(entry)
        errand.use_facts = False
        await self._courier.prove(errand, [target.prefix])
        found = errand.findings.get(target.prefix)
        return found is None or found.rolls

    # The one way out.

    async def _release(
        self,
        errand: Errand,
        targets: Sequence[Target],
        prefixes: list[bytes],
        *,
        with_bytes: bool = False,
    ) -> tuple[Statement, list[list[Entry]]]:
        head, files, refusals = await self._settle(
            errand, targets, prefixes, with_bytes=with_bytes, strict=True
        )
        if refusals:
            # Absence and holds do not roll forward, and the head may have moved since their proof.
            passing = [no for no in refusals if no.state in ("unlisted", "held")]
            proved = [errand.findings[prefixes[no.position]].version for no in passing]
            raise Refused(refusals, min([head.version, *(() if _stopped(refusals) else proved)]))
        return head, files

    async def _settle(
        self,
        errand: Errand,
        targets: Sequence[Target],
        prefixes: list[bytes],
        *,
        with_bytes: bool = False,
        strict: bool = False,
    ) -> tuple[Statement, list[list[Entry]], list[Refusal]]:
        """Judge every target by one fresh beat that is on disk, with the bytes if none is refused.

        Raises Refused where no such judgement can be had. If `strict`, what is known to be revoked
        is part of that refusal.
        """
        link, courier = self._link, self._courier
        caught_up, limit = False, math.inf
        while True:
            errand.doomed = False
            proved = await courier.prove(errand, prefixes, with_bytes=with_bytes)
            deadline = min(limit, errand.deadline())
            files, refusals = self._judge(errand, targets, prefixes)
            if proved and errand.bring and not (errand.all_or_nothing and _stopped(refusals)):
                errand.bring = False
                if await self._upstream.bring(errand, targets, prefixes, with_bytes=with_bytes):
                    if any(no.cause is Cause.UNAVAILABLE for no in errand.not_brought.values()):
                        limit = deadline  # waiting for an upstream in vain is no progress
                    continue
            if with_bytes and proved and not refusals:
                await courier.obtain(errand, [entry for entries in files for entry in entries])
                deadline = errand.deadline()
            elif proved and not caught_up and _may_be_lag(errand, refusals):
                caught_up = True
                await link.catch_up(errand.started, deadline)
                if link.trusted.head and link.trusted.head.version > errand.floor:
                    errand.floor = link.trusted.head.version
                    continue
            try:
                head = await link.fresh_head(errand.started, deadline, errand.record_bytes)
            except Refused as stale:
                # A hold may have ended since, so only a revocation outlasts its beat.
                known = [each for each in refusals if strict and each.state == "revoked"]
                name = str(targets[0].release) if len(targets) == 1 else stale.refusals[0].package
                raise Refused([*known, stale.refusals[0]._replace(package=name)]) from None
            # Checked on both sides of the sync, during which a newer beat can be pushed.
            if proved and not errand.stands():
                continue
            await link.trusted.sync()
            if link.trusted.staleness(head) or (proved and not errand.stands()):
                continue
            if not proved:
                raise Refused(
                    [r for r in refusals if strict or r.cause is Cause.UNAVAILABLE], head.version
                )
            if with_bytes and not refusals:
                refusals = [
                    unavailable(targets[position], "its bytes", errand.trouble, position)
                    for position, entries in enumerate(files)
                    if any(map(errand.lacks, entries))
                ]
                if refusals and not errand.gave_up:
                    continue
            return head, files, refusals

    def _judge(
        self, errand: Errand, targets: Sequence[Target], prefixes: list[bytes]
    ) -> tuple[list[list[Entry]], list[Refusal]]:
        files, refusals, revoked = [], [], []
        for position, (target, prefix) in enumerate(zip(targets, prefixes, strict=True)):
            found = errand.findings.get(prefix)
            if found is None:
                refusals.append(unavailable(target, "a proof", errand.trouble, position))
            elif isinstance(verdict := judge(target, found.leaves, position), Refusal):
                better = verdict.cause is Cause.UNLISTED and errand.not_brought.get(prefix)
                refusals.append(better._replace(position=position) if better else verdict)
                entries = (leaf for leaf in found.leaves if type(leaf) is Entry)
                revoked += [entry.digest for entry in entries if entry.state is State.REVOKED]
            else:
                files.append(verdict)
        self._cache.erase([digest for digest in revoked if digest])
        return files, refusals


def _stopped(refusals: list[Refusal]) -> bool:
    return any(each.state == "revoked" for each in refusals)


def _may_be_lag(errand: Errand, refusals: list[Refusal]) -> bool:
    """Whether a newer version could change the outcome: something is unlisted or held."""
    if errand.all_or_nothing and _stopped(refusals):
        return False
    return any(each.state != "revoked" for each in refusals)
