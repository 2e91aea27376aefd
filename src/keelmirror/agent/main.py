"""The agent's life as a process: listening, changing configuration, and stopping."""

import asyncio
import gc
import os
import socket
import ssl
import sys
import threading
from collections.abc import Callable
from contextlib import AsyncExitStack, suppress
from pathlib import Path
from typing import Any

from keelmirror.agent.base import ca
from keelmirror.agent.base.callers import CALLER
from keelmirror.agent.base.control import Agent, Folder, encode_settings, fingerprint, listen
from keelmirror.agent.base.namespaces import serve_namespaces
from keelmirror.agent.gate.questions import serve_gates
from keelmirror.agent.images import serve_hooks
from keelmirror.agent.launch.launches import LaunchServer
from keelmirror.agent.launch.preparing import Preparer
from keelmirror.agent.memory_trim import give_back_memory
from keelmirror.agent.state.guard import CacheWatcher
from keelmirror.agent.state.services import Services
from keelmirror.agent.state.services import keep_watching as keep_watching
from keelmirror.client.freshness import installs
from keelmirror.config import ClientConfig
from keelmirror.run.launcher import NAMESPACES
from keelmirror.toolchains.installers.installer import AgentAccess

_OBJECTS_BETWEEN_COLLECTIONS = 20_000
# A thread that reads a folder waits for the GIL after each system call, and so does the loop while
# a thread imports. Python's usual wait is 5 ms.
_SWITCH_SECONDS = 0.0005


async def main(
    config: ClientConfig, home: Path, port: int, started: Callable[[Agent], None] | None = None
) -> None:
    """Be this home's agent until cancelled, or until the home is erased."""
    folder, settings = Folder(home).create(), encode_settings(config)
    with folder.claimed() as lock, listen(port) as listener:
        agent = Agent(os.getpid(), listener.getsockname()[1], port, fingerprint(settings))
        agent, private = agent._replace(foreground=True), folder.listen()
        folder.announce(agent)
        if started:
            started(agent)
        await serve(folder, lock, listener, private, agent, settings, ca.adopt(home, ca.kept(home)))


async def serve(
    folder: Folder,
    lock: int,
    listener: socket.socket,
    private: socket.socket,
    agent: Agent,
    settings: bytes,
    secret: bytes,
) -> None:
    """`secret` is its CA."""
    # An install makes few cycles, and many objects that last until its end.
    gc.set_threshold(_OBJECTS_BETWEEN_COLLECTIONS)
    sys.setswitchinterval(_SWITCH_SECONDS)
    services = Services(folder, agent)
    async with AsyncExitStack() as stack:
        stack.enter_context(private)
        namespaces = stack.enter_context(folder.listen(NAMESPACES))
        stack.push_async_callback(services.close)
        await services.switch(settings)
        public, guard = ca.publish(folder.run, secret), services.guard
        access = AgentAccess(agent.url, public, folder.run)
        talks = LaunchServer(access, services)
        stack.push_async_callback(talks.preparer.close)
        # The socket was bound through a descriptor that is closed now, so its name means nothing.
        keep: dict[str, Any] = {"cleanup_socket": False} if sys.version_info >= (3, 13) else {}
        server = await asyncio.start_unix_server(talks.converse, sock=private, **keep)
        stack.callback(server.close)
        async with asyncio.TaskGroup() as group:
            jobs = [
                _serve_http(listener, namespaces, secret, services, guard, talks.preparer),
                give_back_memory(),
                _serve_installs(folder, services),
                serve_gates(folder, services.of_process, guard),
                serve_hooks(folder, lambda: services.current.images),
                _watch_caches(guard, services),
            ]
            tasks = list(map(group.create_task, jobs))
            # Once its home is erased nobody can find or stop it, and it would only hold the port.
            while os.fstat(lock).st_nlink:
                await asyncio.sleep(0.5)
            ca.forget(folder.path.parent)
            for task in tasks:
                task.cancel()


async def _watch_caches(guard: CacheWatcher, services: Services) -> None:
    installs.begin(installs.NO_INSTALL)  # or every write would have the whole fleet ask
    await guard.watch(services.freshest)


async def _serve_installs(folder: Folder, services: Services) -> None:
    """Where `keel install` is in use, do ahead what its next run would wait for."""
    await asyncio.sleep(0.2)  # whoever has started the agent comes first
    with suppress(TimeoutError):  # and so do its gate's first questions
        async with asyncio.timeout(0.5):
            await services.current.idle.wait()
    while not (folder.path.parent / "store").exists():
        await asyncio.sleep(1)
    import keelmirror.agent.launch.installs  # noqa: F401
    from keelmirror.agent.launch.spare_making import keep_making_spares
    from keelmirror.agent.launch.standby import stand_by
    from keelmirror.install.planning import load_layouts

    async with asyncio.TaskGroup() as group:
        group.create_task(stand_by(lambda: services.current.client.link))
        await asyncio.to_thread(load_layouts)
        await keep_making_spares(folder.path.parent, lambda: services.current.config.cache_bytes)


async def _serve_http(
    listener: socket.socket,
    namespaces: socket.socket,
    secret: bytes,
    services: Services,
    guard: CacheWatcher,
    preparer: Preparer,
) -> None:
    """aiohttp is a third of the agent's start, so it loads while the agent would only wait."""
    loop = asyncio.get_running_loop()
    loop.add_reader(listener.fileno(), preparer.idle.set)
    try:
        await preparer.idle.wait()
    finally:
        loop.remove_reader(listener.fileno())
    await asyncio.to_thread(_load_server)  # so that handshakes and downloads go on meanwhile
    from aiohttp import web

    from keelmirror.agent.front import ProxyListener
    from keelmirror.agent.proxy.direct import AnswerSent
    from keelmirror.agent.proxy.embedded import note_index_request
    from keelmirror.agent.server import Handler, application

    async def as_install(request: web.Request, handler: Handler) -> web.StreamResponse:
        if caller := CALLER.get():
            await note_index_request(request, caller)
            await preparer.for_caller(services.of_caller(), caller)
        with installs.part_of(guard.commands.install_of_request()):
            return await handler(request)

    async def answering(request: web.Request, response: web.StreamResponse) -> None:
        if caller := CALLER.get():
            if (
                caller.held_back
            ):  # or an installer would go by this listing after the hold has ended
                response.headers["Cache-Control"], caller.held_back = "no-store", False
            if not caller.reuses:
                response.headers["Connection"] = "close"
                response.force_close()

    async with AsyncExitStack() as stack:
        servers = []
        for proxied in (False, True):
            app = application(services.of_caller, services.reload, as_install, proxied=proxied)
            app.on_response_prepare.append(answering)
            runner = web.AppRunner(
                app, access_log_class=AnswerSent, handler_cancellation=True, shutdown_timeout=1
            )
            await runner.setup()
            stack.push_async_callback(runner.cleanup)
            assert runner.server
            servers.append(runner.server)
        front = ProxyListener(secret, services.of_caller, guard.commands, *servers)
        async with asyncio.TaskGroup() as group:
            group.create_task(front.accept(listener))
            group.create_task(serve_namespaces(namespaces, front.accept))


def _load_server() -> None:
    """Without the 50 ms in which aiohttp loads the system's certificates twice, for contexts that
    keel never uses. Other threads' contexts get them as always.
    """
    usual, importer = ssl.SSLContext.set_default_verify_paths, threading.get_ident()

    def load_certificates(self: ssl.SSLContext) -> None:
        if threading.get_ident() != importer:
            usual(self)

    ssl.SSLContext.set_default_verify_paths = load_certificates  # type: ignore[method-assign]
    try:
        import keelmirror.agent.front
        import keelmirror.agent.server  # noqa: F401
    finally:
        del ssl.SSLContext.set_default_verify_paths  # which leaves the inherited one
