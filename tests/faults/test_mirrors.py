"""A region that dies or freezes, under load."""

import pytest

from tests.support.cluster import eventually
from tests.support.load import client_of, install, loaded
from tests.support.mirrors import LARGE, files


@pytest.mark.parametrize("fault", ["kill", "pause"])
async def test_installs_and_writes_outlive_the_region_of_the_leader(start, lockfile, fault):
    cluster, probe = await start(authorities=3, mirrors=6, regions=3)
    nodes = cluster.deployment.topology.nodes
    region = cluster.node_config(cluster.leader()).region
    doomed = [node.name for node in nodes if node.region == region]
    mirrors = sorted(cluster.names("mirror"), key=lambda name: name not in doomed)
    uncached = [*files("uncached", 200), *files("uncached-large", 4, LARGE)]
    await probe.publish(uncached, mirrors)
    with loaded(cluster, lockfile, *map(cluster.url, mirrors), writers=1) as load:
        getattr(cluster, fault)(*doomed)
        async with client_of(cluster, *map(cluster.url, mirrors)) as client:
            await install(client, uncached)  # a third of them have their home in that region
        await probe.stop("revoke", uncached[:1], mirrors[2:])
        load.carry_on()
        (cluster.start if fault == "kill" else cluster.resume)(*doomed)
        for name in mirrors[:2]:
            eventually(lambda name=name: cluster.get(name, uncached[0].path)[0] == 410)
