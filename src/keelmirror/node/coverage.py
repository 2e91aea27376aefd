"""What the holds of one leaf stop: how many admitted files, and which versions."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import groupby
from typing import TypeVar

from msgspec.structs import replace

from keelmirror.catalog.view import View
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.targets import Target
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.verify.leaves import (
    RELEASE_BYTES,
    Entry,
    Hold,
    HoldSource,
    HoldStatus,
    Leaf,
    Project,
    Release,
    State,
    own_key,
)
from keelmirror.wire.incidents import Finding

L = TypeVar("L", bound=Entry | Release)


class Coverage:
    """Fills in the findings of a leaf's active holds, as far as they lie within a scope."""

    def __init__(
        self,
        holder: Entry | Release | Project,
        findings: list[Finding],
        scope: Target,
        pace: TimeSlicer,
    ) -> None:
        self._holder, self._scope, self._pace = holder, scope, pace
        self._findings = {finding.hold.owner: finding for finding in findings}
        self._release_id = ecosystem(scope.ecosystem).release_id
        # A hold may name 100,000 versions, so the verdict is shown only the one in question.
        self._naming: defaultdict[str, dict[tuple[HoldSource, str], Hold]] = defaultdict(dict)
        self._others = [
            replace(it.hold, versions=())
            for it in findings
            if it.hold.ranges or not it.hold.versions
        ]

    async def measure(self, view: View) -> None:
        scope, pace = self._scope, self._pace
        # Versions without files count where an advisory or the scope names them.
        named = {self._release_id(scope.version): scope.version} if scope.version else {}
        for hold in (finding.hold for finding in self._findings.values()):
            for version in hold.versions:
                release = self._release_id(version)
                self._naming[release][hold.owner] = Hold(*hold.owner, versions=(version,))
                if not scope.version:
                    named.setdefault(release, version)
                if pace.due():
                    await pace.rest()
        for _, rows in groupby(self._leaves(view), lambda row: row[0][:RELEASE_BYTES]):
            versions: defaultdict[str, list[Entry | Release]] = defaultdict(list)
            for _, leaf in rows:
                if isinstance(leaf, Entry | Release) and (
                    scope.includes(leaf) or scope.concerns(leaf)
                ):
                    versions[self._release_id(leaf.version)].append(leaf)
                if pace.due():
                    await pace.rest()
            for release, leaves in versions.items():
                await self._add(view, leaves[0].version, leaves, bool(named.pop(release, "")))
        for version in named.values():
            await self._add(view, version, [], True)

    def _leaves(self, view: View) -> Iterator[tuple[bytes, Leaf]]:
        prefix = self._scope.prefix
        if self._scope.filename:
            key = own_key(prefix[:RELEASE_BYTES])
            yield from ((key, leaf) for leaf in view.at(key) if type(leaf) is Release)
        yield from view.leaves(prefix)

    async def _add(
        self, view: View, version: str, leaves: list[Entry | Release], named: bool
    ) -> None:
        if self._pace.due():
            await self._pace.rest()
        target = Target(self._scope.ecosystem, self._scope.project, version)
        releases = [leaf for leaf in leaves if type(leaf) is Release]
        own: list[Leaf] = [*releases]
        if own and target.ruling(own).state is State.REVOKED:
            return
        if type(self._holder) is Project:
            naming = self._naming.get(self._release_id(version.partition("+")[0]), {})
            naming = naming | self._naming.get(self._release_id(version), {})
            holds = (*naming.values(), *(it for it in self._others if it.owner not in naming))
            if series := target.series:
                holds += tuple(self._naming.get(series.version or "", {}).values())
            own = [*map(_exemptions, releases), replace(self._holder, holds=holds)]
            own = target.advised_as_series(own, view.at)
        listed = [leaf for leaf in leaves if type(leaf) is Entry]
        files = [file for file in listed if file.state is not State.REVOKED]
        under: defaultdict[tuple[HoldSource, str], list[Entry]] = defaultdict(list)
        for file in files:
            stops = [file] if type(self._holder) is Entry else [_exemptions(file), *own]
            for owner in {hold.owner for hold in Target.of(file).holds(stops)}:
                under[owner].append(file)
            if self._pace.due():
                await self._pace.rest()
        whole = target.holds(own) if (listed or named) and not self._scope.filename else []
        owners = {hold.owner for hold in whole}
        for owner in self._findings.keys() & (owners | under.keys()):
            finding, admitted = self._findings[owner], sum(map(is_admitted, under[owner]))
            finding.admitted += admitted
            if finding.hold.source is not HoldSource.ADVISORY or any(it.is_own for it in files):
                continue  # a review revokes nothing of it
            if owner in owners and len(under[owner]) == len(files):
                finding.versions[version] = bool(admitted)
            else:
                finding.files |= {str(Target.of(it)): is_admitted(it) for it in under[owner]}


def is_admitted(file: Entry) -> bool:
    return file.was_admitted


def _exemptions(leaf: L) -> L:
    """Without its own holds, which could be taken for the wider ones of the same owners."""
    if not leaf.holds:
        return leaf
    return replace(leaf, holds=tuple(it for it in leaf.holds if it.status is HoldStatus.EXEMPT))
