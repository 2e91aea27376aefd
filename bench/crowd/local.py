"""A whole crowd on this machine. Number 0 has the nodes, and number 1 makes small installs."""

import gc
import importlib
import multiprocessing
import os
import random
import shutil
import signal
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from itertools import count
from pathlib import Path

from bench.crowd import plan
from bench.crowd.plan import Outcome, Sent
from bench.crowd.switch import Switch, host_of
from bench.replay.processes import allow_many_files, die_with_parent
from keelmirror.authority.replication.member import marker_path
from keelmirror.cluster.deployment import Deployment
from keelmirror.cluster.local import LocalCluster
from keelmirror.mirror.marker import BeatMarker

NODES, BESIDE, FIRST = 0, 1, 2
SLOWED = 20  # times
SMALL_PAUSE = 0.05


class _Install:
    def __init__(self, *arguments: object) -> None:
        def run() -> None:
            die_with_parent()
            signal.signal(signal.SIGINT, signal.SIG_IGN)
            writer.send(plan.run_machine(*arguments))  # type: ignore[arg-type]

        self._reader, writer = multiprocessing.Pipe(duplex=False)
        self.process = multiprocessing.get_context("fork").Process(target=run)
        with writer:
            self.process.start()

    def outcome(self) -> Outcome:
        found: Outcome = self._reader.recv()
        return found

    def close(self) -> None:
        self.process.kill()
        self.process.join()


class Crowd:
    def __init__(self, folder: Path, switch: Switch, mbit: float) -> None:
        self._folder, self._switch, self._mbit, self._homes = folder, switch, mbit, count()

    def _start(self, number: int, start: float, site: str, is_small: bool = False) -> _Install:
        home = self._folder / f"homes/{next(self._homes)}"
        with self._switch.at(number):
            return _Install(self._folder, home, start, site, is_small)

    def _sent(self) -> Sent:
        with self._switch.at(NODES):
            return Sent(host_of(NODES), plan.sent_bytes())

    def small(self, number: int) -> Outcome:
        time.sleep(SMALL_PAUSE)
        install = self._start(number, 0, "", is_small=True)
        try:
            return install.outcome()
        finally:
            install.close()

    def run(
        self, machines: int, site: str, fault: str = "", after: float = 0, small_at: int = 0
    ) -> list[Outcome | Sent]:
        """The fault hits a tenth of them, `after` so many seconds. Those have no outcome."""
        numbers, start = range(FIRST, FIRST + machines), time.time() + 0.5 + machines / 40
        victims = random.sample(numbers, -(-machines // 10)) if fault else []
        found: list[Outcome | Sent] = [self._sent()]
        with ExitStack() as stack:
            stack.callback(shutil.rmtree, self._folder / "homes", ignore_errors=True)
            installs = {}
            for number in numbers:
                installs[number] = self._start(number, start, site)
                stack.callback(installs[number].close)
            sound = [install for number, install in installs.items() if number not in victims]
            time.sleep(max(0, start - time.time()))
            while any(install.process.is_alive() for install in sound):
                while victims and time.time() >= start + after:
                    pid = installs[victim := victims.pop()].process.pid
                    if fault == "slow":
                        self._switch.limit(victim, self._mbit / SLOWED)
                        stack.callback(self._switch.limit, victim, self._mbit)
                    elif pid and installs[victim].process.is_alive():
                        os.kill(pid, signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
                if small_at:
                    found.append(self.small(small_at))
                else:
                    time.sleep(SMALL_PAUSE)
            return [*found, *(install.outcome() for install in sound), self._sent()]


@contextmanager
def crowd_in(folder: Path, machines: int, size: int, mbit: float, uplink: float) -> Iterator[Crowd]:
    allow_many_files()
    switch = Switch([uplink, *[mbit] * (1 + machines)])
    plan.prepare(folder, [f"{host_of(NODES)}:{10000 + n}" for n in range(3)], size, workers=2)
    cluster = LocalCluster(deployment := Deployment(folder / "cluster"))
    try:
        with switch.at(NODES):
            cluster.up()
            plan.publish_files(folder)
        # Each real machine has cores of its own to import these with.
        for module in ("client.sharing.site.member", "trust.certificates"):
            importlib.import_module(f"keelmirror.{module}")
        gc.freeze()
        yield Crowd(folder, switch, mbit)
    finally:
        cluster.down(gently=False)
        marker_path(deployment.node_config("authority-0")).unlink(missing_ok=True)
        for node in deployment.topology.of("mirror"):
            BeatMarker(deployment.node_config(node.name)).path.unlink(missing_ok=True)
