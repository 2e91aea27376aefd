"""One object store as a replica sees it: whether it works, and copies that are checked."""

import asyncio
import logging
import time
from collections import Counter, deque
from collections.abc import AsyncGenerator, Callable, Collection, Sequence
from contextlib import aclosing, suppress

from keelmirror.authority.blobs.stores.answers import StoreError
from keelmirror.authority.blobs.stores.bucket import PART_BYTES, Bucket, Read
from keelmirror.config import StoreConfig
from keelmirror.ecosystems.manifest import CHUNK
from keelmirror.errors import BadAnswer
from keelmirror.verify.digests import RunningCheck, check
from keelmirror.verify.leaves import Blob

log = logging.getLogger(__name__)

AT_ONCE = 16
HELD_BACK_BYTES = PART_BYTES
MOST_SKIPPED_BYTES = 256 << 20  # reading more to reach a range would outlast the asker's patience
ONE_ADDRESS = "has the same address (if that serves several regions, set many-regions in both)"


class BadCopy(BadAnswer):
    """A store's object is not the blob that its name says, and may have been passed on in part."""


def in_two_regions(stores: Collection["ObjectStore"]) -> bool:
    return any(not store.apart.isdisjoint(stores) for store in stores)


class ObjectStore:
    """A BlobSource. Its failures are among NODE_FAILURES."""

    def __init__(self, config: StoreConfig, cluster: str, max_age: float) -> None:
        self.config, self.bucket, self._max_age = config, Bucket(config, cluster), max_age
        self.on_doubt: Callable[[Blob], None] = lambda blob: None  # a copy is lost or bad
        self.on_recovery: Callable[[], None] = lambda: None
        self.chunks_of: Callable[[Blob], Sequence[bytes]] = lambda blob: ()  # as its manifest says
        self.down = ""  # why, if it is
        self.refusing = ""  # why a write has failed lately; that it answers reads proves nothing
        self.revoked: set[bytes] = set()  # yet to be erased
        self.unerased = ""  # why, if the last attempt has failed
        self.unaudited = ""  # likewise. Unlike `refusing`, it does not end with time
        self.erasing: set[bytes] = set()  # a delete is on its way
        self.claimed = Counter[bytes]()  # by the publishes under way
        # Other regions' stores that have proved to be a different bucket, and the same one.
        self.apart: set[ObjectStore] = set()
        self.aliases: set[ObjectStore] = set()
        self.neighbours: set[ObjectStore] = set()  # at the same address, whatever their regions
        self._refusing_until = 0.0
        self._corrupt: set[Blob] = set()
        # A chunk did not have its hash. If no repair follows, that was the manifest's fault.
        self._disputed: set[Blob] = set()
        self._failed = asyncio.Event()

    @property
    def usable(self) -> bool:
        return not (self.down or self.refusing)

    def warning(self) -> str | None:
        states = {
            "is down": self.down,
            "refuses writes": self.refusing,
            "cannot be audited": self.unaudited,
            "does not erase revoked bytes": self.unerased,
            "is no copy in another region": ", ".join(
                sorted(f"{it.config.name} is the same bucket" for it in self.aliases)
                + sorted(f"{it.config.name} {ONE_ADDRESS}" for it in self.neighbours)
            ),
        }
        said = (
            f"the store {self.config.name} {what}: {why}" for what, why in states.items() if why
        )
        return next(said, None)

    def failed(self, error: Exception, *, writing: bool = False) -> None:
        was_usable = self.usable
        if writing:
            self.refusing, self._refusing_until = str(error), time.monotonic() + self._max_age / 3
        if not writing or (isinstance(error, StoreError) and not error.status):
            self.down = str(error)
        self._failed.set()
        if was_usable:
            log.error("%s", self.warning())

    async def watch(self) -> None:
        while True:
            try:
                await self.bucket.probe()
            except StoreError as error:
                self.failed(error)
                self._refusing_until = 0  # the outage explains it
            else:
                was_usable, self.down = self.usable, ""
                if time.monotonic() >= self._refusing_until:
                    self.refusing = ""
                if self.usable and not was_usable:
                    log.warning("the store %s answers again", self.config.name)
                    self.on_recovery()
            await asyncio.sleep(1)
            with suppress(TimeoutError):
                async with asyncio.timeout(self._max_age / 6):
                    await self._failed.wait()
            if self.usable:
                self._failed.clear()

    # Reading

    async def has(self, blob: Blob) -> bool:
        """As far as its size shows."""
        if not self.down and blob not in self._corrupt:
            try:
                return await self.bucket.size(blob.digest) == blob.size
            except StoreError as error:
                self.failed(error)
        return False

    async def _read(self, blob: Blob, start: int = 0) -> AsyncGenerator[bytes]:
        """Only a read from 0 that ends without an error is verified."""
        running, left = RunningCheck(blob.digest), blob.size - start
        try:
            async with aclosing(self.bucket.get(blob.digest, start)) as chunks:
                async for chunk in chunks:
                    if (left := left - len(chunk)) < 0:
                        raise BadAnswer("it is too long")
                    running.update(chunk)
                    yield chunk
            if not start:
                running.finish()
                self._corrupt.discard(blob)
        except StoreError as error:
            self.failed(error)
            raise
        except BadAnswer as error:
            self._note_damage(blob)
            raise BadCopy(str(error)) from None

    def _note_damage(self, blob: Blob) -> None:
        name = f"sha256:{blob.digest.hex()}"
        log.error("the store %s has a damaged copy of %s", self.config.name, name)
        self._corrupt.add(blob)

    async def is_sound(self, blob: Blob, advanced: Callable[[], None] = lambda: None) -> bool:
        with suppress(KeyError, StoreError, BadAnswer):
            async for _ in self._read(blob):
                advanced()
            return True
        return False

    async def small(self, blobs: Sequence[Blob]) -> AsyncGenerator[list[tuple[bytes, memoryview]]]:
        async def whole(blob: Blob) -> bytes | None:
            with suppress(BadAnswer, StoreError):
                content = b"".join([chunk async for chunk in self.large(blob, 0, blob.size)])
                return content if len(content) == blob.size else None
            return None

        for at in range(0, len(blobs), AT_ONCE):
            step = blobs[at : at + AT_ONCE]
            found = zip(step, await asyncio.gather(*map(whole, step)), strict=True)
            yield [(blob.digest, memoryview(it)) for blob, it in found if it is not None]
            if self.down:
                return

    async def large(self, blob: Blob, start: int, stop: int) -> AsyncGenerator[bytes]:
        if blob in self._corrupt:
            self.on_doubt(blob)
            return
        if blob.size > CHUNK and blob not in self._disputed and (hashes := self.chunks_of(blob)):
            parts = self._by_chunks(blob, hashes, start, stop)
        else:
            parts = self._held_back(blob, start, stop)
        try:
            async with aclosing(parts):
                async for part in parts:
                    yield part
        except (KeyError, StoreError, BadAnswer) as error:
            self.on_doubt(blob)
            if not isinstance(error, KeyError):
                raise

    async def _by_chunks(
        self, blob: Blob, hashes: Sequence[bytes], start: int, stop: int
    ) -> AsyncGenerator[bytes]:
        """Each chunk goes on once it has its hash, so one is all that a reader has in memory."""
        first = at = start - start % CHUNK
        held = bytearray()
        try:
            async with aclosing(self.bucket.get(blob.digest, at)) as pieces:
                async for piece in pieces:
                    held += piece
                    while len(held) >= (size := min(CHUNK, blob.size - at)):
                        chunk, held = bytes(held[:size]), held[size:]
                        check(chunk, hashes[at // CHUNK])
                        yield chunk[max(start - at, 0) : stop - at]
                        if (at := at + size) >= stop:
                            return
            raise BadAnswer("it is too short")
        except StoreError as error:
            if at == first:  # later, it may only have hung up on a reader that has stalled
                self.failed(error)
            raise
        except BadAnswer:
            self._disputed.add(blob)
            self._note_damage(blob)
            raise

    async def _held_back(self, blob: Blob, start: int, stop: int) -> AsyncGenerator[bytes]:
        """The range's last megabytes wait for the whole blob's hash.

        A range far into a blob, as for a download that resumes, is left to its receiver to check.
        """
        at = start if start > MOST_SKIPPED_BYTES else 0
        held, weight = deque[bytes](), 0
        async with aclosing(self._read(blob, at)) as chunks:
            async for chunk in chunks:
                if part := chunk[max(start - at, 0) : max(stop - at, 0)]:
                    held.append(part)
                    weight += len(part)
                while weight > HELD_BACK_BYTES:
                    weight -= len(held[0])
                    yield held.popleft()
                if (at := at + len(chunk)) >= stop and start > MOST_SKIPPED_BYTES:
                    break
        while held:
            yield held.popleft()

    # Writing

    async def put(self, blob: Blob, read: Read, advanced: Callable[[], None]) -> bool:
        """Write a copy, and read it back."""
        try:
            await self.bucket.put(blob.digest, blob.size, read, advanced)
        except StoreError as error:
            self.failed(error, writing=True)
            return False
        self._disputed.discard(blob)
        if not (sound := await self.is_sound(blob, advanced)) and not self.down:
            self.failed(BadAnswer("it does not return what it was given"), writing=True)
        return sound
