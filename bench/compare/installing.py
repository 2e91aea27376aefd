"""The whole of `keel install`, beside npm, pnpm, Bun, uv and pip installing from a warm nginx."""

import asyncio
import compileall
import os
import signal
import sys
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from statistics import geometric_mean, median
from typing import Any
from urllib.parse import urlsplit

import click

import keelmirror
from bench.compare.clusters import cluster_of
from bench.compare.install_timing import NO_SCRIPTS, PEERS, Machines, Times, Way, ways_of
from bench.compare.link import distant
from bench.compare.measure import rounds_option, row, spread
from bench.compare.projects import NPM_PACKAGES, ComposedProjects, Projects
from bench.compare.real_projects import GROUPS, SOURCES, RealProject
from bench.compare.servers import NGINX_TLS
from bench.compare.static_registry import publish
from keelmirror.cluster.local import local_url
from keelmirror.errors import KeelError
from tests.support.tools import VENV, js_path

USUAL = [name for name, it in PEERS.items() if it.lockfile_of]  # the others need --wrapped
DOWNLOADS = 4  # projects at a time
WORKERS = 4  # of nginx, and as a rule of the mirror
Results = dict[tuple[str, str], Sequence[Times]]  # by installer and way, round by round


@dataclass(frozen=True)
class Comparison:
    """The command's options."""

    names: Sequence[str]
    cores: set[int]
    workers: int
    round_trip: float
    mbit: float
    tls: bool
    wrapped: bool
    no_agent: bool
    scripts: bool
    approve: bool
    compiles: bool
    keep_tree: bool
    other: str | None
    settle: bool
    pause: bool
    data: Path
    rounds: int

    def _ways(self) -> Iterator[Way]:
        for name in (it for it in PEERS if it in self.names):  # npm's tree comes before Bun's turn
            for way in ways_of(name, self.wrapped, self.no_agent, self.other):
                command = [it for it in way.command if not (self.scripts and it == NO_SCRIPTS)]
                command += ["--compile-bytecode"] * (self.compiles and name == "uv")
                yield way._replace(command=command, runs_scripts=self.scripts)

    @property
    def ecosystems(self) -> list[str]:
        return sorted({PEERS[name].ecosystem for name in self.names})

    def measure(self, projects: Projects) -> Results:
        with ExitStack() as stack:
            machines, ways = self._machines(projects, stack), list(self._ways())
            if self.pause:
                variables = machines.env | machines.keel_env | {"REGISTRY": machines.registry}
                click.echo("\n".join(f"export {name}={it}" for name, it in variables.items()))
                signal.pause()
            machines.prepare(ways)
            times = zip(*(machines.round(ways) for _ in range(self.rounds)), strict=True)
            return dict(zip(((way.against, way.name) for way in ways), times, strict=True))

    def _machines(self, projects: Projects, stack: ExitStack) -> Machines:
        tls, folder = (
            self.tls,
            Path(stack.enter_context(tempfile.TemporaryDirectory(dir=self.data))),
        )
        env = {"PATH": js_path(folder / "bin", "pnpm"), "UV_PYTHON": sys.executable}
        (folder / "bin/uv").symlink_to(VENV / "bin/uv")
        cluster = stack.enter_context(cluster_of(mirrors=1, workers=self.workers, tls=tls))
        asyncio.run(publish(cluster.admin_config, projects.registry.archives(*self.ecosystems)))
        listen, extra = "reuseport backlog=4096" + " ssl" * tls, ""
        if tls:
            extra = NGINX_TLS.format(cluster.node_config("mirror-0").certificate)
            (ca := folder / "ca.pem").write_text(cluster.deployment.record.ca)
            trusting = "NODE_EXTRA_CA_CERTS", "SSL_CERT_FILE", "PIP_CERT", "REQUESTS_CA_BUNDLE"
            env |= dict.fromkeys(trusting, str(ca))
        nginx = projects.registry.nginx(folder / "nginx", extra, workers=WORKERS, listen=listen)

        def from_afar(url: str) -> str:
            link = distant(urlsplit(url).port or 0, self.round_trip, self.mbit)
            return local_url(stack.enter_context(link), tls)

        registry = from_afar(stack.enter_context(nginx).url)
        keel_env = {
            "KEEL_CONFIG": str(cluster.client_file),
            "KEEL_MIRRORS": from_afar(cluster.url("mirror-0")),
            "KEEL_AGENT_PORT": "0",
        }
        options = self.cores, self.settle, self.keep_tree
        return Machines(projects, folder, *options, env, keel_env, registry, self.approve)


@click.command()
@click.option("--against", "names", type=click.Choice(list(PEERS)), multiple=True, default=USUAL)
@click.option("--size", type=click.Choice(list(NPM_PACKAGES)), default="large")
@click.option(
    "--real",
    type=click.Choice(["all", *GROUPS, *SOURCES]),
    multiple=True,
    help="In place of those two: public projects, each with its own installer and default options.",
)
@click.option("--download-only", is_flag=True, help="Get the packages for later runs, and end.")
@click.option("--cores", type=click.IntRange(1), default=4, help="Of the client.")
@click.option("--workers", type=click.IntRange(1), default=WORKERS, help="Of the mirror.")
@click.option("--round-trip", type=click.FloatRange(0), default=30, help="In milliseconds.")
@click.option("--mbit", type=click.FloatRange(0), default=0, help="Of the link, if it is limited.")
@click.option("--tls", is_flag=True)
@click.option("--wrapped", is_flag=True, help="Time the installer under `keel run` too.")
@click.option("--no-agent", is_flag=True, help="Time warm installs without an agent too.")
@click.option("--scripts", is_flag=True, help="Leave out --ignore-scripts.")
@click.option("--approve", is_flag=True, help="And allow them all, without which npm 12 runs none.")
@click.option("--compile", "compiles", is_flag=True, help="Have uv and keel write bytecode.")
@click.option("--keep-tree", is_flag=True, help="Leave the cold install's tree for the warm one.")
@click.option("--other", type=click.Path(exists=True, resolve_path=True), help="Another `keel`.")
@click.option("--settle/--no-settle", default=True, help="Let the disk rest before each install.")
@click.option("--pause", is_flag=True, help="Print the variables and wait, for runs by hand.")
@click.option(
    "--data",
    type=click.Path(path_type=Path, resolve_path=True),
    default=".runs",
    help="Where the packages are kept between runs. Its disk is the client's.",
)
@rounds_option
def install(
    size: str, real: Sequence[str], download_only: bool, cores: int, **options: Any
) -> None:
    """Seconds of whole installs, cold and warm. Each of keel's trees must be the installer's."""
    available = sorted(os.sched_getaffinity(0))
    comparison = Comparison(cores=set(available[-cores:]), **options)
    wanted = {name for it in real for name in (GROUPS | {"all": SOURCES}).get(it, [it])}
    with ThreadPoolExecutor(DOWNLOADS) as pool:
        names = (name for name in SOURCES if name in wanted)
        projects: list[Projects] = [*pool.map(partial(RealProject, comparison.data), names)]
    if not projects:
        projects.append(composed := ComposedProjects(comparison.data, size))
        for name in comparison.names:
            composed.lock_for(name)
    if download_only:
        return
    compileall.compile_dir(Path(keelmirror.__file__).parent, quiet=1)  # as installing it does
    os.sched_setaffinity(0, available[:-cores] or available)  # for the servers and the link
    if real:
        _compare_real(comparison, projects)
        return
    results = comparison.measure(projects[0])
    row("Against", "Way", *_HEADINGS)
    for cells in _rows(results):
        row(*cells)
    for ecosystem in comparison.ecosystems if comparison.mbit else ():
        bits = 8 * sum(it.stat().st_size for it in projects[0].registry.archives(ecosystem))
        click.echo(f"The wire's limit for {ecosystem}: {bits / comparison.mbit / 1e6:.2f} s")


_HEADINGS = (
    *(it for kind in ("Cold", "Warm", "Nothing to do") for it in (f"{kind}, s", "Share")),
    "Cold CPU, s",
    "Agent's CPU before warm, s",
)


def _shares(results: Results, name: str, way: str, kind: str) -> list[float]:
    turns = zip(results[name, way], results[name, name], strict=True)
    return [getattr(ours, kind) / getattr(theirs, kind) for ours, theirs in turns]


def _rows(results: Results) -> Iterator[list[str]]:
    for (name, way), turns in results.items():
        cells = [name, way]
        for kind in ("cold", "warm", "idle"):
            cells.append(spread((getattr(it, kind) for it in turns), 3))
            cells.append(spread(_shares(results, name, way, kind), 3) * (way != name))
        cpu, prepared = median(it.cold_cpu for it in turns), median(it.agent_cpu for it in turns)
        yield [*cells, f"{cpu:.1f}", f"{prepared:.1f}"]


def _compare_real(comparison: Comparison, projects: Sequence[Projects]) -> None:
    """One project's failure spares the others' figures, but leaves its group without a mean."""
    measured: dict[str, Results | None] = {}
    for it in projects:
        own = replace(comparison, names=[SOURCES[it.name].installer], scripts=True)
        try:
            measured[it.name] = own.measure(it)
        except KeelError as error:
            measured[it.name] = None
            click.echo(f"{it.name} failed: {error}", err=True)
    row("Group", "Project", "Against", "Way", *_HEADINGS)
    summaries = []
    for group, names in GROUPS.items():
        if members := {name: measured[name] for name in names if name in measured}:
            for name, results in members.items():
                for cells in _rows(results or {}):
                    row(group, name, *cells)
            summaries.append(f"{group}: {summary(members)}")
    click.echo("Geometric means of keel's shares of the installer's time:")
    click.echo("; ".join(summaries))
    sys.exit(None in measured.values())


def summary(measured: Mapping[str, Results | None]) -> str:
    if failed := [name for name, results in measured.items() if not results]:
        return f"FAILED {', '.join(failed)}"
    shares: dict[str, list[list[float]]] = {}
    for results in filter(None, measured.values()):
        for name, way in results:
            if way != name:
                medians = [median(_shares(results, name, way, it)) for it in ("cold", "warm")]
                shares.setdefault(way, []).append(medians)
    return ", ".join(
        "{} {:.2f} cold {:.2f} warm".format(way, *map(geometric_mean, zip(*each, strict=True)))
        for way, each in shares.items()
    )
