"""When the last verdict judges again what is no archive."""

from types import SimpleNamespace

import pytest

from keelmirror.install.verdict import last_verdict


@pytest.mark.parametrize(
    ("writes", "fresh_from", "expected"),
    [(0, 0, ""), (1, 0, "oa"), (2, 0, "oaoa"), (99, 0, "oaoaoa"), (99, 5, "oaoaoaoaoa")],
)
async def test_it_follows_a_stream_of_writes_briefly_but_never_ends_on_a_stale_beat(
    writes, fresh_from, expected
):
    """Each judging of the others (o) meets a write. The archives (a) come first and last."""
    steps = []

    async def renew_beat():
        client.head = SimpleNamespace(record=min(client.head.record + 1, writes))

    async def step(name):
        steps.append(name)

    client = SimpleNamespace(head=SimpleNamespace(record=0), renew_beat=renew_beat)
    client.is_fresh = lambda beat: beat.record >= fresh_from
    archives = SimpleNamespace(confirm=lambda: step("a"))
    await last_verdict(client, archives, lambda: step("o"), client.head)
    assert "".join(steps) == f"a{expected}"
