"""What a mirror leaves undone while it is busy, and how it saves writes to a connection."""

import asyncio
import socket
from contextlib import suppress
from unittest.mock import AsyncMock, Mock

import pytest

from keelmirror.mirror.fill.repair import repair
from keelmirror.mirror.serve.answering import _Interjection
from keelmirror.node.body_writer import corked
from keelmirror.verify import beats


async def test_repair_asks_no_partner_until_the_mirror_has_time(monkeypatch):
    monkeypatch.setattr(beats, "period", lambda _: 0)
    answers, caller = [False, *[True] * 5], Mock(call=AsyncMock(side_effect=LookupError))
    with pytest.raises(LookupError):
        await repair(Mock(), caller, Mock(partners={"peer": {0}}), answers.pop)
    assert not answers and caller.call.call_count == 1


@pytest.mark.parametrize("turns", range(5))
async def test_the_time_goes_out_once_and_never_after_the_end_of_its_answer(turns):
    sent = []
    timing = asyncio.create_task(asyncio.sleep(0, b"time"))
    telling = _Interjection(Mock(interject=sent.append), timing)
    for _ in range(turns):
        await asyncio.sleep(0)
    unsent = telling.withdraw()
    sent.append(await unsent + b"end" if unsent else b"end")
    await asyncio.sleep(0.01)
    assert b"".join(sent) == b"timeend"
    assert len(sent) == (2 if turns > 2 else 1)


def test_a_connection_is_uncorked_also_after_an_error():
    with socket.socket() as connection:
        request = Mock(transport=Mock(get_extra_info=lambda _: connection))
        with suppress(LookupError), corked(request):
            assert connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_CORK)
            raise LookupError
        assert not connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_CORK)
