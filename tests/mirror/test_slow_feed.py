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
