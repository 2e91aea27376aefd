"""What the leader reads for the stop of an image, so that it reaches copies: see `rules.copies`.

A manifest's entry says what kind it is. Earlier releases left that out, and a configuration may
show that an image is none. Of a layer, the digest of its unpacked form is read.
"""

import asyncio
import time
from collections.abc import Callable
from contextlib import aclosing, suppress
from io import BytesIO
from tempfile import TemporaryFile
from typing import IO

from keelmirror.authority.blobs.origin import OriginStore
from keelmirror.authority.blobs.stores.contents import is_admitted
from keelmirror.authority.rules.images import is_only_part, links_of, manifests_of
from keelmirror.authority.rules.overlay import Overlay
from keelmirror.authority.rules.steps import Read, Step, StopStep
from keelmirror.ecosystems.generic import UBIQUITOUS
from keelmirror.ecosystems.linked import (
    Kind,
    digest_in,
    in_any_compression,
    is_linked,
    variants_below,
    version_of,
)
from keelmirror.ecosystems.oci.layers import unpacked_digest
from keelmirror.ecosystems.oci.manifests import MAX_BYTES, BadManifest, read_config, read_manifest
from keelmirror.errors import KeelError
from keelmirror.node.lanes import each
from keelmirror.verify.digests import matches
from keelmirror.verify.leaves import Blob, Tombstone
from keelmirror.wire.frames import INLINE_LIMIT
from keelmirror.wire.writes import LayerHold, Unread

WAIT_SECONDS, TICK_SECONDS = 10, 0.25  # for all the files of one write
AT_ONCE = 32
_Read = Callable[[IO[bytes]], bytes]


class Identities:
    """For one write."""

    def __init__(self, origin: OriginStore, advanced: Callable[[], None]) -> None:
        self._origin, self._advanced = origin, advanced
        self._left, self._counted_at = float(WAIT_SECONDS), 0.0
        self.unread: list[Unread] = []  # since the caller last emptied it

    async def added_to(self, plan: Overlay, steps: list[Step]) -> list[Step]:
        if len(steps) == 1:  # with no task, which would take a burst's write out of its turn
            return [await self._added_to(plan, steps[0])]
        steps = [*steps]

        async def add(at: int) -> None:
            steps[at] = await self._added_to(plan, steps[at])

        await each(range(len(steps)), add, AT_ONCE)
        return steps

    async def _added_to(self, plan: Overlay, step: Step) -> Step:
        if type(step) is not StopStep or step.op.action == "release":
            return step
        target = step.target
        own = digest_in(target.version) if is_linked(target) else target.digest
        if not own or not any(is_linked(it) for _, it in plan.naming(own, 1)):
            return step
        if target.digest and is_only_part(plan, own):
            return step._replace(read=Read(unpacked=await self._of_layer(plan, step, own)))
        manifests = own, *variants_below(plan, target).digests
        kinds = [(it, await self._new_kind(plan, step, it)) for it in manifests]
        return step._replace(read=Read(tuple((it, kind) for it, kind in kinds if kind)))

    async def _of_layer(self, plan: Overlay, step: StopStep, layer: bytes) -> bytes:
        users = (links_of(plan, *it).parts for it in plan.naming(layer, 1))
        is_erased = type(plan.stop_of(layer)) is Tombstone and plan.entries_of(layer)
        if is_erased or not any(layer in it[1:] for it in users):
            return b""
        unpacked = step.op.unpacked if type(step.op) is LayerHold else b""
        # The catalog cannot tell whose images that reaches, so no team's token does it.
        if not (step.limited or unpacked):
            unpacked = await self._read(plan, layer, self._unpacked_digest)
        if step.limited or not unpacked:
            self.unread.append(Unread(0, "layer", version_of(layer)))
            return b""
        return b"" if unpacked in UBIQUITOUS else in_any_compression(unpacked)

    async def _new_kind(self, plan: Overlay, step: StopStep, manifest: bytes) -> Kind | None:
        """None if its entries are right as they are, or if it cannot be read."""
        rows = manifests_of(plan, manifest)
        if len(parts := next((links_of(plan, *it).parts for it in rows), ())) < 2:
            return None
        stated = {it.origin for _, it in rows}
        kind = next((it for it in Kind if it in stated), None)
        if not kind and (data := await self._small(plan, manifest)):
            with suppress(BadManifest):
                kind = read_manifest(data).kind
        if parts[0] not in UBIQUITOUS and (step.op.action == "revoke" or not kind):
            config = read_config(await self._small(plan, parts[0]))
            if config and config.layers:  # cosign's has no system, and is the same for every key
                kind = Kind.IMAGE if config.os else Kind.SINGLE
            elif config and kind is Kind.IMAGE:
                kind = Kind.ARTIFACT
        if not (kind or any(type(plan.stop_of(it)) is Tombstone for it in parts)):
            self.unread.append(Unread(0, "manifest", version_of(parts[0])))
        return None if stated == {kind} else kind

    async def _small(self, plan: Overlay, digest: bytes) -> bytes:
        data = await self._read(plan, digest, lambda it: it.read(MAX_BYTES))
        return data if matches(data, digest) else b""

    def _unpacked_digest(self, layer: IO[bytes]) -> bytes:
        return unpacked_digest(layer, lambda: self._left)

    async def _read(self, plan: Overlay, digest: bytes, read: _Read) -> bytes:
        """Nothing, unless this replica's disk or a store gives the file in time."""
        blob = next((it.blob for _, it in plan.entries_of(digest) if is_admitted(it)), None)
        if not (blob and self._left):
            return b""
        reading = asyncio.ensure_future(self._from_anywhere(blob, read))
        try:
            while self._left and not reading.done():
                began = time.monotonic()
                await asyncio.wait([reading], timeout=TICK_SECONDS)
                began, self._counted_at = max(began, self._counted_at), time.monotonic()
                # A pause of the whole process counts as one tick.
                self._left = max(0, self._left - min(self._counted_at - began, TICK_SECONDS))
                self._advanced()
            return reading.result() if reading.done() and not reading.exception() else b""
        finally:
            reading.cancel()

    async def _from_anywhere(self, blob: Blob, read: _Read) -> bytes:
        with suppress(FileNotFoundError):
            return await asyncio.to_thread(self._from_disk, blob, read)
        for store in (it for it in self._origin.stores if not it.down):
            folder = self._origin.signed_catalog.config.dir
            with suppress(KeelError, KeyError, OSError), TemporaryFile(dir=folder) as file:
                async with aclosing(store.large(blob, 0, blob.size)) as chunks:
                    async for chunk in chunks:
                        await asyncio.to_thread(file.write, chunk)
                file.seek(0)
                return await asyncio.to_thread(read, file)
        return b""

    def _from_disk(self, blob: Blob, read: _Read) -> bytes:
        store = self._origin.store
        if small := blob.size <= INLINE_LIMIT and store.read(blob.digest):
            return read(BytesIO(small))
        with open(store.own_file(blob.digest), "rb") as file:
            return read(file)
