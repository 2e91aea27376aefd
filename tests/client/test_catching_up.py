"""When a client tries again for the newest writes, after a try that failed."""

import time
from types import SimpleNamespace
from unittest.mock import AsyncMock

from keelmirror.client.freshness import installs
from keelmirror.client.freshness import link as freshness
from tests.support.signing import TRUSTING, HandClock, head, show, statement


async def test_a_failed_try_stands_in_for_others_only_until_the_callers_pause(
    tmp_path, monkeypatch
):
    now, race = time.monotonic(), AsyncMock()
    monkeypatch.setattr(freshness, "time", SimpleNamespace(monotonic=lambda: now))
    link = freshness.Link(TRUSTING, tmp_path, 30, clock := HandClock())
    show(link.trusted, head(statement(50, 5)))
    link.race = lambda *_, **__: race
    installs.begin()
    for pause, tries in [(0, 1), *[(1, 1)] * 20, (5, 2), (1, 2)]:
        now += pause
        assert not await link.catch_up(clock.since_boot(), again=False)
        assert race.run.await_count == tries
    installs.begin()  # a later install tries for itself
    assert not await link.catch_up(clock.since_boot(), again=False)
    assert race.run.await_count == 3
    await link.close()
