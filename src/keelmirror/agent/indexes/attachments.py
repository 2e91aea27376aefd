"""Entries' manifests and metadata, made again from their archives if no mirror delivers them.

Third-party sources have only the archives, and without these an installer could not ask for one.
"""

import asyncio
import tempfile
from collections.abc import Sequence
from pathlib import Path

from keelmirror.client.client import Client
from keelmirror.ecosystems.archives import inspect
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import Entry

MAX_REMADE_BYTES = 256 << 20


async def attachments(
    client: Client, entries: Sequence[Entry], *, metadata: bool = False
) -> dict[bytes, bytes]:
    """The manifests of some entries, or else their metadata, by the digests that they state."""
    wanted = {it: blob for it in entries if (blob := it.metadata if metadata else it.manifest)}
    # No mirror has a manifest whose bytes were stopped.
    blobs = {blob for entry, blob in wanted.items() if blob in entry.attachments}
    if (found := await client.blobs_if_prompt(list(blobs))) is not None:
        wanted = {entry: blob for entry, blob in wanted.items() if blob.digest not in found}
    elif sum(it.size for it in wanted) > MAX_REMADE_BYTES or any(it.state for it in wanted):
        return await client.blobs(set(wanted.values()), client.timeout - client.prompt_seconds)
    if not wanted:
        return found or {}
    wasted = client.prompt_seconds if found is None else 0
    delivery = await client.fetch([Target.of(entry) for entry in wanted], wasted=wasted)
    found = found or {}
    for entry, blob in wanted.items():
        content = delivery.content(entry)
        content = content if isinstance(content, Path) else bytes(content)
        made = await asyncio.to_thread(_remade, entry, content)
        found[blob.digest] = made[-1 if metadata else 0]
    return found


def _remade(entry: Entry, content: bytes | Path) -> list[bytes]:
    with tempfile.NamedTemporaryFile() as file:
        if isinstance(content, bytes):
            file.write(content)
            file.flush()
        path = content if isinstance(content, Path) else file.name
        return inspect(path, filename=entry.filename, ecosystem=entry.ecosystem).attachments
