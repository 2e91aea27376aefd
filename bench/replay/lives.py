"""One client of a workload: its state from each cold install to the next, and its faults."""

import asyncio
import shutil
import traceback
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path
from typing import Protocol, TypeVar

from bench.workload import Fault
from keelmirror.client.client import Client
from keelmirror.verify.beats import Statement

T = TypeVar("T")


class Host(Protocol):
    """What the load process lends to a client."""

    def new_home(self) -> Path: ...
    async def remove(self, home: Path) -> None: ...
    def spawn(self, work: Awaitable[None]) -> None: ...
    async def until(self, at: float) -> None: ...


class Session:
    """A Client, from its start on a home until it is closed or crashes."""

    def __init__(self, owner: "Actor", home: Path) -> None:
        self.client: asyncio.Future[Client] = asyncio.get_running_loop().create_future()
        self.calls: set[asyncio.Future[object]] = set()
        self.crashed = False
        self._watcher: asyncio.Task[None] | None = None
        self._over = asyncio.Event()
        owner.host.spawn(self._run(owner, home))

    async def _run(self, owner: "Actor", home: Path) -> None:
        try:
            async with owner.open(home) as client:
                client.listeners.append(self._heard(owner))
                self.client.set_result(client)
                await self._over.wait()
                watchers = [self._watcher] if self._watcher else []
                await asyncio.gather(*self.calls, *watchers, return_exceptions=True)
        except Exception as error:  # one client's failure belongs in the history
            if self.client.done():
                traceback.print_exc()
            else:
                self.client.set_exception(error)
        await owner.host.remove(home)

    def _heard(self, owner: "Actor") -> Callable[[Statement], None]:
        return lambda says: None if self.crashed else owner.heard(says.version)

    async def _watch(self) -> None:
        await (await asyncio.shield(self.client)).watch()

    def watch(self, wanted: bool) -> None:
        if wanted and not self._watcher:
            self._watcher = asyncio.create_task(self._watch())
        elif self._watcher and not wanted:
            self._watcher.cancel()

    def close(self, *, crash: bool = False) -> None:
        self.crashed = crash
        for call in self.calls:
            call.cancel()
        self.watch(False)
        self._over.set()


class Life:
    """A home, and the installs that use it."""

    def __init__(self, owner: "Actor") -> None:
        self.owner, self.home = owner, owner.host.new_home()
        self.session: Session | None = None
        self.users = 0

    def opened(self) -> Session:
        self.session = self.session or Session(self.owner, self.home)
        return self.session

    async def call(self, work: Callable[[Client], Awaitable[T]]) -> T:
        """Work that a crash interrupts starts again after the restart, as a build would."""
        while True:
            await self.owner.running.wait()
            session = self.opened()
            client = await asyncio.shield(session.client)
            if session.crashed:
                continue
            call: asyncio.Future[T] = asyncio.ensure_future(work(client))
            session.calls.add(call)  # type: ignore[arg-type]  # futures are invariant
            try:
                await asyncio.wait([call])
            finally:
                session.calls.discard(call)
            if not call.cancelled():
                return call.result()

    def copy(self) -> Path:
        """The home as it is on disk. The loop stands still meanwhile, and so does the client."""
        copy = self.owner.host.new_home()
        with suppress(shutil.Error, FileNotFoundError):  # a temporary file may have gone
            shutil.copytree(self.home, copy, dirs_exist_ok=True)
        return copy

    def crash(self, home: Path) -> None:
        """Go on in another home, so that nothing which closing would save is kept."""
        self.end(crash=True)
        self.home, self.session = home, None

    def end(self, *, crash: bool = False) -> None:
        if self.session:
            self.session.close(crash=crash)
        else:
            self.owner.host.spawn(self.owner.host.remove(self.home))


class Actor:
    """The newest life that has finished an install listens for beats, so one always does."""

    def __init__(
        self, host: Host, open: Callable[[Path], Client], heard: Callable[[int], None]
    ) -> None:
        self.host, self.open, self.heard = host, open, heard
        self.running = asyncio.Event()
        self.running.set()
        self._stops = 0
        self._listener = Life(self)
        self._lives = [self._listener]  # oldest first

    def listen(self) -> Session:
        session = self._listener.opened()
        session.watch(True)
        return session

    def enter(self, cold: bool) -> Life:
        if cold:
            self._lives.append(Life(self))
        self._lives[-1].users += 1
        return self._lives[-1]

    def leave(self, life: Life) -> None:
        life.users -= 1
        if self._lives.index(life) > self._lives.index(self._listener):
            if self._listener.session:
                self._listener.session.watch(False)
            self._listener = life
            if self.running.is_set():
                self.listen()
        for old in self._lives[: self._lives.index(self._listener)]:
            if not old.users:
                self._lives.remove(old)
                old.end()

    async def suffer(self, fault: Fault) -> None:
        """Partitions and skews need nothing here: the relay and the clock follow the schedule."""
        old = None
        if fault.kind == "restore-old":
            await self.host.until(fault.at - fault.seconds)
            old = self._lives[-1].copy()
        await self.host.until(fault.at)
        if fault.kind in ("kill", "wipe", "restore-old"):
            for life in self._lives:
                if old and life is self._lives[-1]:
                    life.crash(old)
                else:
                    life.crash(life.copy() if fault.kind == "kill" else self.host.new_home())
        stops = fault.kind not in ("partition", "clock-skew")
        self._stops += stops
        if stops:
            self.running.clear()
        await self.host.until(fault.ends)
        self._stops -= stops
        if not self._stops:
            self.running.set()
            self.listen()

    def close(self) -> None:
        for life in self._lives:
            life.end()
