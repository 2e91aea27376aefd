"""Finding the digests of the default upstream's files, without listing or admitting any."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from functools import partial

from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import Remote
from keelmirror.intake.addressed import AddressedRegistry
from keelmirror.intake.upstreams import Followed, Registries
from keelmirror.intake.web import Trouble
from keelmirror.intake.work import Flights

ANSWER_SECONDS = 2  # after which the asker is told to ask again
KEPT_SECONDS = 10


class PublicFiles:
    def __init__(self, registries: Registries) -> None:
        self._registries = registries
        self._digests: Flights[str] = Flights(KEPT_SECONDS)
        self._pages: Flights[list[Remote]] = Flights(0)

    async def digests(self, files: Sequence[Target]) -> dict[str, str | None]:
        """The answer to ASKED_DIGESTS. Raises Trouble."""

        async def of(file: Target) -> str | None:
            if not (upstream := self._registries.public_source(file.whole)):
                return ""
            with suppress(TimeoutError):
                async with asyncio.timeout(ANSWER_SECONDS):
                    return await self._digests.run(file, partial(self._digest, upstream, file))
            return None

        return dict(zip(map(str, files), await asyncio.gather(*map(of, files)), strict=True))

    async def _digest(self, upstream: Followed, file: Target) -> str:
        if isinstance(registry := upstream.registry, AddressedRegistry):
            offered = await registry.release(file)
        else:
            offered = await self._pages.run(file.whole, partial(_listed, upstream, file.project))
        remote = next((it for it in offered if it.filename == file.filename), None)
        return (await registry.digest(remote)).hex() if remote else ""


async def _listed(upstream: Followed, project: str) -> list[Remote]:
    if not (page := await upstream.page(project)):
        raise Trouble(f"it no longer lists {project}")
    return page.files
