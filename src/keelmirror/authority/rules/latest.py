"""The version that a project implies as `latest`, found without one long step of planning."""

from collections.abc import Iterable, Iterator

from keelmirror.authority.rules.overlay import Overlay
from keelmirror.catalog.view import View
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.targets import Target
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.verify.leaves import Entry, Leaf, State, decode_leaves
from keelmirror.verify.records import decode_delta


class ImpliedLatest:
    """A version that is revoked after it was read still counts, as if that had come later."""

    def __init__(self, project: Target, version: int = 0) -> None:
        self._project, self._version = project, version  # of the catalog, as far as it is read
        self._best: set[str] = set()  # at most one

    @classmethod
    async def read(cls, view: View, project: Target, pace: TimeSlicer) -> "ImpliedLatest":
        await (latest := cls(project)).catch_up(view, pace)
        return latest

    async def catch_up(self, view: View, pace: TimeSlicer) -> None:
        for leaves in self._unread(view):
            self._best = self._with(leaves)
            if pace.due():
                await pace.rest()

    def of(self, plan: Overlay) -> set[str]:
        for leaves in self._unread(plan.view):
            self._best = self._with(leaves)
        return self._with(plan.new_leaves(self._project))

    def _unread(self, view: View) -> Iterator[list[Leaf]]:
        prefix = self._project.prefix
        while self._version and (delta := view.delta(self._version + 1)) is not None:
            rows = (value for key, value in decode_delta(delta) if key.startswith(prefix))
            yield from map(decode_leaves, rows)
            self._version += 1
        if self._version < view.version:
            yield from (decode_leaves(value) for _, value in view.rows(prefix))
            self._version = view.version

    def _with(self, leaves: Iterable[Leaf]) -> set[str]:
        files = (it for it in leaves if type(it) is Entry and self._project.names(it))
        versions = {it.version for it in files if it.state in (State.ALLOWED, State.HELD)}
        tags = ecosystem(self._project.ecosystem).implied_tags({}, versions | self._best)
        return {*tags.values()}
