"""The agents of one load process's clients, in a process and on cores of their own.

So a burst of beats delays no cold install's start. `AgentHost` is the load process's end of the
line, and `Agents` the other.
"""

import asyncio
import gc
import os
import pickle
import signal
import socket
import subprocess
import sys
import time
import traceback
from collections import defaultdict
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from contextvars import Context
from itertools import count, pairwise
from pathlib import Path
from typing import NamedTuple

import msgspec

from bench.client.agent import Agent, running_agent
from bench.client.install import Result, install
from bench.notes import Heard
from bench.replay.machine import Machine
from bench.replay.plan import target_of
from bench.replay.processes import python_path
from bench.replay.relay import SOURCE, detour
from bench.replay.schedule import Who
from bench.replay.skew import SkewedClock
from bench.replay.usage import Meter
from bench.workload import Install
from keelmirror.errors import KeelError, Refused
from keelmirror.trust.clock import SYSTEM

NOTE_SECONDS = 5


# An agent is known by its home.
class Start(NamedTuple):
    home: Path
    client: int


class Call(NamedTuple):
    """A warm install of an event's files, or with no event only a first beat."""

    home: Path
    number: int
    event: int | None


class StopListening(NamedTuple):
    home: Path


class Close(NamedTuple):
    home: Path
    crash: bool


Order = Start | Call | StopListening | Close


def _send(writer: asyncio.StreamWriter, message: object) -> None:
    writer.write(len(data := pickle.dumps(message)).to_bytes(4) + data)


async def _received(reader: asyncio.StreamReader) -> AsyncIterator[object]:
    with suppress(asyncio.IncompleteReadError, ConnectionError):
        while True:
            yield pickle.loads(
                await reader.readexactly(int.from_bytes(await reader.readexactly(4)))
            )


class AgentHost:
    def __init__(self, pid: int, writer: asyncio.StreamWriter) -> None:
        self._pid, self._writer, self._numbers = pid, writer, count()
        self.waiting: dict[int, asyncio.Future[Result]] = {}

    def send(self, order: Order) -> None:
        _send(self._writer, order)

    async def call(self, home: Path, event: int | None) -> Result:
        self.waiting[number := next(self._numbers)] = asyncio.get_running_loop().create_future()
        self.send(Call(home, number, event))
        try:
            return await self.waiting[number]
        finally:
            del self.waiting[number]

    @contextmanager
    def frozen(self) -> Iterator[None]:
        """No agent touches its home meanwhile."""
        os.kill(self._pid, signal.SIGSTOP)
        try:
            os.waitid(os.P_PID, self._pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            yield
        finally:
            os.kill(self._pid, signal.SIGCONT)


@asynccontextmanager
async def agent_host(machine: Machine) -> AsyncIterator[AgentHost]:
    """If that process fails, so does the caller."""
    ours, theirs = socket.socketpair()
    job = msgspec.structs.replace(machine.job, cores=machine.job.agent_cores, line=theirs.fileno())
    with theirs:
        process = subprocess.Popen(
            [sys.executable, "-m", "bench.replay.worker", "agents"],
            stdin=subprocess.PIPE,
            stdout=sys.__stderr__,
            pass_fds=[job.line],
            env=os.environ | {"PYTHONPATH": python_path()},
            start_new_session=True,
        )
    assert process.stdin
    with process.stdin:
        process.stdin.write(msgspec.json.encode(job))
    reader, writer = await asyncio.open_connection(sock=ours)
    host, messages = AgentHost(process.pid, writer), _received(reader)

    async def answers() -> None:
        async for message in messages:
            assert isinstance(message, tuple)
            number, result = message
            if (waiter := host.waiting.get(number)) and not waiter.done():
                waiter.set_result(result)
        if code := await asyncio.to_thread(process.wait):
            raise KeelError(f"the harness's agents process ended with code {code}")

    try:
        await anext(messages, None)  # it is ready
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(answers())
            yield host
            writer.write_eof()
    finally:
        writer.close()
        process.kill()
        process.wait()


class Session:
    """An agent, from its start on a home until it is closed or crashes."""

    def __init__(self) -> None:
        self.agent: asyncio.Future[Agent] = asyncio.get_running_loop().create_future()
        self.calls: set[asyncio.Task[None]] = set()
        self.listens, self.crashed = True, False
        self.over = asyncio.Event()

    def stop_listening(self) -> None:
        self.listens = False
        if self.agent.done() and not self.agent.exception():
            self.agent.result().listen(False)


class Agents:
    def __init__(
        self, machine: Machine, tasks: asyncio.TaskGroup, writer: asyncio.StreamWriter
    ) -> None:
        self._machine, self._tasks, self._writer = machine, tasks, writer
        self._meter, clients = Meter(machine, agents=True), machine.own_clients()
        events = machine.plan.events(clients).items()
        self._files = {number: it.files for number, it in events if isinstance(it, Install)}
        lines = set().union(*{id(it): it for it in self._files.values()}.values())
        self._targets = {line: target_of(machine.plan.file(line)) for line in lines}
        self._sessions: dict[Path, tuple[Session, Context]] = {}
        # A client that is itself stopped or cut off does not count as connected.
        faults = machine.faults_of("client", clients).values()
        self._faulty = {fault.index for fault in faults}
        absent = {fault.index for fault in faults if fault.kind != "clock-skew"}
        self._held = {client: 1 for client in clients if client not in absent}
        self._steps: dict[tuple[int, int], list[int]] = defaultdict(list)

    def _heard(self, client: int, version: int) -> None:
        if version > (held := self._held.get(client, version)):
            self._held[client] = version
            if (now := self._machine.clock.now()) >= 0:
                self._steps[held, version].append(round(now * 1000))

    def _note_steps(self) -> None:
        steps = [
            (*step, [after - before for before, after in pairwise([0, *times])])
            for step, times in sorted(self._steps.items())
        ]
        self._steps.clear()
        if steps:
            job = self._machine.job
            self._machine.recorder.add(Heard(job.machine, job.part, steps))

    async def _keep_noting(self) -> None:
        while True:
            await asyncio.sleep(NOTE_SECONDS)
            self._note_steps()

    async def _run(self, session: Session, home: Path, client: int) -> None:
        def heard(version: int) -> None:
            if not session.crashed:
                self._heard(client, version)

        machine = self._machine
        skews = machine.schedule.skews(("client", client)) if client in self._faulty else []
        clock = SkewedClock(skews, machine.clock) if skews else SYSTEM
        try:
            async with running_agent(machine.settings_of(client), home, heard, clock) as agent:
                agent.listen(session.listens)
                session.agent.set_result(agent)
                await session.over.wait()
                await asyncio.gather(*session.calls, return_exceptions=True)
        except Exception as error:  # one client's failure belongs in the history
            if session.agent.done():
                machine.recorder.log(f"the agent of client {client}", traceback.format_exc())
            else:
                session.agent.set_exception(error)
        await self._meter.remove(home)

    async def _answer(self, session: Session, call: Call) -> None:
        result = Result(began := time.time())
        try:
            agent = await asyncio.shield(session.agent)
            if call.event is None:
                with suppress(Refused):
                    await agent.client.refresh()
            else:
                targets = [self._targets[line] for line in self._files[call.event]]
                result = await install(agent.client, agent.home, targets)
        except Exception as error:
            result = Result.of_error(began, error)
        result.began = began
        self._meter.own_cpu += result.own_cpu
        _send(self._writer, (call.number, result))

    def _obey(self, order: Order) -> None:
        if isinstance(order, Start):
            session, context = self._sessions[order.home] = Session(), Context()
            if order.client in self._faulty:
                who: Who = "client", order.client
                context.run(SOURCE.set, (who, self._machine.schedule.relayed(who)))
            self._tasks.create_task(self._run(session, *order), context=context.copy())
            return
        session, context = self._sessions[order.home]
        if isinstance(order, Call):
            call = self._tasks.create_task(self._answer(session, order), context=context.copy())
            session.calls.add(call)
            call.add_done_callback(session.calls.discard)
            return
        session.stop_listening()
        if isinstance(order, Close):
            del self._sessions[order.home]
            session.crashed = order.crash
            session.over.set()
            for call in session.calls:
                call.cancel()

    async def serve(self, reader: asyncio.StreamReader) -> None:
        """Until the load process has no more orders."""
        gc.collect()
        gc.freeze()  # or the collector would walk the plan again and again
        chores = [self._tasks.create_task(it) for it in (self._meter.run(), self._keep_noting())]
        _send(self._writer, "ready")
        async for order in _received(reader):
            assert isinstance(order, Order)
            self._obey(order)
        for held in self._held.values():
            self._steps[held, 0].append(round(self._machine.clock.now() * 1000))
        self._note_steps()
        self._machine.recorder.add(self._meter.usage())
        for home in list(self._sessions):
            self._obey(Close(home, crash=False))
        for chore in chores:
            chore.cancel()


async def main(machine: Machine) -> None:
    if machine.schedule.needs_relay():
        detour(machine.schedule)
    reader, writer = await asyncio.open_connection(sock=socket.socket(fileno=machine.job.line))
    async with asyncio.TaskGroup() as tasks:
        await Agents(machine, tasks, writer).serve(reader)
