"""Offering only whole releases, since a deploy uploads one file at a time and may be cut short."""

from contextlib import suppress

from keelmirror.ecosystems.listing import Offer
from keelmirror.ecosystems.maven.paths import file_of, tail_of
from keelmirror.ecosystems.maven.pom import read_pom
from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.registry.interface import Exchange

_DESCRIPTIONS = "pom", "module"


async def whole(exchange: Exchange, offers: list[Offer]) -> list[Offer]:
    """Less the versions that lack a POM, or the code that their POM promises, where others have
    both. A project's only version is never left out, since nothing could take its place.
    """
    kinds: dict[Target, set[str]] = {}
    for file in (Target.of(it.entry) for it in offers):
        kinds.setdefault(file.release, set()).add(tail_of(file)[1].partition(".")[0])
    described = {release for release, each in kinds.items() if "pom" in each}
    kept = {it for it in described if kinds[it].difference(_DESCRIPTIONS)}
    if not kept:
        return offers
    kept.update([it for it in described - kept if await has_no_code(exchange, file_of(it, "pom"))])
    return [it for it in offers if Target.of(it.entry).release in kept]


def without_pom(offers: list[Offer]) -> list[Offer]:
    """`deploy:deploy-file` may add a file to a snapshot in a build of its own."""
    described = {it.entry.version for it in offers if it.entry.filename.endswith(".pom")}
    return [it for it in offers if it.entry.version not in described]


async def has_no_code(exchange: Exchange, file: Target, content: bytes | None = None) -> bool:
    with suppress(ValueError):
        pom = read_pom(content or await exchange.content(file))
        return pom.own.type == "pom" or pom.document.find(".//relocation") is not None
    return False
