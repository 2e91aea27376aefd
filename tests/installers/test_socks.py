"""A user's SOCKS proxy carries what the agent passes on."""

import socket
import ssl
import threading
from contextlib import suppress
from socketserver import StreamRequestHandler, ThreadingTCPServer

import pytest

from keelmirror.trust import certificates
from tests.installers.test_passing_on import echo
from tests.support.tools import CURL

HOST = "inside.invalid"  # which only the proxy can resolve


def copy(source, sink):
    with suppress(OSError):
        while chunk := source.recv(1 << 16):
            sink.sendall(chunk)
        sink.shutdown(socket.SHUT_WR)


class Socks(StreamRequestHandler):
    rbufsize = 0

    def field(self):
        return self.rfile.read(self.rfile.read(1)[0])

    def handle(self):
        assert self.rfile.read(1) == b"\5" and 2 in self.field()
        self.wfile.write(b"\5\2")
        if (self.rfile.read(1), self.field(), self.field()) != (b"\1", b"me", b"p@ss"):
            self.wfile.write(b"\1\1")
            return
        self.wfile.write(b"\1\0")
        assert (self.rfile.read(4), self.field()) == (b"\5\1\0\3", HOST.encode())
        with socket.create_connection(("127.0.0.1", int.from_bytes(self.rfile.read(2)))) as far:
            self.wfile.write(b"\5\0\0\3\2me\0\0")
            threading.Thread(target=copy, args=(self.request, far), daemon=True).start()
            copy(far, self.request)


@pytest.fixture
def proxy():
    with ThreadingTCPServer(("127.0.0.1", 0), Socks) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
        yield f"127.0.0.1:{server.server_address[1]}"
        server.shutdown()


@pytest.mark.parametrize("is_source", [False, True])
@pytest.mark.parametrize("scheme", ["http", "https"])
def test_a_host_is_reached_through_it(trial, proxy, scheme, is_source):
    (pem := trial.folder / "host.pem").write_bytes(
        certificates.issue(ca := certificates.new_ca(), "inside", HOST)
    )
    (bundle := trial.folder / "ca.pem").write_bytes(ca[: ca.index(b"-----BEGIN PRIVATE")])
    (tls := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(pem)
    url, seen = echo(trial, "hello", tls if scheme == "https" else None)
    url = url.replace("http://127.0.0.1", f"{scheme}://{HOST}")
    env = {"SSL_CERT_FILE": str(bundle), "CURL_CA_BUNDLE": str(bundle), "NO_PROXY": "127.0.0.1"}
    env |= {"ANY_INDEX_URL": f"{url}/simple"} if is_source else {}

    def ask(password, **options):
        own = {"ALL_PROXY": f"socks5h://me:{password}@{proxy}"}
        return trial.run(CURL, "-s", f"{url}/health", env=env | own, **options)

    assert ask("p%40ss").stdout == "hello" and seen == [("GET", "/health", None, b"")]
    refused = ask("wrong", code=None)
    assert refused.returncode and "refused the login" in refused.stderr and len(seen) == 1
