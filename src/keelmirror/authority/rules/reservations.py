"""Keeping other writes out of the projects of a publish that is saved in several parts.

Until its last part, a setting names those projects, so that the next leader keeps them for it too.
"""

import time
from collections.abc import Iterable, Iterator, Sequence
from hashlib import sha256

from keelmirror.authority.rules import staged_publishes
from keelmirror.authority.rules.overlay import Overlay
from keelmirror.authority.rules.steps import Add, DeleteStep, DescribeStep, Step, TagStep
from keelmirror.authority.rules.unfinished import unmark_projects
from keelmirror.verify.leaves import PROJECT_BYTES
from keelmirror.wire.messages import encode
from keelmirror.wire.writes import AnyOp, Publish

RESERVED = "publishing"  # settings, by a reservation's name: its prefixes joined, or nothing
KEPT_SECONDS = 60  # for a publish that was interrupted to be sent again
RESUME_SECONDS = 5  # of those, after which the leader finishes one whose ops are staged


def name_of(ops: Sequence[AnyOp]) -> str:
    """The same for every attempt, and empty for a write that is no publish of several files."""
    if len(ops) > 1 and all(isinstance(op, Publish) for op in ops):
        return sha256(encode(ops)).hexdigest()
    return ""


def has_begun(plan: Overlay, name: str) -> bool:
    """Whether these very ops have passed their check, and only some of them are saved."""
    return bool(name and plan.setting(RESERVED, name))


def projects_of(steps: Iterable[Step]) -> Iterator[bytes]:
    """Those in which the steps could get a publish rejected. A stop cannot, so it never waits."""
    for step in steps:
        if type(step) is Add:
            yield step.key[:PROJECT_BYTES]
        elif isinstance(step, TagStep | DescribeStep | DeleteStep):
            yield step.target.prefix[:PROJECT_BYTES]


class Reservation:
    def __init__(self, name: str, projects: Iterable[bytes]) -> None:
        self.name, self.projects = name, frozenset(projects)
        self.value = b"".join(sorted(self.projects))


class Reservations:
    """Of one term."""

    def __init__(self) -> None:
        self._held: dict[str, Reservation] = {}
        self._ends: dict[str, float] = {}  # of those whose publishes have been interrupted
        self._ended: set[str] = set()  # whose staged ops may be left

    def inherit(self, plan: Overlay) -> None:
        self._ended |= staged_publishes.names(plan.view)
        for name, value in plan.view.settings(RESERVED).items():
            if name not in self._held and (starts := range(0, len(value), PROJECT_BYTES)):
                self.take(Reservation(name, (value[at : at + PROJECT_BYTES] for at in starts)))
                self.release(plan, name)

    def take(self, reservation: Reservation) -> None:
        self._ends.pop(reservation.name, None)
        self._held[reservation.name] = reservation

    def release(self, plan: Overlay, name: str) -> None:
        if has_begun(plan, name):
            self._ends[name] = time.monotonic() + KEPT_SECONDS
        else:
            del self._held[name]
            self._ended.add(name)

    def take_abandoned(self, plan: Overlay) -> Reservation | None:
        """One whose publish this leader has to finish by itself."""
        for name, end in self._ends.items():
            is_due = time.monotonic() >= min(end, end - KEPT_SECONDS + RESUME_SECONDS)
            if is_due and staged_publishes.is_staged(plan, name):
                self.take(self._held[name])
                return self._held[name]
        return None

    def __bool__(self) -> bool:
        return bool(self._held)

    @property
    def has_interrupted(self) -> bool:
        return bool(self._ends)

    def expire(self, plan: Overlay) -> None:
        """End those whose publishes have not come back, and cannot be finished without them."""
        for name in [name for name, end in self._ends.items() if end <= time.monotonic()]:
            if not staged_publishes.is_staged(plan, name):
                unmark_projects(plan, self._held[name].projects)
                del self._ends[name], self._held[name]
                plan.put_setting(RESERVED, name, b"")
        for name in self._ended - self._held.keys():
            staged_publishes.clear(plan, name)
        self._ended.clear()

    def block(self, steps: Sequence[Step], start: int, own: Reservation | None) -> bool:
        """Whether a write has to wait before it takes its steps from `start` on."""
        if own and (own.name in self._ends or self._held.get(own.name) is own):
            return False
        return any(
            not it.projects.isdisjoint(own.projects if own else projects_of(steps[start:]))
            for it in self._held.values()
        )
