"""A verdict that is late because the agent is busy is no outage."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from keelmirror.agent.check.judging import Judge
from keelmirror.agent.gate.verdicts import NotKnown, Verdicts
from keelmirror.client.client import Client
from keelmirror.ecosystems.pins import Pin
from keelmirror.ecosystems.targets import Target
from tests.support.packages import npm_tarball


class BusyJudge(Judge):
    """Its work waits behind that of others, for longer than a silent mirror is waited for."""

    delay = 0

    async def stopped_in_use(self, holdings):
        await asyncio.sleep(self.delay)
        return await super().stopped_in_use(holdings)


@pytest.fixture
async def host(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1, workers=1, max_age=900)
    cluster.publish(*(npm_tarball(tmp_path, it) for it in "ab"))
    cluster.revoke("pkg:npm/a@1.0.0", "pkg:npm/b@1.0.0")
    async with Client(config := cluster.client_config, tmp_path / "home") as client:
        await client.refresh(current=True)
        parts = {"client": client, "judge": (judge := BusyJudge(client)), "config": config}
        verdicts = Verdicts(SimpleNamespace(home=tmp_path / "home", caches=None, **parts))

        async def is_stopped(name):
            verdict = await verdicts.on([Pin(Target("npm", name, "1.0.0"))], None, time.time_ns())
            return None if isinstance(verdict, NotKnown) else bool(verdict)

        yield SimpleNamespace(cluster=cluster, judge=judge, is_stopped=is_stopped)


async def test_a_question_waits_for_as_long_as_a_mirror_answers(host):
    host.judge.delay = 13
    assert await host.is_stopped("a")


async def test_a_silent_mirror_is_an_outage_only_until_it_answers_again(host):
    host.cluster.pause(*(mirrors := host.cluster.names("mirror")))
    try:
        assert await host.is_stopped("a") is None
    finally:
        host.cluster.resume(*mirrors)
    while await host.is_stopped("a") is None:
        await asyncio.sleep(0.1)
    host.judge.delay = 2
    assert await host.is_stopped("b")
