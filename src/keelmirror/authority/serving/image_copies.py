"""What the leader reads for the stop of an image, so that it reaches copies: see `rules.copies`.

A manifest's entry says what kind it is. Earlier releases left that out, and a configuration may
show that an image is none. A layer's unpacked digest is on record, as a rule: see `unpacking`.
"""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace

from keelmirror.authority.blobs.opening import open_stored
from keelmirror.authority.blobs.origin import OriginStore
from keelmirror.authority.blobs.stores.contents import is_admitted
from keelmirror.authority.rules import copies
from keelmirror.authority.rules.images import is_only_part, links_of, manifests_of
from keelmirror.authority.rules.overlay import Overlay
from keelmirror.authority.rules.steps import Read, Step, StopStep
from keelmirror.authority.serving.unpacking import Unpacker
from keelmirror.ecosystems.generic import UBIQUITOUS
from keelmirror.ecosystems.linked import (
    Kind,
    digest_in,
    is_linked,
    variants_below,
    version_of,
)
from keelmirror.ecosystems.oci.manifests import MAX_BYTES, BadManifest, read_config, read_manifest
from keelmirror.node.diff_ids import layers_by_diff_id
from keelmirror.node.lanes import each
from keelmirror.verify.digests import matches
from keelmirror.verify.leaves import Blob, Tombstone
from keelmirror.wire.writes import Unread

WAIT_SECONDS, TICK_SECONDS = 10, 0.25  # for all the files of one write
AT_ONCE = 32
MAX_USERS = 16  # of a layer's images, whose configurations are read


class SlowLayer(NamedTuple):
    """One that is still being unpacked when its stop is saved."""

    step: StopStep
    work: "asyncio.Future[bytes]"


class Identities:
    """For one write. Without an `unpacker`, as for a preview, it unpacks nothing."""

    def __init__(
        self, origin: OriginStore, advanced: Callable[[], None], unpacker: Unpacker | None = None
    ) -> None:
        self._origin, self._advanced, self._unpacker = origin, advanced, unpacker
        self._left, self._counted_at = float(WAIT_SECONDS), 0.0
        self.unread: list[Unread] = []  # since the caller last emptied it
        self.slow: list[SlowLayer] = []
        self._diff_ids: set[bytes] | None = None

    async def with_known_layer(self, plan: Overlay, step: StopStep) -> StopStep:
        """A hold needs bytes that the catalog knows, and a layer's unpacked form is among those."""
        digest = step.target.digest
        if step.op.action != "hold" or not digest or step.limited or plan.count_naming(digest):
            return step
        if self._diff_ids is None:
            self._diff_ids = set(await layers_by_diff_id(plan.view))
        is_known = digest in self._diff_ids
        return step._replace(op=replace(step.op, even_unknown=True)) if is_known else step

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
        if own and target.digest and not (step.limited or plan.count_naming(own)):
            return step._replace(read=Read(unpacked=own))  # it may be a layer's diff ID
        if not own or not any(is_linked(it) for _, it in plan.naming(own, 1)):
            return step
        if target.digest and is_only_part(plan, own):
            return step._replace(read=Read(unpacked=await self._of_layer(plan, step, own)))
        manifests = own, *variants_below(plan, target).digests
        kinds = [(it, await self._new_kind(plan, step, it)) for it in manifests]
        return step._replace(read=Read(tuple((it, kind) for it, kind in kinds if kind)))

    async def _of_layer(self, plan: Overlay, step: StopStep, layer: bytes) -> bytes:
        named = (links_of(plan, *it).parts for it in plan.naming(layer, MAX_USERS))
        if not (users := [it for it in named if layer in it[1:]]):
            return b""
        unpacked = plan.setting(copies.UNPACKED, layer.hex())
        if not unpacked and (blob := _stored(plan, layer)):
            if not self._unpacker:
                return b""
            # The wait is for a store's copy, which the revocation would erase.
            if not await self._in_time(work := self._unpacker.start(blob)):
                self.slow.append(SlowLayer(step, work))
            unpacked = work.result() if work.done() else b""
        if not unpacked:
            stated = await self._stated_diff_ids(plan, layer, users)
            self.unread.append(Unread(0, "layer", version_of(layer), stated))
        if step.limited:
            self.unread.append(Unread(0, "prefixes", version_of(layer)))
        return unpacked or b""

    async def _stated_diff_ids(
        self, plan: Overlay, layer: bytes, users: list[tuple[bytes, ...]]
    ) -> tuple[str, ...]:
        """What its images' configurations say that it unpacks to."""
        stated = set[bytes]()
        for config, *layers in users[:MAX_USERS]:
            found = read_config(await self._small(plan, config))
            if found and len(diff_ids := [*dict.fromkeys(found.layers)]) == len(layers):
                stated.add(diff_ids[layers.index(layer)])
        return tuple(map(version_of, sorted(stated - {layer, *UBIQUITOUS})))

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
        """Nothing, unless this replica's disk or a store gives the file in time."""
        if not (self._left and (blob := _stored(plan, digest))) or blob.size > MAX_BYTES:
            return b""
        reading = asyncio.ensure_future(self._content(blob))
        try:
            return reading.result() if await self._in_time(reading) else b""
        finally:
            reading.cancel()

    async def _content(self, blob: Blob) -> bytes:
        if file := await open_stored(self._origin, blob):
            with file, suppress(OSError):
                if matches(data := await asyncio.to_thread(file.read), blob.digest):
                    return data
        return b""

    async def _in_time(self, work: "asyncio.Future[bytes]") -> bool:
        while self._left and not work.done():
            began = time.monotonic()
            await asyncio.wait([work], timeout=TICK_SECONDS)
            began, self._counted_at = max(began, self._counted_at), time.monotonic()
            # A pause of the whole process counts as one tick.
            self._left = max(0, self._left - min(self._counted_at - began, TICK_SECONDS))
            self._advanced()
        return work.done()


def _stored(plan: Overlay, digest: bytes) -> Blob | None:
    return next((it.blob for _, it in plan.entries_of(digest) if is_admitted(it)), None)
