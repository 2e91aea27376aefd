"""A machine's nodes: crashing, pausing and restoring them, and measuring what they use."""

import asyncio
import os
import re
import shutil
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from operator import sub
from pathlib import Path

from bench.notes import MachineSecond, MachineUsage, NodeUsage, Stalled
from bench.replay import launcher
from bench.replay.layout import node_name
from bench.replay.machine import Machine
from bench.workload import Fault
from keelmirror.cluster.local import LocalCluster
from keelmirror.cluster.processes import NodeProcess
from tests.support.faults import SlowSyncs

SAMPLE_SECONDS = 1
NOTE_SECONDS = 30
COLUMNS = {"computing": (0, 1), "kernel": (2, 5, 6), "disk": (4,), "stolen": (7,), "idle": (3,)}
BUSY = 0, 1, 2, 5, 6, 7


def _usage(process: NodeProcess) -> tuple[float, int] | None:
    """CPU seconds and anonymous bytes."""
    with suppress(OSError):
        fields = Path(f"/proc/{process.pid}/stat").read_bytes().rpartition(b")")[2].split()
        memory = re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())
        ticks = int(fields[11]) + int(fields[12])
        return ticks / os.sysconf("SC_CLK_TCK"), int(memory[1]) << 10 if memory else 0
    return None


def _ticks() -> list[list[int]]:
    """Those of each core that this process may use, by the columns of /proc/stat."""
    mine = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    lines = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    return [[*map(int, fields[:8])] for name, *fields in lines if name in mine]


def _sent() -> Counter[str]:
    lines = (line.partition(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    return Counter({name: int(counts.split()[8]) for name, _, counts in lines})


def _share(cores: list[list[int]], columns: tuple[int, ...]) -> float:
    return round(sum(it[at] for it in cores for at in columns) / max(1, sum(map(sum, cores))), 3)


class Nodes:
    """Faults on one node may overlap: it runs only while none of them holds it down."""

    def __init__(
        self, machine: Machine, prefix: Callable[[str], list[str]], *, restart: bool = False
    ) -> None:
        """`prefix` gives what runs a command at an address."""
        hosts = machine.layout.hosts
        self.machine, self._clock, self._restart = machine, machine.clock, restart
        who = {node_name(each): each for each in machine.share.nodes}
        self.names = [*who, *machine.share.signers]
        is_slow = machine.layout.manifest.mirror_sync_seconds > 0
        self._disks = SlowSyncs(machine.data, "mirrors") if is_slow else None
        self.cluster = LocalCluster(
            machine.deployment,
            lambda node, argv: (
                prefix(hosts[node.name])
                + [*(self._disks.prefix if self._disks and node.role == "mirror" else ())]
                + (
                    launcher.wrap(argv, who[node.name], machine.schedule, machine.data)
                    if node.name in who
                    else argv
                )
            ),
            guarded=False,  # a death is counted here
        )
        self._faults = {
            number: fault
            for role, index in machine.share.nodes
            for number, fault in machine.faults_of(role, [index]).items()
        }
        self._locks = {name: asyncio.Lock() for name in self.names}
        self._down: Counter[str] = Counter()
        self._paused: Counter[str] = Counter()
        self.dead: set[str] = set()
        self._seen: dict[str, list[NodeProcess]] = {}  # at the last sample
        self._usage = {name: NodeUsage(name, os.getpid(), 0, 0, 0) for name in self.names}
        self._cpu: dict[tuple[int, int], float] = {}
        self._measuring = False
        self._sampled, self._ticks, self._shares = time.monotonic(), _ticks(), list[float]()
        self._sent = _sent()

    def start(self) -> None:
        running = self.cluster.running(self.names)
        for name in self.names:
            if name not in running:
                self.cluster.start(name)

    def _folder(self, name: str) -> Path:
        return Path(self.machine.deployment.node_config(name).dir)

    def _signal(self, name: str, number: int) -> None:
        for _ in range(2):  # the second pass finds workers that were started during the first
            for process in self.cluster.running([name]).get(name, []):
                process.send(number)

    def _backup(self, number: int) -> Path:
        return self.machine.data / "backups" / str(number)

    async def _back_up(self, number: int, fault: Fault) -> None:
        name, copy = node_name((fault.role, fault.index)), self._backup(number)

        def take() -> None:
            shutil.rmtree(copy, ignore_errors=True)
            copy.parent.mkdir(exist_ok=True)
            self._signal(name, signal.SIGSTOP)
            # A write that was under way can still finish, as it could in a crash.
            subprocess.run(["cp", "-a", "--sparse=always", self._folder(name), copy], check=False)
            if not self._paused[name]:
                self._signal(name, signal.SIGCONT)

        async with self._locks[name]:
            began = self._clock.now()
            await asyncio.to_thread(take)
        if began > 0:
            stall = Fault(began, "pause", fault.role, fault.index, self._clock.now() - began)
            self.machine.recorder.add(Stalled(stall))

    async def back_up_early(self) -> None:
        """The disk of any time before time 0 is the disk as it is now."""
        for number, fault in self._faults.items():
            if fault.kind == "restore-old" and fault.at <= fault.seconds:
                await self._back_up(number, fault)

    def _strike(self, fault: Fault, name: str) -> bool:
        """Signal the processes that are known. A search for them takes long on a busy machine."""
        known = [process for process in self._seen.get(name, []) if process.is_running()]
        for process in known:
            process.send(signal.SIGSTOP if fault.kind == "pause" else signal.SIGKILL)
        return bool(known)

    def _begin(self, number: int, fault: Fault, name: str) -> None:
        if fault.kind == "pause":
            self._paused[name] += 1
            self._signal(name, signal.SIGSTOP)
            return
        self._down[name] += 1
        self.cluster.down([name], gently=False)
        if fault.kind != "kill":
            shutil.rmtree(self._folder(name), ignore_errors=True)
        if fault.kind == "restore-old":
            self._backup(number).rename(self._folder(name))

    def _end(self, fault: Fault, name: str) -> None:
        if fault.kind == "pause":
            self._paused[name] -= 1
            if not self._paused[name]:
                self._signal(name, signal.SIGCONT)
            return
        self._down[name] -= 1
        if not self._down[name]:
            self._revive(name)

    def _revive(self, name: str) -> None:
        self.dead.discard(name)
        pid = self.cluster.start(name)
        if self._paused[name]:
            os.kill(pid, signal.SIGSTOP)

    async def _suffer(self, number: int, fault: Fault) -> None:
        name = node_name((fault.role, fault.index))
        if fault.kind == "restore-old" and fault.at > fault.seconds:
            await self._clock.until(fault.at - fault.seconds)
            await self._back_up(number, fault)
        await self._clock.until(began := fault.at)
        if fault.kind in ("partition", "clock-skew"):  # the relay and the launcher see to these
            await self._clock.until(fault.ends)
        else:
            async with self._locks[name]:
                struck, began = self._strike(fault, name), self._clock.now()
                await asyncio.to_thread(self._begin, number, fault, name)
                began = began if struck else self._clock.now()
            await self._clock.until(fault.ends)
            async with self._locks[name]:
                await asyncio.to_thread(self._end, fault, name)
        self.machine.record_fault(number, fault, began)

    async def _slow_disks_down(self) -> None:
        if self._disks:
            await self._clock.until(0)
            self._disks.set(self.machine.layout.manifest.mirror_sync_seconds)
            await self._clock.until(self.machine.layout.horizon)
            self._disks.set(0)

    async def apply_faults(self) -> None:
        faults = (self._suffer(*each) for each in self._faults.items())
        await asyncio.gather(self._slow_disks_down(), *faults)

    async def _sample(self) -> None:
        self._seen = running = await asyncio.to_thread(self.cluster.running, self.names)
        now, ticks, sent = time.monotonic(), _ticks(), _sent()
        seconds, most_sent = now - self._sampled, max((sent - self._sent).values(), default=0)
        cores = [[*map(sub, *pair)] for pair in zip(ticks, self._ticks, strict=True)]
        self._sampled, self._ticks, self._sent = now, ticks, sent
        whole = self._measuring and seconds > SAMPLE_SECONDS / 2
        nodes = dict.fromkeys(self.names, 0.0)
        for name, usage in self._usage.items():
            memory = 0
            for process in running.get(name, []):
                if used := _usage(process):
                    key = process.pid, process.started
                    usage.cpu_seconds += (used[0] - self._cpu.get(key, 0)) * self._measuring
                    if whole and key in self._cpu:
                        share = round((used[0] - self._cpu[key]) / seconds, 2)
                        usage.peak_cpu_share = max(usage.peak_cpu_share, share)
                        nodes[name] += share
                    self._cpu[key] = used[0]
                    memory += used[1]
            usage.peak_anonymous_bytes = max(usage.peak_anonymous_bytes, memory)
        if whole:
            self._shares.append(_share(cores, BUSY))
            second = MachineSecond(
                self.machine.job.machine,
                round(self._clock.now(), 2),
                {name: _share(cores, columns) for name, columns in COLUMNS.items()},
                [_share([core], BUSY) for core in cores],
                round(most_sent / seconds),
                nodes,
            )
            self.machine.recorder.add(second)
        for name in self._usage.keys() - running.keys() - self.dead:
            async with self._locks[name]:
                if not (self._down[name] or name in self.dead or self.cluster.running([name])):
                    self._usage[name].deaths += 1
                    self.dead.add(name)
                    if self._restart:
                        self._revive(name)

    async def measure_cpu(self, on: bool) -> None:
        await self._sample()
        self._measuring = on
        if not on:
            self.machine.recorder.add(MachineUsage(self._shares))
        self.note()

    def note(self) -> None:
        for usage in self._usage.values():
            self.machine.recorder.add(usage)

    async def supervise(self, log_bytes: int) -> None:
        while True:
            for _ in range(NOTE_SECONDS // SAMPLE_SECONDS):
                await asyncio.sleep(SAMPLE_SECONDS)
                await self._sample()
            self.note()
            await asyncio.to_thread(self.save_logs, log_bytes)

    def save_logs(self, most: int) -> None:
        for name in self.names:
            with suppress(FileNotFoundError), self.cluster.log_file(name).open("rb") as log:
                log.seek(max(0, log.seek(0, os.SEEK_END) - most))
                (self.machine.recorder.folder / f"{name}.log").write_bytes(log.read())
