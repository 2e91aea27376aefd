"""A company's network: a proxy as the only way out, failing name servers and load balancers."""

import asyncio
import socket
import ssl
import threading
from contextlib import asynccontextmanager, suppress

import pytest

from keelmirror.trust import certificates
from keelmirror.wire import proxies
from keelmirror.wire.calls import HttpError
from keelmirror.wire.http import Caller
from tests.installers import test_socks
from tests.wire.test_http import encoded, serving

HOST = test_socks.HOST
socks_proxy = test_socks.proxy


class NameServer:
    state = "up"

    def __init__(self):
        self.look_up, self.ended = socket.getaddrinfo, threading.Event()

    def __call__(self, host, *rest, **options):
        if host == HOST and self.state == "silent":
            self.ended.wait()
        if host == HOST and self.state != "up":
            raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")
        return self.look_up("127.0.0.1", *rest, **options)


@pytest.fixture
def names(monkeypatch):
    monkeypatch.setattr(socket, "getaddrinfo", server := NameServer())
    for name in ("https_proxy", "all_proxy", "no_proxy"):
        monkeypatch.delenv(name, raising=False)
        monkeypatch.delenv(name.upper(), raising=False)
    yield server
    server.ended.set()


@asynccontextmanager
async def listening(converse, tls=None):
    async def quietly(reader, writer):
        with suppress(asyncio.IncompleteReadError, OSError):
            await converse(reader, writer)
        writer.close()

    server = await asyncio.start_server(quietly, "127.0.0.1", 0, ssl=tls)
    try:
        yield server.sockets[0].getsockname()[1]
    finally:
        server.close()


@pytest.fixture
async def ask(tmp_path, request):
    """Asks a node over a new connection."""
    host = getattr(request, "param", HOST)
    (pem := tmp_path / "pem").write_bytes(
        certificates.issue(ca := certificates.new_ca(), "a", host)
    )
    (tls := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(pem)

    async def answer(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(encoded([b"ok"], "sized"))
        await writer.drain()

    async def ask():
        caller = Caller("token", certificates.public_part(ca))
        try:
            return await caller.read(f"https://{host}:{port}", "/", patience=60)
        finally:
            await caller.close()

    async with listening(answer, tls) as port:
        yield ask


@asynccontextmanager
async def http_proxy():
    """For the login me:p@ss. Yields its port and the heads that it has read."""

    async def copy(source, sink):
        with suppress(OSError):
            while chunk := await source.read(1 << 16):
                sink.write(chunk)
        sink.close()

    async def tunnel(reader, writer):
        heads.append(head := await reader.readuntil(b"\r\n\r\n"))
        if b"Proxy-Authorization: Basic bWU6cEBzcw==" not in head:
            return writer.write(b"HTTP/1.1 407 Log in\r\nContent-Length: 4\r\n\r\npage")
        far = await asyncio.open_connection("127.0.0.1", int(head.split()[1].split(b":")[1]))
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
        return await asyncio.gather(copy(reader, far[1]), copy(far[0], writer))

    heads = []
    async with listening(tunnel) as port:
        yield port, heads


@pytest.mark.parametrize("state", ["down", "silent"])
async def test_a_node_is_reached_through_the_proxy(names, ask, monkeypatch, socks_proxy, state):
    names.state = state
    async with http_proxy() as (port, heads):
        monkeypatch.setenv("HTTPS_PROXY", f"me:p%40ss@127.0.0.1:{port}")
        assert await ask() == b"ok" and len(heads) == 1
    monkeypatch.delenv("HTTPS_PROXY")
    monkeypatch.setenv("ALL_PROXY", f"socks5h://me:p%40ss@{socks_proxy}")
    assert await ask() == b"ok"


@pytest.mark.parametrize("resets", [True, False])
async def test_the_proxy_is_asked_behind_a_firewall_that_accepts(names, ask, monkeypatch, resets):
    async def firewall(reader, writer):
        await (reader.read(1) if resets else reader.read())

    def look_up(host, port, *rest, **options):
        return names(host, wall if host == HOST else port, *rest, **options)

    async with http_proxy() as (port, heads), listening(firewall) as wall:
        monkeypatch.setattr(socket, "getaddrinfo", look_up)
        monkeypatch.setenv("HTTPS_PROXY", f"me:p%40ss@127.0.0.1:{port}")
        assert await ask() == b"ok" and len(heads) == 1


async def test_the_proxies_of_later_commands_are_tried_too(names, ask, monkeypatch):
    names.state = "down"
    monkeypatch.setattr(proxies, "_others", {})
    async with http_proxy() as (port, _):
        monkeypatch.setenv("HTTPS_PROXY", f"me:old@127.0.0.1:{port}")
        for password in ("p%40ss", "wrong"):
            proxies.adopt({"HTTPS_PROXY": f"me:{password}@127.0.0.1:{port}"}.get)
        assert await ask() == b"ok"


async def test_a_failure_names_both_ways_and_no_password(names, ask, monkeypatch):
    names.state = "down"
    async with http_proxy() as (port, heads):
        for place, cause in (f"127.0.0.1:{port}", "HTTP 407"), ("127.0.0.1:x", "is no URL"):
            monkeypatch.setenv("https_proxy", f"http://me:secret@{place}")
            with pytest.raises(ConnectionError, match=f"name resolution.*{cause}") as caught:
                await ask()
            assert "secret" not in str(caught.value)
        monkeypatch.setenv("https_proxy", f"http://me:p%40ss@127.0.0.1:{port}")
        monkeypatch.setenv("NO_PROXY", ".invalid")
        with pytest.raises(ConnectionError):
            await ask()
        assert len(heads) == 1


async def test_a_proxy_that_answers_for_any_host_spoils_no_direct_way(names, ask, monkeypatch):
    async def pretend(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
        await reader.read(1)  # the handshake has begun
        names.state = "up"
        names.ended.set()

    names.state = "silent"
    async with listening(pretend) as port:
        monkeypatch.setenv("HTTPS_PROXY", f"http://127.0.0.1:{port}")
        assert await ask() == b"ok"


@pytest.mark.parametrize("state", ["down", "silent"])
async def test_an_address_outlasts_the_name_server(names, ask, state):
    assert await ask() == b"ok"
    names.state = state
    assert await ask() == b"ok"


@pytest.mark.parametrize("ask", [f"{HOST}."], indirect=True)
async def test_a_name_may_end_in_a_dot(names, ask):
    assert await ask() == b"ok"


async def test_an_interim_answer_is_passed_over():
    hints = b"HTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\n"
    async with serving(hints + encoded([b"ok"], "sized")) as (caller, url, _):
        assert await caller.read(url, "/", patience=60) == b"ok"


@pytest.mark.parametrize("delay, seconds", [("3600", 3600), ("Fri, 31 Dec 2027 23:59:59 GMT", 1)])
def test_every_form_of_retry_after_asks_for_a_pause(delay, seconds):
    assert HttpError.of(503, b"", delay).retry_after == seconds
