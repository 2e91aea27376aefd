"""The minimum age of images. Registries give no time of upload, and the one in an image is its
builder's word. So age counts from when upstream first showed the image to this node.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path

import msgspec

from keelmirror.disk import replace_file
from keelmirror.ecosystems.linked import MANIFEST, digest_in, file_by_digest, version_of
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError
from keelmirror.intake.web import Absent
from keelmirror.intake.work import Flights
from keelmirror.node.lanes import each

AT_ONCE = 4
AWAITED_SECONDS = 2.0


class ImageAges:
    def __init__(self, folder: Path, min_age: float) -> None:
        self._marks, self._tags, self._min_age = folder / "first-seen", folder / "tags", min_age
        self._looks: Flights[None] = Flights(0)

    def is_seen(self, manifest: Target) -> bool:
        return (self._marks / manifest.prefix.hex()).exists()

    def seconds_left(self, manifest: Target) -> float:
        """For one that upstream has. The first call starts its time."""
        if not (mark := self._marks / manifest.prefix.hex()).exists():
            self._marks.mkdir(exist_ok=True)
            mark.touch()
        return mark.stat().st_mtime + self._min_age - time.time()

    def forget(self, manifest: Target) -> None:
        (self._marks / manifest.prefix.hex()).unlink(missing_ok=True)

    async def old_enough(
        self,
        repository: Target,
        tags: list[str],
        resolve: Callable[[str], Awaitable[bytes]],
        is_admitted: Callable[[Target], bool],
    ) -> list[str]:
        """Each new tag is resolved once, so that an image which nobody can choose still ages."""

        def has_aged(version: str) -> bool:
            file = file_by_digest(repository, digest_in(version) or b"", MANIFEST)
            return is_admitted(file) or self.seconds_left(file) <= 0

        with suppress(TimeoutError):  # the look goes on
            async with asyncio.timeout(AWAITED_SECONDS):
                await self._looks.run(
                    repository, lambda: self._look(repository, tags, resolve, has_aged)
                )
        known = self._known(repository)
        return [it for it in tags if it in known and has_aged(known[it])]

    async def _look(
        self,
        repository: Target,
        tags: list[str],
        resolve: Callable[[str], Awaitable[bytes]],
        note: Callable[[str], object],
    ) -> None:
        known = self._known(repository)

        async def look(tag: str) -> None:
            with suppress(Absent):
                known[tag] = version_of(await resolve(tag))
                note(known[tag])

        if new := [it for it in reversed(tags) if it not in known]:
            with suppress(KeelError):  # the next list asks for the rest
                await each(new, look, AT_ONCE)
            self._tags.mkdir(exist_ok=True)
            listed = {it: known[it] for it in tags if it in known}
            replace_file(
                self._tags / repository.prefix.hex(), msgspec.json.encode(listed), sync=False
            )

    def _known(self, repository: Target) -> dict[str, str]:
        """The image that each tag had when it was first listed."""
        try:
            data = (self._tags / repository.prefix.hex()).read_bytes()
            return msgspec.json.decode(data, type=dict[str, str])
        except (FileNotFoundError, ValueError):
            return {}
