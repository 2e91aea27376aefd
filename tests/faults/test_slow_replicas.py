"""While a majority works, however slowly, writes are saved and beats are signed."""

import asyncio
import os
from contextlib import ExitStack

import pytest

from keelmirror.authority.serving.receipts import KEPT_ENTRIES
from keelmirror.client.writer import Writer
from tests.support.authority import (
    healthy,
    leader,
    others,
    revoke,
    status,
    upload,
    write,
)
from tests.support.cluster import eventually
from tests.support.faults import HOUR, SlowDisk, valve_to
from tests.support.slow_link import slow_link


def digests(count):
    return [revoke(f"sha256:{os.urandom(32).hex()}") for _ in range(count)]


def wait_signed(cluster, version):
    """A mirror takes a version only with a beat."""
    eventually(lambda: status(cluster, "mirror-0")["version"] >= version, 120, "a beat is signed")


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(authorities=3, mirrors=1, workers=1, signers=0)


@pytest.fixture
def disks(cluster):
    disks = {name: SlowDisk(cluster, name) for name in cluster.names("authority")}
    cluster.restart(*disks)
    yield disks
    for disk in disks.values():
        disk.set(0)


@pytest.fixture
def links(cluster):
    """By replica: the links over which it hears the others."""
    names = cluster.names("authority")
    with ExitStack() as stack:
        links = {name: [] for name in names}
        for name in names:
            ways = {it: stack.enter_context(slow_link(cluster.url(it))) for it in names}
            del ways[name]
            cluster.detour(name, {it: way.url for it, way in ways.items()})
            links[name] += ways.values()
        yield links


def test_a_leader_whose_disk_stalls_is_replaced(cluster, disks):
    disks[leader(cluster)].set(HOUR)
    for _ in range(2):
        wait_signed(cluster, write(cluster, *digests(1)).version)


def test_syncs_of_seconds_on_both_followers_stop_nothing(cluster, disks):
    for name in others(cluster, leader(cluster)):
        disks[name].set(3)
    wait_signed(cluster, write(cluster, *digests(1)).version)


async def test_writes_do_not_outrun_beats_when_the_followers_are_slower(cluster, disks):
    for name in (slow := others(cluster, leader(cluster))):
        disks[name].set(0.05)
    async with Writer(cluster.admin_config, 120) as writer:
        for _ in range(150):
            version = (await writer.write(digests(1))).version
    assert max(status(cluster, name)["version"] for name in slow) >= version - 8
    wait_signed(cluster, version)


async def test_a_replica_on_a_slow_disk_catches_up_with_many_versions(cluster, disks):
    cluster.kill(slow := others(cluster, leader(cluster))[0])
    async with Writer(cluster.admin_config, 120) as writer:
        for _ in range(300):
            version = (await writer.write(digests(1))).version
    disks[slow].set(0.5)  # a sync for each version would take 150 s
    cluster.start(slow, wait=False)
    eventually(lambda: status(cluster, slow).get("version", 0) >= version, 60, "it catches up")


def test_an_entry_that_takes_seconds_to_arrive_is_saved_and_sent_once(cluster, links):
    every = [link for each in links.values() for link in each]
    for link in every:
        link.rate = 300_000
    wait_signed(cluster, write(cluster, *digests(20_000)).version)
    assert sum(link.delivered for link in every) < 12 << 20  # two copies of 2 MB are needed


@pytest.mark.parametrize("restarted", [False, True])
def test_a_replica_behind_a_slow_link_catches_up_without_many_copies(cluster, links, restarted):
    slow = others(cluster, leader(cluster))[0]
    if restarted:
        cluster.kill(slow)
    for link in links[slow]:
        link.rate = 600_000
    version = write(cluster, *digests(50_000)).version
    if restarted:
        cluster.start(slow, wait=False)
    healthy(cluster, slow, version)
    assert sum(link.delivered for link in links[slow]) < 14 << 20  # the entries have 5 MB


async def test_the_receipts_of_a_replica_that_is_far_behind_hold_up_no_publish(cluster):
    first = leader(cluster)
    behind, far = others(cluster, first)
    with ExitStack() as stack:
        valves = {it: stack.enter_context(valve_to(cluster.url(it))) for it in (first, far)}
        cluster.detour(behind, {it: valve.url for it, valve in valves.items()})
        ways = []
        for name, other in ((first, far), (far, first)):
            ways.append(way := stack.enter_context(slow_link(cluster.url(other))))
            cluster.detour(name, {other: way.url})
        healthy(cluster, behind)
        for valve in valves.values():
            valve.holds = "all"
        async with Writer(cluster.admin_config, 120) as writer:
            for _ in range(KEPT_ENTRIES + 10):
                await writer.write(digests(1))
            for way in ways:
                way.round_trip = 0.2
            async with asyncio.timeout(120):
                await writer.publish([upload("late")])
