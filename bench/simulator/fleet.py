"""Replaying a workload's installs and its mirrors' faults on the virtual clock."""

import asyncio
import math
import time
from collections import Counter
from dataclasses import dataclass, field
from random import Random
from typing import NamedTuple
from unittest.mock import patch

from bench.simulator import clock, machines
from bench.simulator.machines import Machine
from bench.simulator.mirrors import REVOCATION_SECONDS, Mirror
from bench.workload import Fault, Install, Revoke, Workload
from keelmirror.client.selection import regions
from keelmirror.config import ClientConfig, Peer


@dataclass(frozen=True)
class Hardware:
    cores: int = 1  # of each mirror
    mirror_gbit: float = 100
    client_gbit: float = 10


class Wait(NamedTuple):
    """Of a cold install, which is infinite if it failed."""

    at: float
    region: int
    seconds: float


@dataclass
class Outcome:
    waits: list[Wait] = field(default_factory=list)
    counts: Counter[str] = field(default_factory=Counter)


def simulate(workload: Workload, hardware: Hardware, seed: int) -> Outcome:
    """The same arguments give the same outcome."""
    with patch.multiple(regions, _call=machines.connect, addresses=machines.look_up):
        return clock.run(_replay(workload, hardware, seed), seed)


async def _replay(workload: Workload, hardware: Hardware, seed: int) -> Outcome:
    manifest, outcome, rng = workload.manifest, Outcome(), Random(seed)
    faults = workload.of_type(Fault).values()
    mirrors, peers = dict[str, Mirror](), list[Peer]()
    for index, region in enumerate(manifest.mirror_regions):
        name = f"mirror-{index}"
        peers.append(Peer(f"https://{name}.test", name, f"region-{region}"))
        mirrors[peers[-1].url] = Mirror(
            region,
            hardware.cores,
            hardware.mirror_gbit * 125e6,
            [it for it in faults if it.victim(manifest, 1) == ("mirror", index)],
            [it for it in manifest.slow_links if it.node == name and not it.peer],
            outcome.counts,
            rng,
        )

    async def install(event: Install) -> None:
        """A warm one asks only for the time."""
        own = (peers[event.client % manifest.mirrors],) if manifest.one_address else (*peers,)
        config = ClientConfig(format=1, token="", root="", mirrors=own, learn_mirrors=False)
        region, name = manifest.region_of(event.client), f"{seed} {event.client}"
        machine = Machine(
            name, region, config, mirrors, hardware.client_gbit * 125e6, outcome.counts
        )
        began, files = time.monotonic(), event.files if event.cold else ()
        done = await machine.install([workload.files[line].size for line in files])
        outcome.counts["installs"] += 1
        if event.cold:
            seconds = time.monotonic() - began if done else math.inf
            outcome.waits.append(Wait(event.at, region, seconds))

    async with asyncio.TaskGroup() as group:
        for event in workload.events.values():
            await asyncio.sleep(clock.START + event.at - time.monotonic())
            if isinstance(event, Install):
                group.create_task(install(event))
            elif isinstance(event, Revoke):
                for mirror in mirrors.values():
                    mirror.work(REVOCATION_SECONDS)
    await asyncio.sleep(1)  # for cancelled dials to end
    return outcome
