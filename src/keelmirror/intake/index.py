"""What intake looks up in the catalog that no key finds. It is built anew at each start."""

import asyncio
import math
import time
from collections import OrderedDict
from collections.abc import Iterable

from keelmirror.authority.rules.policy import FLAWS, Flaw
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.intake.reconcile import Reconciler
from keelmirror.intake.schedule import Tier
from keelmirror.intake.upstreams import Registries
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.verify.leaves import (
    Entry,
    HoldSource,
    HoldStatus,
    Leaf,
    Project,
    Release,
    Setting,
    State,
    decode_leaves,
)
from keelmirror.verify.records import decode_delta
from keelmirror.verify.verdict import ABOUT_PUBLIC, is_held_by_policy_alone, is_stopped
from keelmirror.wire.messages import decode
from keelmirror.wire.policy import AGE


def stops_bytes(leaf: Project | Release) -> bool:
    """Whether it has a revocation, a proposal of one, or an advisory's hold."""
    return leaf.state is State.REVOKED or any(
        it.status is HoldStatus.ACTIVE and (it.proposer or it.source is HoldSource.ADVISORY)
        for it in leaf.holds
    )


class CatalogIndex:
    """One scan, and then each version's changes, whoever made them."""

    def __init__(self, reconciler: Reconciler, registries: Registries) -> None:
        self._registries = registries
        self._reconciler, self._signed_catalog = reconciler, reconciler.signed_catalog
        self.followed: dict[Target, str] = {}  # upstream's projects that have files here: its name
        self.advised: dict[str, set[Target]] = {}  # by advisory: the projects that it has held
        self.assessed: dict[str, set[Target]] = {}  # and those that it has called vulnerable
        self.readvised: dict[str, int] = {}  # advisories whose holds may have changed: the version
        self._advisories: dict[Target, tuple[str, ...]] = {}  # by project
        self.undigested: dict[Target, int] = {}  # projects with such files stopped: at what version
        # Projects with a stop that may cover files which are not listed, the latest last.
        self.stopped_by_name: OrderedDict[Target, None] = OrderedDict()
        self._held: dict[Target, int] = {}  # by project: the versions and ranges that feeds hold
        self._newly_stopped: set[Target] = set()  # projects and releases
        self._version = 0
        self._updating = asyncio.Lock()

    async def run(self) -> None:
        while True:
            await self.update()
            await self._signed_catalog.beat_at(version=self._version + 1)

    async def update(self) -> None:
        """Reach the version that this node's catalog has now."""
        async with self._updating:
            goal, pace = self._signed_catalog.view().version, TimeSlicer()
            while self._version < goal:
                if self._version and (
                    delta := self._signed_catalog.view().delta(self._version + 1)
                ):
                    self._version += 1
                    self._note(
                        it for _, value in decode_delta(delta) for it in decode_leaves(value)
                    )
                else:
                    await self._scan(pace)
                    self._version = goal
                if pace.due():
                    await pace.rest()
            while self._newly_stopped:
                self._hurry(self._newly_stopped.pop())
                if pace.due():
                    await pace.rest()
        for upstream in self._registries:
            upstream.witnesses.loaded.set()

    def _hurry(self, stopped: Target) -> None:
        """A stop may cover files that have come since the last look, and must reach their bytes."""
        if (source := self.followed.get(stopped.whole)) is not None:
            upstream = self._registries.named(stopped.ecosystem, source)
            if upstream and not (stopped.version and self._reconciler.known(stopped).entries):
                upstream.schedule.hurry(stopped.whole)

    async def _scan(self, pace: TimeSlicer) -> None:
        start: bytes | None = b""
        while start is not None:
            start = self._scan_from(start, pace)
            await pace.rest()

    def _scan_from(self, start: bytes, pace: TimeSlicer) -> bytes | None:
        """Returns where to go on, so that no view is kept for long."""
        for key, value in self._signed_catalog.view().rows(b"", start):
            if key != start and pace.due():
                return key
            self._note(decode_leaves(value))
        return None

    def _note(self, leaves: Iterable[Leaf]) -> None:
        for leaf in leaves:
            if type(leaf) is Project:
                self._note_project(Target(leaf.ecosystem, leaf.project), leaf)
            elif type(leaf) is Entry and not leaf.dropped:
                self._note_file(Target(leaf.ecosystem, leaf.project), leaf)
            elif type(leaf) is Setting and leaf.group.startswith(FLAWS):
                said = decode(leaf.value, Flaw).said
                self.assessed.setdefault(said.id, set()).add(Target(said.ecosystem, said.project))
            if isinstance(leaf, Project | Release) and stops_bytes(leaf):
                self.stopped_by_name[project := Target(leaf.ecosystem, leaf.project)] = None
                self.stopped_by_name.move_to_end(project)
                self._newly_stopped.add(Target.of(leaf))

    def _note_project(self, project: Target, leaf: Project) -> None:
        if not leaf.upstream or self.followed.get(project) != leaf.source:
            source = self.followed.pop(project, None)
            if source is not None and (upstream := self._registries.named(leaf.ecosystem, source)):
                upstream.schedule.remove(project)
                upstream.witnesses.forget(project.project)
        if leaf.source or not leaf.upstream:
            self._registries.note_private(project)
        self._held.pop(project, None)
        names = tuple(it.id for it in leaf.holds if it.source is HoldSource.ADVISORY)
        earlier = self._advisories.pop(project, ())
        if names:
            self._advisories[project] = names
        if self._version:
            version = self._signed_catalog.view().version
            self.readvised.update(dict.fromkeys((*earlier, *names), version))
            upstream = self._registries.named(leaf.ecosystem, leaf.source)
            if upstream and leaf.holds and not leaf.listed:
                upstream.schedule.hurry(project)  # for the digests of what is held
        for hold in leaf.holds:
            if hold.source is HoldSource.ADVISORY:
                self.advised.setdefault(hold.id, set()).add(project)
                if hold.status is HoldStatus.ACTIVE:
                    count = len(hold.versions) + len(hold.ranges) or 1
                    self._held[project] = self._held.get(project, 0) + count

    def _note_file(self, project: Target, file: Entry) -> None:
        if file.is_own:
            return self._alert(file) if file.state is State.HELD else None
        if project not in self.followed:
            if not ((own := self._reconciler.project(project)) and own.upstream):
                return None
            self.followed[project] = own.source
        if upstream := self._registries.named(project.ecosystem, self.followed[project]):
            if project not in upstream.schedule:
                upstream.witnesses.answered(project.project)
            tier = Tier.SEEN if file.state is State.SEEN and not file.is_kept else Tier.ADMITTED
            upstream.schedule.add(project, tier, time.monotonic() if self._version else -math.inf)
            if self._version and any(it.id == AGE for it in file.holds):
                upstream.schedule.hurry(project)  # its date may only be that of its admission
        if file.state is State.REVOKED and file.role is not ecosystem(file.ecosystem).role(file):
            self._alert_of_twins(file)
        if file.holds and is_held_by_policy_alone(file):
            return None
        if (not file.digest or file.disputed) and is_stopped(file):
            self.undigested[project] = self._version
        elif file.state is State.HELD:
            self._alert(file)
        return None

    def _alert(self, file: Entry) -> None:
        """An admitted file may be installed somewhere, so a person is told of intake's holds."""
        target = Target.of(file)
        for hold in target.with_digest(file.digest).holds(self._reconciler.leaves_about(file)):
            if hold.source in ABOUT_PUBLIC:
                held = target if hold in file.holds else target.release
                text = f"{held} is held: {hold.reason}; it had been admitted"
                self._reconciler.memory.alert(f"{hold.id or 'removed'} {held}", text)

    def _alert_of_twins(self, file: Entry) -> None:
        name, digest = Target.of(file).release, Target(digest=file.digest)
        for _, twin in self._signed_catalog.view().entries_of(file.digest):
            if twin.state is not State.REVOKED:
                text = (
                    f"the revoked {name} has the same bytes as {Target.of(twin).release}, which"
                    f" is not revoked: `keel review {digest}` shows whether it is held, and"
                    f" `keel revoke {digest}` revokes the bytes under every name"
                )
                self._reconciler.memory.alert(f"twin {name}", text)

    def unreviewed(self) -> int:
        """How many versions and ranges feeds hold that a person should look at."""
        if (names := self._reconciler.memory.kept.unreviewed) is None:
            return sum(self._held.values())
        return sum(self._held.get(parse_target(name), 0) for name in names)
