"""A JSON feed that comes in pages."""

import asyncio
import json
import time
from hashlib import sha256
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from keelmirror.intake.feeds import Feed
from keelmirror.intake.web import Web
from tests.support.upstream import advisory


def page(*numbers, then=None):
    records = [advisory(f"MAL-{it}", "npm", "bad", ["1.0.0"]) for it in numbers]
    dated = [it | {"modified": "2024-01-01T00:00:00Z"} for it in records]
    return json.dumps(({"vulns": dated} if dated else {}) | {"next_page_token": then})


def readings(tmp_path, *states):
    """For each state of the pages: the numbers of the news, and whether the reading was whole."""
    pages, results = {}, []

    async def serve(request):
        text = pages.get(request.query.get("page_token", ""))
        if not text or request.query.get("key") != "a":
            return web.Response(status=404)
        if (etag := sha256(text.encode()).hexdigest()) == request.headers.get("If-None-Match"):
            return web.Response(status=304)
        return web.Response(text=text, headers={"ETag": etag})

    async def read():
        async with RawTestServer(serve) as server:
            client = Web([url := f"http://127.0.0.1:{server.port}/feed?key=a"], {})
            feed = Feed(url, client, SimpleNamespace(run=asyncio.to_thread), tmp_path / "spool")
            try:
                for state in states:
                    pages.clear(), pages.update(state)
                    news = sorted(int(it.id[4:]) for it in await feed.news(time.time()))
                    assert bool(feed.lacking) == feed.is_withholding == bool(feed.trouble)
                    results.append((news, not feed.lacking))
                    feed.done()
            finally:
                await client.close()

    (tmp_path / "spool").mkdir()
    asyncio.run(read())
    return results


def test_every_page_is_read_although_the_first_is_unchanged(tmp_path):
    state = {"": page(1, then="a+/=&"), "a+/=&": page(then=7), "7": page(2, then="")}
    found = readings(tmp_path, state, state, state | {"7": page(2, 3)})
    assert found == [([1, 2], True), ([], True), ([1, 2, 3], True)]


def test_a_feed_may_gain_and_lose_pages(tmp_path):
    one, two = {"": page(1)}, {"": page(2, then="x"), "x": page(1)}
    assert readings(tmp_path, one, two, one, two) == [([1], True), ([1, 2], True)] * 2


@pytest.mark.parametrize("last", [None, "<html>", '{"error": "busy"}', page(then="x")])
def test_a_failed_page_leaves_the_feed_unread_and_the_earlier_ones_count(tmp_path, last):
    whole = {"": page(1, then="x"), "x": page(2, then="y"), "y": page(3)}
    cut = whole | {"y": last}
    assert readings(tmp_path, cut, whole, cut, whole) == [([1, 2], False), ([1, 2, 3], True)] * 2
