"""Real processes whose wall clocks are hours out."""

import asyncio
import time

import pytest

from tests.support.cluster import eventually
from tests.support.faults import HOUR, WrongClock
from tests.support.load import client_of, install, loaded

M0 = "mirror-0"


@pytest.mark.parametrize("hours", [-16, 16])
async def test_a_leader_with_a_wrong_clock_is_replaced_and_named(start, lockfile, hours):
    cluster, _ = await start(authorities=3)
    clocks = {name: WrongClock(cluster, name) for name in cluster.names("authority")}
    for name in clocks:
        cluster.restart(name)
    leader = cluster.leader()
    with loaded(cluster, lockfile, writers=2) as load:
        clocks[leader].set(hours * HOUR)
        eventually(lambda: cluster.leader() != leader)
        load.carry_on()
        async with client_of(cluster) as client:
            assert abs((await install(client, lockfile)).dated / 1000 - time.time()) < 90
        eventually(lambda: any(leader in w and "clock" in w for w in cluster.status()["warnings"]))
        cluster.restart(leader, wait=False)
        load.carry_on()

        clocks[leader].set(0)
        eventually(lambda: not cluster.status()["warnings"])
        cluster.kill(cluster.leader())  # so that it is needed again


async def test_a_minority_of_wrong_clocks_and_a_mirrors_cost_nothing(start, lockfile):
    cluster, _ = await start(authorities=5, mirrors=1, max_age=20)
    for name, hours in (("authority-0", 16), ("authority-1", -16), (M0, -16)):
        WrongClock(cluster, name, hours * HOUR)
        cluster.restart(name)
    with loaded(cluster, lockfile, writers=1):
        await asyncio.sleep(20)
