"""Open bugs of feeds."""

import asyncio
import json
import time
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from keelmirror.errors import KeelError
from keelmirror.intake import osv
from keelmirror.intake.feeds import INDEX, Feed
from keelmirror.intake.web import Web
from tests.support.known_bugs import expect_fixed
from tests.support.upstream import advisory


@pytest.mark.known_bug("intake-feed-token-is-lost-for-records")
def test_the_records_of_an_index_with_a_token_are_read(tmp_path):
    record = advisory("MAL-1", "npm", "bad", ["1.0.0"])
    files = {f"/{INDEX}": f"{record['modified']},MAL-1\n", "/MAL-1.json": json.dumps(record)}

    async def serve(request):
        if request.query_string != "token=a":
            return web.Response(status=403)
        text = files.get(request.path)
        return web.Response(text=text, status=200 if text else 404)

    async def read():
        async with RawTestServer(serve) as server:
            url = f"http://127.0.0.1:{server.port}/{INDEX}?token=a"
            client = Web([url], {})
            feed = Feed(url, client, SimpleNamespace(run=asyncio.to_thread), tmp_path / "spool")
            try:  # a record that is late for one reading comes with a later one
                return {it.id for _ in range(30) for it in await feed.news(time.time())}
            except KeelError as error:
                return error
            finally:
                await client.close()

    (tmp_path / "spool").mkdir()
    found = asyncio.run(read())
    expect_fixed(found == {"MAL-1"}, f"it read {found}")


@pytest.mark.known_bug("intake-feed-pages-are-not-followed")
def test_a_first_page_is_not_taken_for_the_whole_feed():
    page = {"vulns": [advisory("MAL-1", "npm", "bad", ["1.0.0"])]}
    whole, first = (json.dumps(page | it).encode() for it in ({}, {"next_page_token": "x"}))
    expect_fixed(osv.read_json(whole) != osv.read_json(first), "its token is passed over")
