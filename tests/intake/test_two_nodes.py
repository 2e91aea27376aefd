"""A mirror's first intake node answers, but has lost its way to upstream."""

import socket
import subprocess
import threading
import time
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.request import urlopen

import msgspec
import pytest
from msgspec.structs import replace

from keelmirror.mirror.serve.relay import HEADER_SECONDS
from keelmirror.wire.frames import END, frame
from keelmirror.wire.messages import encode
from keelmirror.wire.wants import Brought, Miss
from keelmirror.wire.writes import OUTCOME
from tests.intake.test_upstreams import reconfigure
from tests.support.cluster import KEEL, clean_environment, eventually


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

    def gives(target, code):
        """False only if the mirrors may have given up on the second node too, as a silent one."""
        start = time.monotonic()
        done = site.keel("fetch", target, "--to", site.folder(), "--timeout", "100", code=None)
        may_have_stalled = done.returncode == 6 and time.monotonic() - start > HEADER_SECONDS
        assert done.returncode == code or may_have_stalled, done.output
        return done.returncode == code

    with cut_off_node(is_silent) as url:
        for mirror in site.cluster.names("mirror"):
            (real,) = site.cluster.node_config(mirror).intakes
            site.cluster.stop(mirror)
            site.cluster.configure(mirror, intakes=(replace(real, name="cut-off", url=url), real))
            site.cluster.start(mirror)
        eventually(lambda: gives("pkg:pypi/lib@1.0", 0), 200)
        eventually(lambda: gives("pkg:pypi/none@1.0", 5), 200)


@contextmanager
def silent_proxy():
    with socket.create_server(("127.0.0.1", 0)) as server:
        yield f"http://127.0.0.1:{server.getsockname()[1]}"


@pytest.mark.parametrize("is_silent", [False, True], ids=["fails", "is silent"])
def test_the_second_node_looks_at_a_listing_that_the_first_cannot(make_site, tmp_path, is_silent):
    site = make_site(refresh=3600, mirrors=1)
    cluster, first = site.cluster, site.cluster.node_config("intake-0")
    site.upstream.add_python("lib", "1")
    assert site.listing("lib")
    (folder := tmp_path / "second").mkdir()
    second = replace(first, url=cluster.spare_url(), dir=str(folder))
    (file := tmp_path / "second.toml").write_bytes(msgspec.toml.encode(second))
    command = *KEEL, "intake", "--config", file
    with silent_proxy() as proxy, subprocess.Popen(command, env=clean_environment()) as node:
        try:
            reconfigure(site, proxy=proxy if is_silent else cluster.spare_url())
            cluster.stop("mirror-0")
            (peer,) = cluster.node_config("mirror-0").intakes
            cluster.configure("mirror-0", intakes=(peer, replace(peer, url=second.url)))
            cluster.start("mirror-0")
            eventually(lambda: is_healthy(second.url))
            for version in "23":
                filename = site.upstream.add_python("lib", version)["filename"]
                eventually(lambda filename=filename: filename in site.listing("lib"), 60)
        finally:
            node.kill()


def is_healthy(url):
    with suppress(OSError), urlopen(f"{url}/healthz", timeout=30):
        return True
    return False
