"""Proving which blobs a restore has lost, for listings and for refusals."""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from keelmirror.client.selection.patience import Patience
from keelmirror.client.transfer.fetcher import Fetcher
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, Refusal, Refused
from keelmirror.verify.beats import Statement
from keelmirror.verify.leaves import Blob, Entry, Leaf, Project, Setting, setting_key
from keelmirror.verify.lost import ANY_LOST, LOST_MANIFEST, LOST_SETTINGS
from keelmirror.verify.verdict import is_stopped

PATIENCE = 2
REASON = "the bytes of {} were lost when the authority was restored"
STEP = "use another version, or have it published again or revoked"
LISTING_STEP = "have it published again, held or revoked: its project has no listing until then"


def refusal_of_lost(file: Target) -> Refusal:
    reason = REASON.format(file.filename)
    return Refusal(str(file.release), Cause.UNAVAILABLE, "unavailable", reason, STEP)


def refusal_of_lost_listing(file: Target) -> Refusal:
    return refusal_of_lost(file)._replace(next_step=LISTING_STEP)


def is_lost(refusal: Refusal) -> bool:
    return refusal.next_step in (STEP, LISTING_STEP)


class LostBlobs:
    def __init__(self, fetcher: Fetcher) -> None:
        self._fetcher = fetcher
        self._asked_at: Statement | None = None  # so that slow listings add one question a beat
        self._is_any_lost = False

    async def marked_in(self, leaves: list[Leaf], head: Statement | None) -> list[Leaf]:
        """A project's leaves, with no page that is lost, and LOST_MANIFEST for each that is.

        Only a signed mark counts: a mirror that withholds a manifest must not choose the version.
        """
        lost = await self.among(filter(None, map(_description, leaves)), head)
        kept: list[Leaf] = []
        for leaf in leaves:
            if not ((blob := _description(leaf)) and blob.digest.hex() in lost):
                kept.append(leaf)
            elif type(leaf) is Project:
                kept.append(replace(leaf, document=None))
            elif type(leaf) is Entry:
                kept.append(replace(leaf, manifest=LOST_MANIFEST, metadata=None))
        return kept

    async def refuse(self, file: Target, leaves: list[Leaf], head: Statement | None) -> None:
        """Raises Refused if a file is lost, before its installer has given up waiting."""
        blobs = (it.blob for it in leaves if type(it) is Entry and file.names(it))
        if await self.among(blobs, head):
            raise Refused([refusal_of_lost(file)])

    async def explained(
        self, refusals: list[Refusal], files: list[list[Entry]], head: Statement
    ) -> list[Refusal]:
        """Those of bytes that have not come, given each target's files."""
        lost = await self.among((it.blob for no in refusals for it in files[no.position]), head)

        def explain(no: Refusal) -> Refusal:
            names = ", ".join(it.filename for it in files[no.position] if it.digest.hex() in lost)
            return no._replace(reason=REASON.format(names), next_step=STEP) if names else no

        return [*map(explain, refusals)]

    async def among(self, blobs: Iterable[Blob], head: Statement | None) -> set[str]:
        """The digests, in hex, of those that are lost."""
        if head != self._asked_at:
            self._asked_at = head
            self._is_any_lost = bool(await self._marked([ANY_LOST]))
        if not self._is_any_lost:
            return set()
        return await self._marked((LOST_SETTINGS, it.digest.hex()) for it in blobs)

    async def _marked(self, settings: Iterable[Sequence[str]]) -> set[str]:
        """The names of those that are proved to have a value."""
        keys, evidence = [setting_key(*it) for it in settings], self._fetcher.begin()
        await self._fetcher.prove(keys, evidence, Patience(PATIENCE))
        leaves = (leaf for found in evidence.findings.values() for leaf in found.leaves)
        return {it.name for it in leaves if type(it) is Setting and it.value}


def _description(leaf: Leaf) -> Blob | None:
    if type(leaf) is Entry and not is_stopped(leaf):
        return leaf.manifest
    return leaf.document if type(leaf) is Project else None
