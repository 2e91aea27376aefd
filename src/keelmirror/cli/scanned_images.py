"""Finding in the catalog the images that scanners' package URLs name."""

from collections.abc import Sequence
from pathlib import Path

from keelmirror.cli.connecting import run_with_client
from keelmirror.client.client import Client
from keelmirror.client.writer import Writer
from keelmirror.config import load_client_config
from keelmirror.ecosystems.linked import MANIFEST
from keelmirror.ecosystems.oci import OCI, with_port
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import Entry
from keelmirror.wire.writes import Stop

TIMEOUT = 30


def located(images: Sequence[Target], stopping: bool) -> dict[Target, Target]:
    """A bare digest may be a layer's, so a stop means it only if it is known as a manifest's."""

    async def locate(client: Client, _: Path) -> dict[Target, Target]:
        await client.locate()
        await client.refresh(current=True)
        known = (it for node in await client.upstream.announcements() for it in node.upstreams)
        hosts, found = {it.source for it in known if it.ecosystem == OCI.name}, {}
        for image in images:
            if release := await _in_repository(client, image, hosts):
                found[image] = release
            elif stopping and not await _is_manifest(Target(digest=image.digest)):
                found[image] = image.release
            else:
                found[image] = Target(digest=image.digest)
        return found

    return run_with_client(locate, TIMEOUT)


async def _in_repository(client: Client, image: Target, hosts: set[str]) -> Target | None:
    """The name may start with the host of any agent or gateway."""
    for name in filter(None, (image.project, with_port(image.project.partition("/")[2]))):
        release = Target(OCI.name, name, image.version)
        if "/" in name and name.partition("/")[0] in hosts:
            return release
        (leaves,) = await client.lookup([release], from_upstream=False)
        if any(type(it) is Entry for it in leaves):
            return release
    return None


async def _is_manifest(digest: Target) -> bool:
    async with Writer(load_client_config(to="write"), timeout=TIMEOUT) as writer:
        shown = await writer.write([Stop("hold", str(digest), "a preview")], True, partial=True)
    return any((it.digest, it.filename) == (digest.digest, MANIFEST) for it in shown.hits)
