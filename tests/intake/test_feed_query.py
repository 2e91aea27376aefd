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
