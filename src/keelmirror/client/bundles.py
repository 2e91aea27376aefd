"""What admitted files bundle: by their manifests, or else by the archives themselves."""

import asyncio
from collections.abc import Iterable, Sequence
from io import BytesIO
from pathlib import Path
from typing import Protocol

from msgspec.structs import replace

from keelmirror.client.freshness.refusals import is_policys
from keelmirror.ecosystems import ecosystem, may_bundle
from keelmirror.ecosystems.manifest import Manifest, decode_manifest
from keelmirror.ecosystems.targets import Target, packages_inside
from keelmirror.errors import Cause, KeelError, Refusal, Refused
from keelmirror.verify.leaves import Blob, Entry

_REMEMBERED = 100_000
_by_digest: dict[tuple[bytes, Blob | None], list[Target]] = {}


class _Contents(Protocol):
    def content(self, entry: Entry) -> bytes | memoryview | Path: ...


class Fetching(Protocol):
    async def blobs_if_prompt(self, blobs: Sequence[Blob]) -> dict[bytes, bytes] | None: ...
    async def fetch(self, targets: Sequence[Target]) -> _Contents: ...


async def bundled_in(client: Fetching, entries: Iterable[Entry]) -> dict[Entry, list[Target]]:
    """For each of these allowed files that bundles anything. Refused if one cannot be read."""
    known = {entry: _by_digest.get(_key(entry)) for entry in entries if may_bundle(entry)}
    new = [entry for entry, targets in known.items() if targets is None]
    read = [entry for entry in new if not (_is_uninspected(entry) or entry.manifest_stopped)]
    blobs = await client.blobs_if_prompt(list({it.manifest for it in read if it.manifest})) or {}
    manifests = {
        entry: decode_manifest(blobs[entry.manifest.digest])
        for entry in read
        if entry.manifest and entry.manifest.digest in blobs
    }
    if unread := [it for it in new if it not in manifests and not await _is_deleted(client, it)]:
        delivery = await client.fetch([Target.of(entry) for entry in unread])
        for entry in unread:
            content = delivery.content(entry)
            content = content if isinstance(content, Path) else bytes(content)
            manifests[entry] = await asyncio.to_thread(_read, entry, content)
    if len(_by_digest) > _REMEMBERED:
        _by_digest.clear()
    for entry, manifest in manifests.items():
        known[entry] = _by_digest[_key(entry)] = packages_inside(entry.ecosystem, manifest)
    return {entry: targets for entry, targets in known.items() if targets}


def _key(entry: Entry) -> tuple[bytes, Blob | None]:
    """With the manifest that is believed, which can change."""
    return entry.digest, None if _is_uninspected(entry) else entry.manifest


async def _is_deleted(client: Fetching, entry: Entry) -> bool:
    """As an installed copy's may be, which then cannot be read."""
    try:
        if entry.gone:
            await client.fetch([Target.of(entry)])
    except Refused as error:
        if error.cause is not Cause.UNLISTED:
            raise
        return True
    return False


async def carriers_of(client: Fetching, entries: Iterable[Entry]) -> dict[Target, Entry]:
    """Each bundled package, and a file that it is in."""
    return {
        it: entry for entry, inside in (await bundled_in(client, entries)).items() for it in inside
    }


def refuse_carriers(carriers: dict[Target, Entry], found: Iterable[Refusal]) -> None:
    """Raises Refused if the verdicts on the bundled packages have a stop among them."""
    bundled, refusals = list(carriers), []
    for refusal in found:
        if refusal.cause is Cause.REVOKED and not is_policys(refusal):
            carrier = carriers[bundled[refusal.position]]
            reason = f"{refusal.reason}; it is bundled in {Target.of(carrier).release}"
            step = f"use a version of {carrier.project} that does not bundle it"
            refusals.append(refusal._replace(reason=reason, next_step=step))
    if refusals:
        raise Refused(refusals)


def _is_uninspected(entry: Entry) -> bool:
    return ecosystem(entry.ecosystem).is_uninspected(entry)


def _read(entry: Entry, content: bytes | Path) -> Manifest:
    try:
        with content.open("rb") if isinstance(content, Path) else BytesIO(content) as file:
            found = ecosystem(entry.ecosystem).read_bundles(file)
        own = entry.project, entry.version
        return replace(found, bundled=tuple(it for it in found.bundled if it != own))
    except KeelError as error:
        release = str(Target.of(entry).release)
        reason = f"it cannot be read for what it bundles: {error}"
        step = f"use another version of {entry.project}"
        raise Refused([Refusal(release, Cause.UNAVAILABLE, "unavailable", reason, step)]) from None
