"""A feed whose address has a query, such as a token."""

import asyncio
import json
import time
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from keelmirror.intake.feeds import INDEX, Feed
from keelmirror.intake.web import Web
from tests.support.upstream import advisory


@pytest.mark.parametrize("needed", ["token=a", ""], ids=["for every file", "for the index alone"])
def test_the_records_of_an_index_with_a_token_are_read(tmp_path, needed):
    record = advisory("MAL-1", "npm", "bad", ["1.0.0"])
    files = {f"/{INDEX}": f"{record['modified']},MAL-1\n", "/MAL-1.json": json.dumps(record)}

    async def serve(request):
        if request.query_string != ("token=a" if INDEX in request.path else needed):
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
            finally:
                await client.close()

    (tmp_path / "spool").mkdir()
    assert asyncio.run(read()) == {"MAL-1"}


def test_a_deleted_record_is_not_withheld_where_the_query_signs_only_the_index(tmp_path):
    record = advisory("MAL-1", "npm", "bad", ["1.0.0"])
    rows = "".join(f"{record['modified']},MAL-{it}\n" for it in "12")
    files = {f"/{INDEX}": rows, "/MAL-1.json": json.dumps(record)}

    async def serve(request):
        if request.query_string != "signature=a" * (INDEX in request.path):
            return web.Response(status=403)
        text = files.get(request.path)
        return web.Response(text=text, status=200 if text else 404)

    async def is_withholding():
        async with RawTestServer(serve) as server:
            url = f"http://127.0.0.1:{server.port}/{INDEX}?signature=a"
            client = Web([url], {})
            feed = Feed(url, client, SimpleNamespace(run=asyncio.to_thread), tmp_path / "spool")
            try:
                for _ in range(10):
                    await feed.news(time.time())
                    feed.done()
                    if not feed.is_withholding:
                        break
                return feed.is_withholding
            finally:
                await client.close()

    (tmp_path / "spool").mkdir()
    assert not asyncio.run(is_withholding())
