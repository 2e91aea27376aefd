"""A node learns how long the replicas take to tell the time."""

import asyncio
from contextlib import closing
from types import SimpleNamespace

from bench.simulator.clock import SkippingLoop
from keelmirror.node import stamps
from keelmirror.wire.messages import STAMP, Time


def test_a_brief_call_that_times_out_does_not_undo_what_a_patient_one_has_learnt(monkeypatch):
    async def call(*_, patience):
        async with asyncio.timeout(patience):
            return await asyncio.sleep(stamps.PATIENCE + 1, Time([], [], []))

    async def run():
        root = SimpleNamespace(version=1)
        collector = stamps.StampCollector(SimpleNamespace(call=call), lambda: root, 90)
        first = asyncio.create_task(collector.call("replica", STAMP, bytes(32)))
        await asyncio.sleep(2)
        assert not await collector.call("replica", STAMP, bytes(32)) and await first
        assert collector.stretched(stamps.PATIENCE) > stamps.PATIENCE + 1

    with closing(SkippingLoop()) as loop:
        monkeypatch.setattr(stamps, "time", SimpleNamespace(monotonic=loop.time))
        loop.run_until_complete(run())
