"""What the catalog knows of a module, where the go command would learn it from another source."""

import asyncio
import zipfile
from collections.abc import Iterable
from contextlib import suppress
from io import BytesIO
from typing import Any

from keelmirror.ecosystems.golang import GOLANG
from keelmirror.ecosystems.golang.modfiles import retractions
from keelmirror.ecosystems.golang.paths import file_of, module_of, release_of
from keelmirror.ecosystems.golang.versions import precedence
from keelmirror.ecosystems.listing import Listing
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Refused
from keelmirror.toolchains.registry.interface import Exchange

MAX_READ = 100 << 20  # of a zip that is searched in memory


def _highest_first(releases: Iterable[Target]) -> list[Target]:
    exact = (it for it in releases if GOLANG.is_exact(it.version or ""))
    return sorted(exact, key=lambda it: precedence(it.version or ""), reverse=True)


async def without_retracted(exchange: Exchange, listing: Listing) -> Listing:
    """The go command reads retractions from the highest version that it is offered. So those of
    a higher one, which is stopped, are applied here. Like Go, it does without a go.mod that it
    cannot get. Retractions that leave nothing are ignored, since Go needs a latest version even to
    install another.
    """
    known = await exchange.builds(Target("golang", listing.project))  # of a project, all releases
    highest = _highest_first(it for it in known if "+" not in str(it.version))[:1]
    spans = []
    with suppress(Refused):
        offered = {Target.of(it.entry) for it in listing.offers}
        if await exchange.stops([it for it in highest if file_of(it, ".zip") not in offered]):
            text = await exchange.content(file_of(highest[0], ".mod"))
            spans = [
                it
                for it in retractions(text.decode(errors="replace"))
                if all(map(GOLANG.is_exact, it))
            ]

    def is_retracted(version: str) -> bool:
        order: Any = GOLANG.version_order
        return GOLANG.is_exact(version) and any(
            order(a) <= order(version) <= order(b) for a, b in spans
        )

    left = [it for it in listing.offers if not is_retracted(it.entry.version)]
    has_zip = any(it.entry.filename.endswith(".zip") for it in left)
    return listing._replace(offers=left) if has_zip else listing


async def is_folder(exchange: Exchange, module: Target, version: str | None) -> bool:
    """Whether that path is a folder in an admitted zip of a shorter one: this version's, or the
    highest that is listed. A zip leaves out each folder that is a module of its own.
    """
    for outer in filter(None, map(module_of, reversed([*GOLANG.enclosing(module.project)]))):
        with suppress(Refused, zipfile.BadZipFile):
            if await exchange.verdicts([outer]):
                continue
            named = filter(None, [release_of(outer.project, version or "")])
            releases = list(named) if version else _highest_first(await exchange.builds(outer))
            zips = [file_of(it, ".zip") for it in releases[:1]]  # a later one may have split it off
            lacking = {it.position for it in await exchange.verdicts(zips)}
            for file in [it for at, it in enumerate(zips) if at not in lacking][:1]:
                if (await exchange.require(file))[0].size <= MAX_READ:
                    archive = await asyncio.to_thread(
                        zipfile.ZipFile, BytesIO(await exchange.content(file))
                    )
                    start = f"{outer.project}@{file.version}{module.project[len(outer.project) :]}/"
                    return any(it.startswith(start) for it in archive.namelist())
    return False
