"""What a mirror leaves undone while it is busy, and how it saves writes to a connection."""

import asyncio
import socket
from contextlib import suppress
from unittest.mock import AsyncMock, Mock

import pytest

from keelmirror.mirror.fill.repair import repair
from keelmirror.mirror.serve.answering import _Interjection
from keelmirror.node.body_writer import corked
from keelmirror.node.guarded_blobs import GuardedBlobStore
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


@pytest.mark.parametrize(("is_busy", "seconds"), [(False, 3), (True, 30)])
async def test_a_busy_node_still_scrubs_but_slowly(monkeypatch, is_busy, seconds):
    catalog, store = Mock(config=Mock(max_age=1)), Mock()
    store.scrub.side_effect = [([], b"a"), ([], b"b"), LookupError]
    store.digests.return_value = []
    monkeypatch.setattr(asyncio, "sleep", sleep := AsyncMock())
    with pytest.raises(LookupError):
        await GuardedBlobStore(catalog, store).scrub(Mock(), lambda: is_busy)
    assert sum(it.args[0] for it in sleep.call_args_list) == seconds
