"""Which of the packages in lockfiles, environments and local archives are revoked or held."""

from collections.abc import Sequence
from typing import NamedTuple

from keelmirror.agent.attachments import attachments
from keelmirror.client.client import Client
from keelmirror.client.verdicts import judge
from keelmirror.ecosystems.manifest import decode_manifest
from keelmirror.ecosystems.pins import Holding, Pin
from keelmirror.ecosystems.pypi.filenames import wheel_tags
from keelmirror.ecosystems.targets import Target, packages_inside
from keelmirror.errors import Cause, Refusal
from keelmirror.verify.leaves import Entry, Leaf, State

_STOPPED = (State.REVOKED, State.HELD)
_REMEMBERED = 100_000


class Found(NamedTuple):
    holding: Holding
    pin: Pin
    refusal: Refusal

    @property
    def located(self) -> Refusal:
        return self.refusal._replace(reason=f"{self.refusal.reason}; it is in {self.holding.path}")


class Judge:
    def __init__(self, client: Client) -> None:
        self._client = client
        # The client keeps no fact of absence, and most environments hold something unlisted.
        self._clear: set[Target] = set()
        self._clear_at = b""
        self._bundled: dict[Target, tuple[Target, ...]] = {}  # for each listed npm release

    async def stopped(self, holdings: Sequence[Holding], *, every_digest: bool) -> list[Found]:
        """Without `every_digest`, a digest is looked up by itself only if the file is local:
        an installer can get no other file that the catalog does not list.
        """
        pins = [(holding, pin) for holding in holdings for pin in holding.pins]
        targets = {pin.release for _, pin in pins if pin.release}
        for _, pin in pins:
            if every_digest or not _is_remote(pin):
                targets.update(Target(digest=digest) for digest in pin.digests)
        refusals = await self._refusals(targets)
        carriers = await self._carriers(targets)
        releases = [target for target in refusals if target.digest is None]
        found = await self._client.lookup(releases) if releases else []
        leaves = dict(zip(releases, found, strict=True))
        result = {}
        for holding, pin in pins if refusals or carriers else ():
            refusal = carriers.get(pin.release) if pin.release and not pin.digests else None
            if pin.release in leaves:
                refusal = _refusal(pin, pin.release, leaves[pin.release])
            for digest in pin.digests:
                refusal = refusal or refusals.get(Target(digest=digest))
            if refusal:
                result[holding.path, pin] = Found(holding, pin, _explained(holding, pin, refusal))
        return list(result.values())

    async def _carriers(self, targets: set[Target]) -> dict[Target, Refusal]:
        """The releases that bundle a stopped one, of which most lockfiles say nothing."""
        bundled = {it: inside for it in targets if (inside := self._bundled.get(it))}
        refusals = await self._refusals({it for inside in bundled.values() for it in inside})
        return {
            carrier: found._replace(reason=f"it bundles {found.package}: {found.reason}")
            for carrier, inside in bundled.items()
            for found in filter(None, map(refusals.get, inside))
        }

    async def _learn_bundled(self, allowed: list[Target]) -> None:
        new = [it for it in allowed if it.ecosystem == "npm" and it not in self._bundled]
        files = await self._client.allowed(new) if new else []
        carriers = {
            release: entry
            for release, entries in zip(new, files, strict=True)
            for entry in entries
            if entry.bundles
        }
        blobs = await attachments(self._client, list(carriers.values()))
        self._bundled |= dict.fromkeys(new, ())
        for release, entry in carriers.items():
            if entry.manifest:
                manifest = decode_manifest(blobs[entry.manifest.digest])
                self._bundled[release] = tuple(packages_inside(manifest))

    async def _refusals(self, targets: set[Target]) -> dict[Target, Refusal]:
        at = self._client.head.record if self._client.head else b""
        if at != self._clear_at or len(self._clear) > _REMEMBERED:
            self._clear, self._clear_at = set(), at
        clear, asked = self._clear, list(targets - self._clear)
        verdicts = await self._client.verdicts(asked) if asked else []
        refusals = {asked[it.position]: it for it in verdicts if it.cause is Cause.REVOKED}
        refused = {it.position for it in verdicts}
        await self._learn_bundled([it for at, it in enumerate(asked) if at not in refused])
        clear.update(target for target in asked if target not in refusals)
        return refusals


def _is_remote(pin: Pin) -> bool:
    at_hand = pin.local or pin.installed
    return not at_hand and pin.release is not None and pin.release.ecosystem == "pypi"


def _refusal(pin: Pin, release: Target, leaves: Sequence[Leaf]) -> Refusal | None:
    """The verdict on one pin of a release that has something stopped in it."""
    entries = [leaf for leaf in leaves if type(leaf) is Entry and release.names(leaf)]
    if entries:
        leaves = entries = _candidates(pin, entries)
        open_choice = not (pin.digests or pin.filenames or pin.installed)
        stopped = [entry.standing in _STOPPED for entry in entries]
        if not any(stopped) or (open_choice and not all(stopped)):
            return None
    verdict = judge(release, leaves, -1)
    return verdict if isinstance(verdict, Refusal) and verdict.cause is Cause.REVOKED else None


def _candidates(pin: Pin, entries: list[Entry]) -> list[Entry]:
    """The files that a pin may stand for, or may have been built from."""
    sources = [entry for entry in entries if not entry.filename.endswith(".whl")]
    if pin.digests:
        same = [entry for entry in entries if entry.digest in pin.digests]
        return same or (sources if pin.installed else [])
    if pin.filenames:
        return [entry for entry in entries if entry.filename in pin.filenames]
    if pin.installed:
        wheels = [entry for entry in entries if pin.tags and wheel_tags(entry.filename) == pin.tags]
        return wheels or sources or entries
    return entries


def _explained(holding: Holding, pin: Pin, refusal: Refusal) -> Refusal:
    name = pin.release.project if pin.release else "it"
    return refusal._replace(
        package=str(pin.release or refusal.package),
        next_step=holding.way_out.replace("{name}", name) or refusal.next_step,
        position=-1,
    )
