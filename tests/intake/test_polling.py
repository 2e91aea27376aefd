"""Feeds are read every 30 s, however long the authority takes to save what they say."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from keelmirror.intake import polling


async def test_slow_writes_do_not_put_the_next_reading_off(monkeypatch):
    async def news(_):
        readings.append(now)
        if len(readings) > len(savings):
            raise asyncio.CancelledError
        return []

    async def rest(seconds):
        nonlocal now
        now += seconds

    async def apply(*_):
        await rest(savings[len(readings) - 1])

    now, readings, savings = 0, [], [0, 12, 45, 0]
    monkeypatch.setattr(polling, "time", SimpleNamespace(monotonic=lambda: now))
    feed = Mock(url="http://127.0.0.1/feed", news=news, rest=rest, lacking=0)
    poller = polling.FeedPoller(
        [feed], Mock(apply=apply, reach=AsyncMock()), Mock(), AsyncMock(), 90
    )
    with pytest.raises(asyncio.CancelledError):
        await poller._follow(feed)
    assert readings == [0, 30, 60, 105, 135]
