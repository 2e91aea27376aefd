"""A short memory of what the agent kept from installers, which themselves only say "not found"."""

from collections import OrderedDict
from collections.abc import Iterable, Sequence

from keelmirror.agent.callers import CALLER
from keelmirror.client.lost import refusal_of_lost
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, Refusal
from keelmirror.verify.leaves import Entry, State
from keelmirror.wire.wants import MIN_AGE

REMEMBERED = 2000
_SERVED = "served"

Pids = frozenset[int]  # a caller and its ancestors
_Note = Refusal | list[Refusal] | list[Entry]  # a list is of what a listing has left out


class Withheld:
    """A note is for the caller of the request under way, unless it names another."""

    def __init__(self) -> None:
        self.mark = 0  # rises with each note
        self._notes: OrderedDict[tuple[Pids, object], tuple[int, _Note]]
        self._notes = OrderedDict()

    def refused(self, refusal: Refusal, pids: Pids = frozenset()) -> None:
        self._note((refusal.package, refusal.cause), refusal, pids)

    def forget(self, package: str, cause: Cause) -> None:
        if caller := CALLER.get():
            self._notes.pop((caller.pids, (package, cause)), None)

    def left_out(self, project: Target, entries: Sequence[Entry]) -> None:
        self._note(project, list(entries))
        if (caller := CALLER.get()) and any(it.standing is State.HELD for it in entries):
            caller.held_back = True

    def served(self, project: Target) -> None:
        """The caller has found a file of it to its liking, whatever the listing has left out."""
        if (caller := CALLER.get()) and (caller.pids, project) in self._notes:
            self._note((project, _SERVED), list[Entry]())

    def was_served(self, project: Target, pid: int) -> bool:
        return any(key == (project, _SERVED) and pid in pids for pids, key in self._notes)

    def too_young(self, targets: Iterable[Target]) -> None:
        """Releases, or whole projects, of which an upstream has files that the catalog lacks."""
        reason = f"upstream has it, but it is below the {MIN_AGE} or has no time of upload"
        step = "wait, or use an older version"
        notes = [Refusal(str(it), Cause.UNLISTED, "unlisted", reason, step) for it in targets]
        if notes:
            self._note((notes[0].package, MIN_AGE), notes)

    def lost(self, entries: Iterable[Entry]) -> None:
        """Those that a listing has left out, since a restore has lost what describes them."""
        if notes := sorted(refusal_of_lost(Target.of(it)) for it in entries):
            self._note((notes[0].package, notes[0].reason), notes)

    def since(self, mark: int, pid: int) -> tuple[list[Refusal], list[Refusal]]:
        """The requests refused below a process after a mark, and the versions left out for it."""
        refused, left_out = {}, {}
        for (pids, key), (when, note) in self._notes.items():
            if when <= mark or pid not in pids:
                continue
            if isinstance(note, Refusal):
                refused[key] = note
                continue
            for entry in note:
                if isinstance(entry, Refusal):
                    left_out[entry.package] = entry
                    continue
                package, state = str(Target.of(entry).release), entry.standing.name.lower()
                next_step = f"use another version of {entry.project}"
                left_out[package] = Refusal(package, Cause.REVOKED, state, entry.reason, next_step)
        return list(refused.values()), list(left_out.values())

    def _note(self, key: object, note: _Note, pids: Pids = frozenset()) -> None:
        if not pids and (caller := CALLER.get()):
            pids = caller.pids
        self.mark += 1
        self._notes[pids, key] = self.mark, note
        self._notes.move_to_end((pids, key))
        if len(self._notes) > REMEMBERED:
            self._notes.popitem(last=False)
