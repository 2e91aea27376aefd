"""One load process: its clients' installs, each started on schedule and recorded."""

import asyncio
import gc
from collections.abc import Awaitable
from functools import partial
from itertools import count
from pathlib import Path

from bench.client.install import Command, Result, write_config
from bench.client.launcher import LEAD_SECONDS, Launcher
from bench.history import InstallOutcome, Line, install_sum
from bench.replay.agents import AgentHost, agent_host
from bench.replay.launcher import follow
from bench.replay.lives import Actor, Life
from bench.replay.machine import Machine
from bench.replay.plan import target_of
from bench.replay.schedule import Who
from bench.replay.usage import Meter
from bench.workload import Fault, Install
from keelmirror.errors import Cause

OUTCOMES: dict[Cause, InstallOutcome] = {
    Cause.REVOKED: "revoked",
    Cause.STALE: "stale",
    Cause.UNLISTED: "unlisted",
    Cause.UNAVAILABLE: "unavailable",
}
MEMORY_SHARE = 0.7  # of what is free at the start, for the installs of all load processes
CONNECTING = 20  # clients at a time, before time 0
LISTEN_SECONDS = 3  # after the last revocation was submitted
INSTALL_SECONDS = 600  # after which an install that neither ends nor fails is an error


class Load:
    def __init__(
        self, machine: Machine, tasks: asyncio.TaskGroup, launcher: Launcher, agents: AgentHost
    ) -> None:
        self.machine, self.clock, self._tasks = machine, machine.clock, tasks
        self.until, self.launcher, self.agents = machine.clock.until, launcher, agents
        job = machine.job
        self.clients = machine.own_clients()
        self.installs = {
            number: event
            for number, event in machine.plan.events(self.clients).items()
            if isinstance(event, Install) and event.at >= job.since
        }
        self.faults = machine.faults_of("client", self.clients)
        lists = {id(install.files): install.files for install in self.installs.values()}
        lines = set().union(*lists.values())
        self._targets = {line: target_of(machine.plan.file(line)) for line in lines}
        self._homes = (machine.homes / f"{job.part}.{n}" for n in count())
        self._meter = Meter(machine)
        self._install_cpu = self._own_install_cpu = 0.0
        self._config_files: dict[str, Path] = {}  # by region
        machine.homes.mkdir(parents=True, exist_ok=True)
        self._faulty = {fault.index for fault in self.faults.values()}
        self._actors = {client: self._actor(client) for client in self.clients}

    def _actor(self, client: int) -> Actor:
        machine, schedule, config = (
            self.machine,
            self.machine.schedule,
            self.machine.settings_of(client),
        )
        who: Who = "client", client
        if config.region not in self._config_files:
            path = Path(f"{self.new_home()}.toml")
            self._config_files[config.region] = write_config(config, path)
        command = partial(Command, self._config_files[config.region])
        if client in self._faulty:
            relayed = schedule.relayed(who)
            faults = partial(follow, schedule, who, machine.data)
            command = partial(command, prepare=faults, connects_early=not relayed)
        return Actor(self, client, command)

    def new_home(self) -> Path:
        return next(self._homes)

    async def remove(self, home: Path) -> None:
        await self._meter.remove(home)

    def spawn(self, work: Awaitable[None]) -> None:
        self._tasks.create_task(work)  # type: ignore[arg-type]  # always a coroutine

    async def _connect(self, client: int, turn: asyncio.Semaphore) -> None:
        async with turn:
            life = self._actors[client].listen()
            if self.clock.now() < 0:
                life.calls.add(call := asyncio.ensure_future(self.agents.call(life.home, None)))
                await asyncio.wait([call])

    def _lead(self, install: Install) -> float:
        """How early it is taken up. A fault must find only what has really begun."""
        return 0 if install.client in self._faulty else LEAD_SECONDS

    def _turn(self, numbered: tuple[int, Install]) -> float:
        return numbered[1].at - self._lead(numbered[1])

    def _note(self, result: Result, install: Install, line: Line) -> None:
        zero = self.clock.zero
        line.end, line.version = round(result.ended - zero, 6), result.version
        if self._lead(install):
            line.late = round(max(0, result.began - zero - install.at), 4)
        if result.cpu:
            line.cpu_wait = round(result.cpu_wait, 4)
            self._install_cpu += result.cpu
            self._own_install_cpu += result.own_cpu
        if result.error:
            line.outcome, line.detail = "error", result.error[:200]
            line.traceback = result.traceback or None
        elif result.refusals:
            line.outcome = OUTCOMES[cause := result.refusals[0].cause]
            positions = [each.position for each in result.refusals if each.cause == cause]
            # A refusal that concerns all the files names none here. The merge fills them in.
            if min(positions) >= 0 and len(positions) < len(install.files):
                line.refused = [install.files[position] for position in positions]
            if cause in (Cause.STALE, Cause.UNAVAILABLE):
                line.detail = result.refusals[0].reason[:200]
        else:
            line.outcome, line.sum = "ok", install_sum(result.digests)
            line.dated = round(result.dated - zero, 3)
            line.metadata_bytes = result.metadata_bytes if install.cold else None
            line.trace = result.trace if install.cold else None

    async def _install(self, number: int, install: Install, life: Life) -> None:
        targets = [self._targets[file] for file in install.files]
        if not install.cold:  # a cold one's process waits by itself
            await self.until(install.at)
        late = round(max(0, self.clock.now() - install.at), 4)
        line = Line(number, "install", install.at, 0, late=late)
        try:
            async with asyncio.timeout(INSTALL_SECONDS):
                result = await life.install(number, targets, self.clock.zero + install.at)
        except Exception as error:
            result = Result.of_error(self.clock.zero + install.at + late, error)
        self._note(result, install, line)
        self.machine.recorder.add(line)
        life.owner.leave(life)

    async def _suffer(self, number: int, fault: Fault) -> None:
        self.machine.record_fault(number, fault, await self._actors[fault.index].suffer(fault))

    async def run(self) -> None:
        turn, layout = asyncio.Semaphore(CONNECTING), self.machine.layout
        connecting = [self._tasks.create_task(self._connect(c, turn)) for c in self.clients]
        gc.collect()
        gc.freeze()  # or the collector would walk the plan again and again
        while self.clock.now() < -1 and (await asyncio.wait(connecting, timeout=0.2))[1]:
            pass
        self.machine.say_ready()
        pending = {self._tasks.create_task(self._suffer(*each)) for each in self.faults.items()}
        metering = self._tasks.create_task(self._meter.run())
        for number, install in sorted(self.installs.items(), key=self._turn):
            await self.until(install.at - self._lead(install))
            life = self._actors[install.client].enter(install.cold)
            pending.add(task := self._tasks.create_task(self._install(number, install, life)))
            task.add_done_callback(pending.discard)
        await self.until(max(layout.horizon, layout.last_revoke + LISTEN_SECONDS))
        await asyncio.gather(*pending)

        metering.cancel()
        usage = self._meter.usage()
        usage.install_cpu_seconds = round(self._install_cpu, 3)
        usage.own_install_cpu_seconds = round(self._own_install_cpu, 3)
        self.machine.recorder.add(usage)
        for actor in self._actors.values():
            actor.close()


async def main(machine: Machine) -> None:
    with Launcher(follow.__module__, share=MEMORY_SHARE / machine.job.parts) as launcher:
        async with agent_host(machine) as agents, asyncio.TaskGroup() as tasks:
            await Load(machine, tasks, launcher, agents).run()
