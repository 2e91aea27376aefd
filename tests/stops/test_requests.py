"""A write takes effect once, however its requests are delayed or repeated."""

import asyncio
import re

import pytest
from msgspec.structs import replace

from keelmirror.authority.replication.sequencer import WriteJob, _take_part
from keelmirror.authority.rules import marking
from keelmirror.authority.rules.plan import DeltaPlan
from keelmirror.authority.rules.steps import step_of
from keelmirror.client.writer import Writer
from keelmirror.errors import UnknownFate
from keelmirror.node.audit_log import read_log
from keelmirror.verify.leaves import EVERYTHING, Entry, State
from keelmirror.wire.incidents import LogAsk
from keelmirror.wire.writes import Advise, Stop, Tag, Take, Write
from tests.support.authority import publish, upload, write
from tests.support.cluster import eventually
from tests.support.faults import valve_to
from tests.support.plans import ADMIN, NOW, ROOT, Offline, add, hold, release

PROJECT = "pkg:npm/lib"


@pytest.fixture
def cluster(make_cluster):
    cluster = make_cluster(mirrors=1)
    publish(cluster, [upload("lib", it, ecosystem="npm") for it in ("1.0.0", "2.0.0")])
    return cluster


def through(cluster, url):
    (peer,) = cluster.admin_config.authorities
    return replace(cluster.admin_config, authorities=(replace(peer, url=url),))


def send_again(cluster, recorded):
    """The status of the answer to the write among some recorded requests."""
    head = re.search(rb"(?is)POST /v1/write .*?content-length: (\d+).*?\r\n\r\n", recorded)

    async def send():
        port = int(cluster.url("authority-0").rpartition(":")[2])
        answer, request = await asyncio.open_connection("127.0.0.1", port)
        request.write(recorded[head.start() : head.end() + int(head[1])])
        status = await answer.readline()
        request.close()
        return int(status.split()[1])

    return asyncio.run(send())


def test_a_request_that_comes_twice_is_refused_the_second_time(cluster):
    with valve_to(cluster.url("authority-0")) as valve:
        write(cluster, Tag("npm", "lib", "next", "1.0.0"), config=through(cluster, valve.url))
    write(cluster, Tag("npm", "lib", "next", "2.0.0"))
    assert send_again(cluster, bytes(valve.asked)) == 409


def test_a_request_that_comes_after_its_sender_gave_up_is_refused(cluster):
    async def give_up(valve):
        async with Writer(through(cluster, valve.url), 5) as writer:
            await writer.write([], preview=True)  # so that it knows the leader
            valve.holds = "all"
            with pytest.raises(UnknownFate):
                await writer.write([Tag("npm", "lib", "next", "1.0.0")])

    with valve_to(cluster.url("authority-0")) as valve:
        asyncio.run(give_up(valve))
        valve.asked[:], valve.holds = b"", None
        eventually(lambda: b"POST /v1/write" in valve.asked and b"1.0.0" in valve.asked)
    assert send_again(cluster, bytes(valve.asked)) == 409
    assert not cluster.keel("log", "--json", "--action", "tag").json["events"]


def test_an_attempt_that_is_sent_again_reports_its_success_and_ends_no_later_hold(cluster):
    again = Stop("release", PROJECT, seen=write(cluster, hold(PROJECT)).version)
    assert write(cluster, again).changed == 2
    assert not write(cluster, again).unheld
    held = write(cluster, hold(PROJECT)).version
    assert write(cluster, again).blocked == [0]
    write(cluster, release(PROJECT))
    late = write(cluster, hold(PROJECT, seen=held))
    assert (late.overtaken, late.changed) == ([0], 0)


@pytest.mark.parametrize("order", [(hold, release), (release, hold)])
def test_the_newest_line_about_a_file_agrees_with_its_state(tmp_path, monkeypatch, order):
    monkeypatch.setattr(marking, "ENTRY_FILES", 2)
    offline, project = Offline(tmp_path), "pkg:pypi/a"
    offline.write(*(add("a", str(number)) for number in range(1, 13)))
    offline.write(order[1](project))
    jobs = [WriteJob([step_of(make(project), ADMIN, ())]) for make in order]
    for running in [jobs[:1]] * 3 + [jobs] * 12:
        plan = DeltaPlan(offline.catalog.view(), ROOT, NOW)
        for job in running:
            _take_part(plan, job)
        if plan.changes:
            offline.put(plan.changes)
    for file in offline.leaves(project, Entry):
        ask = LogAsk([f"{project}@{file.version}"])
        newest = asyncio.run(read_log(offline.catalog.view(), ask)).events[0].action
        assert (newest == "hold") == (file.state is State.HELD) == (order[1] is hold)


def test_a_write_that_is_sent_again_after_a_failover_undoes_no_later_one(cluster):
    async def twice(ops):
        async with Writer(cluster.admin_config, 120) as writer:

            async def attempt(url, watchdog):
                outcomes.append(await writer._send(url, Write(ops), watchdog))
                if len(outcomes) == 1:
                    await asyncio.to_thread(overtake)
                    raise ConnectionResetError  # as if its answer had been lost

            outcomes = []
            await writer._on_leader(attempt)
            return outcomes

    def overtake():
        cluster.kill("authority-0")
        cluster.start("authority-0")
        write(cluster, Tag("npm", "lib", "next", "2.0.0"))

    first, second = asyncio.run(twice([Tag("npm", "lib", "next", "1.0.0")]))
    assert second.version == first.version
    assert len(cluster.keel("log", "--json", "--action", "tag").json["events"]) == 2


def test_a_second_attempt_finishes_the_first_and_repeats_none_of_it(tmp_path, monkeypatch):
    def take_part(job):
        _take_part(plan := DeltaPlan(offline.catalog.view(), ROOT, NOW), job)
        if plan.changes:
            offline.put(plan.changes)

    monkeypatch.setattr(marking, "ENTRY_FILES", 2)
    offline = Offline(tmp_path)
    offline.write(*(Take(add(name, str(n)).entry) for name in "abc" for n in range(1, 9)))
    ops = [Advise("pypi", "a", "MAL-1", versions=("1",))]
    ops += [Advise("pypi", name, "MAL-1", ranges=(EVERYTHING,)) for name in "bc"]
    first, second = (WriteJob([step_of(op, ADMIN, ops) for op in ops], write=b"id") for _ in "12")
    take_part(first)
    assert (first.taken, first.finished) == (2, False)
    offline.write(Advise("pypi", "a", "MAL-1"))
    while not second.finished:
        take_part(second)
    states = [{*offline.states(f"pkg:pypi/{name}").values()} for name in "abc"]
    assert states == [{State.ALLOWED}, {State.HELD}, {State.HELD}]


def test_two_attempts_in_one_version_both_wait_for_its_sweep(tmp_path, monkeypatch):
    monkeypatch.setattr(marking, "ENTRY_FILES", 2)
    offline = Offline(tmp_path)
    offline.write(*(Take(add("a", str(n)).entry) for n in range(1, 9)))
    step = step_of(Advise("pypi", "a", "MAL-1", ranges=(EVERYTHING,)), ADMIN, ())
    plan = DeltaPlan(offline.catalog.view(), ROOT, NOW)
    for job in (WriteJob([step], write=b"id") for _ in range(2)):
        _take_part(plan, job)
        assert not job.finished


def test_a_large_name_is_taken_over_in_parts(tmp_path, monkeypatch):
    monkeypatch.setattr(marking, "ENTRY_FILES", 3)
    offline = Offline(tmp_path)
    offline.write(*(Take(replace(add("a", str(n)).entry, state=State.SEEN)) for n in range(12)))
    before = offline.version
    offline.write(add("a", "1", seed="ours"), add("a", "2", seed="ours too"))
    assert offline.version >= before + 4
    assert offline.states("pkg:pypi/a") == {f"a-{n}.tar.gz": State.ALLOWED for n in (1, 2)}
