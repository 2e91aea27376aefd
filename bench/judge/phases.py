"""Where the time of a run's cold installs went, and what its machines did meanwhile."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from statistics import fmean

import msgspec

from bench.history import PHASES, Line, Trace
from bench.notes import LINES, NOTES, MachineSecond, Note, RealInstall, read_records

RANKS = 50, 90, 99, 100
CAUSES = (
    "a late start",
    "computing",
    "waiting for a core",
    "disk",
    "waiting for a hint or another mirror",
    "waiting for the handshake",
    "waiting for the first byte",
    "bytes under way",
    "waiting for the signed time",
    "waiting for further answers",
)


def _ranked(values: Iterable[float]) -> str:
    ordered = sorted(values)
    return "".join(f"{ordered[math.ceil(len(ordered) * it / 100) - 1]:9.1f}" for it in RANKS)


def causes(line: Line, trace: Trace) -> list[float]:
    """The milliseconds of each of CAUSES. A phase's idle time is a wait for what ends it."""
    cpu = [min(it.cpu, it.wall) for it in trace.phases]
    core = [min(it.cpu_wait, it.wall - used) for it, used in zip(trace.phases, cpu, strict=True)]
    idle = [it.wall - a - b for it, a, b in zip(trace.phases, cpu, core, strict=True)]
    idle[-1] -= (disk := min(trace.disk, idle[-1]))
    return [1000 * (line.late or 0), sum(cpu), sum(core), disk, *idle]


def _installs(lines: Sequence[Line]) -> Iterator[str]:
    traced = [(it, it.trace) for it in lines if it.trace and it.trace.files > 1]
    if not traced:
        return
    traced.sort(key=lambda it: it[0].end - it[0].at)
    yield f"{f'{len(traced):,} cold installs, ms':<38}" + "".join(f"{it:8}%" for it in RANKS)
    for number, name in enumerate(PHASES):
        yield f"  {name:<36}" + _ranked(trace.phases[number].wall for _, trace in traced)
    yield f"  {'all':<36}" + _ranked(1000 * (it.end - it.at) for it, _ in traced)
    groups = traced[: math.ceil(len(traced) * 0.9)], traced[len(traced) * 99 // 100 :]
    split = [[causes(*it) for it in group] for group in groups]
    yield f"{'Mean ms and share':<38}{'up to 90%':>16}{'slowest 1%':>16}   chief cause of"
    chief = Counter(it.index(max(it)) for it in split[1])
    for number, name in enumerate(CAUSES):
        means = ((fmean(it[number] for it in each), fmean(map(sum, each))) for each in split)
        cells = "".join(f"{part:10.1f}{part / whole:6.0%}" for part, whole in means)
        yield f"  {name:<36}{cells}{chief[number]:9}"
    for name in "files", "received", "dials":
        counts = (fmean(getattr(it, name) for _, it in group) for group in groups)
        yield f"  {name:<36}" + "".join(f"{it:10.1f}      " for it in counts).rstrip()


def _machines(seconds: Sequence[MachineSecond]) -> Iterator[str]:
    by_role: dict[str, list[MachineSecond]] = defaultdict(list)
    for it in seconds:
        by_role["+".join(sorted({n.rpartition("-")[0] for n in it.nodes})) or "load"].append(it)
    for role, each in sorted(by_role.items()):
        shares = (f"{name} {fmean(it.shares[name] for it in each):.1%}" for name in each[0].shares)
        yield f"{role}: {', '.join(shares)}; {fmean(it.sent for it in each) / 125e3:.0f} Mbit/s"
    nodes: dict[str, list[float]] = defaultdict(list)
    for name, share in (pair for it in seconds for pair in it.nodes.items()):
        nodes[name.rpartition("-")[0]].append(100 * share)
    for role, shares_of_core in sorted(nodes.items()):
        yield f"{f'One {role} in one second, % of a core':<38}" + _ranked(shares_of_core)


def describe(parts: list[Path], periods: Iterable[tuple[float, float]]) -> Iterator[str]:
    """For the installs that were due in each period."""
    lines = [*read_records(parts, LINES, msgspec.json.Decoder(Line))]
    notes = [*read_records(parts, NOTES, msgspec.json.Decoder(Note))]
    for start, stop in periods:
        due = [it for it in lines if it.op == "install" and start <= it.at < stop]
        outcomes = Counter(it.outcome for it in due).most_common()
        yield f"\nFrom {start:g} to {stop:g} s: " + ", ".join(f"{n:,} {it}" for it, n in outcomes)
        yield from _installs(due)
        real = [it for it in notes if isinstance(it, RealInstall) and start <= it.at < stop]
        if waits := [math.inf if it.error else 1000 * it.seconds for it in real]:
            yield f"{f'{len(real)} real installs, ms':<38}" + _ranked(waits)
        seconds = (it for it in notes if isinstance(it, MachineSecond))
        yield from _machines([it for it in seconds if start < it.at <= stop])
