"""A follower that has fallen behind catches up in one step."""

import asyncio
from contextlib import asynccontextmanager
from hashlib import sha256
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp.test_utils import make_mocked_request

from keelmirror.authority.main import Authority
from keelmirror.catalog import store
from keelmirror.config import NodeConfig
from keelmirror.node import feed, time_slices
from keelmirror.node.feed import follow
from keelmirror.node.pulling import read_small
from keelmirror.node.signed_catalog import CatalogWriter, catalog_folder
from keelmirror.verify.records import encode_delta
from keelmirror.wire import frames
from keelmirror.wire.frames import frame
from keelmirror.wire.messages import Pull, encode
from keelmirror.wire.replies import Reply
from tests.support.catalogs import entry, new_catalog, write
from tests.support.signing import ROOT, head, statement


def caller_with(chunks):
    """Its answer has arrived whole, in these chunks."""

    @asynccontextmanager
    async def answer(*_, **__):
        reply = Reply(lambda: None)
        reply.feed(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n")
        for chunk in [*chunks, frame(frames.END), b""]:
            reply.feed(b"%x\r\n%b\r\n" % (len(chunk), chunk))
        yield reply

    return SimpleNamespace(open=answer)


async def test_blobs_that_arrive_together_are_passed_on_together():
    blobs = [bytes([number]) * 5000 for number in range(50)]
    caller = caller_with(frame(frames.BLOB, blob) for blob in blobs)
    pull = Pull([sha256(blob).digest() for blob in blobs])
    assert [len(lot) async for lot in read_small(caller, "", pull, 60)] == [50]


async def test_updates_that_arrive_together_are_committed_together(tmp_path):
    source, stream = new_catalog(tmp_path / "source"), []
    for number in range(5):
        record = write(source, leaves := entry("demo", str(number))).record
        says = statement(record.version, record.version, record=record.hash)
        stream += frame(frames.DELTA, encode_delta(leaves)), frame(frames.HEAD, encode(head(says)))

    config = NodeConfig(1, "mirror", "", str(tmp_path), "", ROOT.raw.decode(), "", {}, ())
    store.reset(catalog_folder(config))
    catalog_writer, beats = CatalogWriter(config), []
    await follow(catalog_writer, caller_with(stream), "", 60, beats.append)
    assert [beat.says.version for beat in beats] == [6]
    assert catalog_writer.view().record == record


async def test_a_node_that_is_busy_with_copies_turns_only_empty_mirrors_away(tmp_path, monkeypatch):
    source, is_let_go = new_catalog(tmp_path / "source"), False

    def parts(view):
        while not is_let_go:
            yield []

    def copy(query=""):
        request = make_mocked_request("POST", f"/?{query}")
        return asyncio.create_task(feed.serve_catalog(catalog, request))

    catalog = Mock(view=source.view, copied=[], busy_copies=0, briefly=AsyncMock())
    catalog.beat_of.return_value = None
    monkeypatch.setattr(feed.bulk, "parts", parts)
    monkeypatch.setattr(feed, "BodyWriter", lambda *_: Mock(send=AsyncMock()))
    copies = [copy(query) for query in (*[feed.UNLESS_BUSY] * 5, "")]
    await asyncio.sleep(0)
    is_let_go = True
    ends = await asyncio.gather(*copies, return_exceptions=True)
    assert [it.status for it in ends] == [200, 200, 503, 503, 503, 200]
    assert (await copy(feed.UNLESS_BUSY)).status == 200


@pytest.mark.parametrize(("wait", "rests"), [(0.001, []), (0.1, [0.3] * 2), (5, [2] * 2)])
async def test_a_replica_that_waits_for_a_core_rests_between_the_parts_of_a_copy(
    tmp_path, monkeypatch, wait, rests
):
    source, waited, slept = new_catalog(tmp_path / "source"), 100.0, []

    def parts(view):
        nonlocal waited
        for _ in range(2):
            waited += wait
            yield []

    async def sleep(seconds):
        slept.append((seconds, catalog.busy_copies))

    catalog = Mock(view=source.view, copied=[], busy_copies=0, briefly=AsyncMock())
    catalog.beat_of.return_value = None
    monkeypatch.setattr(feed.bulk, "parts", parts)
    monkeypatch.setattr(feed, "BodyWriter", lambda *_: Mock(send=AsyncMock()))
    monkeypatch.setattr(time_slices, "core_wait", lambda: waited)
    monkeypatch.setattr(time_slices, "asyncio", Mock(sleep=sleep))
    replica = Mock(catalog_writer=catalog, config=Mock(authorities=[]))
    assert (await Authority._catalog(replica, make_mocked_request("POST", "/"))).status == 200
    assert [seconds for seconds, _ in slept if seconds] == pytest.approx(rests)
    assert {busy for _, busy in slept} == {1}, "a copy that rests lets no further mirror in"
