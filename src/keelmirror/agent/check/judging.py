"""Which of the packages in lockfiles, environments and local archives are revoked or held."""

import asyncio
from collections.abc import Mapping, Sequence
from itertools import chain
from typing import NamedTuple

from msgspec.structs import replace

from keelmirror.client.bundles import bundled_in
from keelmirror.client.client import Client
from keelmirror.client.freshness.refusals import is_policys, refusal_of
from keelmirror.client.writer.series import own_builds, stopped_builds
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.pins import Holding, Pin
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, Refusal
from keelmirror.install.comparing import is_installed_from
from keelmirror.install.leftovers import TAKEN_FOR_BUILD
from keelmirror.install.origins import packages_in
from keelmirror.toolchains import SUPPORT
from keelmirror.verify.beats import Statement
from keelmirror.verify.leaves import Entry, Leaf
from keelmirror.verify.verdict import without_policy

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
        self._clear: dict[Target, bool] = {}  # and whether each is unlisted
        self._projects: dict[Target, list[Leaf]] = {}  # of those that are, and for as long
        self._clear_at = client.head.record if client.head else None
        self._asker = ""
        client.listeners.append(self._note_beat)
        self._bundled: dict[Target, tuple[Target, ...]] = {}  # for each listed release
        self._partly_stopped = set[Target]()  # the releases that were met with a stopped sdist
        self._wheels = set[object]()  # the installed packages of those that are no builds

    async def stopped(
        self, holdings: Sequence[Holding], *, every_digest: bool, with_policy: bool = False
    ) -> list[Found]:
        """Without `every_digest`, a digest is looked up by itself only if the file is local:
        an installer can get no other file that the catalog does not list.

        `with_policy` adds what nothing but the policy objects to.
        """
        pins = [(holding, pin) for holding in holdings for pin in holding.pins]
        refusals = await self._refusals(targets := _targets_of(holdings, every_digest))
        carriers = await self._carriers(targets)
        builds = await stopped_builds(self._client, targets)
        # A closer look, at the few pins that anything stopped bears on.
        near = {
            pin
            for _, pin in (pins if refusals else ())
            if any(it in refusals for it in _bearing_on(pin))
        }
        # Maven copies a build to its snapshot's name. Only that name can stop an allowed build.
        own = await own_builds(self._client, (it.release for it in near if it.release))
        asked = {
            pin: pin._replace(digests=()) if own.issuperset(_questions(pin)) else pin
            for pin in near
        }
        questions = list({question for each in asked.values() for question in _questions(each)})
        found = (
            await self._client.lookup(questions, from_upstream=every_digest) if questions else []
        )
        stated = dict(zip(questions, found, strict=True))
        leaves = {question: [*map(without_policy, it)] for question, it in stated.items()}
        result = {}
        for holding, pin in pins if refusals or carriers or builds else ():
            refusal = _refusal(asked[pin], leaves) if pin in asked else None
            if not refusal and pin in asked and pin.installed and pin.tags and not pin.digests:
                refusal = await self._as_build(holding, pin, leaves)
            if pin.release and not pin.digests:
                refusal = refusal or carriers.get(pin.release)
            if pin.release:
                refusal = refusal or builds.get(pin.release)
            if with_policy and not refusal and pin in asked:
                refusal = _refusal(asked[pin], stated)
            if refusal:
                # An installed package may be judged both with and without its digest.
                key = pin._replace(digests=()) if pin.installed else pin
                result[holding.path, key] = Found(holding, pin, _explained(holding, pin, refusal))
        return list(result.values())

    async def stopped_in_use(self, holdings: Sequence[Holding]) -> list[Found]:
        """As `stopped` of `with_listed_versions`, for a process that is waiting: it takes one round
        trip, and a second if an installed package is unlisted.
        """
        clear, projects = self._current_clear(), self._projects
        await self._refusals(_targets_of(holdings, False), seeks_stops=True)
        if unlisted := [*filter(clear.get, _stated_by(holdings))]:
            if wholes := [*{it.whole for it in unlisted if it.whole not in projects}]:
                found = await self._client.lookup(wholes, from_upstream=False, seeks_stops=True)
                projects |= zip(wholes, found, strict=True)
            holdings = _with_versions(holdings, unlisted, [projects[it.whole] for it in unlisted])
        return await self.stopped(holdings, every_digest=False, with_policy=True)

    def may_hold_build(self, holding: Holding) -> bool:
        """Whether only its files can tell, since a file of one of its releases was stopped."""
        return any(it.tags and it.release in self._partly_stopped for it in holding.pins)

    async def _as_build(
        self, holding: Holding, pin: Pin, leaves: Mapping[Target, Sequence[Leaf]]
    ) -> Refusal | None:
        """pip does not note that it has built a package. One that has other files than the listed
        wheels counts as the sdist.
        """
        assert pin.release
        files = [it for it in leaves[_questions(pin)[0]] if type(it) is Entry]
        files = [*filter(pin.release.names, files)]
        if all(it.filename.endswith(".whl") for it in files):
            return None
        if not (refusal := _refusal(pin._replace(tags=frozenset()), leaves)):
            return None
        self._partly_stopped.add(pin.release)
        wheels = SUPPORT[pin.release.ecosystem].finder().origins(pin, files)
        for package in await asyncio.to_thread(packages_in, [holding._replace(pins=(pin,))]):
            if not (package.pin.digests or (key := (package.place, package.stamp)) in self._wheels):
                if not await is_installed_from(self._client, package, wheels):
                    return refusal._replace(reason=refusal.reason + TAKEN_FOR_BUILD)
                self._wheels.add(key)
        return None

    async def has_choice(self, pin: Pin) -> bool:
        """Whether it is only locked, and one of its files is allowed."""
        if not pin.release or pin.local or pin.installed or len(pin.digests) < 2:
            return False
        files = [pin.release.with_digest(it) for it in pin.digests]
        return len({it.position for it in await self._client.verdicts(files)}) < len(files)

    async def with_listed_versions(
        self, holdings: Sequence[Holding], *, from_upstream: bool = True
    ) -> list[Holding]:
        """Adds the listed versions that installed packages may be, which state an unlisted one."""
        stated, clear = _stated_by(holdings), self._current_clear()
        refusals = await self._client.verdicts(stated) if stated else []
        unlisted = [stated[it.position] for it in refusals if it.cause is Cause.UNLISTED]
        clear |= dict.fromkeys(unlisted, True)  # or `stopped` would ask again
        wholes = [it.whole for it in unlisted]
        found = await self._client.lookup(wholes, from_upstream=from_upstream) if wholes else []
        return _with_versions(holdings, unlisted, found)

    async def _carriers(self, targets: set[Target]) -> dict[Target, Refusal]:
        """The releases that bundle a stopped one, of which most lockfiles say nothing."""
        bundled = {it: inside for it in targets if (inside := self._bundled.get(it))}
        refusals = await self._refusals({it for inside in bundled.values() for it in inside})
        return {
            carrier: found._replace(reason=f"it bundles {found.package}: {found.reason}")
            for carrier, inside in bundled.items()
            for found in filter(None, map(refusals.get, inside))
            if not is_policys(found)
        }

    async def _learn_bundled(self, allowed: list[Target]) -> None:
        new = [
            it
            for it in allowed
            if it.version
            and not it.digest
            and ecosystem(it.ecosystem).bundles
            and it not in self._bundled
        ]
        files = await self._client.allowed(new, installed=True) if new else []
        inside = await bundled_in(self._client, (entry for each in files for entry in each))
        for release, entries in zip(new, files, strict=True):
            self._bundled[release] = tuple(it for entry in entries for it in inside.get(entry, ()))

    def _note_beat(self, beat: Statement) -> None:
        """What was asked before any beat had come is answered as of the first one, or later."""
        if self._clear_at not in (None, beat.record) or len(self._clear) > _REMEMBERED:
            self._clear, self._projects = {}, {}
        self._clear_at = beat.record

    def _current_clear(self) -> dict[Target, bool]:
        """A later version of the catalog has another one, so it may be added to after a wait."""
        if self._client.head:
            self._note_beat(self._client.head)
        if (asker := self._client.link.rights.asker) != self._asker:
            self._asker, self._clear, self._projects = asker, {}, {}
        return self._clear

    async def _refusals(
        self, targets: set[Target], *, seeks_stops: bool = False
    ) -> dict[Target, Refusal]:
        clear = self._current_clear()
        asked = [it for it in targets if it not in clear]
        verdicts = (
            await self._client.verdicts(asked, seeks_stops=seeks_stops, installed=True)
            if asked
            else []
        )
        refusals = {asked[it.position]: it for it in verdicts if it.cause is Cause.REVOKED}
        refused = {it.position for it in verdicts}
        await self._learn_bundled([it for at, it in enumerate(asked) if at not in refused])
        unlisted = {asked[it.position] for it in verdicts if it.cause is Cause.UNLISTED}
        clear |= {it: it in unlisted for it in asked if it not in refusals}
        return refusals


def _targets_of(holdings: Sequence[Holding], every_digest: bool) -> set[Target]:
    pins = [pin for holding in holdings for pin in holding.pins]
    targets = {pin.release for pin in pins if pin.release}
    for pin in pins:
        if every_digest or pin.local or pin.installed or not pin.release:
            targets.update(it for it in _bearing_on(pin) if it and it.digest)
    return targets


def _stated_by(holdings: Sequence[Holding]) -> list[Target]:
    """The installed releases that are known by nothing but their own word."""
    pins = (pin for holding in holdings for pin in holding.pins)
    return list({it.release for it in pins if it.release and it.installed and not it.digests})


def _with_versions(
    holdings: Sequence[Holding], unlisted: Sequence[Target], projects: Sequence[Sequence[Leaf]]
) -> list[Holding]:
    others: dict[Target | None, set[Target]] = {}
    for release, leaves in zip(unlisted, projects, strict=True):
        may_become = SUPPORT[release.ecosystem].finder().may_become
        entries = [it for it in leaves if type(it) is Entry and release.whole.names(it)]
        if not any(map(release.names, entries)):
            others[release] = {
                Target.of(it).release
                for it in entries
                if may_become(it.version, release.version or "")
            }

    def more(pin: Pin) -> list[Pin]:
        releases = others.get(pin.release, ()) if pin.installed and not pin.digests else ()
        return [pin, *(pin._replace(release=it) for it in releases)]

    return [it._replace(pins=tuple(chain(*map(more, it.pins)))) for it in holdings]


def _questions(pin: Pin) -> list[Target]:
    return [(pin.release or Target()).with_digest(it) for it in pin.digests or [b""]]


def _bearing_on(pin: Pin) -> list[Target | None]:
    """Its name and its bytes, apart and together: an advisory may hold only a namesake's bytes."""
    return [pin.release, *(Target(digest=it) for it in pin.digests), *_questions(pin)]


def _refusal(pin: Pin, leaves: Mapping[Target, Sequence[Leaf]]) -> Refusal | None:
    """A pin is stopped with any file that it may be, unless it leaves the choice open."""
    asked = _questions(pin)
    verdicts, about = [it.verdict(leaves[it]) for it in asked], leaves[asked[0]]
    entries = [it for it in about if type(it) is Entry and pin.release and pin.release.names(it)]
    if pin.release and pin.release.version and not any(it.digest in pin.digests for it in entries):
        # Other bytes count as the files that they stand in for, since repacking changes them.
        at_hand = pin.local or pin.installed
        if at_hand:
            entries = list(SUPPORT[pin.release.ecosystem].finder().origins(pin, entries))
        named = [replace(pin.release, filename=it) for it in pin.filenames]
        files = [it.verdict(about) for it in named or map(Target.of, entries)]
        if not (at_hand or named or all(it.stopped for it in files)):
            files = [it for it in files if not it.stopped]
        verdicts = verdicts + files if pin.digests else files or verdicts
    stopped = [verdict for verdict in verdicts if verdict.stopped]
    return refusal_of(asked[0], max(stopped, key=lambda it: it.state)) if stopped else None


def _explained(holding: Holding, pin: Pin, refusal: Refusal) -> Refusal:
    name = pin.release.project if pin.release else "it"
    return refusal._replace(
        package=str(pin.release or refusal.package),
        next_step=refusal.step_or(holding.way_out.replace("{name}", name)),
        position=-1,
    )
