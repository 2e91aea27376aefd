"""The whole of `keel install`, beside npm, pnpm, Bun, uv and pip installing from a warm nginx."""

import compileall
import json
import os
import re
import resource
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path
from statistics import median
from typing import NamedTuple
from urllib.parse import urlsplit

import click

import keelmirror
from bench.compare.clusters import cluster_of
from bench.compare.fetching import KEEL
from bench.compare.link import distant
from bench.compare.measure import cpu_seconds, rounds_option, row, spread
from bench.compare.projects import NPM_PACKAGES, QUIET, Projects
from bench.compare.servers import NGINX_TLS
from bench.trees import Snapshot, differences, snapshot
from keelmirror.agent.base import control
from keelmirror.cluster.local import local_url
from keelmirror.errors import KeelError
from tests.support.cluster import run
from tests.support.tools import PROGRAMS, VENV, js_path

Command = Sequence[str | Path]


class Peer(NamedTuple):
    command: Command
    lockfile_of: str  # the installer whose project keel installs, and whose tree it must make
    options: Command  # of `keel install`
    suffix: str


_PIP = VENV / "bin/pip", "--python", ".venv", "install", "-q", "--disable-pip-version-check"
_SCRIPTS, _PINS = "--ignore-scripts", ("-r", "requirements.txt")
PEERS = {
    "npm": Peer(["npm", "ci", *QUIET], "npm", [_SCRIPTS], ".tgz"),
    "pnpm": Peer(["pnpm", "install", "--frozen-lockfile", _SCRIPTS], "pnpm", [_SCRIPTS], ".tgz"),
    "bun": Peer(
        [PROGRAMS["bun"]["bun"], "install", "--frozen-lockfile", _SCRIPTS],
        "npm",
        [_SCRIPTS],
        ".tgz",
    ),
    "uv": Peer([VENV / "bin/uv", "sync", "--frozen"], "uv", [], ".whl"),
    "pip": Peer([*_PIP, *_PINS], "pip", _PINS, ".whl"),
}
# What names the project's folder, the time or the installer, so that only its presence can count.
_VARIES = re.compile(r"\.pyc$|^bin/|\.bin/|\.dist-info/(RECORD|INSTALLER)$|^(\.pnpm/)?[^/]+$")
_SCRATCH = ".lock", ".pnpm-workspace-state-v1.json"  # which uv and pnpm make when they need them
AGENT_SECONDS = 2.0  # for an agent that the cold install has left to be up
SETTLE_SECONDS = 6.0  # ext4 without a journal is slow to make files for 5 s after a deletion


class Way(NamedTuple):
    against: str
    name: str
    project: str  # the installer whose project it installs, and whose tree it must make
    command: Command
    stops_agent: bool = False
    runs_scripts: bool = False

    @property
    def is_peer(self) -> bool:
        return self.name == self.against


class Times(NamedTuple):
    cold: float
    warm: float
    idle: float  # with nothing to do
    cold_cpu: float
    agent_cpu: float  # from its start until the warm install begins


def tree_of(project: Path) -> Snapshot:
    root = next(path for name in ("node_modules", ".venv") if (path := project / name).exists())
    tree = snapshot(root, lambda path, content: b"" if _VARIES.search(path) else content)
    return {path: it for path, it in tree.items() if path not in _SCRATCH}


@dataclass
class Machines:
    """Each way has a fresh machine in each round: an empty home, and cores of its own."""

    projects: Projects
    folder: Path
    cores: set[int]
    settle: bool
    keep_tree: bool
    env: dict[str, str]
    keel_env: dict[str, str]
    registry: str
    approves: bool = False
    _trees: dict[str, Snapshot] = field(default_factory=dict)

    def prepare(self, ways: Sequence[Way]) -> None:
        """Have the mirror fetch what nginx has, and get the trees that no peer here will make."""
        peers = {way.name for way in ways if way.is_peer}
        for way in ways:
            home = Path(tempfile.mkdtemp(dir=self.folder))
            if way.project not in peers:
                self._timed(maker := next(_ways(way.project)), home, "tree")
                self._check(maker, home / "tree")
                peers.add(way.project)
            if way.name == "keel install":
                self._timed(way._replace(command=[*way.command, "--no-agent"]), home, "first")
                self._stop_agent(way, home)  # install scripts have started one
            shutil.rmtree(home)

    def round(self, ways: Sequence[Way]) -> list[Times]:
        """All the cold installs, and then all the warm ones. Peers come before keel's ways."""
        with ExitStack() as stack:
            folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=self.folder)))
            turns = [(way, folder / str(number)) for number, way in enumerate(ways)]
            for way, home in turns:
                stack.callback(self._stop_agent, way, home)
            self._rest()
            colds = [self._timed(way, home, "cold") for way, home in turns]
            for way, home in turns:
                self._check(way, home / "cold")
                if not self.keep_tree:
                    shutil.rmtree(home / "cold")
                if way.stops_agent:
                    self._stop_agent(way, home)
            self._rest()
            times = []
            for (way, home), (cold, cpu) in zip(turns, colds, strict=True):
                agent = control.find(home / ".local/state/keel")
                prepared = cpu_seconds([agent.pid] if agent else [])
                warm, _ = self._timed(way, home, "warm")
                self._check(way, home / "warm")
                # `npm ci` always starts afresh.
                idle = warm if "ci" in way.command else self._timed(way, home, "warm")[0]
                self._stop_agent(way, home)  # or it would make spares while the next is timed
                times.append(Times(cold, warm, idle, cpu, prepared))
        return times

    def _variables(self, way: Way, home: Path) -> dict[str, str]:
        env, url = self.env | {"HOME": str(home), "PIP_CONFIG_FILE": os.devnull}, self.registry
        if not way.is_peer:
            return env | self.keel_env
        env |= {f"{it}_config_registry": url for it in ("npm", "pnpm")}
        return env | {"BUN_CONFIG_REGISTRY": url, "PIP_INDEX_URL": f"{url}/simple"}

    def _stop_agent(self, way: Way, home: Path) -> None:
        if not way.is_peer:
            run([KEEL, "agent", "--stop"], env=self._variables(way, home))

    def _rest(self) -> None:
        if self.settle:
            os.sync()
            time.sleep(SETTLE_SECONDS)

    def _set_up(self, way: Way, project: Path) -> None:
        self.projects.copy(way.project, project, self.registry * way.is_peer)
        if way.project == "pip":
            run([sys.executable, "-m", "venv", "--without-pip", project / ".venv"])
        if way.project == "npm" and self.approves:
            places = json.loads((project / "package-lock.json").read_text())["packages"]
            scripted = (at for at, it in places.items() if it.get("hasInstallScript"))
            manifest = json.loads((project / "package.json").read_text())
            manifest["allowScripts"] = {it.rpartition("node_modules/")[2]: True for it in scripted}
            (project / "package.json").write_text(json.dumps(manifest))

    def _timed(self, way: Way, home: Path, name: str) -> tuple[float, float]:
        """The seconds until it has ended, and those of CPU."""
        if not (project := home / name).exists():
            self._set_up(way, project)
        if self.settle:
            os.sync()
        env, own = self._variables(way, home), os.sched_getaffinity(0)
        os.sched_setaffinity(0, self.cores)
        before, began = resource.getrusage(resource.RUSAGE_CHILDREN), time.perf_counter()
        done = subprocess.run(way.command, cwd=project, env=env, capture_output=True, text=True)
        seconds, after = time.perf_counter() - began, resource.getrusage(resource.RUSAGE_CHILDREN)
        os.sched_setaffinity(0, own)
        click.echo(f"{way.against}, {way.name}, {name}: {seconds:.3f} s", err=True)
        falls_back = "so running" in done.stderr and not way.runs_scripts
        if done.returncode or falls_back:
            raise KeelError(f"{shlex.join(map(str, way.command))}: {done.stderr[-2000:]}")
        if not way.is_peer and (name == "cold" or way.stops_agent):
            time.sleep(AGENT_SECONDS)
        return seconds, sum(after[:2]) - sum(before[:2])

    def _check(self, way: Way, project: Path) -> None:
        if way.is_peer:
            if way.name not in self._trees:
                self._trees[way.name] = tree_of(project)
        elif wrong := differences(self._trees[way.project], tree_of(project)):
            raise KeelError(
                f"{way.name} differs from {way.project} {len(wrong)} times: {wrong[:5]}"
            )


@click.command()
@click.option("--against", "names", type=click.Choice(list(PEERS)), multiple=True, default=[*PEERS])
@click.option("--size", type=click.Choice(list(NPM_PACKAGES)), default="large")
@click.option("--cores", type=click.IntRange(1), default=4, help="Of the client.")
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
    names: Sequence[str],
    size: str,
    cores: int,
    round_trip: float,
    mbit: float,
    tls: bool,
    wrapped: bool,
    no_agent: bool,
    scripts: bool,
    approve: bool,
    compiles: bool,
    keep_tree: bool,
    other: str | None,
    settle: bool,
    pause: bool,
    data: Path,
    rounds: int,
) -> None:
    """Seconds of whole installs, cold and warm. Each of keel's trees must be the installer's."""
    compileall.compile_dir(Path(keelmirror.__file__).parent, quiet=1)  # as installing it does
    projects, available = Projects(data, size), sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, available[:-cores] or available)  # for the servers and the link
    names = [name for name in PEERS if name in names]  # npm's tree comes before Bun's turn
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=data)))
        env = {"PATH": js_path(folder / "bin", "pnpm"), "UV_PYTHON": sys.executable}
        (folder / "bin/uv").symlink_to(VENV / "bin/uv")
        cluster = stack.enter_context(cluster_of(mirrors=1, tls=tls))
        for suffix in {PEERS[name].suffix for name in names}:
            cluster.publish(*projects.archives(suffix), timeout=900)
        listen, extra = "reuseport backlog=4096" + " ssl" * tls, ""
        if tls:
            extra = NGINX_TLS.format(cluster.node_config("mirror-0").certificate)
            (ca := folder / "ca.pem").write_text(cluster.deployment.record.ca)
            trusting = "NODE_EXTRA_CA_CERTS", "SSL_CERT_FILE", "PIP_CERT"
            env |= dict.fromkeys(trusting, str(ca))
        nginx = projects.nginx(folder / "nginx", extra, workers=4, listen=listen)

        def from_afar(url: str) -> str:
            port = stack.enter_context(distant(urlsplit(url).port or 0, round_trip, mbit))
            return local_url(port, tls)

        registry = from_afar(stack.enter_context(nginx).url)
        keel_env = {
            "KEEL_CONFIG": str(cluster.client_file),
            "KEEL_MIRRORS": from_afar(cluster.url("mirror-0")),
            "KEEL_AGENT_PORT": "0",
        }
        if pause:
            variables = env | keel_env | {"REGISTRY": registry}
            click.echo("\n".join(f"export {name}={it}" for name, it in variables.items()))
            signal.pause()
        ways = [way for name in names for way in _ways(name, wrapped, no_agent, other)]
        if scripts:
            ways = [
                way._replace(
                    command=[it for it in way.command if it != _SCRIPTS], runs_scripts=True
                )
                for way in ways
            ]
        if compiles:
            more = {"uv": ["--compile-bytecode"]}
            ways = [it._replace(command=[*it.command, *more.get(it.against, ())]) for it in ways]
        machines = Machines(
            projects,
            folder,
            set(available[-cores:]),
            settle,
            keep_tree,
            env,
            keel_env,
            registry,
            approve,
        )
        machines.prepare(ways)
        times = zip(*(machines.round(ways) for _ in range(rounds)), strict=True)
        _report(dict(zip(((way.against, way.name) for way in ways), times, strict=True)))
        for suffix in sorted({PEERS[name].suffix for name in names if mbit}):
            bits = 8 * sum(it.stat().st_size for it in projects.archives(suffix))
            click.echo(f"The wire's limit for the {suffix} files: {bits / mbit / 1e6:.2f} s")


def _ways(
    name: str, wrapped: bool = False, no_agent: bool = False, other: str | None = None
) -> Iterator[Way]:
    peer = PEERS[name]
    yield Way(name, name, name, peer.command)
    yield (ours := Way(name, "keel install", peer.lockfile_of, [KEEL, "install", *peer.options]))
    if no_agent:
        yield ours._replace(name="agent stopped", stops_agent=True)
    if other:
        yield ours._replace(name="other", command=[other, *ours.command[1:]])
    if wrapped:
        yield Way(name, "keel run", name, [KEEL, "run", "--", *peer.command])
    if wrapped and other:
        yield Way(name, "other, run", name, [other, "run", "--", *peer.command])


def _report(times: dict[tuple[str, str], Sequence[Times]]) -> None:
    kinds = (it for kind in ("Cold", "Warm", "Nothing to do") for it in (f"{kind}, s", "Share"))
    row("Against", "Way", *kinds, "Cold CPU, s", "Agent's CPU before warm, s")
    for (name, way), turns in times.items():
        *waits, cpu, prepared = zip(*turns, strict=True)
        cells: list[str] = []
        for ours, theirs in zip(waits, zip(*times[name, name], strict=True), strict=False):
            shares = (a / b for a, b in zip(ours, theirs, strict=True))
            cells += spread(ours, 3), spread(shares, 3) * (way != name)
        row(name, way, *cells, f"{median(cpu):.1f}", f"{median(prepared):.1f}")
