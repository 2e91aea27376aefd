"""What a mirror says while it catches up, and what a client does about one that is slow."""

import asyncio

from tests.support.authority import status
from tests.support.cluster import eventually
from tests.support.faults import valve_to
from tests.support.mirrors import File, files
from tests.support.operating import token
from tests.support.slow_link import slow_link

MIRROR, REPLICA = "mirror-0", "authority-0"


def fetch(cluster, file, *flags, **options):
    return cluster.keel("fetch", file.target, "--to", "out", *flags, **options)


async def test_an_empty_mirror_calls_no_token_withdrawn(start, tmp_path):
    cluster, probe = await start(mirrors=1)
    await probe.publish([file := File("lib")], [MIRROR])
    token(cluster, "issue", "team", "--out", team := tmp_path / "team.toml")
    cluster.wipe(MIRROR)
    cluster.pause(REPLICA)
    cluster.start(MIRROR, wait=False)
    eventually(lambda: status(cluster, MIRROR))
    assert "withdrawn" not in fetch(cluster, file, "--timeout=3", config=team, code=4).stderr
    cluster.resume(REPLICA)
    fetch(cluster, file, "--timeout=120", config=team)


async def test_a_mirror_that_took_long_to_catch_up_has_what_was_saved_meanwhile(start):
    cluster, probe = await start(mirrors=1, max_age=90)
    with slow_link(cluster.url(REPLICA)) as link:
        cluster.detour(MIRROR, {REPLICA: link.url})
        cluster.kill(MIRROR)
        await probe.publish(files("before" * 22, 500))
        link.rate, began = 30_000, link.delivered
        cluster.start(MIRROR, wait=False)
        eventually(lambda: link.delivered > began + 30_000)
        outcome = await probe.publish(files("meanwhile" * 15, 300))
        eventually(lambda: status(cluster, MIRROR).get("serving"), 200)
        assert (await probe.fetch(MIRROR)).head.beat.says.version >= outcome.version


async def test_a_fetch_waits_for_a_mirror_that_is_known_to_be_behind(start):
    cluster, probe = await start(mirrors=1, max_age=360)
    with valve_to(cluster.url(REPLICA)) as valve:
        cluster.detour(MIRROR, {REPLICA: valve.url})
        await probe.publish([File("first")], [MIRROR])
        valve.holds = "news"
        await probe.publish([file := File("lib")])
        fetching = asyncio.create_task(asyncio.to_thread(fetch, cluster, file, "--timeout=120"))
        await asyncio.wait([fetching], timeout=10)
        valve.holds = None
        await fetching
