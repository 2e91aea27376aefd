"""The installers that are running: which of them is calling, what it locks, and how to end it."""

import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from keelmirror.agent.base.callers import CALLER, Process
from keelmirror.ecosystems.pins import Pin
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import integrity_hashes
from keelmirror.errors import Refused
from keelmirror.toolchains.installers.installer import Plan
from keelmirror.verify.leaves import Entry, Leaf

INSTALLERS = 256  # whose lockfiles are remembered


class RunningInstaller(NamedTuple):
    process: Process
    hashed: dict[Target, list[Pin]]  # what it checks by its lockfiles' hashes, by project
    plan: Plan
    began: float
    end: Callable[[Refused], None]
    skips_indexes: bool
    compared: set[tuple[str, bytes]]  # addresses at which it has met the catalog's bytes
    listed: set[Target]  # projects of which some index has given it a listing


def _is_among(pin: Pin, entries: list[Entry]) -> bool:
    """By its digest, or by the start of the hash that upstream has stated."""
    stated = tuple(f"{name}:{text}" for name, text in integrity_hashes(pin.integrity).items())
    return any(
        it.digest in pin.digests or (it.origin and any(own.startswith(it.origin) for own in stated))
        for it in entries
    )


class RunningInstallers:
    def __init__(self) -> None:
        self._installers: deque[RunningInstaller] = deque()

    def any_alive(self) -> bool:
        return any(it.process.alive for it in self._installers)

    def add(
        self, process: Process, plan: Plan, end: Callable[[Refused], None], skips_indexes: bool
    ) -> None:
        hashed: dict[Target, list[Pin]] = {}
        for pin in (
            pin for it in plan.locked for pin in it.pins if not (pin.local or pin.installed)
        ):
            if pin.release and (pin.digests or pin.integrity):
                hashed.setdefault(pin.release.whole, []).append(pin)
        self._installers = deque((it for it in self._installers if it.process.alive), INSTALLERS)
        self._installers.append(
            RunningInstaller(
                process, hashed, plan, time.monotonic(), end, skips_indexes, set(), set()
            )
        )

    def calling(self) -> list[RunningInstaller]:
        above = caller.identities if self._installers and (caller := CALLER.get()) else ()
        return [it for it in self._installers if it.process.identity in above]

    def pins(self, project: Target) -> list[Pin]:
        return [pin for it in self.calling() for pin in it.hashed.get(project, ())]

    def kept_pins(self, project: Target) -> list[Pin]:
        """Without those of an installer that is locking the project again."""
        kept = (
            it for it in self.calling() if not (it.plan.lists_to_relock and project in it.listed)
        )
        return [pin for it in kept for pin in it.hashed.get(project, ())]

    def plan(self) -> Plan:
        """The caller's own, and not that of an installer which has started it."""
        return next((it.plan for it in reversed(self.calling())), Plan())

    def is_settled(self, project: Target, leaves: list[Leaf]) -> bool:
        """Whether the caller needs nothing of a project but locked files that are listed."""
        settled = (it for it in self.calling()[-1:] if it.plan.settled)
        pins = [pin for it in settled for pin in it.hashed.get(project, ())]
        entries = [it for it in leaves if type(it) is Entry] if pins else []
        return bool(pins) and all(_is_among(it, entries) for it in pins)

    def is_locked(self, file: Target) -> bool:
        locked = (pin.release.release for pin in self.pins(file.whole) if pin.release)
        return file.release in locked or file in self.plan().hashed

    def end_skipping(self, error: Refused) -> None:
        """End an installer that would pass over the refusal, and take a namesake from its cache."""
        for installer in self.calling():
            if installer.skips_indexes:
                installer.end(Refused(error.refusals))

    def end(self, error: Refused) -> None:
        """With another index's listing in hand, any installer may need no further request."""
        for installer in self.calling()[-1:]:
            if not installer.skips_indexes:
                installer.end(Refused(error.refusals))
        self.end_skipping(error)
