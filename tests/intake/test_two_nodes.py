"""A mirror's first intake node answers, but has lost its way to upstream."""

import threading
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from msgspec.structs import replace

from keelmirror.wire.frames import END, frame
from keelmirror.wire.messages import encode
from keelmirror.wire.wants import Brought, Miss
from keelmirror.wire.writes import OUTCOME


@contextmanager
def cut_off_node(is_silent):
    ended = threading.Event()

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            with suppress(OSError):
                self.send_response(200)
                self.end_headers()
                if is_silent:
                    ended.wait()
                outcome = Brought(0, [Miss(0, "failed", "cannot reach the proxy")])
                self.wfile.write(frame(OUTCOME, encode(outcome)) + frame(END))

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            ended.set()
            server.shutdown()


@pytest.mark.parametrize("is_silent", [False, True], ids=["fails", "is silent"])
def test_the_second_node_admits_what_the_first_cannot(make_site, is_silent):
    site = make_site(refresh=3600)
    site.upstream.add_python("lib")
    with cut_off_node(is_silent) as url:
        for mirror in site.cluster.names("mirror"):
            (real,) = site.cluster.node_config(mirror).intakes
            site.cluster.stop(mirror)
            site.cluster.configure(mirror, intakes=(replace(real, name="cut-off", url=url), real))
            site.cluster.start(mirror)
        site.keel("fetch", "pkg:pypi/lib@1.0", "--to", site.folder(), "--timeout", "100")
        site.keel("fetch", "pkg:pypi/none@1.0", "--to", site.folder(), "--timeout", "100", code=5)
