"""A feed whose update takes long to arrive is not taken for one that brings nothing."""

import asyncio

from tests.support.mirrors import files
from tests.support.slow_link import slow_link


async def test_a_large_write_gets_over_a_slow_link(start):
    cluster, probe = await start(mirrors=1, max_age=360)
    with slow_link(cluster.url("authority-0")) as link:
        cluster.detour("mirror-0", {"authority-0": link.url})
        link.rate = 20_000  # over 70 s for this write
        outcome = await probe.publish(files("together" * 22, 2000))
        async with asyncio.timeout(300):
            while (await probe.fetch("mirror-0")).head.beat.says.version < outcome.version:
                await asyncio.sleep(1)


async def test_a_region_behind_a_slow_link_takes_a_large_write_only_a_few_times(start):
    cluster, probe = await start(mirrors=6, max_age=360)
    names = cluster.names("mirror")
    with slow_link(cluster.url("authority-0")) as link:
        for name in names:
            cluster.detour(name, {"authority-0": link.url})
        await probe.publish(files("before", 1), names)
        link.rate, before = 75_000, link.delivered  # over 30 s for the two relays
        outcome = await probe.publish(files("together" * 22, 2000))
        async with asyncio.timeout(300):
            for name in names:
                while (await probe.fetch(name)).head.beat.says.version < outcome.version:
                    await asyncio.sleep(1)
        assert link.delivered - before < 4 * 1_500_000
