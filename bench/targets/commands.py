"""The commands. Each prints its figure last."""

import json
import math
import os
import subprocess
import sys
import tempfile
from collections import defaultdict
from collections.abc import Sequence
from functools import partial
from pathlib import Path
from random import Random
from statistics import median
from typing import Any

import click

from bench.compare import surge
from bench.compare.corpus import Corpus
from bench.compare.load import Load
from bench.compare.measure import alternate, cpu_seconds, ratios, rounds_option, row, spread
from bench.compare.servers import Stage
from bench.history import Run
from bench.judge import report
from bench.replay.processes import python_path
from bench.targets import resting, starved
from bench.targets.scenarios import BEGINS, SCENARIOS, Scenario, Script
from bench.workload import REGIONS, Install, Workload
from keelmirror.errors import KeelError

MEMORY = "/dev/shm"
LOCKFILE = 700


@click.group()
def target() -> None:
    """Measure one of the fleet's targets, on one machine of 32 cores."""


def cold_waits(workload: Workload, run: Run, since: float) -> report.Figures:
    """Of a run that broke no promise, so what was refused as revoked was no valid install."""
    cold = {number for number, it in workload.of_type(Install).items() if it.cold}
    return report.spread(
        report.wait(line)
        for line in run.lines
        if line.event in cold and line.at >= since and line.outcome != "revoked"
    )


def in_milliseconds(milliseconds: float | None) -> str:
    return f"{math.inf if milliseconds in (None, report.NEVER) else milliseconds:.0f}"


def _measure(
    name: str,
    scenario: Scenario,
    seed: int,
    warm: int,
    out: Path | None,
    real: Sequence[Path],
    home_mirrors: int,
    **numbers: Any,
) -> None:
    """A refusal of a valid install is an infinite wait. Any other broken promise is a failure."""
    scenario.script(script := Script(scenario.shape(**numbers), seed, home_mirrors))
    with tempfile.TemporaryDirectory(prefix="keel-bench-") as scratch:
        folder, run = (out or Path(scratch)) / "workload", (out or Path(scratch)) / "run"
        script.save(name, folder)
        options = (
            "--out",
            run,
            "--homes",
            MEMORY,
            "--tls",
            "--distance",
            "--no-probe",
            "--warm",
            warm,
            f"--agent-share={scenario.agent_share}",
            *(f"--real={it}" for it in real),
        )
        command = [sys.executable, "-m", "bench", "replay", *map(str, (folder, *options))]
        env = os.environ | {"PYTHONPATH": python_path()}
        done = subprocess.run(command, env=env, stdout=subprocess.PIPE, text=True)
        figures = json.loads(path.read_text()) if (path := run / "report.json").exists() else {}
        if not figures or figures["violations_by_promise"].keys() - {"P5"}:
            raise KeelError(f"the replay failed, so it gives no figure:\n{done.stdout[-2000:]}")
        if scenario.figure in ("cold", "slowest"):
            waits = cold_waits(Workload(folder), Run(run), script.timed_from)
        else:
            waits = figures[f"{scenario.figure}_ms"]
    harness, cores = figures["harness"], figures["harness"]["machine_cpu_share"]
    late, queued = (in_milliseconds(harness[key]["p99"]) for key in ("lateness_ms", "cpu_wait_ms"))
    click.echo(f"At p99, installs started {late} ms late and waited {queued} ms for a core.")
    click.echo(f"Agents were held up for {harness['agents_stall_ms']:.0f} ms at the most.")
    click.echo(f"The cores were {cores['mean']:.0%} busy, and {cores['peak']:.0%} at the most.")
    click.echo(report.saturation(figures))
    click.echo(f"The leader began in region {figures['leader_region']}.")
    if real:
        click.echo(f"Real installs beside the load: {json.dumps(figures['real_installs'])}")
    keys = ("p50", "max") if scenario.figure in ("write", "slowest") else ("p50", "max", "p99")
    shown = ", ".join(f"{key} {in_milliseconds(waits[key])} ms" for key in keys)
    counts = f"{waits['count']} waits, {figures['violations']} violations of P5"
    click.echo(f"{name}: {counts}{report.lateness(harness['late'])}, {shown}")
    sys.exit(done.returncode)


for _name, _it in SCENARIOS.items():
    _options = [
        click.Option(["--seed"], default=0),
        click.Option(["--seconds"], type=click.FloatRange(2 * BEGINS + 1), default=_it.seconds),
        click.Option(["--clients"], type=click.IntRange(8), default=_it.clients),
        click.Option(["--mirrors"], type=click.IntRange(REGIONS), default=12),
        click.Option(
            ["--home-mirrors"],
            type=click.IntRange(0),
            default=_it.home_mirrors,
            help="Fill the busiest region up to so many.",
        ),
        click.Option(["--files-per-s"], type=click.FloatRange(1), default=_it.files_per_s),
        click.Option(["--versions"], type=click.IntRange(500), default=20_000),
        click.Option(["--lockfiles"], type=click.IntRange(1), default=500),
        click.Option(["--warm"], type=click.IntRange(0), default=_it.warm, help="As in `replay`."),
        click.Option(
            ["--real"],
            type=click.Path(path_type=Path, resolve_path=True),
            multiple=True,
            help="As in `replay`.",
        ),
        click.Option(
            ["--out"],
            type=click.Path(path_type=Path, resolve_path=True),
            help="Keep the workload and the run here.",
        ),
    ]
    target.add_command(
        click.Command(_name, None, partial(_measure, _name, _it), [*_options], _it.about)
    )


@target.command()
@click.option("--times", type=click.FloatRange(1), default=3, help="That rate, in the surge.")
@surge.rate_option
@click.option("--seconds", type=click.FloatRange(1), default=10, help="Of the surge.")
@click.option("--rivals", type=click.IntRange(0), default=8, help="Busy loops on their core.")
def overload(times: float, rate: float, seconds: float, rivals: int) -> None:
    """Goodput of two mirrors on one core in a surge, and the waits 5 s after it.

    Clients that wait keep dialling, so only slowed mirrors leave this machine the cores for them.
    """
    (figures,) = surge.measure(1, 2, rivals, times, seconds, rate)
    for name, value in figures.items():
        row(name, f"{value:,.0f}")
    waited = max(figures[name] for name in (surge.LATENESS, surge.CPU_WAIT))
    click.echo("The harness " + ("was saturated." if waited > report.LATE_MS else "had room."))
    after, before = figures["p99 then"], figures["p99 before"]
    late = [f"installs by {figures[surge.LATENESS] / 1000:.2f} s"]
    click.echo(
        f"overload: p99 {before:.0f} ms before and {after:.0f} ms after"
        f"{report.lateness(late * (figures[surge.LATENESS] > report.LATE_MS))}, "
        f"goodput {figures[surge.GOODPUT]:.0f} %"
    )


@target.command("starved")
@click.option("--rivals", type=click.IntRange(0), default=90, help="Busy loops on their core.")
def starved_command(rivals: int) -> None:
    """40 fresh machines' waits, while all the nodes of a fleet share one crowded core."""
    with tempfile.TemporaryDirectory(prefix="keel-bench-") as folder:
        waits = starved.measure(Path(folder), rivals)
    click.echo(
        f"starved: {waits.count(math.inf)} of {len(waits)} refused, "
        f"p50 {median(waits):.1f} s, max {max(waits):.1f} s"
    )
    sys.exit(math.inf in waits)


@target.command("resting")
@click.option("--listeners", type=click.IntRange(2), default=667)
@click.option("--seconds", type=click.FloatRange(2), default=10, help="Of each phase.")
def resting_command(listeners: int, seconds: float) -> None:
    """The share of a core that one mirror of the calm fleet uses."""
    shares = resting.measure(listeners, seconds)
    for name, share in shares.items():
        row(name, f"{share:.1f}")
    click.echo(f"resting: {[*shares.values()][-1]:.1f} % of a core")


@target.command()
@rounds_option
@click.option("--seconds", type=click.FloatRange(0.1), default=3.0, help="Of a turn.")
@click.option("--versions", type=click.IntRange(500), default=20_000)
def core(rounds: int, seconds: float, versions: int) -> None:
    """Cold installs a second on one core of a mirror, and of nginx: 700 files of npm's sizes."""
    *others, last = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others or [last])
    costs, shares = defaultdict[str, list[float]](list), defaultdict[str, list[float]](list)

    def turn(name: str, load: Load) -> float:
        before, tally = cpu_seconds(load.server.pids), load.run()
        if tally.shed or tally.unfinished:
            raise KeelError(f"{name} did not serve every install")
        costs[name].append(
            1000 * (cpu := cpu_seconds(load.server.pids) - before) / len(tally.waits)
        )
        shares[name].append(100 * cpu / tally.seconds)
        return len(tally.waits) / tally.seconds

    with (
        tempfile.TemporaryDirectory(prefix="keel-bench-") as folder,
        Stage(Corpus(Path(folder), versions, 40, pypi_share=0)) as stage,
        stage.mirror(tls=True) as mirror,
        stage.nginx(tls=True) as nginx,
    ):
        mix, sides = stage.corpus.mix("npm"), {}
        lockfiles = [Random(0).sample(it, LOCKFILE) for it in mix if len(it) >= LOCKFILE] or mix
        for name, server in ("keel", mirror), ("nginx", nginx):
            for _ in range(2):  # a mirror keeps in memory what is asked for twice
                Load(server, lockfiles).run()
            for thread in (it for pid in server.pids for it in os.listdir(f"/proc/{pid}/task")):
                os.sched_setaffinity(int(thread), [last])
            sides[name] = partial(turn, name, Load(server, lockfiles, seconds, at_once=1))
        rates = alternate(sides, rounds)
    size = sum(item.size for it in lockfiles for item in it) / len(lockfiles)
    click.echo(f"{len(lockfiles)} lockfiles, of {size / 1e6:.1f} MB on average")
    row("server", "installs a second", "CPU for one, ms", "its core was busy, %")
    for name in sides:
        row(name, spread(rates[name]), spread(costs[name]), spread(shares[name], 0))
    click.echo(
        f"core: {ratios(rates['keel'], rates['nginx'])} of nginx's, "
        f"{median(rates['keel']):.1f} installs a second"
    )
