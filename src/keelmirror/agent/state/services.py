"""One service for each set of settings that is in use, so that jobs can share an agent."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from functools import partial

import msgspec

from keelmirror.agent.base.callers import CALLER, Process
from keelmirror.agent.base.control import Agent, Folder, fingerprint
from keelmirror.agent.base.withheld import Withheld
from keelmirror.agent.caches.caches import Caches
from keelmirror.agent.caches.pruning import keep_pruning
from keelmirror.agent.state.erasure import keep_erasing, keep_forgetting_ended_holds
from keelmirror.agent.state.guard import CacheWatcher
from keelmirror.agent.state.service import Service
from keelmirror.client.client import Client
from keelmirror.client.freshness import installs
from keelmirror.client.reports import Outbox
from keelmirror.client.selection.endpoints import machine_name, named_machine
from keelmirror.config import ClientConfig
from keelmirror.errors import KeelError
from keelmirror.install.known_stops import known_stops
from keelmirror.trust.tokens import IDENTITY_SOURCE

_Key = tuple[bytes, str]  # the settings, and the machine's name


class OtherCluster(KeelError):
    def __init__(self) -> None:
        super().__init__(
            "the agent of this KEEL_HOME is in use for another cluster; start the command with"
            " `keel run --`, or give it a KEEL_HOME of its own"
        )


class Services:
    """A service lasts while it is the latest, or is in use: by a request, or by a command."""

    _latest: Service

    def __init__(self, folder: Folder, agent: Agent) -> None:
        self._folder, self.agent = folder, agent
        self._withheld, self._open = Withheld(), dict[_Key, Service]()
        self.caches = Caches(folder.run / "caches")
        self.guard = CacheWatcher(self.caches, known_stops(folder.path.parent))
        self._replaced = asyncio.Event()  # the latest has been
        self._tasks: set[asyncio.Task[None]] = set()

    @property
    def current(self) -> Service:
        """For what is below no command. A job's identity ends with its job, so it comes last."""
        latest, running = self._latest, self.guard.commands.services()
        is_a_jobs = latest.config.token.startswith(IDENTITY_SOURCE)
        return running[-1] if is_a_jobs and running and latest not in running else latest

    def freshest(self) -> Service:
        """For the caches, which all share. Whose credentials have ended gets no more beats."""
        root = self._latest.config.root  # an earlier cluster's may be ending its last request
        services = self.current, *(it for it in self._open.values() if it.config.root == root)
        return max(services, key=lambda it: it.client.head.dated if it.client.head else 0)

    def of_process(self, pid: int) -> Service:
        """That of the nearest command above it."""
        try:
            above = self.guard.commands.above(Process(pid)) if len(self._open) > 1 else []
        except OSError:  # it has ended
            return self.current
        return next((it.service for it in above if it.service), self.current)

    def of_caller(self) -> Service:
        caller = CALLER.get() if len(self._open) > 1 else None
        above = self.guard.commands.above(caller.process) if caller and caller.process else []
        return next((it.service for it in above if it.service), self.current)

    async def switch(
        self, settings: bytes, keep_cluster: bool = False, machine: str = ""
    ) -> Service:
        """The service with these settings. It stays if the caller puts it to use at once."""
        key = settings, machine or machine_name()
        if (service := self._open.get(key)) and service is self._latest:
            return service
        config, home = msgspec.json.decode(settings, type=ClientConfig), self._folder.path.parent
        if keep_cluster and config.root != self._latest.config.root:
            raise OtherCluster
        if not service:
            with named_machine(key[1]):
                client = Client(config, home)
            service = self._open[key] = Service(config, client, home, self._withheld, self.caches)
            self._tasks.add(task := asyncio.create_task(self._keep(key, service)))
            task.add_done_callback(self._tasks.discard)
        self._latest = service
        self._replaced.set()
        self._replaced = asyncio.Event()
        self._announce(self.agent._replace(settings=fingerprint(settings)))
        with service.in_use():
            await service.client.locate()  # before the first request
        return service

    async def reload(self) -> Service:
        is_busy = self.guard.commands.any_but_with("")
        return await self.switch(self._folder.settings.read_bytes(), is_busy)

    def retire(self) -> None:
        """The next command replaces this agent."""
        self._announce(self.agent._replace(retired=True))

    def _announce(self, agent: Agent) -> None:
        self.agent = agent
        self._folder.announce(agent)

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    async def _keep(self, key: _Key, service: Service) -> None:
        installs.begin(installs.NO_INSTALL)
        client, config, home = service.client, service.config, service.home
        async with client, asyncio.TaskGroup() as group:
            chores = (
                partial(keep_watching, client),
                client.follow_mirrors,
                Outbox(client.link).keep_sending,
                partial(keep_pruning, service.caches, service.idle, home, config.cache_bytes),
                partial(keep_erasing, client, home, config.max_age),
                partial(keep_forgetting_ended_holds, client, home, config.max_age),
                partial(service.images.keep_current, config),
            )
            tasks = [group.create_task(_restarted(it)) for it in chores]
            while service is self._latest or not service.idle.is_set():
                await (self._replaced if service is self._latest else service.idle).wait()
            del self._open[key]
            service.is_closed = True
            for task in tasks:
                task.cancel()


async def _restarted(chore: Callable[[], Awaitable[None]]) -> None:
    """The failure of one must not end the others, nor pass unseen."""
    while True:
        try:
            return await chore()
        except Exception:
            logging.exception("a chore of the agent failed, and starts again")
        await asyncio.sleep(5)


async def keep_watching(client: Client) -> None:
    # While this is down nothing is unsafe, only slower: the client asks for beats instead.
    while True:
        try:
            await client.watch()
        except Exception:
            logging.exception("listening for beats failed")
        await asyncio.sleep(5)
