"""Each install needs one answer that it has asked for, and no more than one."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor
from email.utils import formatdate

import pytest
from aiohttp import web
from msgspec.structs import replace

from bench.client.install import write_config
from keelmirror.client.client import Client
from keelmirror.client.freshness import installs
from keelmirror.config import Peer
from keelmirror.ecosystems.targets import parse_target
from keelmirror.errors import Cause, Refused
from keelmirror.wire import messages
from tests.support.agent import RunningAgent
from tests.support.cluster import eventually
from tests.support.faults import WrongClock
from tests.support.fetching import publish
from tests.support.liar import Replays, lying_mirror

MAX_AGE, HOME = 15, "machine"
BAD, PATH = "pkg:npm/bad@1.0.0", "/npm/bad/-/bad-1.0.0.tgz"


@pytest.fixture
def start(make_cluster, tmp_path):
    def start(**options):
        publish(cluster := make_cluster(mirrors=1, **options), tmp_path, "bad")
        return cluster

    return start


def trusting_dates(cluster):
    return write_config(replace(cluster.client_config, trust_clock=True), cluster.base / "own.toml")


def fetch(cluster, url, code, timeout=60, config=None):
    words = "fetch", BAD, "--to", cluster.base / "out", "--timeout", timeout
    return cluster.keel(*words, home=HOME, config=config, env={"KEEL_MIRRORS": url}, code=code)


def restore_after_revocation(cluster, clock, paused):
    cluster.revoke(BAD)
    time.sleep(MAX_AGE)
    clock.set(missed := paused - time.monotonic(), timer=missed)


def listening_agent(cluster, link):
    agent = RunningAgent(cluster, HOME, {"KEEL_MIRRORS": link.url})
    assert agent.get(PATH).status == 200
    eventually(lambda: messages.WATCH.encode() in link.asked)
    return agent


def questions(link):
    return link.asked.count(messages.FETCH.encode())


def test_a_restored_machine_refuses_while_no_mirror_is_in_reach(start):
    cluster = start(max_age=MAX_AGE)
    clock = WrongClock(cluster, HOME)
    fetch(cluster, cluster.url("mirror-0"), 0)
    restore_after_revocation(cluster, clock, time.monotonic())
    assert "stale" in fetch(cluster, cluster.spare_url(), 4, timeout=3).output
    fetch(cluster, cluster.url("mirror-0"), 3)


def test_a_restored_agent_asks_although_it_seems_to_be_listening(start, valve):
    """Its connections are dead, and by its clocks they have only just fallen silent."""
    link = valve((cluster := start(max_age=600)).url("mirror-0"))
    agent = listening_agent(cluster, link)
    link.holds = "news"
    cluster.revoke(BAD)
    assert agent.get(PATH).status == 403


def test_a_restored_machine_takes_nothing_revoked_from_a_mirror_that_replays(start):
    cluster = start(max_age=MAX_AGE)
    clock = WrongClock(cluster, HOME)
    with lying_mirror(cluster) as liar:
        liar.lie = Replays(time_too=True)
        fetch(cluster, liar.url, 0)
        liar.lie.frozen, paused = True, time.monotonic()
        restore_after_revocation(cluster, clock, paused)
        cluster.kill("mirror-0")  # so that the liar relays no time either
        for _ in range(3):
            clock.set(missed := paused - time.monotonic(), timer=missed)
            fetch(cluster, liar.url, 4, timeout=2)


def test_signers_answer_installs_while_the_replicas_are_down(start):
    agent = RunningAgent(cluster := start(max_age=600, signers=1), HOME)
    assert agent.get(PATH).status == 200
    cluster.kill("authority-0")
    assert agent.get(PATH).status == 200
    fetch(cluster, cluster.url("mirror-0"), 0)
    cluster.kill(*cluster.names("signer"))
    assert "clock is not known" in fetch(cluster, cluster.url("mirror-0"), 4, timeout=3).output
    fetch(cluster, cluster.url("mirror-0"), 0, config=trusting_dates(cluster))


@pytest.mark.parametrize("trust_clock", [False, True])
def test_a_cut_off_mirror_tells_a_restored_machine_how_old_its_beat_is(start, valve, trust_clock):
    cluster = start(max_age=MAX_AGE, signers=0)
    config = trusting_dates(cluster) if trust_clock else None
    clock, uplink = WrongClock(cluster, HOME), valve(cluster.url("authority-0"))
    cluster.detour("mirror-0", {"authority-0": uplink.url})
    fetch(cluster, cluster.url("mirror-0"), 0, config=config)
    uplink.holds = "all"
    restore_after_revocation(cluster, clock, time.monotonic())
    fetch(cluster, cluster.url("mirror-0"), 4, timeout=3, config=config)


def test_a_short_loss_of_the_network_costs_only_time(start, valve):
    link = valve((cluster := start(max_age=600)).url("mirror-0"))
    agent = listening_agent(cluster, link)
    link.holds, link.has_held = "all", False
    with ThreadPoolExecutor(20) as threads:
        answers, before = [threads.submit(agent.get, PATH) for _ in range(20)], questions(link)
        time.sleep(3)
        assert not any(it.done() for it in answers)
        link.holds = None
        assert {it.result().status for it in answers} == {200}
    assert questions(link) - before < 10  # those that waited together have shared them


def test_a_request_to_the_agent_costs_one_question_and_idling_none(start, valve, tmp_path):
    link = valve((cluster := start(max_age=600)).url("mirror-0"))
    agent = listening_agent(cluster, link)
    assert agent.get("/npm/bad").status == 200
    before = questions(link)
    assert agent.get(PATH).status == 200
    assert questions(link) == before + 1
    pushed = len(link.answered)
    publish(cluster, tmp_path, "later")
    eventually(lambda: len(link.answered) > pushed)
    time.sleep(1)
    assert questions(link) == before + 1


def test_a_command_that_installs_nothing_runs_without_an_answer(start, valve):
    link = valve((cluster := start(max_age=600)).url("mirror-0"))
    agent = listening_agent(cluster, link)
    link.holds = "all"
    agent.catch_up()


async def test_the_calls_of_one_install_share_its_answer(start):
    cluster, targets = start(max_age=600), [parse_target(BAD)]
    with lying_mirror(cluster) as mirror:
        config = replace(cluster.client_config, mirrors=(Peer(mirror.url),))
        async with Client(config, cluster.base / HOME, timeout=3) as client:
            with installs.part_of(installs.moment()):
                await client.fetch(targets)
                assert mirror.requests[messages.FETCH] == 1  # the download has brought it
                mirror.lie = refuses
                await client.fetch(targets)
            with pytest.raises(Refused) as refused:
                await client.fetch(targets)
            assert refused.value.cause is Cause.STALE


async def refuses(liar, request, body):
    return web.Response(status=503)


@pytest.mark.parametrize(
    ("trust_clock", "ahead", "age", "counts"),
    [
        (True, 0, 0, True),
        (True, 3600, 0, False),
        (True, -3600, 0, False),
        (True, 0, 3600, False),
        (True, -3600, 3600, True),
        (False, 0, 0, False),
    ],
)
async def test_a_third_partys_date_is_an_answer_if_it_agrees(
    start, trust_clock, ahead, age, counts
):
    async def dated(liar, request, body):
        headers = {"Date": formatdate(time.time() + ahead, usegmt=True), "Age": str(age)}
        return web.Response(status=404, headers=headers)

    cluster, targets = start(max_age=600), [parse_target(BAD)]
    with lying_mirror(cluster) as mirror, lying_mirror(cluster) as source:
        config = replace(
            cluster.client_config,
            mirrors=(Peer(mirror.url),),
            sources=(("npm", source.url),),
            trust_clock=trust_clock,
        )
        async with Client(config, cluster.base / HOME) as client:
            await client.fetch(targets)
        mirror.lie, source.lie = refuses, dated
        async with Client(config, cluster.base / HOME, timeout=30 if counts else 3) as client:
            (outcome,) = await asyncio.gather(client.fetch(targets), return_exceptions=True)
    assert getattr(outcome, "cause", None) is (None if counts else Cause.STALE)
    assert counts is not isinstance(outcome, BaseException)


def test_a_cut_off_mirror_that_restarted_does_not_take_its_beat_for_new(start, valve):
    cluster = start(max_age=2 * MAX_AGE, signers=0)
    config = trusting_dates(cluster)  # other machines take no mirror's date at all
    clock, uplink = WrongClock(cluster, HOME), valve(cluster.url("authority-0"))
    cluster.detour("mirror-0", {"authority-0": uplink.url})
    fetch(cluster, cluster.url("mirror-0"), 0, config=config)
    uplink.holds = "all"
    fetch(
        cluster, cluster.url("mirror-0"), 0, config=config
    )  # so that it has the mirror's last beat
    paused = time.monotonic()
    time.sleep(MAX_AGE / 2)
    cluster.restart("mirror-0")
    time.sleep(max(0, paused + MAX_AGE - time.monotonic()))
    restore_after_revocation(cluster, clock, paused)
    fetch(cluster, cluster.url("mirror-0"), 4, timeout=3, config=config)
