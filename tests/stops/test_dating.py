"""No hold or release undoes a decision that was saved after its command started."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from keelmirror.authority import dating
from keelmirror.authority.plan import DeltaPlan
from keelmirror.client import stopping
from keelmirror.client.dating import now
from keelmirror.client.writer import Writer
from keelmirror.ecosystems.targets import parse_target
from keelmirror.verify.leaves import State
from keelmirror.wire.writes import Stop
from tests.support.authority import leader, others, publish, status, upload, write
from tests.support.cluster import eventually
from tests.support.faults import HOUR, WrongClock, valve_to
from tests.support.plans import NOW, ROOT, Offline, add, hold, release

PROJECT = "pkg:pypi/lib"


def state(cluster):
    said = cluster.keel("review", f"{PROJECT}@1.0", "--json").json
    return "held" if said["holds"] else "free"


def test_a_release_that_waits_for_the_network_ends_no_hold_that_came_meanwhile(make_cluster):
    cluster = make_cluster(mirrors=1)
    publish(cluster, [upload("lib")])
    write(cluster, hold(PROJECT))
    (peer,), began = cluster.admin_config.authorities, threading.Event()

    async def releasing(url):
        config = replace(cluster.admin_config, authorities=(replace(peer, url=url),))
        async with Writer(config, 120) as writer:
            work = asyncio.create_task(writer.write([release(PROJECT)]))
            await asyncio.sleep(1)
            began.set()
            return await work

    with valve_to(peer.url) as valve, ThreadPoolExecutor() as pool:
        valve.holds = "all"
        outcome = pool.submit(asyncio.run, releasing(valve.url))
        assert began.wait(120)
        write(cluster, Stop("hold", PROJECT, "malware"))
        valve.holds = None
        assert outcome.result().blocked == [0]
    assert state(cluster) == "held"
    assert not write(cluster, release(PROJECT)).blocked


def test_a_new_leader_knows_which_decisions_came_after_a_start(make_cluster):
    async def version_at(op, started):
        async with Writer(cluster.admin_config, 120) as writer:
            return (await writer.dated([op], started))[0].seen

    cluster = make_cluster(authorities=3, mirrors=1)
    publish(cluster, [upload("lib")])
    first, replicas = write(cluster, hold(PROJECT)).version, cluster.names("authority")
    eventually(lambda: all(status(cluster, it)["version"] >= first for it in replicas))
    started = now() + 1
    eventually(lambda: now() > started + 1)
    second = write(cluster, Stop("hold", PROJECT, "malware")).version
    cluster.kill(old := leader(cluster))
    leader(cluster, others(cluster, old))
    for op in (release(PROJECT), Stop("revoke", PROJECT, "worm", all_versions=True)):
        before, after = (asyncio.run(version_at(op, it)) for it in (started, now()))
        assert first <= before < second <= after


@pytest.mark.parametrize("replicas", [1, 3])
def test_a_clock_that_was_put_back_spares_no_version_after_an_election(make_cluster, replicas):
    async def revoking(started):
        async with Writer(cluster.admin_config, 120) as writer:
            ops = [Stop("revoke", PROJECT, "worm", all_versions=True)]
            return await writer.write(await writer.dated(ops, started))

    cluster = make_cluster(authorities=replicas, mirrors=1)
    clocks = [WrongClock(cluster, name, HOUR) for name in cluster.names("authority")]
    cluster.restart(*cluster.names("authority"))
    for version in ("1.0", "1.1"):
        publish(cluster, [upload("lib", version)])
    for clock in clocks:
        clock.set(0)
    write(cluster)
    started = now() + 1
    eventually(lambda: now() > started)
    cluster.restart(leader(cluster))
    outcome = asyncio.run(revoking(started))
    assert sorted(it.version for it in outcome.hits) == ["1.0", "1.1"] and not outcome.spared


@pytest.mark.parametrize("applied", [True, False])
def test_a_slow_leaders_date_never_makes_a_decision_older(tmp_path, monkeypatch, applied):
    def at(second, slow=0.0):
        monkeypatch.setattr(dating.time, "monotonic", lambda: second)
        monkeypatch.setattr(dating.time, "time", lambda: second - slow)

    offline = Offline(tmp_path)
    at(100, slow=1.5)
    dating.DecisionDates().note(plan := DeltaPlan(offline.catalog.view(), ROOT, NOW))
    offline.put(plan.changes)
    at(105)
    dates = dating.DecisionDates(0, {plan.version: 100.25} if applied else {}, allowance=2)
    at(110)
    ages = dates.ages(DeltaPlan(offline.catalog.view(), ROOT, NOW))
    assert ages == [(plan.version, 11.5)]
    assert dates.least_ages(ages) == [(plan.version, 9.75 if applied else 9.5)]


def test_a_leader_without_a_majority_dates_nothing(make_cluster):
    async def attempt():
        async with Writer(cluster.admin_config, 120) as writer:
            await writer.write([], preview=True)  # so that it knows the leader
            cluster.pause(*followers)
            try:
                work = asyncio.create_task(writer.dated([hold(PROJECT)], now()))
                assert not (await asyncio.wait([work], timeout=1))[0]
            finally:
                cluster.resume(*followers)
            assert (await work)[0].seen

    cluster = make_cluster(authorities=3, mirrors=1)
    followers = others(cluster, leader(cluster))
    asyncio.run(attempt())


def test_a_hold_that_waits_for_an_upstream_undoes_no_release(make_cluster, monkeypatch, tmp_path):
    async def slow_listing(*_):
        await asyncio.to_thread(write, cluster, release(PROJECT))
        return {}, set()

    async def holding():
        config = replace(cluster.admin_config, upstreams={"pypi": "http://127.0.0.1:1"})
        ops = [hold(PROJECT), hold("pkg:pypi/public@1.0")]
        async with Writer(config, 120) as writer:
            return await stopping.save_stops(writer, config, tmp_path, ops, preview=False)

    cluster = make_cluster(mirrors=1)
    publish(cluster, [upload("lib")])
    monkeypatch.setattr(stopping, "_list", slow_listing)
    assert asyncio.run(holding()).outcome.overtaken == [0]
    assert state(cluster) == "free"


@pytest.mark.parametrize("reason", ["suspect", "spec"])
def test_a_hold_that_repeats_a_reason_outlasts_a_release_that_is_under_way(tmp_path, reason):
    offline = Offline(tmp_path)
    offline.write(file := add("lib"), hold(PROJECT))
    seen = offline.version
    offline.write(again := Stop("hold", PROJECT, reason, seen=seen))
    assert not offline.write(again).leaves
    offline.write(Stop("release", PROJECT, seen=seen))
    assert offline.state(file) is State.HELD


def test_a_release_of_a_file_makes_no_exemption_from_a_later_hold(tmp_path):
    offline = Offline(tmp_path)
    offline.write(file := add("lib"), hold(PROJECT))
    seen = offline.version
    offline.write(hold(f"{PROJECT}@1.0"))
    offline.write(Stop("release", f"{PROJECT}@1.0?file_name={file.entry.filename}", seen=seen))
    assert offline.state(file) is State.HELD


def test_a_hold_says_that_a_later_release_has_left_a_part_of_it_free(tmp_path):
    offline = Offline(tmp_path)
    offline.write(add("lib"), hold(PROJECT))
    seen = offline.version
    offline.write(release(f"{PROJECT}@1.0"))
    assert offline.write(hold(PROJECT, seen=seen)).overtaken == {parse_target(PROJECT)}


def test_a_forgotten_decision_is_never_taken_for_an_earlier_one(tmp_path, monkeypatch):
    monkeypatch.setattr(dating, "KEPT", 3)
    monkeypatch.setattr(dating, "RECENT", 1)
    offline, dates = Offline(tmp_path), dating.DecisionDates()
    for number in range(8):
        monkeypatch.setattr(dating.time, "monotonic", lambda number=number: float(number))
        dates.note(plan := DeltaPlan(offline.catalog.view(), ROOT, NOW))
        offline.put(plan.changes)
    assert dates.ages(DeltaPlan(offline.catalog.view(), ROOT, NOW)) == [(2, 7), (3, 1), (9, 0)]


@pytest.mark.parametrize("waited", [1, 10, 100])
@pytest.mark.parametrize(("recent", "error"), [(1, 1.5), (dating.RECENT, 1)])
def test_many_decisions_date_a_waiting_command_only_a_little_early(
    tmp_path, monkeypatch, waited, recent, error
):
    monkeypatch.setattr(dating, "RECENT", recent)
    offline, dates, made = Offline(tmp_path), dating.DecisionDates(), {}
    for second in [*range(0, 86_400, 3600), *(90_000 + it / 2 for it in range(400))]:
        for clock in ("monotonic", "time"):
            monkeypatch.setattr(dating.time, clock, lambda second=second: second)
        dates.note(plan := DeltaPlan(offline.catalog.view(), ROOT, NOW))
        offline.put(plan.changes)
        made[plan.version] = second
    ages = dates.ages(DeltaPlan(offline.catalog.view(), ROOT, NOW))
    first_later = min(version for version, age in ages if age < waited)
    assert waited - 0.5 <= second - made[first_later] <= error * waited


def test_revoking_all_versions_again_spares_the_fix_that_was_published_since(make_cluster):
    async def twice():
        async with Writer(cluster.admin_config, 120) as writer:
            ops = await writer.dated([Stop("revoke", PROJECT, "worm", all_versions=True)], now())
            await writer.write(ops)
            await writer.publish([upload("lib", "1.1")])
            return await writer.write(ops)

    cluster = make_cluster(mirrors=1)
    publish(cluster, [upload("lib")])
    again = asyncio.run(twice())
    assert [it.version for it in again.hits] == ["1.0"]
    assert again.spared == [f"{PROJECT}@1.1"]
    assert write(cluster, Stop("revoke", PROJECT, "worm", all_versions=True)).changed == 1


def test_a_new_leader_dates_each_of_many_publishes_apart(make_cluster):
    async def publish_many():
        async with Writer(cluster.admin_config, 120) as writer:
            return [(await writer.publish([upload("lib", f"1.{n}")])).version for n in range(80)]

    async def dated_versions():
        async with Writer(cluster.admin_config, 120) as writer:
            return [version for version, _ in (await writer.write([], preview=True)).decided]

    cluster = make_cluster(authorities=3, mirrors=1)
    versions = asyncio.run(publish_many())
    cluster.kill(old := leader(cluster))
    leader(cluster, others(cluster, old))
    versions.append(publish(cluster, [upload("lib", "2.0")]).version)
    for _ in range(2):
        assert (dated := asyncio.run(dated_versions())) == sorted(set(dated))
        assert len(versions) > dating.KEPT and set(versions) <= set(dated)
