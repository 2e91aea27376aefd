"""The figures of a run: report.json."""

import math
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterable
from itertools import accumulate
from statistics import median
from typing import Any

import msgspec

from bench.history import Line
from bench.judge.merge import UNRECORDED
from bench.judge.outages import Span
from bench.judge.promises import Judge, Violation
from bench.notes import (
    Heard,
    Imported,
    Led,
    LoadUsage,
    MachineUsage,
    NodeUsage,
    Note,
    Probed,
    RealInstall,
    Routed,
)
from bench.workload import Fault, Install

NEVER = 1e308  # an infinite wait, since JSON has no infinity
AFTERMATH_SECONDS = 2  # after a node's fault, which still count as part of it
GONE_SECONDS = 2  # a client that left sooner after a revocation was saved says nothing about it
WINDOW_SECONDS = 5
LATE_MS, BUSY = 25, 0.85  # beyond either, the harness was too slow to trust the waits
FAULT_LATE_MS = 500  # at its beginning or its end

Figures = dict[str, Any]


def spread(milliseconds: Iterable[float] | Counter[float]) -> Figures:
    """Nearest-rank percentiles, or nulls without samples."""
    counts = Counter(milliseconds)
    values = sorted(counts)
    ranks = list(accumulate(counts[value] for value in values))
    figures: Figures = {"count": ranks[-1] if ranks else 0}
    for name, percent in (("p50", 50), ("p99", 99), ("max", 100)):
        rank = math.ceil(figures["count"] * percent / 100)
        figures[name] = min(NEVER, round(values[bisect_left(ranks, rank)], 2)) if ranks else None
    return figures


def _ratio(amount: float, per: float) -> float | None:
    return round(amount / per, 2) if per else None


def wait(line: Line) -> float:
    return (line.end - line.at) * 1000 if line.outcome == "ok" else math.inf


def revocation_times(revokes: list[Line], heard: list[Heard]) -> Figures:
    """A sample for each saved revocation and each connected client."""
    revokes = sorted(revokes, key=lambda line: line.version or 0)
    versions = [line.version or 0 for line in revokes]
    steps: dict[tuple[int, int], Counter[int]] = defaultdict(Counter)
    for note in heard:
        for before, after, gaps in note.steps:
            steps[before, after].update(accumulate(gaps))
    submitted: Counter[float] = Counter()
    saved: Counter[float] = Counter()
    for (before, after), times in steps.items():
        stop = bisect_right(versions, after) if after else None
        for line in revokes[bisect_right(versions, before) : stop]:
            for time, clients in times.items():
                if after or time / 1000 > line.end + GONE_SECONDS:
                    held = time if after else math.inf
                    submitted[max(0, held - round(line.at * 1000))] += clients
                    saved[max(0, held - round(line.end * 1000))] += clients
    return {"revocation_ms": spread(submitted), "revocation_after_saved_ms": spread(saved)}


def _waits(judge: Judge, valid: list[tuple[Install, Line]]) -> Figures:
    timed = [(install, line) for install, line in valid if len(install.files) > 1]
    cold = [(install, line) for install, line in timed if install.cold]
    spans = {s[:2]: s for role in ("mirror", "authority") for s in judge.outages.spans[role]}
    periods: dict[bool, list[float]] = {True: [], False: []}
    windows: dict[int, list[float]] = defaultdict(list)
    for _, line in cold:
        faulty = any(span.touches(line, AFTERMATH_SECONDS) for span in spans.values())
        periods[faulty].append(wait(line))
        windows[int(line.at // WINDOW_SECONDS) * WINDOW_SECONDS].append(wait(line))
    return {
        "cold_wait_ms": spread(wait(line) for _, line in cold),
        "quiet_cold_wait_ms": spread(periods[False]),
        "fault_cold_wait_ms": spread(periods[True]),
        "cold_wait_ms_up_to_1000_files": spread(
            wait(line) for install, line in cold if len(install.files) <= 1000
        ),
        "warm_wait_ms": spread(wait(line) for install, line in timed if not install.cold),
        "cold_wait_ms_by_time": [{"at": at, **spread(windows[at])} for at in sorted(windows)],
    }


def real_installs(judge: Judge, notes: list[Note]) -> Figures:
    """Projects differ, so each wait under faults is also taken as a multiple of its calm median."""
    spans = [span for role in ("mirror", "authority") for span in judge.outages.spans[role]]
    spans += (Span(it.at, it.at + it.seconds) for it in judge.workload.manifest.slow_links)
    waits: dict[str, dict[bool, list[float]]] = defaultdict(lambda: {False: [], True: []})
    installs = [note for note in notes if isinstance(note, RealInstall)]
    for it in installs:
        line = Line(0, "install", it.at, it.at + it.seconds, outcome="error" if it.error else "ok")
        faulty = any(span.touches(line, AFTERMATH_SECONDS) for span in spans)
        waits[it.project][faulty].append(wait(line))
    multiples = (
        wait / median(each[False]) if wait < math.inf else wait
        for each in waits.values()
        for wait in each[True]
        if each[False]
    )
    return {
        "failed": sum(bool(it.error) for it in installs),
        "fault_over_quiet_median": spread(multiples),
        "projects": {
            name: {"quiet_ms": spread(each[False]), "fault_ms": spread(each[True])}
            for name, each in sorted(waits.items())
        },
    }


def _nodes(notes: list[Note]) -> dict[str, Figures]:
    totals = (note for note in notes if isinstance(note, NodeUsage))
    # They only grow, and copies of the notes may have been read in any order.
    ordered = sorted(totals, key=lambda it: (it.cpu_seconds, it.deaths, it.peak_anonymous_bytes))
    latest = {(it.name, it.witness): it for it in ordered}
    usages: dict[str, list[NodeUsage]] = defaultdict(list)
    for usage in latest.values():
        usages[usage.name].append(usage)
    return {
        name: {
            "cpu_seconds": round(sum(usage.cpu_seconds for usage in each), 2),
            "peak_anonymous_mb": round(max(usage.peak_anonymous_bytes for usage in each) / 1e6, 1),
            "peak_cpu_share": max(usage.peak_cpu_share for usage in each),
            "deaths": sum(usage.deaths for usage in each),
        }
        for name, each in sorted(usages.items())
    }


def _harness(judge: Judge, notes: list[Note]) -> Figures:
    loads, lines = (
        [it for it in notes if isinstance(it, LoadUsage)],
        [it for _, it in judge.installs],
    )
    lateness = spread(line.late * 1000 for line in lines if line.late is not None)
    cold, warm = (
        spread(
            line.late * 1000
            for it, line in judge.installs
            if it.cold == kind and line.late is not None
        )
        for kind in (True, False)
    )
    faults = [(it, judge.lines[n]) for n, it in judge.workload.of_type(Fault).items()]
    fault_lateness = spread(1000 * max(line.late or 0, line.end - it.ends) for it, line in faults)
    missed = sum(line.outcome == "missed" for _, line in faults)
    unrecorded = sum(line.detail == UNRECORDED for line in lines)
    late = {
        f"faults by up to {(fault_lateness['max'] or 0) / 1000:.1f} s": (fault_lateness["max"] or 0)
        > FAULT_LATE_MS,
        f"{missed} faults never applied": missed,
        **{
            f"{kind} installs by up to {(it['max'] or 0) / 1000:.2f} s": (it["p99"] or 0) > LATE_MS
            for kind, it in (("cold", cold), ("warm", warm))
        },
        f"{unrecorded} installs never recorded": unrecorded,
    }
    cpu_wait = spread(line.cpu_wait * 1000 for line in lines if line.cpu_wait is not None)
    busiest, busiest_agents = (
        max(
            (it.cpu_seconds / it.seconds for it in loads if it.seconds and it.agents == kind),
            default=0,
        )
        for kind in (False, True)
    )
    descriptors = max((load.descriptor_share for load in loads), default=0)
    cores = [share for it in notes if isinstance(it, MachineUsage) for share in it.cpu_shares] or [
        0
    ]
    routed = next((it for it in notes if isinstance(it, Routed)), Routed(0, 0))
    signs = {
        "installs started late": (lateness["p99"] or 0) > LATE_MS,
        "installs waited for a core": (cpu_wait["p99"] or 0) > LATE_MS,
        "a load process was busy": busiest > BUSY,
        "a process of agents was busy": busiest_agents > BUSY,
        "faults were late": (fault_lateness["max"] or 0) > FAULT_LATE_MS,
        "a load process was short of descriptors": descriptors > BUSY,
        "a machine's cores were busy": max(cores) > BUSY,
        "packets were late": routed.late > routed.packets / 100,
    }
    cpu = sum(load.cpu_seconds + load.install_cpu_seconds for load in loads)
    own_cpu = sum(load.own_cpu_seconds + load.own_install_cpu_seconds for load in loads)
    return {
        "saturated": any(signs.values()),
        "signs": [sign for sign, seen in signs.items() if seen],
        "late": [what for what, seen in late.items() if seen],
        "lateness_ms": lateness,
        "cold_lateness_ms": cold,
        "agents_stall_ms": 1000 * max((it.stall_seconds for it in loads if it.agents), default=0),
        "fault_lateness_ms": fault_lateness,
        "cpu_wait_ms": cpu_wait,
        "load_processes": sum(not it.agents for it in loads),
        "busiest_process_cpu_share": round(max(busiest, busiest_agents), 3),
        "descriptor_share": round(descriptors, 3),
        "machine_cpu_share": {"mean": round(sum(cores) / len(cores), 3), "peak": max(cores)},
        "packets": msgspec.structs.asdict(routed),
        "cpu_seconds": round(cpu, 2),
        "hashing_and_deleting_cpu_seconds": round(own_cpu, 2),
    }


def saturation(figures: Figures) -> str:
    """A sentence on whether the harness or the nodes were at their limits."""
    harness, nodes = figures["harness"], ", ".join(figures["saturated_nodes"])
    own = "The harness had room."
    if harness["saturated"]:
        own = f"The harness was saturated, which the waits include: {'; '.join(harness['signs'])}."
    return f"{own} " + (
        f"Saturated for a second or more: {nodes}." if nodes else "No node was saturated."
    )


def lateness(late: list[str]) -> str:
    """For a run's last line. It is empty if all was on time."""
    return f", LATE ({'; '.join(late)})" if late else ""


def report(judge: Judge, notes: list[Note], violations: list[Violation]) -> Figures:
    workload, seconds = judge.workload, judge.workload.horizon
    ok = [(install, line) for install, line in judge.installs if line.outcome == "ok"]
    delivered = sum(len(install.files) for install, _ in ok)
    size = sum(workload.files[line].size for install, _ in ok for line in install.files)
    took = max([seconds, *(line.end for _, line in ok)])
    valid = [
        (install, line)
        for install, line in judge.installs
        if line.outcome == "ok" or judge.writes.valid(install.files, line)
    ]
    # An install on a client that is itself down or cut off says nothing about the network.
    timed = [(i, line) for i, line in valid if not judge.outages.client_down(i.client, line)]
    cold = [(len(i.files), line.metadata_bytes or 0) for i, line in ok if i.cold and i.files[1:]]
    heard = [note for note in notes if isinstance(note, Heard)]
    nodes = _nodes(notes)
    mirror_cpu = sum(node["cpu_seconds"] for name, node in nodes.items() if "mirror" in name)
    harness = _harness(judge, notes)
    client_cpu = harness["cpu_seconds"] - harness["hashing_and_deleting_cpu_seconds"]
    outcomes: dict[str, Counter[str | None]] = defaultdict(Counter)
    for line in judge.lines.values():
        outcomes[line.op][line.outcome] += 1
    waits = _waits(judge, timed)
    by_time = waits.pop("cold_wait_ms_by_time")
    return {
        "format": 1,
        "violations": len(violations),
        "violations_by_promise": Counter(violation.promise for violation in violations),
        "offered_files_per_s": _ratio(workload.installed_files, seconds),
        "achieved_files_per_s": _ratio(delivered, took),
        "installed_mbit_per_s": _ratio(size * 8 / 1e6, took),
        "failed_valid_installs": sum(line.outcome != "ok" for _, line in timed),
        "valid_installs_on_faulty_clients": len(valid) - len(timed),
        **waits,
        **revocation_times([line for line in judge.writes.saved if line.op == "revoke"], heard),
        "real_installs": real_installs(judge, notes),
        "write_ms": spread((line.end - line.at) * 1000 for line in judge.writes.saved),
        "mirror_cpu_us_per_file": _ratio(mirror_cpu * 1e6, delivered),
        "client_cpu_us_per_file": _ratio(client_cpu * 1e6, delivered),
        "metadata_bytes_per_cold_file": _ratio(sum(b for _, b in cold), sum(n for n, _ in cold)),
        "harness": harness,
        "saturated_nodes": [name for name, node in nodes.items() if node["peak_cpu_share"] > BUSY],
        "outcomes": outcomes,
        "revoked_files_asked_of_mirrors": sum(n.files for n in notes if isinstance(n, Probed)),
        "import": next(
            (msgspec.structs.asdict(note) for note in notes if isinstance(note, Imported)), None
        ),
        "setup": judge.run.setup,
        "leader_region": next((note.region for note in notes if isinstance(note, Led)), None),
        "nodes": nodes,
        "cold_wait_ms_by_time": by_time,
    }
