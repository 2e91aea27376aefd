"""What one catalog's history has done that another's does not know, by their audit logs."""

import math
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass, field
from typing import NamedTuple

from keelmirror.catalog.view import View
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.errors import KeelError
from keelmirror.verify.leaves import (
    KEY_BYTES,
    PROJECT_BYTES,
    AuditEvent,
    Entry,
    HeldBytes,
    Hold,
    HoldSource,
    HoldStatus,
    Leaf,
    Project,
    Release,
    own_key,
)

ALL_VERSIONS = "all-versions"  # settings, by project: when all of it was revoked. No line says so
IN_PARTS = "a part of a large publish"  # how the detail of its line ends
NEVER, LATEST = -1, 1 << 63  # as times


class Decision(NamedTuple):
    """A line that placed or ended holds. It does not say whose."""

    version: int
    time: int
    holds: bool


class HoldHistory(NamedTuple):
    """One history's holds at a leaf, and its unshared lines about that leaf."""

    holds: tuple[Hold, ...]
    decisions: list[Decision]
    first: float  # the version of its first unshared line about anything

    def changed_at(self, hold: Hold) -> int:
        """When it placed or ended this very hold, or NEVER if no unshared line has.

        A hold has the version of its line, unless an earlier merge has brought it.
        """
        is_active = hold.status is HoldStatus.ACTIVE
        lines = [it for it in self.decisions if it.holds == is_active]
        if own := [it.time for it in lines if it.version == hold.since]:
            return max(own)
        if is_active:
            may_be_its = not hold.since or hold.since >= self.first
        else:
            is_alone = all(it.source is HoldSource.PERSON for it in self.holds)
            may_be_its = not hold.since and is_alone
        return max((it.time for it in lines if may_be_its), default=NEVER)

    @property
    def has_released(self) -> bool:
        return not all(it.holds for it in self.decisions)


@dataclass
class Unshared:
    """Times are those of the leaders' clocks, in seconds."""

    lines: list[bytes] = field(default_factory=list)  # the keys of its events, newest first
    keys: dict[bytes, int] = field(default_factory=dict)  # when it last changed each
    published: dict[bytes, int] = field(default_factory=dict)  # or first published it
    stored: set[bytes] = field(default_factory=set)  # those that it published, admitted or restored
    notices: dict[bytes, int] = field(default_factory=dict)  # or the notice there
    tags: defaultdict[bytes, dict[str, int]] = field(default_factory=lambda: defaultdict(dict))
    decisions: dict[bytes, list[Decision]] = field(default_factory=dict)
    projects: set[bytes] = field(default_factory=set)  # the prefixes of those keys
    first: float = math.inf  # version

    @classmethod
    def of(cls, view: View, other: View) -> "Unshared":
        found = cls()
        for _, line in view.acts():
            for event in () if other.at(line) else view.at(line):
                assert isinstance(event, AuditEvent)
                found.lines.append(line)
                found._add(event)
        return found

    def _add(self, event: AuditEvent) -> None:
        self.first, time = min(self.first, event.version), event.time
        keys = [event.keys[at : at + KEY_BYTES] for at in range(0, len(event.keys), KEY_BYTES)]
        with suppress(KeelError):  # a setting is no target
            keys += (own_key(parse_target(it).prefix) for it in event.subjects)
        tag, decision = _tag_of(event), Decision(event.version, time, event.action == "hold")
        self.stored.update(keys if event.action in ("publish", "admit", "undelete") else ())
        for key in keys:
            self.keys[key] = max(time, self.keys.get(key, 0))
            self.projects.add(project := key[:PROJECT_BYTES])
            if event.action in ("hold", "release"):
                self.decisions.setdefault(key, []).append(decision)
            elif event.action == "deprecate":
                self.notices[key] = max(time, self.notices.get(key, 0))
            elif tag:
                if event.action == "publish":
                    self.published[key] = min(time, self.published.get(key, time))
                self.tags[project][tag] = max(time, self.tags[project].get(tag, 0))

    def concerns(self, view: View, key: bytes, leaf: Leaf) -> bool:
        """Whether the holds at a key may have changed."""
        return any(it[:PROJECT_BYTES] in self.projects for it in _logged_as(view, key, leaf))

    def holds_at(self, view: View, key: bytes, like: Leaf, holds: tuple[Hold, ...]) -> HoldHistory:
        lines = [it for at in _logged_as(view, key, like) for it in self.decisions.get(at, ())]
        return HoldHistory(holds, lines, self.first)

    def has_held(self, view: View, key: bytes) -> bool:
        """Whether a person's hold that the other history has not seen stands at a key."""
        return any(
            self.holds_at(view, key, leaf, leaf.holds).changed_at(hold) != NEVER
            for leaf in (view.at(key) if key in self.decisions else ())
            if isinstance(leaf, Project | Release)
            for hold in leaf.holds
            if hold.source is HoldSource.PERSON and hold.status is HoldStatus.ACTIVE
        )

    def held_at(self, key: bytes, leaf: Leaf) -> int:
        """When it last held a version or a file, by its own name or a wider one, or NEVER."""
        wider = Target.of(leaf).wider_keys if isinstance(leaf, Entry | Release) else ()
        lines = (it for at in (key, *wider) for it in self.decisions.get(at, ()))
        return max((it.time for it in lines if it.holds), default=NEVER)


def _tag_of(event: AuditEvent) -> str:
    """The one that a line has moved. A publish that names none moves `latest`."""
    if event.action == "publish":
        return (
            event.detail.removesuffix(IN_PARTS).removesuffix("; ").removeprefix("tag ") or "latest"
        )
    if event.action == "tag":
        return event.detail.rpartition(" = ")[0] or event.detail.removesuffix(" removed")
    return ""


def _logged_as(view: View, key: bytes, leaf: Leaf) -> list[bytes]:
    """The log names files for their bytes."""
    files = view.entries_of(leaf.digest) if type(leaf) is HeldBytes else []
    return [key, *(it for it, _ in files)]
