"""Counting the files of a catalog whose bytes a backup or a restored replica lacks."""

from collections.abc import Awaitable, Callable
from itertools import islice
from typing import NamedTuple

from keelmirror.authority.blobs.origin import LOOKUP, OriginStore
from keelmirror.authority.rules import lost_files
from keelmirror.authority.serving.counting import blobs_named
from keelmirror.catalog.view import View
from keelmirror.ecosystems.targets import Target
from keelmirror.node.lanes import each
from keelmirror.verify.leaves import Blob, Entry, Project, State

NAMED = 20
AT_ONCE = 16


class Lacking(NamedTuple):
    files: int = 0
    first: tuple[str, ...] = ()  # their names
    digests: tuple[bytes, ...] = ()  # of their absent blobs


async def count_lacking_files(
    origin: OriginStore, view: View, is_excused: Callable[[Blob], Awaitable[bool]] | None = None
) -> Lacking:
    """Look for every blob on the disk. Upstreams' pages are no files: intake fetches them again."""
    files, first, absent = 0, list[str](), set[Blob]()
    digests: list[bytes] = []

    async def judge(blob: Blob) -> None:
        found = view.blob(blob.digest)
        if found and found[0] is not State.REVOKED and not (is_excused and await is_excused(blob)):
            absent.add(blob)

    leaves = (leaf for _, leaf in view.leaves() if isinstance(leaf, Entry | Project))
    while some := list(islice(leaves, LOOKUP)):
        await each(await origin.not_on_disk(blobs_named(some)), judge, AT_ONCE)
        if absent:
            owners = [
                it for it in some if type(it) is Entry and absent.intersection(blobs_named([it]))
            ]
            owners = [it for it in owners if not it.is_freed]  # which do without their manifests
            # Whoever has deleted a lost file has given it up.
            owners = [
                it for it in owners if not (it.is_kept and lost_files.is_lost(view, it.digest))
            ]
            files += len(owners)
            first += [str(Target.of(entry)) for entry in owners[: NAMED - len(first)]]
            digests += (it.digest for it in islice(absent, lost_files.MOST - len(digests)))
            absent.clear()
    return Lacking(files, tuple(first), tuple(digests))
