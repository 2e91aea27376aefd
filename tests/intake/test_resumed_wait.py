"""An installer that hangs up and asks again must come to hear why it is refused."""

import asyncio
from contextlib import suppress
from types import SimpleNamespace

import pytest

from keelmirror.client import upstream
from keelmirror.verify.leaves import Project
from keelmirror.wire.wants import UNFINISHED


def test_the_wait_for_a_silent_intake_goes_on_across_tries(monkeypatch):
    clock = SimpleNamespace(now=0, hangs_up=0)
    monkeypatch.setattr(upstream, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(upstream, "HEDGE_SECONDS", 0)

    class Silent(upstream.Upstream):
        async def _look_again(self, projects, source):
            clock.now += 4
            if clock.now > clock.hangs_up:
                raise ConnectionResetError
            return {}

        async def _comparison(self, name):
            return UNFINISHED

    asker = Silent(
        SimpleNamespace(timeout=30), None, SimpleNamespace(upstreams=["pypi"], max_age=90)
    )

    def ask():
        clock.hangs_up = clock.now + 15
        return asyncio.run(asker.objection_at_default(Project("pypi", "tensors", source="vendor")))

    for _ in range(3):
        with suppress(ConnectionResetError):
            ask()
    assert ask().reason == UNFINISHED
    clock.now += 60
    with pytest.raises(ConnectionResetError):  # a later command gets a whole wait
        ask()
