"""python -m bench simulate NAME: a case of `bench target`, on the virtual clock."""

import math
import tempfile
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import click

from bench.generate.shapes import NAMED
from bench.judge import report
from bench.simulator import fleet
from bench.simulator.fleet import Hardware, Wait
from bench.targets.commands import in_milliseconds
from bench.targets.scenarios import BEGINS, CROWD_SECONDS, SCENARIOS, Script
from bench.workload import Workload

# The others turn on misses, disks or writes, of which the simulator has no model.
MODELLED = "calm dead frozen slow flapping region region-stalled region-slow dead-connection burst"
AFTERWARDS = BEGINS + CROWD_SECONDS + 10
FLEET_CORES, FLEET_GBIT = 4, 10  # of each mirror, as docs/performance.md sizes them


def workload_of(name: str, seed: int, *, full: bool = False, **numbers: Any) -> Workload:
    """As `bench target` makes it, unless it is to have the `full` size."""
    case, whole = SCENARIOS[name], NAMED["fleet"]
    size: dict[str, Any] = {"seconds": case.seconds, "versions": 20_000, "lockfiles": 500}
    if full:
        size |= {key: getattr(whole, key) for key in ("clients", "mirrors", "files_per_s")}
        size |= {"size_scale": 1} if name == "burst" else {}
    else:
        size |= {"clients": case.clients, "mirrors": 12, "files_per_s": case.files_per_s}
    shape = case.shape(**size | {key: it for key, it in numbers.items() if it is not None})
    case.script(script := Script(shape, seed, case.home_mirrors))
    with tempfile.TemporaryDirectory(prefix="keel-bench-") as folder:
        script.save(name, Path(folder))
        return Workload(Path(folder))


def _shown(waits: Iterable[Wait]) -> str:
    milliseconds = [1000 * it.seconds for it in waits]
    figures = report.spread(milliseconds)
    shown = (f"{key} {in_milliseconds(figures[key])} ms" for key in ("p50", "max", "p99"))
    return f"{len(milliseconds)} waits, {milliseconds.count(math.inf)} failed, {', '.join(shown)}"


@click.command()
@click.argument("name", type=click.Choice(MODELLED.split()))
@click.option("--seed", default=0)
@click.option("--full", is_flag=True, help="40,000 clients, and 120 mirrors of 4 cores.")
@click.option("--clients", type=click.IntRange(8))
@click.option("--mirrors", type=click.IntRange(6))
@click.option("--files-per-s", type=click.FloatRange(1))
@click.option("--size-scale", type=click.FloatRange(0), help="Of real files' sizes.")
@click.option("--pypi-share", type=click.FloatRange(0, 1), help="Of lockfiles.")
@click.option("--client-gbit", type=click.FloatRange(0.0001), default=Hardware.client_gbit)
def simulate(name: str, seed: int, full: bool, client_gbit: float, **numbers: Any) -> None:
    """Run a case of `target` on a virtual clock, with the product's own choice of mirrors."""
    hardware = (
        Hardware(FLEET_CORES, FLEET_GBIT, client_gbit)
        if full
        else Hardware(client_gbit=client_gbit)
    )
    outcome = fleet.simulate(workload_of(name, seed, full=full, **numbers), hardware, seed)
    counts, waits = outcome.counts, [it for it in outcome.waits if it.at >= BEGINS]
    costs = (
        f"{counts[it] / counts['installs']:.2f} {it}" for it in ("handshakes", "requests", "hints")
    )
    sent, far = (counts[it] / counts["bytes wanted"] for it in ("bytes", "bytes from afar"))
    click.echo(f"For each install: {', '.join(costs)}.")
    click.echo(f"Mirrors sent {sent:.2f} times the bytes wanted, and {far:.2f} came from afar.")
    if name == "burst":
        during = [it for it in waits if it.at < BEGINS + CROWD_SECONDS]
        click.echo(f"Before: {_shown(it for it in outcome.waits if it.at < BEGINS - 1)}")
        click.echo(f"Elsewhere: {_shown(it for it in during if it.region)}")
        click.echo(f"10 s later: {_shown(it for it in waits if it.at >= AFTERWARDS)}")
        waits = [it for it in during if not it.region]
    click.echo(f"{name}: {_shown(waits)}")
