"""One machine's part in a run: staging, the load, the audit and the clean-up."""

import asyncio
import math
import os
import resource
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import AsyncIterator, Awaitable, Coroutine, Iterable, Sequence
from contextlib import AsyncExitStack, aclosing, asynccontextmanager
from dataclasses import dataclass
from itertools import cycle
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from bench.compare import static_registry
from bench.notes import Began, Imported, Led
from bench.replay import importer, real_installs, schedule
from bench.replay.audit import Auditor
from bench.replay.layout import CATALOG, CLUSTER, node_name
from bench.replay.machine import Job, Machine
from bench.replay.network import Network, address
from bench.replay.nodes import Nodes
from bench.replay.plan import hash_file
from bench.replay.processes import Child, DetachedRelay, allow_many_files, child
from bench.replay.schedule import Who
from bench.workload import REGIONS, write_json
from keelmirror.cluster.deployment import Deployment
from keelmirror.cluster.local import LocalCluster
from keelmirror.errors import KeelError

STAGE_SECONDS = 3600
AUDIT_SECONDS = 120
SETTLE_SECONDS = 3  # between the last fault and the audit, where machines cannot see each other
FILES_PER_PROCESS = 1000  # a second: few enough that its agents rarely wait for each other
CLIENTS_PER_PROCESS = 50
DESCRIPTORS_PER_CLIENT = 64  # with an old agent beside its new one, and an install in each
WARMED_AT_ONCE = 12
NODES_SHARE = 3 / 8  # of the cores, among simulated regions. The clients have the rest
AGENTS_SHARE = 0.4  # of the clients' cores
SYNC_SECONDS = 2
LOG_BYTES, SHARED_LOG_BYTES = 16 << 20, 24 << 10


@dataclass(frozen=True)
class Options:
    processes: int = 0  # of load, or of the import; 0 chooses
    restart: bool = False  # nodes that die without a fault
    probe: bool = True
    agent_share: float = AGENTS_SHARE
    linger: float = 60  # how long nodes stay after the last fault, for the other machines' sake


def say(text: str) -> None:
    print(time.strftime("%H:%M:%S"), text, file=sys.stderr, flush=True)


def stop_all(data: Path) -> None:
    """Stop whatever was started from this data folder."""
    if Deployment.exists(data / CLUSTER):
        LocalCluster(Deployment(data / CLUSTER)).down(gently=False)
    for record in data.glob("relay*.json"):
        DetachedRelay(data, record.stem).stop()


async def _all(works: Iterable[Awaitable[object]]) -> None:
    await asyncio.gather(*works)


class Runner:
    def __init__(self, machine: Machine, options: Options, network: Network | None = None) -> None:
        self.machine, self.options, self.network = machine, options, network
        self.layout, self.clock, self.job = machine.layout, machine.clock, machine.job
        self.alone = len(self.layout.machines) == 1
        self._copy_cluster()
        self.nodes = Nodes(machine, self._prefix, restart=options.restart)

    def _cores(self, *, node: bool) -> list[int]:
        """The kernel would often wake a client on the core of the mirror that has just answered."""
        cores = sorted(os.sched_getaffinity(0))
        first = round(len(cores) * NODES_SHARE) if self.network else 0
        return (cores[:first] if node else cores[first:]) or cores

    def _prefix(self, host: str, *, node: bool = True) -> list[str]:
        if not self.network:
            return []
        cores = ",".join(map(str, self._cores(node=node)))
        return ["taskset", "-c", cores, *self.network.prefix(host)]

    def _split_clients_cores(self) -> Job:
        """Where there is only one core, or the share is 0, agents and installs share them."""
        cores = tuple(self._cores(node=False))
        agents = min(math.ceil(len(cores) * self.options.agent_share), len(cores) - 1)
        return replace(self.job, cores=cores[agents:], agent_cores=cores[:agents] or cores)

    def _copy_cluster(self) -> None:
        prepared, copy = Path(self.job.layout).with_name(CLUSTER), self.machine.data / CLUSTER
        if not Deployment.exists(copy):
            shutil.copytree(prepared, copy, dirs_exist_ok=True)
            if not self.alone:
                os.sync()  # or a power cut would take the configurations
        elif Deployment(copy).record.root != Deployment(prepared).record.root:
            raise KeelError(f"{self.machine.data} has the data of another layout: use a new folder")

    def _copy_catalog(self) -> None:
        """Each replica's, unless it has had a start here."""
        for who in self.machine.share.nodes if self.layout.prebuilt else ():
            name = node_name(who)
            if who[0] == "authority" and not self.nodes.cluster.log_file(name).exists():
                if not (built := Path(self.job.layout).with_name(CATALOG) / name).is_dir():
                    raise KeelError(f"{built} is missing: copy it to this machine")
                say(f"copying the catalog of {name}")
                folder = Path(self.machine.deployment.node_config(name).dir)
                folder.parent.mkdir(parents=True, exist_ok=True)
                subprocess.run(["cp", "-aT", "--sparse=always", built, folder], check=True)
                os.sync()

    def run(self, work: Coroutine[Any, Any, None], *, keep_nodes: bool) -> None:
        """A failure stops the nodes in any case. So does a signal, which never cuts that short."""
        allow_many_files()
        with asyncio.Runner() as runner:
            loop = runner.get_loop()
            task = loop.create_task(work)
            for number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
                if signal.getsignal(number) != signal.SIG_IGN:
                    loop.add_signal_handler(number, lambda: task.cancelling() or task.cancel())
            runner.run(asyncio.wait([task]))
            # Faults and restarts that are still under way must not start a node after the stop.
            for other in asyncio.all_tasks(loop):
                other.cancel()
            runner.run(loop.shutdown_default_executor())
            if not keep_nodes or task.cancelled() or task.exception():
                stop_all(self.machine.data)
        if task.cancelled():
            raise KeelError("interrupted")
        task.result()

    @asynccontextmanager
    async def _running(self) -> AsyncIterator[Auditor]:
        write_json(self.machine.data / schedule.FILE, self.machine.schedule)
        if self.machine.schedule.needs_relay():
            for host in self.network.namespaces if self.network else [""]:
                DetachedRelay(self.machine.data, f"relay{host}").start(self._prefix(host))
        self._copy_catalog()
        self.nodes.start()
        log_bytes = LOG_BYTES if self.alone else SHARED_LOG_BYTES
        chores = [
            *map(asyncio.create_task, (self.nodes.supervise(log_bytes), self._keep_syncing()))
        ]
        try:
            async with aclosing(Auditor(self.machine)) as auditor:
                yield auditor
        finally:
            for chore in chores:
                chore.cancel()
            self.nodes.note()
            self.nodes.save_logs(log_bytes)

    async def _keep_syncing(self) -> None:
        while True:
            await asyncio.sleep(SYNC_SECONDS)
            await asyncio.to_thread(self.machine.recorder.sync)

    async def _children(
        self,
        stack: AsyncExitStack,
        name: str,
        count: int,
        regions: Sequence[int] = (0,),
        job: Job | None = None,
    ) -> list[Child]:
        jobs = (replace(job or self.job, part=n, parts=count) for n in range(count))
        return [
            await stack.enter_async_context(
                child(name, job, self._prefix(address(region), node=False))
            )
            for job, region in zip(jobs, cycle(regions))
        ]

    def _processes(self, useful: float) -> int:
        return self.options.processes or min(len(os.sched_getaffinity(0)), math.ceil(useful))

    def _load_processes(self) -> int:
        layout, clients = self.layout, len(self.machine.share.clients)
        rate = layout.files_per_s * clients / layout.manifest.clients
        useful = max(rate / FILES_PER_PROCESS, clients / CLIENTS_PER_PROCESS)
        needed = clients * DESCRIPTORS_PER_CLIENT / resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        count = min(clients, self.options.processes or max(self._processes(useful), needed))
        step = len(self.machine.regions) if self.network else 1
        return math.ceil(count / step) * step

    async def _import(self) -> None:
        contents, began = self.layout.contents, time.monotonic()
        catalog = Path(self.job.workload, "catalog.jsonl")
        if not catalog.exists() or hash_file(catalog) != contents.sha256:
            raise KeelError(f"{catalog} is not the catalog that the layout was prepared for")
        for name in self.layout.real:
            folder = Path(self.job.layout).with_name(real_installs.FOLDER) / name / "registry"
            admin = self.machine.deployment.client_config(admin=True)
            await static_registry.publish(admin, static_registry.StaticRegistry(folder).archives())
        say(f"importing {contents.files:,} files")
        async with AsyncExitStack() as stack:
            count = min(4, self._processes(contents.files / 10_000))
            await _all(each.finished() for each in await self._children(stack, "importer", count))
        if contents.last:
            await importer.publish(self.machine, [contents.last[1]])
        self.machine.recorder.add(Imported(contents.files, round(time.monotonic() - began, 2)))

    async def _stage(self, auditor: Auditor) -> None:
        mine, staged = self.machine.share.nodes, self.machine.data / "staged"
        deadline = time.monotonic() + STAGE_SECONDS
        waiting = self.nodes.names
        while waiting := await self._not_serving(waiting):
            if self.nodes.dead or time.monotonic() > deadline:
                self.nodes.cluster.wait([*self.nodes.dead, *waiting], timeout=0)
            await asyncio.sleep(0.2)
        if staged.exists():
            return
        imports = self.job.machine == self.layout.writer and not self.layout.prebuilt
        if imports and not await auditor.imported(STAGE_SECONDS, wait=False):
            await self._import()
        if mine:
            await auditor.imported(STAGE_SECONDS, wait=True)
            await _all(auditor.caught_up(who, STAGE_SECONDS) for who in mine)
        mirrors = [index for role, index in mine if role == "mirror"]
        if mirrors and self.layout.setup.warm:
            lines = self.machine.plan.popular(self.layout.setup.warm)
            say(f"warming the mirrors with {len(lines):,} files")
            for first in range(0, len(mirrors), WARMED_AT_ONCE):
                await _all(auditor.warm(it, lines) for it in mirrors[first:][:WARMED_AT_ONCE])
        staged.touch()

    async def _not_serving(self, names: list[str]) -> list[str]:
        asked = (asyncio.to_thread(self.nodes.cluster.is_serving, name) for name in names)
        return [
            name for name, yes in zip(names, await asyncio.gather(*asked), strict=True) if not yes
        ]

    async def stage(self) -> None:
        """Start the nodes, fill them, and leave them running."""
        async with self._running() as auditor:
            await self._stage(auditor)

    async def replay(self, start: float | None) -> None:
        """With no start time, time 0 is when everything is ready."""
        self.clock.set_zero(start or math.inf)
        if self.job.since:
            say(f"joining {self.job.since:.1f} s after time 0")
        shutil.rmtree(self.machine.homes, ignore_errors=True)
        async with self._running() as auditor, AsyncExitStack() as stack:
            if not self.job.since:
                await self._stage(auditor)
            await self.nodes.back_up_early()
            load, probers = await self._start_children(stack, auditor)
            self.clock.set_zero(start or time.time() + 1)
            self.machine.recorder.add(Began(self.job.machine, self.clock.zero, self.clock.now()))
            say(f"replaying {self.layout.horizon:g} s, from {-self.clock.now():.1f} s from now")
            await _all([self.nodes.apply_faults(), self._measure(load)])
            if self.machine.share.nodes:
                await self._audit(auditor)
            for prober in probers:
                prober.ask_to_stop()
                await prober.finished()

    async def _start_children(
        self, stack: AsyncExitStack, auditor: Auditor
    ) -> tuple[list[Child], list[Child]]:
        share, led = self.machine.share, 0
        if self.network:
            led = int((await auditor.leader(AUDIT_SECONDS)).rpartition("-")[2]) % REGIONS
            self.machine.recorder.add(Led(led))
        job, regions = self._split_clients_cores(), self.machine.regions
        load = await self._children(stack, "load", self._load_processes(), regions, job)
        timed = real_installs.timed_clients(self.machine)
        load += await self._children(stack, "real_installs", len(timed), timed, job)
        writes = int(self.job.machine == self.layout.writer)
        load += await self._children(stack, "writes", writes, [led])
        probe = self.options.probe and any(role == "mirror" for role, _ in share.nodes)
        probers = await self._children(stack, "probes", int(probe))
        await _all(each.ready() for each in (*load, *probers))
        return load, probers

    async def _measure(self, load: list[Child]) -> None:
        async def window() -> None:
            await self.clock.until(-0.1)
            await self.nodes.measure_cpu(True)
            await self.clock.until(self.layout.horizon)

        await _all([window(), *(each.finished() for each in load)])
        await self.nodes.measure_cpu(False)
        if self.network:
            self.machine.recorder.add(self.network.routed())

    async def _audit(self, auditor: Auditor) -> None:
        calm, linger, turn = self.layout.calm, self.options.linger, asyncio.Semaphore(8)

        async def look(who: Who) -> None:
            async with turn:
                patience = AUDIT_SECONDS if self.alone else linger
                self.machine.recorder.add(await auditor.final(who, patience))

        if not self.alone:
            await self.clock.until(calm + SETTLE_SECONDS)
        await _all(map(look, self.machine.share.nodes))
        if not self.alone:
            await self.clock.until(calm + linger)
