"""Open bugs of replicas, mirrors and signers."""

import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

from tests.consensus.director import Director
from tests.consensus.test_missed_time import forgotten_write
from tests.support import authority
from tests.support.cluster import eventually
from tests.support.faults import WrongClock, valve_to
from tests.support.known_bugs import expect_fixed
from tests.support.packages import wheel

MAX_AGE = 20


@pytest.mark.known_bug("time-paused-signers-fool-fresh-machine")
def test_a_fresh_machine_refuses_although_its_regions_signers_have_stood_still(make_cluster):
    cluster = make_cluster(mirrors=1, max_age=MAX_AGE, signers=False)  # the default signers
    signers = cluster.names("signer")
    clocks = [WrongClock(cluster, name) for name in signers]

    def fetch(home):
        words = "fetch", "pkg:pypi/lib@1.0", "--to", home, "--timeout", 60
        return cluster.keel(*words, home=f"home-{home}", code=None)

    with valve_to(cluster.url("authority-0")) as valve:
        cluster.restart(*signers)
        cluster.detour("mirror-0", {"authority-0": valve.url})
        cluster.publish(wheel(cluster.base, "lib"))
        assert not fetch("before").returncode
        cluster.pause(*signers)
        valve.holds, began = "all", time.monotonic()
        cluster.revoke("pkg:pypi/lib@1.0")
        cluster.kill("authority-0")
        time.sleep(MAX_AGE + 2)
        for clock in clocks:
            clock.set(missed := began - time.monotonic(), timer=missed)
        cluster.resume(*signers)
        result = fetch("after")
    expect_fixed(result.returncode, result.output)


@pytest.mark.known_bug("authority-short-rollback-goes-unnoticed")
def test_a_replica_that_is_rolled_back_within_a_second_loses_no_write():
    world, forgetful, rest, _ = forgotten_write(3, (False, False), seconds=0)
    goes_on = world.run(20_000, lambda: any(it.leading for it in (forgetful, *rest)))
    expect_fixed(not goes_on, "two replicas that lack a saved write have elected a leader")


@pytest.mark.known_bug("authority-pause-beside-a-repair-stops-writes")
def test_writes_go_on_after_a_machines_pause_while_another_replica_is_down():
    world = Director(3)
    world.nodes[2].crash()
    world.runners = world.nodes[:2]
    world.write()
    world.nodes[1].booted -= 2000  # its timer has gone on, and its machine has not
    world.run(5000)
    expect_fixed(world.run(60_000, world.ready_leader), "no replica leads")


@pytest.mark.known_bug("authority-healthy-follower-warns-of-bad-disk")
def test_a_follower_that_fetches_a_new_file_does_not_call_its_disk_bad(make_cluster):
    cluster = make_cluster(authorities=3, mirrors=1)
    names, warnings = cluster.names("authority"), set()
    for name in names:
        authority.healthy(cluster, name)

    def all_have(publishing):
        said = [authority.status(cluster, name) for name in names]
        warnings.update(it for each in said for it in each.get("warnings", ()) if "bad disk" in it)
        version = publishing.done() and publishing.result().version
        return version and all(it.get("whole", 0) >= version for it in said)

    with ThreadPoolExecutor() as pool:
        for number in range(8):
            if not warnings:
                file = authority.upload(f"big{number}", size=60 << 20)
                eventually(partial(all_have, pool.submit(authority.publish, cluster, [file])), 300)
    expect_fixed(not warnings, warnings)
