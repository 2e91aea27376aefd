"""Reading the tags among a command's targets as the images that they name."""

import asyncio
import time
from collections.abc import Collection, Sequence
from contextlib import suppress

from keelmirror.client.client import Client
from keelmirror.ecosystems.linked import (
    MANIFEST,
    awaits_second_person,
    digest_in,
    formerly_tagged,
    is_linked,
    is_tag,
)
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, KeelError, Refused, UsageError
from keelmirror.node.lanes import each
from keelmirror.verify.leaves import Entry, Project
from keelmirror.wire.queries import UpstreamQuery

AT_ONCE = 32
RETRY_SECONDS = 0.25
UPSTREAM_SECONDS = 10  # a stop does not wait long for that


async def images_meant(
    client: Client, targets: Sequence[Target], stopping: bool, revoking: bool = False
) -> list[Target]:
    """An upstream's tag means what was last pulled by it. For `stopping`, one that nobody has
    pulled means what upstream has. A tag that names nothing stays as it is.
    """
    meant: dict[Target, Target] = {}
    deadline = time.monotonic() + client.timeout

    async def tagged(tag: Target, from_upstream: bool) -> Target | None:
        while True:
            try:
                return await client.tagged(tag.release, from_upstream=from_upstream, current=True)
            except Refused as error:
                if error.cause in (Cause.UNLISTED, Cause.REVOKED):
                    return None
                if error.cause is not Cause.STALE or time.monotonic() > deadline:
                    raise
            await asyncio.sleep(RETRY_SECONDS)  # an election may be under way

    async def resolve(tag: Target) -> None:
        image = await tagged(tag, False)
        (leaves,) = await client.lookup([tag.release], from_upstream=False)
        former = formerly_tagged(tag, leaves)
        if revoking and image and former and former != image:
            await _refuse_if_proposed(client, tag, image, former)
        if not image and any(type(it) is Project and it.upstream for it in leaves):
            image = former  # upstream has removed the tag since
        if image := image or (await tagged(tag, True) if stopping else None):
            meant[tag] = image

    await client.locate()
    await each(filter(is_tag, targets), resolve, AT_ONCE)
    if stopping:
        with suppress(KeelError, TimeoutError):  # the leader says what it could not stop
            async with asyncio.timeout(UPSTREAM_SECONDS):
                unlisted = await _unlisted(client, [meant.get(it, it) for it in targets])
            meant = (await read_images(client, unlisted))[0] | meant
    return [meant.get(it, it) for it in targets]


async def _refuse_if_proposed(client: Client, tag: Target, image: Target, former: Target) -> None:
    if awaits_second_person(former, (await client.lookup([former], from_upstream=False))[0]):
        raise UsageError(
            f"nothing was revoked: {tag} has moved since someone asked to revoke its image."
            f" To confirm that, name {former}. The tag's new image is {image}"
        )


async def _unlisted(client: Client, targets: Sequence[Target]) -> list[Target]:
    images = [it for it in targets if is_linked(it) and it.version]
    found = await client.lookup(images, from_upstream=False)
    return [
        image
        for image, leaves in zip(images, found, strict=True)
        if not any(type(it) is Entry and it.filename == MANIFEST for it in leaves)
        and all(it.upstream for it in leaves if type(it) is Project)
    ]


async def read_images(
    client: Client, images: Collection[Target]
) -> tuple[dict[Target, Target], dict[Target, str]]:
    """Have intake tell the catalog all the manifests within some images, and admit none.

    Gives the release of each that upstream has, and why upstream could not be asked for others.
    """
    found, troubles = dict[Target, Target](), dict.fromkeys(images, "no answer in time")

    async def read(image: Target) -> None:
        query = UpstreamQuery(image.ecosystem, "contents", [str(image.release)])
        try:
            version = (await client.queries.ask(query) or b"").decode()
        except Refused as error:
            troubles[image] = error.refusals[0].reason
            return
        del troubles[image]
        if not limit.expired():
            limit.reschedule(asyncio.get_running_loop().time() + UPSTREAM_SECONDS)
        if digest_in(version):
            found[image] = Target(image.ecosystem, image.project, version)

    with suppress(TimeoutError):
        async with asyncio.timeout(UPSTREAM_SECONDS) as limit:
            await each(images, read, AT_ONCE)
    return found, troubles
