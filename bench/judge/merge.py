"""Joining what the machines recorded into one run."""

from collections.abc import Iterator
from pathlib import Path
from typing import Literal

import msgspec

from bench.history import Final, Line, Served
from bench.notes import LINES, NOTES, Began, Heard, Note, Stalled, read_records
from bench.replay.layout import Layout
from bench.workload import Event, Fault, Install, Seconds, Workload, write_json, write_lines
from keelmirror.errors import KeelError

UNRECORDED = "its machine left no record of it"


class Outside(msgspec.Struct, forbid_unknown_fields=True):
    """A fault that struck whole machines from outside the harness."""

    kind: Literal["kill", "pause", "partition"]  # a power cut is a kill
    machines: list[str]
    at: float  # seconds since time 0, or since 1970
    seconds: Seconds


def _expand(outside: Outside, layout: Layout, began: list[Began]) -> Iterator[Fault]:
    at = outside.at - began[0].start if outside.at > began[0].start / 2 else outside.at
    for machine in outside.machines:
        share, killed = layout.share(machine), outside.kind == "kill"
        returns = [each.at for each in began if killed and each.machine == machine and each.at > at]
        seconds = max(outside.seconds, min(returns, default=at) - at)
        for role, index in share.nodes:
            yield Fault(max(at, 0), outside.kind, role, index, seconds)
        for client in share.clients:  # whose homes do not outlive the harness
            yield Fault(max(at, 0), "wipe" if killed else outside.kind, "client", client, seconds)


def _unrecorded(number: int, event: Event, end: float) -> Line:
    detail = UNRECORDED
    if isinstance(event, Fault):
        return Line(number, "fault", event.at, event.ends, outcome="missed", detail=detail)
    line = Line(number, event.op, event.at, max(end, event.at), detail=detail)
    line.outcome = "error" if isinstance(event, Install) else "unknown"
    return line


def merge(
    workload: Workload, layout: Layout, parts: list[Path], outside: list[Outside], out: Path
) -> list[Note]:
    """Write the run's files. Returns the notes that the report needs."""
    notes = list(read_records(parts, NOTES, msgspec.json.Decoder(Note)))
    began = [note for note in notes if isinstance(note, Began)]
    if len({note.start for note in began}) != 1:
        raise KeelError("the folders must hold the records of exactly one run")
    lines = {line.event: line for line in read_records(parts, LINES, msgspec.json.Decoder(Line))}
    end = max([workload.horizon, *(line.end for line in lines.values())])

    def history() -> Iterator[dict[str, object]]:
        for number, event in workload.events.items():
            line = lines.get(number) or _unrecorded(number, event, end)
            if isinstance(event, Install) and line.outcome not in ("ok", "error"):
                line.refused = line.refused or event.files
            yield dict.fromkeys(Line.__struct_fields__[:6]) | msgspec.to_builtins(line)

    faults = [note.fault for note in notes if isinstance(note, Stalled)]
    faults += [fault for each in outside for fault in _expand(each, layout, began)]
    out.mkdir(parents=True, exist_ok=True)
    write_lines(out / "history.jsonl", history())
    write_lines(out / "sightings.jsonl", (n for n in notes if isinstance(n, Served | Final)))
    write_lines(out / "outside.jsonl", faults)
    write_json(out / "run.json", msgspec.structs.replace(layout.setup, start=began[0].start))

    struck = {machine for each in outside for machine in each.machines}
    for note in notes:
        if isinstance(note, Heard) and note.machine in struck:
            note.steps = []  # its clients were not connected throughout
    return notes
