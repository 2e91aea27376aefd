"""A peer that a mirror should not believe."""

import asyncio

from aiohttp import web
from aiohttp.test_utils import TestServer

from keelmirror.config import Peer
from keelmirror.wire import frames, messages
from keelmirror.wire.frames import frame
from keelmirror.wire.messages import Holdings, decode, encode
from tests.support.mirrors import PATIENCE

M0, M1 = "mirror-0", "mirror-1"


def reconfigure(cluster, name, **fields):
    cluster.stop(name)
    cluster.configure(name, **fields)
    cluster.start(name)


class BadPeer:
    """Takes mirror-1's place. It offers some digests, and answers every pull with `bytes_for`."""

    def __init__(self, offered, bytes_for):
        self.offered, self.bytes_for = offered, bytes_for
        self.listings, self.asked = 0, set()
        app = web.Application()
        app.router.add_post(messages.HOLDINGS, self.holdings)
        app.router.add_post(messages.BLOB_BATCH, self.batch)
        app.router.add_get(messages.BLOB + "{digest}", self.get)
        app.router.add_get("/healthz", self.health)
        self.server = TestServer(app)

    async def __aenter__(self):
        await self.server.start_server()
        self.url = f"http://127.0.0.1:{self.server.port}"
        return self

    async def __aexit__(self, *_):
        await self.server.close()

    async def join(self, cluster):
        me = cluster.node_config(M0).mirrors[0]
        peers = me, Peer(self.url, M1, me.region)
        await asyncio.to_thread(reconfigure, cluster, M0, mirrors=peers)

    async def until(self, condition):
        async with asyncio.timeout(PATIENCE):
            while not condition():
                await asyncio.sleep(0.02)

    async def health(self, request):
        return web.Response()

    async def holdings(self, request):
        self.listings += 1
        return web.Response(body=encode(Holdings(sorted(self.offered))))

    async def batch(self, request):
        digests = decode(await request.read(), messages.Pull).digests
        self.asked.update(digests)
        parts = [frame(frames.BLOB, await self.bytes_for(digest)) for digest in digests]
        return web.Response(body=b"".join(parts) + frame(frames.END))

    async def get(self, request):
        self.asked.add(digest := bytes.fromhex(request.match_info["digest"]))
        return web.Response(body=await self.bytes_for(digest))
