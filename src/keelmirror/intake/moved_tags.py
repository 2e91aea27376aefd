"""Fetching a tag's new image for the platforms of the old one that were pulled.

A look at a tag, as by `crane digest` or Renovate, moves it. Without this, the tag would then be of
no use while upstream is down.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Any

import msgspec

from keelmirror.ecosystems.linked import (
    BLOB,
    MANIFEST,
    digest_in,
    file_by_digest,
    formerly_tagged,
    links_in,
    tagged,
)
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError
from keelmirror.intake.web import Absent
from keelmirror.verify.leaves import Blob, Entry, Leaf, Links

log = logging.getLogger(__name__)

MOST_WAITING = 1000
TRIES = 5
RETRY_SECONDS = 2  # doubled after each


class _Variant(msgspec.Struct):
    digest: str
    platform: Any = None

    @property
    def kind(self) -> tuple[str, ...]:
        """Without `os.version`, which changes with each build for Windows."""
        fields = self.platform if isinstance(self.platform, dict) else {}
        return tuple(str(fields.get(it)) for it in ("os", "architecture", "variant"))


class _Index(msgspec.Struct):
    manifests: list[_Variant] | None = None


class MovedTags:
    """One image at a time, so that the layers that clients wait for come first."""

    def __init__(
        self,
        leaves: Callable[[Target], list[Leaf]],
        admit: Callable[[Target, bytes, str], Awaitable[int]],
        read: Callable[[Blob], Awaitable[bytes]],
    ) -> None:
        self._leaves, self._admit, self._read = leaves, admit, read
        self._moves: asyncio.Queue[tuple[Target, bytes, bytes]] = asyncio.Queue(MOST_WAITING)

    def note(self, old: Target, new: Target) -> None:
        if (before := digest_in(old.version)) and (after := digest_in(new.version)):
            with suppress(asyncio.QueueFull):
                self._moves.put_nowait((new.whole, before, after))

    def pulled_instead(self, tag: Target) -> Target | None:
        """The allowed image that a tag had before, if that is here and the present one is not."""
        leaves = self._leaves(tag)
        now, former = tagged(tag, leaves), formerly_tagged(tag, leaves)
        new, old = (digest_in(it.version) if it else None for it in (now, former))
        if not (new and old and all(self._admitted(tag, it, MANIFEST) for it in (new, old))):
            return None
        return former if self._is_here(tag, old) and not self._is_here(tag, new) else None

    def _is_here(self, repository: Target, top: bytes) -> bool:
        """For some platform. Its lower layers may be a base that runtimes have from elsewhere."""
        images = (
            self._links(repository, it) for it in (top, *self._links(repository, top).variants)
        )
        own = ((it.parts[0], it.parts[-1]) for it in images if it.parts)
        return any(all(self._admitted(repository, it, BLOB) for it in each) for each in own)

    async def run(self) -> None:
        while True:
            repository, old, new = await self._moves.get()
            for attempt in range(TRIES):
                try:
                    await self._fetch(repository, old, new)
                    break
                except KeelError as error:
                    log.warning("cannot fetch the new image of %s ahead: %s", repository, error)
                    await asyncio.sleep(RETRY_SECONDS << attempt)

    async def _fetch(self, repository: Target, old: bytes, new: bytes) -> None:
        images = (old, *self._links(repository, old).variants)
        if not (pulled := {it for it in images if self._was_pulled(repository, it)}):
            return
        before, after = [await self._platforms(repository, it) for it in (old, new)]
        used = {kind for digest, kind in before.items() if digest in pulled}
        for image in [digest for digest, kind in after.items() if kind in used] if after else [new]:
            with suppress(Absent):  # it has been stopped, or upstream lacks this platform
                await self._admit(repository, image, MANIFEST)
                for part in self._links(repository, image).parts:
                    await self._admit(repository, part, BLOB)

    def _links(self, repository: Target, digest: bytes) -> Links:
        return links_in(file := file_by_digest(repository, digest, MANIFEST), self._leaves(file))

    def _admitted(self, repository: Target, digest: bytes, filename: str) -> Entry | None:
        file = file_by_digest(repository, digest, filename)
        return next(iter(file.verdict(self._leaves(file)).files), None)

    def _was_pulled(self, repository: Target, image: bytes) -> bool:
        """A runtime asks only for the layers that it lacks, and a look may read the config."""
        layers = self._links(repository, image).parts[1:]
        return any(self._admitted(repository, it, BLOB) for it in layers)

    async def _platforms(self, repository: Target, index: bytes) -> dict[bytes, tuple[str, ...]]:
        entry = self._admitted(repository, index, MANIFEST)
        if not (entry and self._links(repository, index).variants):
            return {}
        variants = msgspec.json.decode(await self._read(entry.blob), type=_Index).manifests or ()
        return {digest: it.kind for it in variants if (digest := digest_in(it.digest))}
