"""Seeing which tokens an address is shown."""

import asyncio
import re
import threading
from contextlib import asynccontextmanager, contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

from keelmirror.cluster.ports import free_ports
from tests.support.background import entered_in_background


def whole(tokens):
    """Those that are no weaker form of a token."""
    return {it for it in set(tokens) if it.startswith("keel_")}


@contextmanager
def tapped(cluster, name):
    """Restarts a node behind a relay at its address. Gives the set of tokens that pass."""
    tokens, inner, outer = set(), free_ports(1)[0], urlsplit(cluster.url(name)).port

    async def pump(reader, writer):
        with suppress(OSError):
            while data := await reader.read(1 << 16):
                tokens.update(it.decode() for it in re.findall(rb"Bearer (\S+)\r\n", data))
                writer.write(data)
                await writer.drain()
        writer.close()

    async def join(near, back):
        with suppress(OSError):
            far, on = await asyncio.open_connection("127.0.0.1", inner)
            await asyncio.gather(pump(near, on), pump(far, back))
        back.close()

    @asynccontextmanager
    async def relaying():
        server = await asyncio.start_server(join, "127.0.0.1", outer)
        yield
        server.close()

    cluster.stop(name)
    cluster.configure(name, listen=f"127.0.0.1:{inner}")
    with entered_in_background(relaying()):
        cluster.start(name)
        yield tokens


@contextmanager
def stranger_at(url, answers=None, status=503):
    """A server at a node's former address, with answers by path. Gives the tokens it is shown."""
    tokens, answers = set(), answers or {}

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            tokens.add(self.headers.get("Authorization", "").removeprefix("Bearer "))
            asked = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            body = answers.get(self.path, b"")
            body = body(asked) if callable(body) else body
            self.send_response(200 if body else status)
            self.send_header("Content-Length", str(len(body)))
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(body)

        do_POST = do_GET

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", urlsplit(url).port), Handler) as server:
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield tokens
        finally:
            server.shutdown()
