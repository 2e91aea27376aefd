"""A large file comes over several connections, and is right whatever each of them does."""

import asyncio
import random
import threading

import pytest
from aiohttp import web
from msgspec.structs import replace

from keelmirror.client.client import Client
from keelmirror.client.transfer import large
from keelmirror.config import Peer
from keelmirror.ecosystems.manifest import CHUNK
from keelmirror.ecosystems.targets import parse_target
from keelmirror.wire import messages
from tests.support.liar import lying_mirror
from tests.support.packages import npm_tarball

TARGET = parse_target("pkg:npm/wide@1.0.0")
SPANS = [f"bytes={n * CHUNK}-{(n + 5) * CHUNK - 1}" for n in (0, 5, 10)] + [f"bytes={15 * CHUNK}-"]


@pytest.fixture(scope="module")
def content(shared_cluster, tmp_path_factory):
    noise = random.Random(2).randbytes(17 * CHUNK)
    path = npm_tarball(tmp_path_factory.mktemp("wide"), "wide", files={"noise": noise})
    shared_cluster.publish(path)
    return path.read_bytes()


@pytest.fixture
def download(shared_cluster, content, tmp_path, monkeypatch):
    """Gives the ranges that were asked for. `answer` may take over each request."""
    monkeypatch.setattr(large, "BRISK", 600)
    monkeypatch.setattr("keelmirror.client.transfer.fetcher.MANIFEST_SECONDS", 600)

    async def download(answer):
        asked = []

        async def lie(liar, request, body):
            if not request.path.startswith(messages.BLOB):
                return None
            asked.append(span := request.headers.get("Range"))
            return await answer(liar, request, span)

        with lying_mirror(shared_cluster) as liar:
            liar.lie = lie
            config = replace(shared_cluster.admin_config, mirrors=(Peer(liar.url),))
            async with Client(config, tmp_path, timeout=300) as client:
                ((entry,),) = await client.allowed([TARGET])
                assert b"".join([chunk async for chunk in client.stream(entry)]) == content
                assert (await client.fetch([TARGET])).content(entry).read_bytes() == content
        return asked

    return download


async def test_spans_that_arrive_out_of_order_make_the_whole_file(download):
    last_sent = asyncio.Event()

    async def first_comes_last(liar, request, span):
        if span == SPANS[0]:
            await last_sent.wait()
        response = await liar.honest(request, b"")
        if span == SPANS[-1]:
            last_sent.set()
        return response

    assert sorted(await download(first_comes_last)) == sorted(SPANS)


async def test_an_altered_chunk_in_a_later_span_is_fetched_again(download):
    async def alters(liar, request, span):
        if "recheck" in request.query:  # as the client asks once it has caught a lie
            return None
        if span != SPANS[2]:
            await asyncio.Event().wait()  # so that the altered chunk is an early one
        response = await liar.honest(request, b"")
        response.body = response.body[:-1] + bytes([response.body[-1] ^ 1])
        return response

    # The four sound chunks before it are kept.
    assert {f"bytes=0-{10 * CHUNK - 1}", f"bytes={14 * CHUNK}-"} <= set(await download(alters))


async def test_on_a_slow_link_one_connection_takes_over(download, monkeypatch):
    monkeypatch.setattr(large, "BRISK", 1e-9)

    async def stalls_on_spans(liar, request, span):
        if span:
            await asyncio.Event().wait()

    assert None in await download(stalls_on_spans)


async def test_a_late_answer_does_not_bring_again_what_another_has_brought(
    shared_cluster, content, tmp_path, monkeypatch
):
    monkeypatch.setattr(large, "WIDE_CHUNKS", 1000)
    monkeypatch.setattr("keelmirror.client.transfer.fetcher.MANIFEST_SECONDS", 600)
    monkeypatch.setattr("keelmirror.client.selection.policy.Policy._keep_fastest", lambda *_: None)
    both_asked, first_has_broken = threading.Event(), threading.Event()

    async def stream(request, size):
        response = web.StreamResponse()
        await response.prepare(request)
        await response.write(content[:size])
        return response

    async def breaks(liar, request, body):
        if not request.path.startswith(messages.BLOB):
            return None
        if "Range" in request.headers:
            first_has_broken.set()
            return web.Response(status=502)
        await asyncio.to_thread(both_asked.wait, 60)
        return await stream(request, 15 * CHUNK)

    async def is_late(liar, request, body):
        if not request.path.startswith(messages.BLOB) or "Range" in request.headers:
            return None
        both_asked.set()
        await asyncio.to_thread(first_has_broken.wait, 60)
        await stream(request, 2 * CHUNK)
        return await asyncio.sleep(600)

    with lying_mirror(shared_cluster) as first, lying_mirror(shared_cluster) as second:
        first.lie, second.lie = breaks, is_late
        config = replace(shared_cluster.admin_config, mirrors=(Peer(first.url), Peer(second.url)))
        async with Client(config, tmp_path, timeout=600) as client, asyncio.timeout(120):
            ((entry,),) = await client.allowed([TARGET])
            assert (await client.fetch([TARGET])).content(entry).read_bytes() == content
