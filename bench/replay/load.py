"""One load process: its clients' installs, each started on schedule and recorded."""

import asyncio
import gc
import os
import resource
import shutil
import time
import traceback
from collections import defaultdict
from collections.abc import Awaitable, Coroutine
from contextlib import suppress
from contextvars import Context
from functools import partial
from itertools import count, pairwise
from pathlib import Path
from typing import Any

from bench.client.install import Command, Result, write_config
from bench.client.launcher import LEAD_SECONDS, Launcher
from bench.history import InstallOutcome, Line, install_sum
from bench.notes import LoadUsage
from bench.replay.launcher import follow
from bench.replay.lives import Actor, Life, Settings
from bench.replay.machine import Machine
from bench.replay.plan import target_of
from bench.replay.relay import SOURCE, detour
from bench.replay.schedule import Who
from bench.replay.skew import SkewedClock
from bench.workload import Fault, Install
from keelmirror.errors import Cause, Refused
from keelmirror.trust.clock import SYSTEM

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
    def __init__(self, machine: Machine, tasks: asyncio.TaskGroup, launcher: Launcher) -> None:
        self.machine, self.clock, self._tasks = machine, machine.clock, tasks
        self.until, self.launcher = machine.clock.until, launcher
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
        self._own_cpu = self._install_cpu = self._own_install_cpu = 0.0
        self._descriptors = 0
        self._config_files: dict[str, Path] = {}  # by region
        machine.homes.mkdir(parents=True, exist_ok=True)

        # A client that is itself stopped or cut off does not count as connected.
        absent = {fault.index for fault in self.faults.values() if fault.kind != "clock-skew"}
        self._faulty = {fault.index for fault in self.faults.values()}
        self._held = {client: 1 for client in self.clients if client not in absent}
        self._steps: dict[tuple[int, int], list[int]] = defaultdict(list)
        self._contexts = {client: Context() for client in self.clients}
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
            self._contexts[client].run(SOURCE.set, (who, relayed))
            faults = partial(follow, schedule, who, machine.data)
            command = partial(command, prepare=faults, connects_early=not relayed)
        clock = SkewedClock(skews, self.clock) if (skews := schedule.skews(who)) else SYSTEM
        return Actor(self, Settings(config, clock, command), partial(self._heard, client))

    def new_home(self) -> Path:
        return next(self._homes)

    async def remove(self, home: Path) -> None:
        def timed() -> float:
            began = time.thread_time()
            shutil.rmtree(home, ignore_errors=True)
            return time.thread_time() - began

        spent = await asyncio.to_thread(timed)
        self._own_cpu += spent

    def spawn(self, work: Awaitable[None]) -> None:
        self._tasks.create_task(work)  # type: ignore[arg-type]  # always a coroutine

    def _as_client(self, client: int, work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        return self._tasks.create_task(work, context=self._contexts[client].copy())

    def _heard(self, client: int, version: int) -> None:
        if version > (held := self._held.get(client, version)):
            self._held[client] = version
            if (now := self.clock.now()) >= 0:
                self._steps[held, version].append(round(now * 1000))

    async def _connect(self, client: int, turn: asyncio.Semaphore) -> None:
        async with turn:
            session = self._actors[client].listen()
            if self.clock.now() < 0:
                with suppress(Refused):
                    await (await session.agent).client.refresh()

    async def _count_descriptors(self) -> None:
        """A client takes the lack of one for a mirror's failure, so nothing else would tell."""
        while True:
            try:
                self._descriptors = max(self._descriptors, len(os.listdir("/proc/self/fd")))
            except OSError:
                self._descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
            await asyncio.sleep(1)

    def _lead(self, install: Install) -> float:
        """How early it is taken up. A fault must find only what has really begun."""
        return 0 if install.client in self._faulty else LEAD_SECONDS

    def _turn(self, numbered: tuple[int, Install]) -> float:
        return numbered[1].at - self._lead(numbered[1])

    def _note(self, result: Result, install: Install, line: Line) -> None:
        zero = self.clock.zero
        line.end, line.version = round(result.ended - zero, 6), result.version
        if result.cpu:
            line.cpu_wait = round(result.cpu_wait, 4)
            if self._lead(install):
                line.late = round(result.began - zero - install.at, 4)
            self._install_cpu += result.cpu
            self._own_install_cpu += result.own_cpu
        else:
            self._own_cpu += result.own_cpu
        if result.error:
            line.outcome, line.detail = "error", result.error[:200]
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

    async def _install(self, number: int, install: Install, life: Life) -> None:
        targets = [self._targets[file] for file in install.files]
        if not install.cold:  # a cold one's process waits by itself
            await self.until(install.at)
        late = round(max(0, self.clock.now() - install.at), 4)
        line = Line(number, "install", install.at, 0, late=late)
        try:
            async with asyncio.timeout(INSTALL_SECONDS):
                result = await life.install(targets, self.clock.zero + install.at)
            self._note(result, install, line)
        except Exception as error:
            traceback.print_exc()
            line.outcome, line.detail, line.end = "error", repr(error)[:200], self.clock.now()
        self.machine.recorder.add(line)
        life.owner.leave(life)

    async def _suffer(self, number: int, fault: Fault) -> None:
        await self._actors[fault.index].suffer(fault)
        self.machine.record_fault(number, fault, fault.at)

    async def run(self) -> None:
        turn, layout = asyncio.Semaphore(CONNECTING), self.machine.layout
        connecting = [self._as_client(c, self._connect(c, turn)) for c in self.clients]
        gc.collect()
        gc.freeze()  # or the collector would walk the plan again and again
        while self.clock.now() < -1 and (await asyncio.wait(connecting, timeout=0.2))[1]:
            pass
        self.machine.say_ready()
        pending = {self._as_client(f.index, self._suffer(n, f)) for n, f in self.faults.items()}
        await self.until(-LEAD_SECONDS)
        counting = self._tasks.create_task(self._count_descriptors())
        began, cpu, self._own_cpu = self.clock.now(), time.process_time(), 0
        for number, install in sorted(self.installs.items(), key=self._turn):
            await self.until(install.at - self._lead(install))
            life = self._actors[install.client].enter(install.cold)
            pending.add(
                task := self._as_client(install.client, self._install(number, install, life))
            )
            task.add_done_callback(pending.discard)
        await self.until(max(layout.horizon, layout.last_revoke + LISTEN_SECONDS))
        await asyncio.gather(*pending)

        now = self.clock.now()
        for held in self._held.values():
            self._steps[held, 0].append(round(now * 1000))
        steps = [
            (*step, [after - before for before, after in pairwise([0, *times])])
            for step, times in sorted(self._steps.items())
        ]
        spent = round(time.process_time() - cpu, 3), round(self._own_cpu, 3)
        counting.cancel()
        usage = LoadUsage(self.machine.job.machine, now - began, *spent, steps)
        usage.install_cpu_seconds = round(self._install_cpu, 3)
        usage.own_install_cpu_seconds = round(self._own_install_cpu, 3)
        usage.descriptor_share = self._descriptors / resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        self.machine.recorder.add(usage)
        for actor in self._actors.values():
            actor.close()


async def main(machine: Machine) -> None:
    if machine.schedule.needs_relay():
        detour(machine.schedule)
    with Launcher(follow.__module__, share=MEMORY_SHARE / machine.job.parts) as launcher:
        async with asyncio.TaskGroup() as tasks:
            await Load(machine, tasks, launcher).run()
