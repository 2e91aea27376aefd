"""Which bytes are revoked with an image, so that copies with another manifest stop too.

Pushing an image again often writes a new manifest, with a date or with recompressed layers. What
stays is its configuration, which names every layer, or the only file of a chart or other artifact.
Of a layer, the digest of its unpacked form stays, by which the hook asks.
"""

import asyncio
import gzip
from collections.abc import Callable
from hashlib import sha256
from io import BytesIO

import msgspec

from keelmirror.authority.images import is_only_part, is_part, links_of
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
        self._store, self._advanced, self._ticks = origin.store, advanced, TICKS

    async def added_to(self, plan: Overlay, step: Step) -> Step:
        if type(step) is not StopStep or step.op.action != "revoke":
            return step
        target, found = step.target, list[bytes]()
        own = digest_in(target.version) if is_linked(target) else target.digest
        if not own or not any(is_linked(it) for _, it in plan.naming(own, 1)):
            return step
        # The catalog cannot tell whose images that reaches, so no team's token does it.
        if target.digest and not step.limited and is_only_part(plan, own):
            found.append(await self._from_disk(self._unpacked_digest, own))
        for digest in (own, *variants_below(plan, target).digests):
            parts = _parts_of(plan, digest)
            if len(parts) < 2:
                continue
            config = (
                b"{}"
                if parts[0] in UBIQUITOUS
                else await self._from_disk(self._small_file, parts[0])
            )
            if config and _names_layers(config):
                found.append(parts[0])
            elif config and len(parts) == 2:
                found.append(parts[1])
        return step._replace(identities=tuple(it for it in found if it and it not in UBIQUITOUS))

    async def _from_disk(self, read: Callable[[bytes], bytes], digest: bytes) -> bytes:
        """Nothing, unless this replica's disk gives it in time."""
        if not self._ticks:
            return b""
        reading = asyncio.ensure_future(asyncio.to_thread(read, digest))
        while self._ticks and not (await asyncio.wait([reading], timeout=TICK_SECONDS))[0]:
            self._ticks -= 1
            self._advanced()
        return reading.result() if reading.done() and not reading.exception() else b""

    def _small_file(self, digest: bytes) -> bytes:
        (size,) = self._store.sizes([digest])
        content = bytes((size and size <= MAX_BYTES and self._store.read(digest)) or b"")
        return content if matches(content, digest) else b""

    def _unpacked_digest(self, layer: bytes) -> bytes:
        """From its bytes, since a configuration could state that of any other layer."""
        small, digest = self._small_file(layer), sha256()
        with gzip.open(BytesIO(small) if small else self._store.own_file(layer)) as file:
            while self._ticks and (chunk := file.read(1 << 20)):
                digest.update(chunk)
        return digest.digest() if self._ticks else b""


def _parts_of(plan: Overlay, manifest: bytes) -> tuple[bytes, ...]:
    rows = (it for it in plan.entries_of(manifest) if is_linked(it[1]) and not is_part(it[1]))
    return next((links_of(plan, *it).parts for it in rows), ())


def _names_layers(config: bytes) -> bool:
    try:
        layers = msgspec.json.decode(config, type=_Config).rootfs
    except (ValueError, RecursionError):
        return False
    return bool(layers and layers.diff_ids)
