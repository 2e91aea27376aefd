"""A stamp that is too high costs time, and no restart."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

from keelmirror.client.freshness.link import Link
from keelmirror.mirror.main import Mirror
from keelmirror.wire.messages import encode
from tests.support.signing import CONFIG, START, HandClock, head, statement, time_answer


async def test_a_starting_mirror_asks_again_for_an_index_that_no_beat_reaches():
    catalog = SimpleNamespace()
    indexes, awaited = [1 << 45, 9], []

    async def briefly(seconds, index):
        awaited.append(index)
        assert len(awaited) <= len(indexes)
        catalog.beat = SimpleNamespace(says=statement(9))

    catalog.beat, catalog.briefly = SimpleNamespace(says=statement(8)), briefly
    stamps = Mock(read=Mock(side_effect=[SimpleNamespace(index=it, time=1) for it in indexes]))
    await Mirror._reach_saved(Mock(_catalog_writer=catalog, _stamps=stamps, time=AsyncMock()))
    assert awaited == indexes


async def test_a_time_that_makes_three_new_beats_seem_old_is_asked_for_again(tmp_path):
    link = Link(CONFIG, tmp_path, 1, HandClock())

    async def tell(time):
        async def answer(url, path, ask, patience):
            return encode(time_answer(ask.nonce, [time] * 2))

        link.caller = Mock(read=answer)
        await link.ask_time(Mock())

    await tell(START + 3_600_000)
    for index in (1, 2, 3):
        assert not link._wants_time()
        link.take(memoryview(encode(head(statement(index, dated=START + index)))))
    assert link._wants_time() and not link._signers_will_do()
    assert link.trusted.staleness(link.trusted.head)
    await tell(START + 10)
    assert not link._wants_time() and not link.trusted.staleness(link.trusted.head)
