"""This process as a member of its site: its port, its tracker, and the files that it offers."""

import asyncio
import hmac
import logging
import os
import random
import time
import weakref
from collections.abc import Callable, Iterable
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

from keelmirror.client.freshness import installs
from keelmirror.client.freshness.link import Link
from keelmirror.client.lookup import Lookup, Release
from keelmirror.client.selection.endpoints import Endpoint, in_order
from keelmirror.client.sharing.site import notes
from keelmirror.client.sharing.site.connections import host_towards
from keelmirror.client.sharing.site.swarm import DIAL_SHARE, STALL_SHARE, Swarm, Uplink
from keelmirror.client.sharing.site.uploads import Offer, Uploads
from keelmirror.client.transfer.cache import Cache
from keelmirror.client.transfer.large import Download
from keelmirror.config import ClientConfig, site_address
from keelmirror.ecosystems.manifest import CHUNK
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, KeelError, Refused
from keelmirror.verify.beats import Statement
from keelmirror.verify.leaves import Blob, Entry
from keelmirror.wire.calls import NODE_FAILURES
from keelmirror.wire.site import (
    ANNOUNCE,
    LEAST_BYTES,
    LONGEST_STAY,
    Address,
    Announce,
    Introduction,
)

TRACKERS = 3  # mirrors that it tries in turn
FAILED_SECONDS = 20  # for which one that has failed comes last
BRIEF_STAY = 60
LINGER_SECONDS = 3.0  # at most, before a command ends while peers still read from it
LOOK_SECONDS = 0.25  # between an agent's looks at what this home has downloaded


class _Verdict:
    def __init__(self, digest: bytes, lookup: Callable[[], Lookup], release: Release) -> None:
        self._digest, self._lookup, self._release = digest, lookup, release
        self._given: tuple[Lookup, Statement] | None = None

    def stands(self) -> bool:
        return bool(self._given and self._given[0].evidence.permits_release(self._given[1]))

    async def renew(self) -> None:
        with installs.part_of(installs.NO_INSTALL):  # the reader has a verdict of its own
            lookup = self._lookup()
            head, (files,), _ = await self._release(lookup)
        if not any(file.digest == self._digest for file in files):
            raise KeelError("that name has other bytes")
        self._given = lookup, head


class Member:
    def __init__(
        self,
        config: ClientConfig,
        home: Path,
        link: Link,
        cache: Cache,
        lookup: Callable[[list[Target]], Lookup],
        release: Release,
    ) -> None:
        self._config, self._home, self._link, self._cache = config, home, link, cache
        self._lookup, self._release = lookup, release
        self._uploads = Uploads(config.site_upload_bytes, self._is_current)
        self._secret = os.urandom(32)
        self._address: Address | None = None
        self._opening, self._has_warned = asyncio.Lock(), False
        self._failed: dict[str, float] = {}
        self._linger, self._uplink = 0.0, Uplink()
        link.listeners.append(self._uploads.cut_doubted)

    async def close(self) -> None:
        """It may have the site's only copy of some chunks, so it stays a moment for its readers."""
        deadline, offers = time.monotonic() + self._linger, self._uploads.offers.values()
        while time.monotonic() < deadline and any(offer.readers for offer in offers):
            await asyncio.sleep(0.02)
        if self._address:
            await self._uploads.close()

    def shares(self, wanted: Entry | Blob) -> bool:
        return type(wanted) is Entry and wanted.size >= LEAST_BYTES

    def _is_current(self, dated: int) -> bool:
        head = self._link.trusted.head
        return head is not None and head.dated - dated < 1000 * self._config.max_age

    async def _listen(self) -> Address | None:
        async with self._opening:
            try:
                if not self._address:
                    host, ports = site_address(self._config.site_address)
                    host = host or await host_towards(in_order(self._link.mirrors)[0].url)
                    self._address = await self._uploads.listen(host, ports)
            except OSError as error:
                if not self._has_warned:
                    logging.warning("keel: cannot open a port for KEEL_SITE: %s", error)
                self._has_warned = True
        return self._address

    async def _announce(self, said: Announce) -> Introduction | None:
        """To the mirror of this region that the site's name picks, or else to the next."""

        def rank(place: Endpoint) -> tuple[bool, bool, bytes]:
            has_failed = self._failed.get(place.url, 0) > time.monotonic()
            return has_failed, place.is_far, sha256(f"{said.site} {place.url}".encode()).digest()

        caller, patience = self._link.caller, self._link.timeout * DIAL_SHARE
        for place in sorted(self._link.mirrors, key=rank)[:TRACKERS]:
            try:
                async with asyncio.timeout(patience):
                    return await caller.call(
                        place.url, ANNOUNCE, said, Introduction, patience=patience
                    )
            except NODE_FAILURES:
                self._failed[place.url] = time.monotonic() + FAILED_SECONDS
        return None

    def _offer(
        self, target: Target, digest: bytes, chunks: Iterable[int], job: Download | None = None
    ) -> Offer:
        running = job and weakref.ref(job)  # which would keep an evicted file on the disk

        def file() -> int:
            if running and (download := running()) and download.spool:
                return os.dup(download.spool.fd)
            return os.open(self._cache.store.own_file(digest), os.O_RDONLY)

        self._uploads.withdraw(digest)
        verdict = _Verdict(digest, lambda: self._lookup([target]), self._release)
        key = hmac.digest(self._secret, digest, "sha256")
        offer = self._uploads.offers[digest] = Offer(key, verdict, file, chunks)
        return offer

    async def download(self, job: Download) -> float:
        """As far as the site can help. Peers also get what the mirrors add afterwards.

        Returns how much of the timeout it has used up.
        """
        entry, spool, began = job.entry, job.spool, time.monotonic()
        if job.done() or not (spool and self.shares(entry) and (address := await self._listen())):
            return 0
        assert type(entry) is Entry
        offer = self._offer(Target.of(entry), entry.digest, range(spool.written // CHUNK), job)
        me = Announce(self._config.site, entry.digest, address, offer.key, BRIEF_STAY)
        notes.add(self._home, entry)
        try:
            await Swarm(self._link, job, offer, me, self._announce, self._uplink).run()
            await job.finish_if_whole()
        except Refused as refused:  # the caller gets its own verdict
            job.withdrawn = refused.cause is Cause.REVOKED
        except KeelError:  # the mirrors' turn meets it again, and reports it
            pass
        self._linger = min(LINGER_SECONDS, 1 + (seconds := time.monotonic() - began) / 4)
        return 0 if offer.chunks else min(seconds, self._link.timeout * STALL_SHARE)

    async def keep_offering(self) -> None:
        """Until cancelled: what any process of this home has lately downloaded."""
        due: dict[bytes, float] = {}
        while True:
            recent = notes.recent(self._home)
            sizes = {}
            for digest in recent:
                with suppress(OSError):
                    sizes[digest] = os.path.getsize(self._cache.store.own_file(digest))
            for digest, offer in list(self._uploads.offers.items()):
                is_over = digest not in recent or (digest in due and digest not in sizes)
                if is_over and not (offer.readers or offer.on_reader):
                    self._uploads.withdraw(digest)
            due = {digest: due.get(digest, 0) for digest in sizes}
            for digest, size in sizes.items():
                if due[digest] <= time.monotonic():
                    is_known = await self._offer_whole(digest, size)
                    pause = LONGEST_STAY / 2 if is_known else self._config.max_age
                    due[digest] = time.monotonic() + pause * random.uniform(0.5, 1)
            await asyncio.sleep(LOOK_SECONDS)

    async def _offer_whole(self, digest: bytes, size: int) -> bool:
        with suppress(KeelError, OSError, ValueError):
            chunks, offer = range(-(-size // CHUNK)), self._uploads.offers.get(digest)
            if not offer or len(offer.chunks) < len(chunks):
                offer = self._offer(notes.target_of(self._home, digest), digest, chunks)
            await offer.verdict.renew()
            if address := await self._listen():
                me = Announce(self._config.site, digest, address, offer.key, LONGEST_STAY)
                return bool(await self._announce(me))
        return False
