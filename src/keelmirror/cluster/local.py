"""Running a deployment's nodes on this machine, each as a detached process."""

import http.client
import json
import os
import ssl
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterable
from contextlib import closing
from itertools import count
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from keelmirror.cluster import processes
from keelmirror.cluster.deployment import Deployment
from keelmirror.cluster.ports import free_ports
from keelmirror.cluster.processes import NodeProcess
from keelmirror.cluster.topology import Node, Topology
from keelmirror.config import IntakeConfig
from keelmirror.disk import make_folders, replace_file
from keelmirror.errors import KeelError

START_SECONDS = 120
LOG_TAIL_BYTES = 2000

# Turns a node's command into another, which must end in the same `ROLE --config PATH`.
Wrap = Callable[[Node, list[str]], list[str]]


class _Slow(KeelError):
    """A node runs, but does not serve."""


def local_data(name: str) -> str:
    """The `dir` of a node that keeps its data inside the cluster's folder."""
    return f"../../data/{name}"


def local_url(port: int, tls: bool) -> str:
    return f"{'https' if tls else 'http'}://127.0.0.1:{port}"


def local_topology(
    authorities: int = 1,
    mirrors: int = 2,
    regions: int = 1,
    max_age: float = 90,
    workers: int = 1,
    tls: bool = False,
    intake: IntakeConfig | None = None,
    signers: int = 0,
) -> Topology:
    """Nodes named authority-0, mirror-0 and so on, on free loopback ports."""
    ports = free_ports(authorities + mirrors + bool(intake))
    nodes = tuple(
        Node(
            role,
            name := f"{role}-{index}",
            local_url(ports.pop(0), tls),
            f"region-{index % regions}",
            dir=local_data(name),
            workers=workers if role == "mirror" else 0,
        )
        for role, many in (
            ("authority", authorities),
            ("mirror", mirrors),
            ("intake", bool(intake)),
        )
        for index in range(many)
    )
    topology = Topology(nodes, max_age, intake=intake)
    return replace(topology, nodes=(*nodes, *missing_signers(topology, signers)))


def missing_signers(topology: Topology, wanted: int) -> list[Node]:
    """What it takes for each region with a mirror to have so many."""
    regions = Counter(dict.fromkeys((node.region for node in topology.of("mirror")), wanted))
    regions -= Counter(node.region for node in topology.of("signer"))
    taken = {node.name for node in topology.nodes}
    names = (name for index in count() if (name := f"signer-{index}") not in taken)
    return [
        Node("signer", name, local_url(port, topology.tls), region, dir=local_data(name))
        for region, port, name in zip(
            regions.elements(), free_ports(regions.total()), names, strict=False
        )
    ]


class LocalCluster:
    """Where a method takes names, None means all the nodes. If `guarded`, a crash is not final."""

    def __init__(
        self, deployment: Deployment, wrap: Wrap | None = None, *, guarded: bool = True
    ) -> None:
        self.deployment, self._wrap = deployment, wrap
        self._guard = [sys.executable, "-P", "-m", processes.GUARD] if guarded else []
        self._children: dict[str, subprocess.Popen[bytes]] = {}
        self._pids: dict[str, int] = {}
        self._log_starts: dict[str, int] = {}

    def command(self, name: str) -> list[str]:
        """The arguments that run a node in the foreground, from any working directory."""
        node, config = self.deployment.topology.node(name), self.deployment.node_file(name)
        command = [sys.executable, "-P", "-m", "keelmirror", node.role, "--config", str(config)]
        return self._wrap(node, command) if self._wrap else command

    def log_file(self, name: str) -> Path:
        return self.deployment.folder / "logs" / f"{name}.log"

    def running(
        self, names: Iterable[str] | None = None, *, guards: bool = False
    ) -> dict[str, list[NodeProcess]]:
        """The processes of the nodes that run, however they were started: the main one first."""
        files = {self.deployment.node_file(name): name for name in self._named(names)}
        found = processes.find(files, guards=guards)
        return {files[file]: family for file, family in found.items()}

    def start(self, name: str) -> int:
        """Start one node, without waiting for it. Returns its pid."""
        log = self.log_file(name)
        log.parent.mkdir(mode=0o700, exist_ok=True)
        make_folders(Path(self.deployment.node_config(name).dir))
        # A relative PYTHONPATH would mean something else in the node's working directory.
        paths = os.environ.get("PYTHONPATH", "").split(os.pathsep)
        fixed = {"PYTHONPATH": os.pathsep.join(map(os.path.abspath, paths))} if any(paths) else {}
        with log.open("ab") as output:
            self._log_starts[name] = output.tell()
            self._children[name] = child = subprocess.Popen(
                self._guard + self.command(name),
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE if self._guard else output,
                stderr=output,
                cwd="/",
                env=os.environ | fixed,
                start_new_session=True,
            )
        self._pids[name] = child.pid
        if child.stdout:
            with child.stdout:
                if not (pid := child.stdout.readline()):
                    raise self._failure(name, "could not be started")
            self._pids[name] = int(pid)
        return self._pids[name]

    def up(self, names: Iterable[str] | None = None, timeout: float = START_SECONDS) -> list[str]:
        """Start the nodes that are not running, and wait until all serve. Returns the started."""
        with self.deployment.changing():
            names = self._named(names)
            running = self.running(names)
            started = [name for name in names if name not in running]
            for name in started:
                self.start(name)
            self.write_manifest()
        try:
            self.wait(names, timeout)
        except (KeelError, KeyboardInterrupt) as error:
            record = self.deployment.record
            if isinstance(error, _Slow) and (record.sent or record.unsent):
                raise KeelError(
                    f"{error}\nnext: the nodes keep running, since they may lack a change. Run"
                    " `keel admin resume`, or after a restore `keel admin resend`"
                ) from None
            if not running:  # a first start that failed leaves nothing behind
                self.down(started)
            raise
        return started

    def restart_in_turn(self, names: Iterable[str], timeout: float = START_SECONDS) -> None:
        """Restart those that run, one at a time, so that the others keep the cluster serving."""
        if running := list(self.running(names)):
            self.up(timeout=timeout)  # a replica that starts needs a majority of the others
        for name in running:
            self.down([name])
            self.up([name], timeout)

    def wait(self, names: Iterable[str] | None = None, timeout: float = START_SECONDS) -> None:
        """Wait until nodes serve. Raises, with its log, if one ends or takes too long."""
        waiting, deadline = self._named(names), time.monotonic() + timeout
        while waiting := [name for name in waiting if not self.is_serving(name)]:
            for name in waiting:
                child = self._children.get(name)
                if child and child.poll() is not None and not self.running([name]):
                    raise self._failure(name, f"ended with code {child.returncode}")
            self._require_no_alarm(waiting)
            if time.monotonic() > deadline:
                running = self.running(waiting)
                paused = [name for name, family in running.items() if family[0].state == "T"]
                if paused:
                    raise self._failure(paused[0], "is paused: resume it, or run `keel down`")
                raise _Slow(str(self._failure(waiting[0], f"is not serving after {timeout:g} s")))
            time.sleep(0.03)

    def _require_no_alarm(self, waiting: list[str]) -> None:
        """One replica's ends when it follows a repaired one. That of all never ends by itself."""
        replicas = [node.name for node in self.deployment.topology.of("authority")]
        alarms = []
        for name in replicas if set(replicas) <= set(waiting) else ():
            warnings = self._status(name).get("warnings", ())
            alarms += [f"{name}: {it}" for it in warnings if it.startswith("ALARM")][:1]
        if len(alarms) == len(replicas):
            raise KeelError(alarms[0])

    def is_serving(self, name: str) -> bool:
        return bool(self._status(name).get("serving"))

    def _status(self, name: str) -> dict[str, Any]:
        """Asked with the node's token, so that a stranger on its port does not pass for it."""
        node, ca = self.deployment.topology.node(name), self.deployment.record.ca
        connection = http.client.HTTPConnection(node.host, node.port, timeout=2)
        if node.tls:
            tls = ssl.create_default_context(cadata=ca)
            connection = http.client.HTTPSConnection(node.host, node.port, timeout=2, context=tls)
        try:
            with closing(connection):
                headers = {"Authorization": f"Bearer {self.deployment.read_token}"}
                connection.request("GET", "/v1/status", headers=headers)
                status = json.loads(connection.getresponse().read(1 << 20))
            return dict(status) if status["name"] == name else {}
        except (OSError, http.client.HTTPException, ValueError, KeyError, TypeError):
            return {}

    def down(self, names: Iterable[str] | None = None, *, gently: bool = True) -> list[str]:
        """Stop nodes and their workers, with SIGKILL unless `gently`. Returns those that ran."""
        names = self._named(names)
        stopped: dict[str, list[NodeProcess]] = {}
        while running := self.running(names, guards=True):  # again, as a guard may just have acted
            processes.stop((each for family in running.values() for each in family), gently=gently)
            stopped |= running
        for name in names:
            if child := self._children.pop(name, None):
                child.kill()  # one that has only just started may not show its arguments yet
                child.wait()
        return list(stopped)

    def write_manifest(self) -> None:
        """Write cluster.json, which tells scripts what runs where."""
        path = self.deployment.folder / "cluster.json"
        pids = {name: self._pids[name] for name, c in self._children.items() if c.poll() is None}
        pids |= {name: family[0].pid for name, family in self.running().items()}
        nodes = [
            {
                "role": node.role,
                "name": node.name,
                "region": node.region,
                "url": node.url,
                "pid": pids.get(node.name),
                "dir": self.deployment.node_config(node.name).dir,
                "command": self.command(node.name),
                "config": str(self.deployment.node_file(node.name)),
                "log": str(self.log_file(node.name)),
            }
            for node in self.deployment.topology.nodes
        ]
        manifest = {"format": 1, "token": self.deployment.read_token, "nodes": nodes}
        replace_file(path, f"{json.dumps(manifest, indent=2)}\n".encode(), sync=False)

    def _named(self, names: Iterable[str] | None) -> list[str]:
        nodes = self.deployment.topology.nodes
        return [node.name for node in nodes] if names is None else list(names)

    def _failure(self, name: str, what: str) -> KeelError:
        log = self.log_file(name)
        if not log.exists():
            return KeelError(f"{name} {what}")
        with log.open("rb") as file:
            file.seek(max(self._log_starts.get(name, 0), log.stat().st_size - LOG_TAIL_BYTES))
            tail = file.read().decode(errors="replace").strip()
        return KeelError(f"{name} {what}. The end of {log}:\n{tail or '(nothing)'}")
