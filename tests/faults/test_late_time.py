"""While a mirror has a fresh beat, a signed time that is late costs only time."""

import asyncio

from aiohttp import web

from keelmirror.client.freshness.link import HOPELESS
from keelmirror.node.stamps import PATIENCE
from keelmirror.wire import messages
from tests.support.liar import lying_mirror
from tests.support.load import client_of, install


async def test_a_fresh_machine_waits_for_replicas_that_restart(start, lockfile):
    cluster, _ = await start(mirrors=1, signers=0, max_age=600)
    async with client_of(cluster, timeout=120) as client:
        await install(client, lockfile[:1])  # so that the mirror has the bytes
    cluster.kill("authority-0")
    async with client_of(cluster, timeout=120) as client:
        installing = asyncio.create_task(install(client, lockfile[:1]))
        await asyncio.wait([installing], timeout=4 * HOPELESS)
        cluster.start("authority-0", wait=False)
        await installing


async def test_a_replica_that_always_answers_late_still_tells_the_time(start, lockfile):
    async def late(liar, request, body):
        if request.path == messages.STAMP:
            await asyncio.sleep(PATIENCE + 1)
        return web.Response(status=503) if request.path == messages.FEED else None

    cluster, _ = await start(mirrors=2, signers=0, max_age=600)
    with lying_mirror(cluster, "authority-0") as replica:
        replica.token = cluster.node_config("mirror-0").token
        replica.lie = late
        cluster.detour("mirror-0", {"authority-0": replica.url})
        async with client_of(cluster, cluster.url("mirror-0"), timeout=120) as client:
            await install(client, lockfile[:1])
        cluster.kill("mirror-1")  # which has relayed the beats and the time so far
        async with client_of(cluster, cluster.url("mirror-0"), timeout=120) as client:
            await install(client, lockfile[:1])
