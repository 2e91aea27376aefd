"""A feed whose update takes long to arrive is not taken for one that brings nothing."""

import asyncio
import sys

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


async def test_two_copies_of_the_catalog_that_trickle_give_way_and_the_third_ends(start):
    cluster, probe = await start(mirrors=2, max_age=360)
    cluster.wipe("mirror-0")
    for some in (files("first", 1), files("second", 1), files("together" * 22, 400)):
        outcome = await probe.publish(some, ["mirror-1"])
    settings = "f.LOAD_PATIENCE, f.FAR_BEHIND_VERSIONS = 4, 0"
    run = "import runpy, sys; del sys.argv[:4]; runpy.run_module('keelmirror', None, '__main__')"
    code = f"from keelmirror.mirror.sync import following as f; {settings}; {run}"
    cluster.prefixes["mirror-0"] = [sys.executable, "-c", code]
    with (
        slow_link(cluster.url("mirror-1")) as peer,
        slow_link(cluster.url("authority-0")) as replica,
    ):
        peer.rate_of_each = replica.rate_of_each = 30_000
        cluster.detour("mirror-0", {"mirror-1": peer.url, "authority-0": replica.url})
        assert (await probe.fetch("mirror-0")).head.beat.says.version >= outcome.version
    assert "comes too slowly" in cluster.log("mirror-0")
    assert cluster.log("mirror-0").count("copying the catalog") >= 3
