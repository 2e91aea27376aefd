"""One client of a workload: its state from each cold install to the next, and its faults."""

import asyncio
import shutil
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Protocol

from bench.client.install import Command, Result
from bench.client.launcher import Launcher
from bench.replay.agents import AgentHost, Close, Start, StopListening
from bench.replay.schedule import RunClock
from bench.workload import Fault
from keelmirror.ecosystems.targets import Target

CommandOf = Callable[[Path, Sequence[Target], float], Command]  # a home, files and a start


class Host(Protocol):
    """What the load process lends to a client."""

    launcher: Launcher
    agents: AgentHost
    clock: RunClock

    def new_home(self) -> Path: ...
    async def remove(self, home: Path) -> None: ...
    def spawn(self, work: Awaitable[None]) -> None: ...


class Life:
    """A home, and the installs that use it. Until it has an agent, each is a process."""

    def __init__(self, owner: "Actor") -> None:
        self.owner, self.home = owner, owner.host.new_home()
        self.has_agent = False
        self.calls: set[asyncio.Future[Result]] = set()
        self.users = 0

    async def install(self, event: int, targets: Sequence[Target], at: float) -> Result:
        """One that a crash interrupts starts again after the restart, as a build would."""
        owner = self.owner
        while True:
            await owner.running.wait()
            call: asyncio.Future[Result] = asyncio.ensure_future(
                owner.host.agents.call(self.home, event)
                if self.has_agent
                else owner.host.launcher.run(owner.command(self.home, targets, at))
            )
            (calls := self.calls).add(call)
            try:
                await asyncio.wait([call])
            finally:
                call.cancel()
                calls.discard(call)
            if not call.cancelled():
                return call.result()

    def copy(self) -> Path:
        """The home as it is on disk. The client stands still meanwhile."""
        copy, launcher = self.owner.host.new_home(), self.owner.host.launcher
        launcher.pause(self.home, True)
        # A temporary file may have gone.
        with self.owner.host.agents.frozen(), suppress(shutil.Error, FileNotFoundError):
            shutil.copytree(self.home, copy, dirs_exist_ok=True)
        launcher.pause(self.home, not self.owner.running.is_set())
        return copy

    def crash(self, home: Path) -> None:
        """Go on in another home, so that nothing which closing would save is kept."""
        self.end(crash=True)
        self.home, self.has_agent, self.calls = home, False, set()

    def end(self, *, crash: bool = False) -> None:
        for call in self.calls:
            call.cancel()
        if self.has_agent:
            self.owner.host.agents.send(Close(self.home, crash))
        else:
            self.owner.host.spawn(self.owner.host.remove(self.home))


class Actor:
    """The newest life that has finished an install has its agent listen, so one always does."""

    def __init__(self, host: Host, client: int, command: CommandOf) -> None:
        self.host, self._client, self.command = host, client, command
        self.running = asyncio.Event()
        self.running.set()
        self._stops = 0
        self._listener = Life(self)
        self._lives = [self._listener]  # oldest first

    def listen(self) -> Life:
        life = self._listener
        if not life.has_agent:
            life.has_agent = True
            self.host.agents.send(Start(life.home, self._client))
        return life

    def enter(self, cold: bool) -> Life:
        if cold:
            self._lives.append(Life(self))
        self._lives[-1].users += 1
        return self._lives[-1]

    def leave(self, life: Life) -> None:
        life.users -= 1
        if self._lives.index(life) > self._lives.index(self._listener):
            if self._listener.has_agent:
                self.host.agents.send(StopListening(self._listener.home))
            self._listener = life
            if self.running.is_set():
                self.listen()
        for old in self._lives[: self._lives.index(self._listener)]:
            if not old.users:
                self._lives.remove(old)
                old.end()

    def _freeze(self, frozen: bool) -> None:
        (self.running.clear if frozen else self.running.set)()
        for life in self._lives:
            self.host.launcher.pause(life.home, frozen)

    async def suffer(self, fault: Fault) -> float:
        """Gives the time at which it began.

        Partitions and skews need nothing here: the relay and the clock follow the schedule.
        """
        old, clock = None, self.host.clock
        if fault.kind == "restore-old":
            await clock.until(fault.at - fault.seconds)
            old = self._lives[-1].copy()
        await clock.until(fault.at)
        if fault.kind in ("kill", "wipe", "restore-old"):
            for life in self._lives:
                if old and life is self._lives[-1]:
                    life.crash(old)
                else:
                    life.crash(life.copy() if fault.kind == "kill" else self.host.new_home())
        stops = fault.kind not in ("partition", "clock-skew")
        self._stops += stops
        if stops:
            self._freeze(True)
        began = clock.now() if stops else fault.at
        await clock.until(fault.ends)
        self._stops -= stops
        if not self._stops:
            self._freeze(False)
            self.listen()
        return began

    def close(self) -> None:
        for life in self._lives:
            life.end()
