"""A short memory of what the agent kept from installers, which themselves only say "not found"."""

import re
import time
from collections import OrderedDict, deque
from collections.abc import Iterable, Sequence
from itertools import takewhile

from keelmirror.agent.base.callers import CALLER
from keelmirror.client.lost import refusal_of_lost
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, Refusal
from keelmirror.verify.leaves import Blob, Entry, State
from keelmirror.wire.wants import MIN_AGE

REMEMBERED, _MOST_SENT = 2000, 20_000
_SERVED = "served"
_REQUIRED = re.compile(rb"(?mi)^Requires-Dist:[ \t]*+([^;\r\n]{1,200})")
_MOST_REQUIRED = 500  # of one file

Pids = frozenset[int]  # a caller and its ancestors
_Note = Refusal | list[Refusal] | list[Entry]  # a list is of what a listing has left out


class Withheld:
    """A note is for the caller of the request under way, unless it names another."""

    def __init__(self) -> None:
        self.mark = 0  # rises with each note
        self._notes: OrderedDict[tuple[Pids, object], tuple[int, _Note]]
        self._notes = OrderedDict()
        self._required = deque[tuple[Pids, bytes]](maxlen=REMEMBERED)
        self._unread = deque[tuple[Pids, Blob]](maxlen=REMEMBERED)
        self._sent: dict[tuple[str, str, str], Pids] = {}  # each release's latest caller
        self._files = deque[tuple[float, Pids, Entry]](maxlen=_MOST_SENT)  # and when, in order

    def refused(self, refusal: Refusal, pids: Pids = frozenset()) -> None:
        self._note((refusal.package, refusal.cause), refusal, pids)

    def forget(self, package: str, cause: Cause) -> None:
        if caller := CALLER.get():
            self._notes.pop((caller.pids, (package, cause)), None)

    def left_out(self, project: Target, entries: Sequence[Entry]) -> None:
        self._note(project, list(entries))
        if (caller := CALLER.get()) and any(it.standing is State.HELD for it in entries):
            caller.held_back = True

    def served(self, file: Target) -> None:
        """The caller has found a file to its liking, whatever the listing has left out."""
        if (caller := CALLER.get()) and (caller.pids, file.whole) in self._notes:
            self._note((_SERVED, file.whole, file.version), list[Entry]())

    def served_versions(self, project: Target, pid: int) -> list[str]:
        keys = (key for pids, key in self._notes if type(key) is tuple and pid in pids)
        return [it[2] for it in keys if it[:2] == (_SERVED, project)]

    def read(self, metadata: bytes, pids: Pids = frozenset()) -> None:
        """The caller has been given a wheel's metadata."""
        if not pids and (caller := CALLER.get()):
            pids = caller.pids
        if pids and (lines := _REQUIRED.findall(metadata)):
            self._required.append((pids, b"\n".join(lines[:_MOST_REQUIRED])))

    def sent_whole(self, entry: Entry) -> None:
        """The caller may read the metadata in the file itself."""
        if not (caller := CALLER.get()):
            return
        if entry.metadata:
            self._unread.append((caller.pids, entry.metadata))
        if len(self._sent) > _MOST_SENT:
            self._sent.clear()
        self._sent[_flat(Target.of(entry))] = caller.pids
        self._files.append((time.monotonic(), caller.pids, entry))

    def sent_since(self, moment: float, pid: int) -> list[Entry]:
        recent = takewhile(lambda it: it[0] >= moment, reversed(self._files))
        return [entry for _, pids, entry in recent if pid in pids]

    def was_sent(self, release: Target, pid: int) -> bool:
        return pid in self._sent.get(_flat(release), ())

    def unread_metadata(self, pid: int) -> set[Blob]:
        return {it for pids, it in self._unread if pid in pids}

    def requirements(self, pid: int) -> set[str]:
        """Those in the metadata that was read below a process, without their markers."""
        texts = (it.decode(errors="replace") for pids, it in self._required if pid in pids)
        return {line for it in texts for line in it.splitlines()}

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


def _flat(release: Target) -> tuple[str, str, str]:
    """As in the names of Yarn's files, which do not show where a scope ends."""
    return release.ecosystem, release.project.replace("/", "-"), release.version or ""
