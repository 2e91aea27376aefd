"""What to ask about an image that a machine has stored."""

from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress

from keelmirror.client.freshness.refusals import refusal_of
from keelmirror.ecosystems.linked import (
    MANIFEST,
    LayerStop,
    file_by_digest,
    in_any_compression,
    layers_noted,
    version_of,
)
from keelmirror.ecosystems.oci import OCI
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError
from keelmirror.verify.leaves import Entry, Leaf

LookUp = Callable[[Sequence[Target]], Awaitable[Sequence[list[Leaf]]]]


def image_targets(digests: Iterable[bytes], repositories: Iterable[str] = ()) -> list[Target]:
    """The image is stopped if one of these is revoked or held. That one is unlisted says nothing.

    Its manifest's digest finds every revocation of an image in the catalog, and its layers' find
    those of any other. A hold by name takes its repository too.
    """
    digests, projects = list(dict.fromkeys(digests)), []
    for name in dict.fromkeys(repositories):
        with suppress(KeelError):
            projects.append(Target(OCI.name, OCI.normalize(name)))
    named = [file_by_digest(project, it, MANIFEST) for project in projects for it in digests]
    return [*named, *(Target(digest=it) for it in digests)]


async def stopped_layers(look_up: LookUp, unpacked: Iterable[bytes]) -> list[LayerStop]:
    """Those that are revoked or held in any compression, by their unpacked digests."""
    stops, everywhere = list[LayerStop](), tuple[str, ...]("*")
    asked = [(in_any_compression(it), version_of(it), everywhere) for it in set(unpacked)]
    for _ in range(2):  # the first answer leads to the layers that may be stopped
        targets, noted = [Target(digest=it) for it, *_ in asked], []
        found = await look_up(targets) if asked else []
        for target, (_, layer, names), leaves in zip(targets, asked, found, strict=True):
            # A blob's entry is also held with its image, which says nothing of other images.
            ruling = target.ruling([it for it in leaves if type(it) is not Entry])
            if ruling.stopped and (refusal := refusal_of(target, ruling)):
                stops.append(LayerStop(refusal._replace(package=layer), names))
            noted += [(it, layer, within) for it, within in layers_noted(leaves)]
        asked = noted
    return stops
