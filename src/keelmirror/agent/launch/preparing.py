"""Getting ready for a command: fresh metadata, its caches, and its files ahead of its requests."""

import asyncio
import shutil
import time
from collections import deque
from collections.abc import Awaitable, Coroutine
from contextlib import suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, TypeVar

from keelmirror.agent.base.callers import ProxyCaller
from keelmirror.agent.caches import restores
from keelmirror.agent.gate.ahead import packages_around
from keelmirror.agent.indexes.moves import move_locked_names
from keelmirror.agent.indexes.proved_ahead import CATCHING_UP
from keelmirror.agent.indexes.work_ahead import limit_admissions
from keelmirror.agent.state.commands import Command
from keelmirror.agent.state.guard import CacheWatcher
from keelmirror.agent.state.service import Service
from keelmirror.client.freshness import installs
from keelmirror.config import placeholder_origins
from keelmirror.ecosystems.pins import READ_ERRORS
from keelmirror.errors import KeelError, Refused
from keelmirror.run import environment
from keelmirror.run.installers import TOOLCHAINS
from keelmirror.run.sources import ecosystem_sources
from keelmirror.toolchains.installers.installer import (
    AgentAccess,
    Installer,
    Invocation,
    Plan,
)

T = TypeVar("T")

# How long a command that can do without fresh metadata waits for it: when the agent has only begun
# to look, and later.
FIRST_WAIT, LATER_WAIT = 2.5, 0.3
FIRST_ANSWER, LATER_ANSWER = 5.0, 1.0  # the same, for an answer while its beat seems fresh
FIRST_LOOK = 10.0  # the same, on a machine that has never had any
SENDING = 0.01  # seconds, by when a prefetch's first requests are on their way
_WAITING = 0.04  # by when a command has started, unless it waits for a mirror
_REMEMBERED = 1000
LEAST_ROOM = 4 << 20  # bytes


class Preparer:
    def __init__(self, access: AgentAccess, guard: CacheWatcher) -> None:
        self._access, self._guard = access, guard
        self._background: set[asyncio.Task[Any]] = set()
        self.idle = asyncio.Event()  # once the first command has its answer, or waits for proofs
        self._looked_in_vain = 0.0  # when it last did
        self._surrounded = deque[Path](maxlen=_REMEMBERED)  # programs
        self._met: dict[str, asyncio.Task[None]] = {}  # installers without a launcher

    async def close(self) -> None:
        for task in self._background:
            task.cancel()
        await asyncio.gather(*self._background, return_exceptions=True)

    async def for_other(self, service: Service, command: Command) -> None:
        """A command that is no installer, and may start any. Below the gate, which then denies
        installs, it starts without fresh metadata too.
        """
        with installs.part_of(installs.NO_INSTALL):  # an installer below it asks for itself
            client, current = service.client, self._refresh(service, command)
            if command.call and command.gated and command.runs_builds:
                self.start(self._prove_surroundings(service, "", command.call))
            if (
                command.gated
                and await self._is_offline(service, current)
                and not client.is_fresh(client.head)
            ):
                return
            await current
            await self._check_caches(service, command)

    async def _prove_surroundings(self, service: Service, ecosystem: str, call: Invocation) -> None:
        """Returns once they are read, which beside other threads would take ten times as long."""
        with suppress(*READ_ERRORS):
            around = await asyncio.to_thread(list, packages_around(ecosystem, call))
            self.start(service.judge.stopped_in_use(around))

    def _refresh(self, service: Service, command: Command) -> asyncio.Task[object]:
        return self.start(service.client.refresh(current=command.catching_up or True))

    async def _check_caches(self, service: Service, command: Command) -> None:
        if not command.resumed:
            ecosystem = command.installer.ecosystem if command.installer else None
            await service.check_caches(command.gated, ecosystem)
        await self._guard.check(service)

    async def for_installer(
        self, service: Service, installer: Installer, call: Invocation, command: Command
    ) -> Plan:
        """Raises Refused if it is to install, and there is no fresh metadata."""
        caches = self._guard.caches
        if installer.manages(call):
            plan = await self._plan(installer, call, caches.empty)
            plan.env = environment.without_keel(call.env, self._access) | plan.env
            return plan
        # Reading and prefetching go on while the round trip for the current index is under way.
        current = self._refresh(service, command)
        command.offline = not installer.installs(call) and await self._is_offline(service, current)
        if command.gated and not command.offline and call.program not in self._surrounded:
            self._surrounded.append(call.program)
            await self._prove_surroundings(service, installer.ecosystem, call)
        cache, usual = service.caches[installer.ecosystem], caches.folder_for(command.gated)
        root = caches.empty if command.offline else _with_room(usual, installer, call, command)
        if installer.may_start_itself(call) and not command.offline:
            root = caches.link_for(command.gated)  # which is empty once the metadata is stale
        evictions, own = cache.evictions, environment.cache_settings(root, installer)
        call = call._replace(env=environment.changed(call.env, own))
        command.plan = plan = await self._plan(installer, call, root)
        plan.env = own | plan.env
        if command.offline:
            plan.env |= plan.offline or {}
            return plan
        await self._work_ahead(service, installer, call, command, plan)
        if plan.prepare and not command.resumed:
            await cache.change(partial(plan.prepare, command.ending))
        await current
        if plan.follow:
            await plan.follow(service)
        await self._check_caches(service, command)
        if (cache.evictions, caches.folder_for(command.gated)) != (evictions, usual):
            await asyncio.to_thread(command.ending.close)
            return await self.for_installer(service, installer, call, command)
        return plan

    async def for_caller(self, service: Service, caller: ProxyCaller) -> None:
        """An installer that was started past its shim is first met at the proxy."""
        if not (process := caller.process):
            return
        if not (meeting := self._met.get(process.identity)):
            meeting = self._met[process.identity] = self.start(self._meet(service, caller))
            if len(self._met) > _REMEMBERED:
                del self._met[next(iter(self._met))]
        if not meeting.done():
            await asyncio.wait([meeting])
        if caller.embeds_installer:
            end = partial(self._guard.commands.end, Command(process, launcher=False))
            service.indexes.learn_embedded(process, end)

    async def _meet(self, service: Service, caller: ProxyCaller) -> None:
        process, commands = caller.process, self._guard.commands
        if not (process and caller.env and (installer := process.installer)):
            return
        if any(it.installer is installer for it in commands.above(process)[:1]):
            return
        call = process.call._replace(env=caller.env | process.env)
        command = Command(process, launcher=False, call=call, installer=installer)
        plan = await self._plan(installer, call, self._guard.caches.folder_for(command.gated))
        command.plan = plan = replace(plan, fill=None)  # its cache may be another, and is in use
        commands.add(command)
        for each in commands.above(process):
            each.below.append(command)
        with service.in_use():
            # The gate denies a restored package. Its cache must not start anew while it is in use.
            if installer.ecosystem not in restores.ECOSYSTEMS:
                await service.check_caches(command.gated, installer.ecosystem)
            await self._work_ahead(service, installer, call, command, plan)

    async def _plan(self, installer: Installer, call: Invocation, root: Path) -> Plan:
        try:
            folder = root / installer.ecosystem
            return await asyncio.to_thread(installer.plan, call, self._access, folder)
        except Refused:
            raise
        except READ_ERRORS:  # which the installer will report in its own words
            return Plan()

    async def _work_ahead(
        self, service: Service, installer: Installer, call: Invocation, command: Command, plan: Plan
    ) -> None:
        for holding in plan.locked:
            service.addresses.learn(holding.pins)
        end = partial(self._guard.commands.end, command)
        if not command.resumed:
            service.indexes.before_installer()
        service.indexes.learn(command.process, plan, end, installer.skips_indexes)
        with suppress(KeelError):  # what follows will say why
            await move_locked_names(service.client, plan.locked, call)
        if plan.fetches_ahead:
            self.start(_prefetch(service, installer.ecosystem, call, plan, command.catching_up))
            asyncio.get_running_loop().call_later(_WAITING, self.idle.set)
        # It shares the prefetch's proofs, and as a rule leaves the gate nothing to ask for.
        self.start(_prove_locked(service, plan))

    async def _is_offline(self, service: Service, current: asyncio.Task[object]) -> bool:
        client, now = service.client, time.monotonic()
        again = now - self._looked_in_vain < service.config.max_age
        if client.head is None and not again:
            await asyncio.wait([current], timeout=FIRST_LOOK)
        if client.is_fresh(client.head):  # as a rule `current` brings the answer
            await asyncio.wait([current], timeout=LATER_WAIT)
            await client.is_answered(LATER_ANSWER if again else FIRST_ANSWER)
        if not client.is_fresh(client.head):
            await asyncio.wait([current], timeout=LATER_WAIT if again else FIRST_WAIT)
        offline = not (client.is_fresh(client.head) and await client.is_answered(0))
        self._looked_in_vain = now if offline else 0
        return offline

    def start(self, work: Coroutine[None, None, T]) -> asyncio.Task[T]:
        """In the background, until the agent ends."""

        def ended(task: asyncio.Task[T]) -> None:
            self._background.discard(task)
            with suppress(asyncio.CancelledError):
                task.exception()  # nobody need wait for it

        self._background.add(task := asyncio.create_task(work))
        task.add_done_callback(ended)
        return task


def _with_room(usual: Path, installer: Installer, call: Invocation, command: Command) -> Path:
    """While the disk of the usual caches is full, an empty folder that ends with the command."""
    elsewhere = call.cwd / (call.env.get("TMPDIR") or "/tmp")
    may_move = installer.takes_any_cache and installer.installs(call)
    with suppress(OSError):
        if may_move and _is_full(usual) and not _is_full(elsewhere):
            made = TemporaryDirectory(prefix="keel-", dir=elsewhere, ignore_cleanup_errors=True)
            ((root := Path(command.ending.enter_context(made))) / installer.ecosystem).mkdir()
            return root
    return usual


def _is_full(folder: Path) -> bool:
    return shutil.disk_usage(folder).free < LEAST_ROOM


async def _prove_locked(service: Service, plan: Plan) -> None:
    await asyncio.sleep(SENDING if plan.fetches_ahead else 0)
    await service.judge.stopped(plan.locked, every_digest=False)


async def _prefetch(
    service: Service, kind: str, call: Invocation, plan: Plan, catching_up: Awaitable[int] | None
) -> None:
    """If it fails, the installer's own request will say why."""
    CATCHING_UP.set(catching_up)
    sources = partial(
        asyncio.to_thread, ecosystem_sources, kind, call, [it.path for it in plan.locked]
    )
    pins = (pin for it in plan.locked for pin in it.pins)
    limit_admissions(service.client, sources, placeholder_origins(call.env), pins)
    with service.in_use():
        began = time.monotonic()
        await TOOLCHAINS[kind].prefetch(service, plan)
        if plan.to_unpack and plan.unpack_in:
            from keelmirror.agent.state.crate_filling import fill

            await fill(service, plan.unpack_in, plan.to_unpack, began)
