"""Marking the versions of which a long publish has saved only some files, so that readers wait."""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from keelmirror.authority.rules.overlay import Overlay
from keelmirror.authority.rules.steps import Add, Step
from keelmirror.ecosystems.linked import is_linked
from keelmirror.verify.leaves import RELEASE_BYTES, Release


class UnfinishedMarks:
    """Those of one publish, which has this reservation's name. Images have their manifests."""

    def __init__(self, name: str, steps: Sequence[Step]) -> None:
        self._name, self._steps = name, steps
        self._last = {it.key[:RELEASE_BYTES]: at for at, it in enumerate(steps) if type(it) is Add}

    def update(self, plan: Overlay, start: int, end: int) -> None:
        """For a plan that has taken these steps. A version that gains no file gains no mark."""
        for step in self._steps[start:end]:
            if type(step) is Add and not is_linked(step.entry):
                key, release = plan.release(step.entry, step.key)
                if self._last[step.key[:RELEASE_BYTES]] < end:
                    unmark(plan, key, release)
                elif step.key in plan.changes:
                    plan.put(key, replace(release, unfinished=self._name))


def unmark(plan: Overlay, key: bytes, release: Release) -> None:
    if release.unfinished:
        plan.put(key, replace(release, unfinished=""))


def unmark_projects(plan: Overlay, prefixes: Iterable[bytes]) -> None:
    """For a publish that cannot be finished."""
    for prefix in prefixes:
        for key, leaf in plan.under(prefix):
            if type(leaf) is Release:
                unmark(plan, key, leaf)
