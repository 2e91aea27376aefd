"""P5 at the fleet's size: one good mirror among 120 is enough, and the search is bounded."""

import asyncio

import pytest

from keelmirror.client.selection.endpoints import SUSPECT_SECONDS
from keelmirror.errors import Cause, KeelError, Refused
from keelmirror.wire.hints import Hint
from tests.support import crowd as ways
from tests.support import liar as lies
from tests.support.crowd import crowd_before
from tests.support.load import client_of, install

M0, M1, MAX_AGE = "mirror-0", "mirror-1", 10
MIXED = ways.frozen, lies.stalls, ways.rejects_the_token, ways.is_busy, lies.alters_bytes
KINDS = {
    "frozen": [ways.frozen],
    "cut off": [ways.cut_off],
    "401": [ways.rejects_the_token],
    "busy": [ways.is_busy],
    "slow": [ways.dawdles],
    "lying": [lies.alters_bytes, lies.withholds_bytes, lies.says_not_found],
    "trickling": [lies.trickles],
    "a few frozen, and the rest silent": [ways.frozen] * 5 + [lies.stalls] * 114,
    "mixed": [*MIXED, ways.hangs_up, lies.trickles, ways.cut_off],
}


# What the bad ones give as hints. Unless it is "open", the good one's hints are blocked.
HINTS = {"boasts": Hint(9, 1 << 40, True), "despairs": Hint(0, 0, False), "honest": "honest"}
HINTS["groans"] = Hint(9, 1 << 40, True, busy=True)


@pytest.mark.parametrize(
    ("kind", "datagrams"),
    [*((kind, "blocked") for kind in KINDS), *(("mixed", it) for it in ("open", *HINTS))],
)
async def test_the_one_good_mirror_of_120_is_found(start, lockfile, valve, kind, datagrams):
    cluster, probe = await start(max_age=MAX_AGE)
    links = {name: valve(cluster.url(name)) for name in ("authority-0", M1)}
    cluster.detour(M0, {name: link.url for name, link in links.items()})
    with crowd_before(cluster, M0, 119) as crowd:
        urls = *crowd.urls, cluster.url(M1) if datagrams == "open" else valve(cluster.url(M1)).url
        crowd.hint = HINTS.get(datagrams)
        crowd.behave(ways.cut_off)
        for home in ("warm", "listening"):
            async with client_of(cluster, *urls, home=home) as client:
                await install(client, lockfile[:5])
        for link in links.values():
            link.holds = "all"
        await probe.stop("revoke", lockfile[:1], [M1])
        await asyncio.sleep(MAX_AGE)
        crowd.behave(*KINDS[kind])

        async def installs(home):
            async with client_of(cluster, *urls, home=home) as client:
                watching = [asyncio.create_task(client.watch())] if home == "listening" else []
                await install(client, lockfile[1:])
                with pytest.raises(Refused, match="revoked"):
                    await install(client, lockfile[:1])
                for task in watching:
                    task.cancel()
                    await asyncio.wait([task])

        await asyncio.gather(*map(installs, ("fresh", "warm", "listening")))


async def test_the_search_is_not_repeated_while_a_frozen_mirror_delivers_bytes(
    start, lockfile, valve
):
    cluster, _ = await start(max_age=MAX_AGE)
    links = {name: valve(cluster.url(name)) for name in ("authority-0", M1)}
    cluster.detour(M0, {name: link.url for name, link in links.items()})
    async with client_of(cluster, cluster.url(M0)) as client:
        await install(client, lockfile)  # so that it has the bytes
    for link in links.values():
        link.holds = "all"
    with crowd_before(cluster, M0, 119) as crowd:
        crowd.behave(ways.frozen)
        async with client_of(cluster, *crowd.urls, valve(cluster.url(M1)).url) as client:
            for file, pause in zip(lockfile, (MAX_AGE, SUSPECT_SECONDS), strict=False):
                await asyncio.sleep(pause)
                crowd.behave(ways.frozen)
                await install(client, [file])
    assert 0 < len(crowd.requests) < 10


async def test_an_outage_of_the_authority_costs_each_mirror_few_requests(start, lockfile):
    cluster, _ = await start(mirrors=1, max_age=MAX_AGE)
    with crowd_before(cluster, M0, 120) as crowd:
        crowd.behave(ways.cut_off)
        async with client_of(cluster, *crowd.urls, home="warm") as client:
            await install(client, lockfile)
        cluster.kill("authority-0")
        await asyncio.sleep(MAX_AGE)
        for home in ("warm", "fresh"):
            crowd.behave(ways.frozen)
            async with client_of(cluster, *crowd.urls, home=home) as client:
                with pytest.raises(Refused) as refused:
                    await install(client, lockfile)
            assert refused.value.cause is Cause.STALE
            assert len(crowd.requests) == 120 and crowd.requests.total() <= 5 * 120


@pytest.mark.parametrize("way", [ways.frozen, ways.dawdles, ways.is_busy])
async def test_only_prompt_answers_widen_a_search_and_only_by_degrees(start, lockfile, way):
    cluster, _ = await start(mirrors=1)
    with crowd_before(cluster, M0, 120) as crowd:
        crowd.behave(way)
        async with client_of(cluster, *crowd.urls) as client:
            seconds = 2 if way is ways.frozen else 8
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(client.refresh(), seconds)
    assert len(crowd.requests) <= 20


async def test_a_wrong_token_is_named_although_some_mirrors_are_down(start, lockfile):
    cluster, _ = await start(mirrors=1)
    with crowd_before(cluster, M0, 120) as crowd:
        crowd.behave(*[ways.rejects_the_token] * 9, ways.hangs_up)
        async with client_of(cluster, *crowd.urls) as client:
            with pytest.raises(KeelError, match="no mirror accepts the configured token"):
                await install(client, lockfile)
