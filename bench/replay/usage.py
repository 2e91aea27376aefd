"""What one of the clients' processes uses during the load."""

import asyncio
import os
import resource
import shutil
import time
from pathlib import Path

from bench.client.launcher import LEAD_SECONDS
from bench.notes import LoadUsage
from bench.replay.machine import Machine

TICKS = 20  # a second


class Meter:
    def __init__(self, machine: Machine, *, agents: bool = False) -> None:
        self._machine, self._agents = machine, agents
        self._began = self._cpu = self._descriptor_share = self._stall = 0.0
        self.own_cpu = 0.0  # spent on the harness's work, and not the product's

    async def remove(self, home: Path) -> None:
        def timed() -> float:
            began = time.thread_time()
            shutil.rmtree(home, ignore_errors=True)
            return time.thread_time() - began

        spent = await asyncio.to_thread(timed)
        self.own_cpu += spent

    async def run(self) -> None:
        """A client takes a lack of descriptors for a mirror's failure, so only this would tell."""
        await self._machine.clock.until(-LEAD_SECONDS)
        self._began, self._cpu, self.own_cpu = self._machine.clock.now(), time.process_time(), 0
        limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        while True:
            try:
                share = len(os.listdir("/proc/self/fd")) / limit
            except OSError:
                share = 1
            self._descriptor_share = max(self._descriptor_share, share)
            for _ in range(TICKS):
                due = time.monotonic() + 1 / TICKS
                await asyncio.sleep(1 / TICKS)
                self._stall = max(self._stall, time.monotonic() - due)

    def usage(self) -> LoadUsage:
        return LoadUsage(
            self._machine.job.machine,
            self._machine.clock.now() - self._began,
            round(time.process_time() - self._cpu, 3),
            round(self.own_cpu, 3),
            descriptor_share=self._descriptor_share,
            agents=self._agents,
            stall_seconds=round(self._stall, 3),
        )
