"""A short memory of what the agent kept from installers, which themselves only say "not found"."""

from collections import OrderedDict
from collections.abc import Sequence

from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, Refusal
from keelmirror.verify.leaves import Entry

REMEMBERED = 2000


class Withheld:
    def __init__(self) -> None:
        self.mark = 0  # rises with each note
        self._notes: OrderedDict[object, tuple[int, Refusal | Sequence[Entry]]] = OrderedDict()

    def refused(self, refusal: Refusal) -> None:
        self._note((refusal.package, refusal.cause), refusal)

    def left_out(self, project: Target, entries: Sequence[Entry]) -> None:
        self._note(project, entries)

    def since(self, mark: int) -> tuple[list[Refusal], list[Refusal]]:
        """The requests refused after a mark, and the versions left out of listings."""
        refused, left_out = [], {}
        for when, note in self._notes.values():
            if when <= mark:
                continue
            if isinstance(note, Refusal):
                refused.append(note)
                continue
            for entry in note:
                package, state = str(Target.of(entry).release), entry.standing.name.lower()
                next_step = f"use another version of {entry.project}"
                left_out[package] = Refusal(package, Cause.REVOKED, state, entry.reason, next_step)
        return refused, list(left_out.values())

    def _note(self, key: object, note: Refusal | Sequence[Entry]) -> None:
        self.mark += 1
        self._notes[key] = self.mark, note
        self._notes.move_to_end(key)
        if len(self._notes) > REMEMBERED:
            self._notes.popitem(last=False)
