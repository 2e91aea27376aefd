"""Which bytes are revoked with an image, so that copies with another manifest stop too.

Pushing an image again often writes a new manifest, with a date or with recompressed layers. What
stays is its configuration, which names every layer, or the only file of a chart or other artifact.
Of a layer, the digest of its unpacked form stays, by which the hook asks.
"""

import asyncio
import gzip
import time
from collections.abc import Callable
from contextlib import aclosing, suppress
from hashlib import sha256
from io import BytesIO
from tempfile import TemporaryFile
from typing import IO

import msgspec

from keelmirror.authority.blobs.origin import OriginStore
from keelmirror.authority.blobs.stores.contents import is_admitted
from keelmirror.authority.rules.images import is_only_part, is_part, links_of
from keelmirror.authority.rules.overlay import Overlay
from keelmirror.authority.rules.steps import Step, StopStep
from keelmirror.ecosystems.generic import UBIQUITOUS, is_notice
from keelmirror.ecosystems.linked import digest_in, in_any_compression, is_linked, variants_below
from keelmirror.ecosystems.oci.manifests import MAX_BYTES, Descriptor
from keelmirror.errors import KeelError
from keelmirror.node.lanes import each
from keelmirror.verify.digests import matches
from keelmirror.verify.leaves import Blob
from keelmirror.wire.frames import INLINE_LIMIT

WAIT_SECONDS, TICK_SECONDS = 10, 0.25  # for all the files of one write
AT_ONCE = 32
_TITLE = "org.opencontainers.image.title"
_IMAGE_CONFIGS = (
    "application/vnd.oci.image.config.v1+json",
    "application/vnd.docker.container.image.v1+json",
)
_Read = Callable[[IO[bytes]], bytes]


class _Layers(msgspec.Struct):
    diff_ids: list[str] | None = None


class _File(msgspec.Struct):
    annotations: dict[str, str] | None = None


class _Fields(msgspec.Struct):
    """Of a configuration, or of a manifest."""

    os: str | None = None
    rootfs: _Layers | None = None
    layers: list[_File] | None = None
    config: msgspec.Raw = msgspec.Raw()  # a manifest's descriptor, or a configuration's anything

    @property
    def names_image_config(self) -> bool:
        config = msgspec.json.decode(self.config or b"null", type=Descriptor | None)
        return bool(config and config.media_type in _IMAGE_CONFIGS)


_UNDECODED = _Fields()  # an artifact's settings can be in any format


class Identities:
    """For one write."""

    def __init__(self, origin: OriginStore, advanced: Callable[[], None]) -> None:
        self._origin, self._advanced = origin, advanced
        self._left, self._counted_at = float(WAIT_SECONDS), 0.0

    async def added_to(self, plan: Overlay, steps: list[Step]) -> list[Step]:
        if len(steps) == 1:  # with no task, which would take a burst's write out of its turn
            return [await self._added_to(plan, steps[0])]
        steps = [*steps]

        async def add(at: int) -> None:
            steps[at] = await self._added_to(plan, steps[at])

        await each(range(len(steps)), add, AT_ONCE)
        return steps

    async def _added_to(self, plan: Overlay, step: Step) -> Step:
        if type(step) is not StopStep or step.op.action != "revoke":
            return step
        target = step.target
        own = digest_in(target.version) if is_linked(target) else target.digest
        if not own or not any(is_linked(it) for _, it in plan.naming(own, 1)):
            return step
        # The catalog cannot tell whose images that reaches, so no team's token does it.
        if target.digest and not step.limited and is_only_part(plan, own):
            unpacked = await self._read(plan, own, self._unpacked_digest)
            return step._replace(identities=(in_any_compression(unpacked),) if unpacked else ())
        manifests = own, *variants_below(plan, target).digests
        found = [await self._identity(plan, it) for it in manifests]
        return step._replace(identities=tuple(it for it in found if it and it not in UBIQUITOUS))

    async def _identity(self, plan: Overlay, manifest: bytes) -> bytes:
        rows = (it for it in plan.entries_of(manifest) if is_linked(it[1]) and not is_part(it[1]))
        if len(parts := next((links_of(plan, *it).parts for it in rows), ())) < 2:
            return b""
        config = _Fields() if parts[0] in UBIQUITOUS else await self._fields(plan, parts[0])
        if config and config.rootfs and config.rootfs.diff_ids:
            return parts[0] if config.os else b""  # cosign's is the same for every key
        if not (config and len(parts) == 2 and (fields := await self._fields(plan, manifest))):
            return b""
        if config is _UNDECODED and fields.names_image_config:
            return b""  # other images may share its layer
        names = ((it.annotations or {}).get(_TITLE, "") for it in fields.layers or ())
        return b"" if any(is_notice(it.rpartition("/")[2]) for it in names) else parts[1]

    async def _fields(self, plan: Overlay, digest: bytes) -> _Fields | None:
        if not matches(
            data := await self._read(plan, digest, lambda it: it.read(MAX_BYTES)), digest
        ):
            return None
        try:
            return msgspec.json.decode(data, type=_Fields)
        except (ValueError, RecursionError):
            return _UNDECODED

    def _unpacked_digest(self, layer: IO[bytes]) -> bytes:
        """From its bytes, since a configuration could state that of any other layer."""
        digest = sha256()
        with gzip.GzipFile(fileobj=layer, mode="rb") as file:
            while self._left and (chunk := file.read(1 << 20)):
                digest.update(chunk)
        return digest.digest() if self._left and digest.digest() not in UBIQUITOUS else b""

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
