"""Which bytes are revoked with an image, so that copies with another manifest stop too.

Pushing an image again often writes a new manifest, with a date or with recompressed layers. What
stays is its configuration, which names every layer, or the only file of a chart or other artifact.
"""

import asyncio
from collections.abc import Callable

import msgspec

from keelmirror.authority.images import is_part, links_of
from keelmirror.authority.origin import OriginStore
from keelmirror.authority.overlay import Overlay
from keelmirror.authority.steps import Step, StopStep
from keelmirror.ecosystems.generic import UBIQUITOUS
from keelmirror.ecosystems.linked import digest_in, is_linked, variants_below
from keelmirror.ecosystems.oci.manifests import MAX_BYTES
from keelmirror.verify.digests import matches

TICK_SECONDS, TICKS = 0.25, 40  # for which a revocation waits for the disk


class _Layers(msgspec.Struct):
    diff_ids: list[str] | None = None


class _Config(msgspec.Struct):
    rootfs: _Layers | None = None


class Identities:
    """For one write."""

    def __init__(self, origin: OriginStore, advanced: Callable[[], None]) -> None:
        self._origin, self._advanced, self._ticks = origin, advanced, TICKS

    async def added_to(self, plan: Overlay, step: Step) -> Step:
        if type(step) is not StopStep or step.op.action != "revoke":
            return step
        target, found = step.target, list[bytes]()
        own = digest_in(target.version) if is_linked(target) else target.digest
        if not own or not any(is_linked(it) for _, it in plan.naming(own, 1)):
            return step
        for digest in (own, *variants_below(plan, target).digests):
            parts = _parts_of(plan, digest)
            if len(parts) < 2:
                continue
            config = b"{}" if parts[0] in UBIQUITOUS else await self._read(parts[0])
            if config and _names_layers(config):
                found.append(parts[0])
            elif config and len(parts) == 2 and parts[1] not in UBIQUITOUS:
                found.append(parts[1])
        return step._replace(identities=tuple(found))

    async def _read(self, digest: bytes) -> bytes:
        """Nothing, unless this replica's disk gives it."""

        def read() -> bytes:
            (size,) = self._origin.store.sizes([digest])
            content = bytes((size and size <= MAX_BYTES and self._origin.store.read(digest)) or b"")
            return content if matches(content, digest) else b""

        if not self._ticks:
            return b""
        reading = asyncio.ensure_future(self._origin.in_thread(read))
        while self._ticks and not (await asyncio.wait([reading], timeout=TICK_SECONDS))[0]:
            self._ticks -= 1
            self._advanced()
        return reading.result() if reading.done() and not reading.exception() else b""


def _parts_of(plan: Overlay, manifest: bytes) -> tuple[bytes, ...]:
    rows = (it for it in plan.entries_of(manifest) if is_linked(it[1]) and not is_part(it[1]))
    return next((links_of(plan, *it).parts for it in rows), ())


def _names_layers(config: bytes) -> bool:
    try:
        layers = msgspec.json.decode(config, type=_Config).rootfs
    except (ValueError, RecursionError):
        return False
    return bool(layers and layers.diff_ids)
