"""Timing each way of installing a project on fresh machines, and checking the trees."""

import json
import os
import re
import resource
import shlex
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

import click

from bench.compare.fetching import KEEL
from bench.compare.measure import cpu_seconds
from bench.compare.projects import QUIET, Projects, registry_variables
from bench.trees import Snapshot, differences, snapshot
from keelmirror.agent.base import control
from keelmirror.errors import KeelError
from tests.support.cluster import run
from tests.support.tools import POETRY, PROGRAMS, VENV

Command = Sequence[str | Path]


class Peer(NamedTuple):
    command: Command
    lockfile_of: str  # the installer whose project `keel install` takes and must equal, if any
    options: Command  # of `keel install`
    ecosystem: str


_PIP = VENV / "bin/pip", "--python", ".venv", "install", "-q", "--disable-pip-version-check"
_YARN1 = PROGRAMS["yarn1"]["yarn"], "install"
NO_SCRIPTS, _PINS = "--ignore-scripts", ("-r", "requirements.txt")
PEERS = {
    "npm": Peer(["npm", "ci", *QUIET], "npm", [NO_SCRIPTS], "npm"),
    "pnpm": Peer(["pnpm", "install", "--frozen-lockfile", NO_SCRIPTS], "pnpm", [NO_SCRIPTS], "npm"),
    "bun": Peer(
        [PROGRAMS["bun"]["bun"], "install", "--frozen-lockfile", NO_SCRIPTS],
        "npm",
        [NO_SCRIPTS],
        "npm",
    ),
    "uv": Peer([VENV / "bin/uv", "sync", "--frozen"], "uv", [], "pypi"),
    "pip": Peer([*_PIP, *_PINS], "pip", _PINS, "pypi"),
    "yarn1": Peer([*_YARN1, "--frozen-lockfile", "--ignore-engines", NO_SCRIPTS], "", [], "npm"),
    "yarn4": Peer([PROGRAMS["yarn4"]["yarn"], "install", "--immutable"], "", [], "npm"),
    "poetry": Peer([POETRY, "install", "-q"], "", [], "pypi"),
}
# What names the project's folder, the time or the installer, so that only its presence can count.
_VARIES = re.compile(
    r"\.pyc$|^bin/|\.bin/|\.dist-info/(RECORD|INSTALLER|uv_cache.json)$|^(\.pnpm/)?[^/]+$"
)
_SCRATCH = re.compile(  # marks and scratch files, which uv, pnpm and keel make as they need
    r"\.lock|\.pnpm-workspace-state-v1.json|.*/node_modules/\.tmp|.*/\.pnpm-shared-files"
    r"|.*\.dist-info/keel_build"
)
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
    own = bytes(project)  # which an editable package names
    compiled = {  # from an sdist, in a temporary folder that the result names
        str(mark.parents[1].relative_to(root) / name)
        for mark in root.glob("lib/*/site-packages/*/uv_build.json")
        for name in re.findall(r"(?m)^(.*\.so),", mark.with_name("RECORD").read_text())
    }

    def normalized(path: str, content: bytes) -> bytes:
        return b"" if _VARIES.search(path) or path in compiled else content.replace(own, b"")

    tree = snapshot(root, normalized)
    return {path: it for path, it in tree.items() if not _SCRATCH.fullmatch(path)}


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
                self._timed(maker := next(ways_of(way.project)), home, "tree")
                self._check(maker, home / "tree")
                peers.add(way.project)
            if way.name == "keel run" and not PEERS[way.against].lockfile_of:
                try:
                    self._timed(way, home, "first")
                finally:
                    self._stop_agent(way, home)
            if way.name == "keel install":
                try:
                    self._timed(way._replace(command=[*way.command, "--no-agent"]), home, "first")
                finally:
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
        return env | registry_variables(url)

    def _stop_agent(self, way: Way, home: Path) -> None:
        if not way.is_peer:
            run([KEEL, "agent", "--stop"], env=self._variables(way, home))

    def _rest(self) -> None:
        if self.settle:
            os.sync()
            time.sleep(SETTLE_SECONDS)

    def _set_up(self, way: Way, project: Path) -> None:
        self.projects.copy(way.project, project, self.registry * way.is_peer)
        if way.project in ("pip", "poetry"):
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
        click.echo(
            f"{self.projects.name}, {way.against}, {way.name}, {name}: {seconds:.3f} s", err=True
        )
        falls_back = "so running" in done.stderr and not way.runs_scripts
        if done.returncode or falls_back:
            said = (done.stdout + done.stderr)[-2000:]
            raise KeelError(f"{shlex.join(map(str, way.command))}: {said}")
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


def ways_of(
    name: str, wrapped: bool = False, no_agent: bool = False, other: str | None = None
) -> Iterator[Way]:
    peer = PEERS[name]
    yield Way(name, name, name, peer.command)
    ours = Way(name, "keel install", peer.lockfile_of, [KEEL, "install", *peer.options])
    if ours.project:
        yield ours
    if ours.project and no_agent:
        yield ours._replace(name="agent stopped", stops_agent=True)
    if ours.project and other:
        yield ours._replace(name="other", command=[other, *ours.command[1:]])
    if wrapped:
        yield Way(name, "keel run", name, [KEEL, "run", "--", *peer.command])
    if wrapped and other:
        yield Way(name, "other, run", name, [other, "run", "--", *peer.command])
