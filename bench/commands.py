"""The commands and their options."""

import math
import shutil
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import fields, replace
from pathlib import Path
from typing import Any, TypeVar

import click
import msgspec

from bench.compare import compare
from bench.generate import traffic
from bench.generate.ramp import ramp
from bench.generate.shapes import NAMED, Shape
from bench.history import Run, Setup
from bench.judge import phases, promises
from bench.judge.merge import Outside, merge
from bench.judge.plot import plot
from bench.judge.promises import Judge, Violation
from bench.judge.report import NEVER, lateness, report, saturation
from bench.replay import layout as layouts
from bench.replay import prebuilt, real_installs
from bench.replay.layout import Hosts, Layout
from bench.replay.machine import Job, Machine
from bench.replay.network import Network, address, regions
from bench.replay.processes import guard, leave_working_folder
from bench.replay.run import AGENTS_SHARE, Options, Runner, stop_all
from bench.simulator.commands import simulate
from bench.targets.commands import target
from bench.workload import REGIONS, Workload, read_json, read_lines, write_json
from keelmirror.errors import KeelError

F = TypeVar("F", bound=Callable[..., Any])
PATH = click.Path(path_type=Path, resolve_path=True)
SHOWN = 30
RESULTS = ("history.jsonl", "sightings.jsonl", "outside.jsonl", "run.json", "report.json")


def _all_of(*decorators: Callable[[F], F]) -> Callable[[F], F]:
    def decorate(function: F) -> F:
        for decorator in reversed(decorators):
            function = decorator(function)
        return function

    return decorate


def _shape_option(name: str, kind: Any) -> Callable[[F], F]:
    types = {
        int: click.IntRange(0 if name == "burst" else 1),
        float: click.FloatRange(0),
        bool: bool,
    }
    flag = "--" + name.replace("_", "-")
    return click.option(flag, type=types.get(kind) or click.Choice(kind.__args__))


workload_argument = click.argument("folder", metavar="DIR", type=PATH)
setup_options = _all_of(
    click.option("--replicas", type=click.Choice([1, 3, 5]), default=5),
    click.option("--tls", is_flag=True, help="Use TLS on loopback too."),
    click.option("--workers", type=click.IntRange(0), default=1, help="Processes of each mirror."),
    click.option(
        "--warm",
        type=click.IntRange(0),
        default=0,
        metavar="N",
        help="Before time 0, fill the mirrors with the files that N or more installs name.",
    ),
)
real_option = click.option(
    "--real",
    type=PATH,
    multiple=True,
    metavar="PROJECT",
    help="Time whole installs of it beside the load: a folder that `compare install` has made.",
)
processes_option = click.option(
    "--processes", type=click.IntRange(0), default=0, help="Load processes on this machine."
)


@click.group(context_settings={"show_default": True, "help_option_names": ["-h", "--help"]})
def bench() -> None:
    """Make workloads, replay them on real nodes, and check the promises."""


bench.add_command(compare)
bench.add_command(target)
bench.add_command(simulate)


@bench.command()
@click.argument("name", metavar="NAME", type=click.Choice(list(NAMED), case_sensitive=False))
@workload_argument
@click.option("--scale", type=click.FloatRange(0, min_open=True), default=1.0)
@click.option("--seed", type=int, default=0)
@_all_of(*(_shape_option(each.name, each.type) for each in fields(Shape)))
def generate(name: str, folder: Path, scale: float, seed: int, **numbers: Any) -> None:
    """Write a workload: smoke, steady, revocations, real-sizes, faults or fleet.

    --scale multiplies its versions, clients, mirrors and load. The other options set one number.
    """
    given = {key: value for key, value in numbers.items() if value is not None}
    shape = replace(NAMED[name].scaled(scale), **given)
    if shape.deadline_seconds < 10 or shape.versions < 500:
        raise KeelError("a workload needs a deadline of 10 s or more, and 500 versions or more")
    traffic.generate(name, shape, seed, folder)


@bench.command("ramp")
@workload_argument
@click.argument("out", type=PATH)
@click.argument("factors", type=click.FloatRange(0, min_open=True), nargs=-1, required=True)
@click.option("--seconds", default=20.0, help="Of each step.")
def ramp_command(folder: Path, out: Path, factors: tuple[float, ...], seconds: float) -> None:
    """Write a workload that raises another's load by each factor in turn."""
    ramp(folder, out, list(factors), seconds)


@bench.command("plot")
@workload_argument
@click.argument("run", type=PATH)
@click.argument("picture", type=PATH)
def plot_command(folder: Path, run: Path, picture: Path) -> None:
    """Draw a run's load and waits over time."""
    plot(Workload(folder), Run(run), run / "report.json", picture)


@bench.command("phases")
@click.argument("parts", metavar="FOLDER...", type=PATH, nargs=-1, required=True)
@click.option("--period", type=(float, float), multiple=True, help="From and to, in seconds.")
def phases_command(parts: tuple[Path, ...], period: tuple[tuple[float, float], ...]) -> None:
    """Say where the time went, by the machines' records anywhere under the folders."""
    for line in phases.describe(list(parts), period or [(0, math.inf)]):
        click.echo(line)


def _verdict(violations: list[Violation], late: str = "") -> None:
    for violation in violations[:SHOWN]:
        click.echo(str(violation))
    click.echo(f"{len(violations)} violations{late}")
    sys.exit(1 if violations else 0)


@bench.command()
@workload_argument
@click.argument("run", type=PATH)
def check(folder: Path, run: Path) -> None:
    """Judge a recorded run. Exits 1 if any promise was broken."""
    _verdict(promises.check(Workload(folder), Run(run)))


def _conclude(
    workload: Workload, layout: Layout, parts: list[Path], outside: list[Outside], out: Path
) -> None:
    notes = merge(workload, layout, parts, outside, out)
    run = Run(out)
    judge = Judge(workload, run)
    violations = [*promises.malformed(workload, run), *judge.violations()]
    write_json(out / "report.json", figures := report(judge, notes, violations))
    for name in list(figures)[3 : list(figures).index("import")]:
        text = msgspec.json.format(msgspec.json.encode(figures[name]), indent=0).decode()
        plain = text.replace(msgspec.json.encode(NEVER).decode(), "never").replace('"', "")
        click.echo(f"{name:<34}{plain}")
    click.echo(saturation(figures))
    for name in (name for name, node in figures["nodes"].items() if node["deaths"]):
        click.echo(f"{name} died without a fault: see its log.")
    _verdict(violations, lateness(figures["harness"]["late"]))


@contextmanager
def _scratch(parent: Path) -> Iterator[Path]:
    parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="data-", dir=parent) as folder:
        yield Path(folder)


def _prepare(
    workload: Workload,
    site: Path,
    hosts: Hosts,
    setup: Setup,
    real: Sequence[Path],
    port: int = 0,
    kept_ports: Sequence[int] = (),
) -> Layout:
    layout = layouts.prepare(
        workload, site, hosts, setup, port, [it.name for it in real], kept_ports
    )
    real_installs.copy_projects(real, site)
    return layout


def _replay(
    job: Job, options: Options, start: float | None, network: Network | None = None
) -> None:
    runner = Runner(Machine(job), options, network)
    runner.run(runner.replay(start), keep_nodes=False)
    runner.machine.recorder.compress()


@bench.command()
@workload_argument
@click.option("--out", type=PATH, required=True, metavar="RUN")
@click.option("--data", type=PATH, help="Where nodes and clients keep their data. [default: RUN]")
@click.option("--homes", type=PATH, help="Another place for the clients' data, such as /dev/shm.")
@setup_options
@click.option("--distance", is_flag=True, help="Put the regions 30 to 200 ms apart.")
@real_option
@processes_option
@click.option(
    "--agent-share",
    type=click.FloatRange(0, 1),
    default=AGENTS_SHARE,
    help="Of the clients' cores, for their agents alone.",
)
@click.option("--restart", is_flag=True, help="Restart nodes that die without a fault.")
@click.option("--probe/--no-probe", default=True, help="Ask the mirrors for revoked files.")
@click.option("--layout", type=PATH, help="On several machines: the file that `prepare` wrote.")
@click.option("--machine", help="With --layout: this machine's host name.")
@click.option("--start", type=float, help="With --layout: time 0, in seconds since 1970.")
@click.option("--linger", default=60.0, help="With --layout: how long nodes outlast the load.")
def replay(
    folder: Path,
    out: Path,
    data: Path | None,
    homes: Path | None,
    layout: Path | None,
    machine: str | None,
    start: float | None,
    real: Sequence[Path],
    **rest: Any,
) -> None:
    """Start a cluster, replay a workload, stop the cluster and check the history."""
    leave_working_folder()
    options = Options(**{each.name: rest.pop(each.name) for each in fields(Options)})
    if layout or machine or start:
        if not (layout and machine and start and data):
            raise click.UsageError("--layout, --machine, --start and --data go together")
        if rest["distance"] or homes:
            raise click.UsageError("--distance and --homes are for a run on one machine")
        if real or Setup(**rest) != Setup():
            raise click.UsageError("with --layout, the cluster's options belong to `prepare`")
        since = max(0, time.time() - start)
        _replay(Job(str(layout), machine, str(data), str(out), str(folder), since), options, start)
        return

    workload, part = Workload(folder), out / "machine"
    shutil.rmtree(part, ignore_errors=True)
    for name in RESULTS:
        (out / name).unlink(missing_ok=True)
    with ExitStack() as stack:
        scratch, network = stack.enter_context(_scratch(data or out)), None
        homes = stack.enter_context(_scratch(homes)) if homes else scratch
        prepared = _prepare(workload, scratch, Hosts(), Setup(**rest), real)
        if prepared.setup.distance:
            hosts = *map(address, range(REGIONS)), *prepared.hosts.values()
            network = stack.enter_context(regions(hosts, prepared.slow_links, scratch))
        stack.enter_context(guard(scratch))
        job = Job(
            str(scratch / layouts.FILE),
            prepared.writer,
            str(scratch),
            str(part),
            str(folder),
            homes=str(homes),
        )
        _replay(job, options, None, network)
    _conclude(workload, prepared, [part], [], out)


def _hosts_option(name: str) -> Callable[[F], F]:
    def split(_: object, __: object, groups: tuple[str, ...]) -> list[list[str]]:
        if not all(hosts := [group.replace(",", " ").split() for group in groups]):
            raise click.BadParameter("it names no host")
        return hosts

    return click.option(name, multiple=True, required=True, metavar="HOSTS", callback=split)


@bench.command()
@workload_argument
@click.option("--out", type=PATH, required=True, help="The folder that every machine gets.")
@_all_of(*map(_hosts_option, ("--authorities", "--mirrors", "--load")))
@click.option(
    "--writer", default="", help="The host that imports and writes. [default: first load]"
)
@click.option("--port", type=click.IntRange(0, 60000), default=0, help="The first port to use.")
@setup_options
@real_option
@click.option("--build-catalog", is_flag=True, help="Import it here and now, and not in `stage`.")
@click.option("--catalog-of", type=PATH, metavar="SITE", help="Use the one that was built for it.")
def prepare(
    folder: Path,
    out: Path,
    port: int,
    real: Sequence[Path],
    build_catalog: bool,
    catalog_of: Path | None,
    **rest: Any,
) -> None:
    """Lay a workload out on several machines, with keys and certificates.

    HOSTS are separated by commas or spaces. Repeat an option to give each region its own hosts.
    """
    hosts = Hosts(**{each.name: rest.pop(each.name) for each in fields(Hosts)})
    places = read_json(catalog_of / layouts.FILE, Layout).places if catalog_of else []
    _prepare(Workload(folder), out, hosts, Setup(**rest), real, port, [it.port for it in places])
    if catalog_of:
        prebuilt.reuse(catalog_of, out)
    elif build_catalog:
        prebuilt.build(folder, out)
    click.echo(out / layouts.FILE)


@bench.command()
@workload_argument
@click.option("--out", type=PATH, required=True, metavar="RUN")
@click.option("--data", type=PATH, required=True)
@click.option("--layout", type=PATH, required=True)
@click.option("--machine", required=True)
@processes_option
def stage(folder: Path, out: Path, data: Path, layout: Path, machine: str, processes: int) -> None:
    """Start this machine's nodes, fill them, and leave them running for `replay`."""
    leave_working_folder()
    job = Job(str(layout), machine, str(data), str(out), str(folder))
    runner = Runner(Machine(job), Options(processes))
    runner.run(runner.stage(), keep_nodes=True)
    click.echo("staged")


@bench.command()
@click.option("--data", type=PATH, required=True)
def stop(data: Path) -> None:
    """Stop the nodes that `stage` left running."""
    stop_all(data)


@bench.command("merge")
@workload_argument
@click.argument("parts", metavar="FOLDER...", type=PATH, nargs=-1, required=True)
@click.option("--out", type=PATH, required=True, metavar="RUN")
@click.option("--layout", type=PATH, required=True)
@click.option("--outside", type=PATH, help="Faults that struck whole machines, one a line.")
def merge_command(
    folder: Path, parts: tuple[Path, ...], out: Path, layout: Path, outside: Path | None
) -> None:
    """Join the machines' records, found anywhere under the folders, and check them."""
    faults = read_lines(outside, Outside) if outside else []
    _conclude(Workload(folder), read_json(layout, Layout), list(parts), faults, out)
