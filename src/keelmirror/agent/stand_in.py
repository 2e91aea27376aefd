"""The process that judges for one gate while the agent is stopped or hangs.

It has a client of its own, so it gives the agent's verdicts. It serves nothing else and keeps no
cache. The gate hands it each connection over standard input, and it ends when that is closed.
"""

import asyncio
import socket
import time
from collections.abc import Iterator
from contextlib import contextmanager

from keelmirror.agent.base.withheld import Withheld
from keelmirror.agent.check.judging import Judge
from keelmirror.agent.gate.questions import GateServer
from keelmirror.client.client import Client
from keelmirror.client.freshness import installs
from keelmirror.config import home_path, load_client_config
from keelmirror.gate.below import Channel
from keelmirror.node.process import run_until_signal
from keelmirror.run.launcher import restore_own_proxy

_IDLE_SECONDS = 60  # then it ends, since a gate lasts as long as it has a child


class StandIn:
    """Implements `gate_verdicts.Source`."""

    caches = restores = None
    is_closed = False

    def __init__(self) -> None:
        self.config, self.home = load_client_config(), home_path()
        self.client = Client(self.config, self.home)
        self.judge, self.withheld = Judge(self.client), Withheld()
        self._requests, self._used_at = 0, time.monotonic()

    @contextmanager
    def in_use(self) -> Iterator[None]:
        self._requests += 1
        try:
            yield
        finally:
            self._requests, self._used_at = self._requests - 1, time.monotonic()

    async def serve(self, gate: Channel) -> None:
        installs.begin(installs.NO_INSTALL)
        async with self.client:
            jobs = self._accept(gate), self.client.watch(), self._await_idleness()
            tasks = [asyncio.create_task(it) for it in jobs]
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            for task in tasks:
                task.cancel()

    async def _accept(self, gate: Channel) -> None:
        server, is_readable = GateServer(lambda _: self, None), asyncio.Event()
        asyncio.get_running_loop().add_reader(gate.fd, is_readable.set)
        while await is_readable.wait():
            is_readable.clear()
            while gate.has_message():
                _, *fds = gate.receive()
                if not fds:
                    asyncio.get_running_loop().remove_reader(gate.fd)
                    return
                await server.accept(socket.socket(fileno=fds[0]))

    async def _await_idleness(self) -> None:
        while self._requests or time.monotonic() < self._used_at + _IDLE_SECONDS:
            await asyncio.sleep(1)


if __name__ == "__main__":
    restore_own_proxy()

    async def main() -> None:
        await StandIn().serve(Channel(0))

    run_until_signal(main())
