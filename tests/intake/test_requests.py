"""Whose credentials a request to an upstream carries, and when it is sent again."""

import asyncio
import base64
import time
from email.utils import formatdate

import pytest
from msgspec.structs import replace
from yarl import URL

from keelmirror.intake import web
from keelmirror.intake.credentials import Credentials
from tests.support import upstream as upstreams
from tests.support.cluster import eventually
from tests.support.upstream import Said, advisory, as_json

PYPI, NPM = "https://py:1@host/repo/simple", "https://js:2@host/npm"
OPEN, OUTER = "https://host/npm/open", "https://outer:3@host/repo"


def basic(login):
    return "Basic " + base64.b64encode(login.encode()).decode()


@pytest.mark.parametrize(
    ("url", "source", "header"),
    [
        ("https://host/repo/simple/lib/", PYPI, basic("py:1")),
        ("https://HOST:443/npm/lib", NPM, basic("js:2")),
        ("https://host/repo/lib", OUTER, basic("outer:3")),
        ("https://host/npm/open/lib", OPEN, ""),
        ("https://host/files/a.tgz", OPEN, ""),
        ("https://host/files/a.whl", PYPI, basic("py:1")),
        ("https://host/repo/files/a.whl", PYPI, basic("py:1")),
        ("https://host/npm-files/a.whl", PYPI, basic("py:1")),
        ("https://host/npm/a.whl", PYPI, basic("js:2")),
        ("https://host/npm/%2E%2E/a.whl", PYPI, basic("py:1")),
        ("https://host/store/a.whl", PYPI, "Bearer store"),
        ("https://other/files/a.tgz", "https://other/npm", "Bearer other"),
        ("https://elsewhere/repo/simple/a.whl", PYPI, ""),
        ("https://host:8443/repo/simple/a.whl", PYPI, ""),
        ("http://host/repo/simple/a.whl", PYPI, ""),
    ],
)
def test_credentials_go_by_the_longest_prefix_or_else_the_source(url, source, header):
    stated = {"https://host/store": "Bearer store", "https://other": "Bearer other"}
    credentials = Credentials([PYPI, NPM, OPEN, OUTER, "https://other/npm"], stated)
    assert credentials.header(URL(url, encoded=True), source) == header


def test_upstreams_and_a_feed_on_one_host_each_use_their_own_login(make_site, monkeypatch):
    site = make_site()
    upstream, cluster, sent = site.upstream, site.cluster, set()
    answer = upstreams._Handler.do_GET

    def record(handler):
        if handler.server is upstream.server:
            sent.add((handler.path.split("/")[1], handler.headers["Authorization"]))
        answer(handler)

    monkeypatch.setattr(upstreams._Handler, "do_GET", record)
    upstream.add_python("lib")
    upstream.add_npm("lib")
    upstream.files["/osv/modified_id.csv"] = b"2025-01-01T00:00:00Z,MAL-1"
    upstream.files["/osv/MAL-1.json"] = as_json(advisory("MAL-1", "npm", "bad", ["1.0.0"])).body
    host, feed = upstream.url.removeprefix("http://"), f"{upstream.url}/osv/modified_id.csv"
    intake = replace(
        cluster.node_config("intake-0").intake,
        upstreams={"pypi": f"http://py:1@{host}/simple", "npm": f"http://js:2@{host}/npm"},
        feeds=(feed,),
        authorization={feed: "Bearer feed"},
    )
    cluster.configure("intake-0", intake=intake)
    cluster.restart("intake-0")
    site.fetch("pkg:pypi/lib@1.0", "pkg:npm/lib@1.0.0")
    upstream.after("/osv/modified_id.csv", 2)
    assert sent == {
        ("simple", basic("py:1")),
        ("files", basic("py:1")),
        ("npm", basic("js:2")),
        ("osv", "Bearer feed"),
    }


@pytest.mark.parametrize("status", [429, 503])
@pytest.mark.parametrize("form", ["seconds", "date"])
def test_retry_after_is_obeyed(site, upstream, status, form):
    upstream.add_python(project := f"later-{status}-{form}")
    times = []

    def twist(said):
        times.append(time.monotonic())
        delay = "3" if form == "seconds" else formatdate(time.time() + 4, usegmt=True)
        return said if times[1:] else Said(status, headers={"Retry-After": delay})

    upstream.twists[f"/simple/{project}/"] = twist
    site.fetch(f"pkg:pypi/{project}@1.0")
    assert times[1] - times[0] >= 3


def test_a_long_pause_fails_at_once_and_spares_the_other_upstream(make_site):
    site = make_site()
    site.upstream.add_npm("lib")
    site.upstream.twists["/simple/.*"] = lambda _: Said(503, headers={"Retry-After": "3600"})
    for name in ("one", "two"):
        assert "asks for no requests" in site.fetch(f"pkg:pypi/{name}@1.0", code=6).json["reason"]
    assert site.upstream.hits == {"/simple/one/": 1}
    site.fetch("pkg:npm/lib@1.0.0")


def test_a_429_that_names_no_time_gets_one_request_in_each_longer_pause(make_site):
    site, times = make_site(), []
    for name in (names := [f"lib{it}" for it in range(30)]):
        site.upstream.add_python(name)
    site.fetch(*(f"pkg:pypi/{it}@1.0" for it in names))
    site.upstream.twists[".*"] = lambda _: times.append(time.monotonic()) or Said(429)
    eventually(lambda: len(times) > 2 and times[-1] - times[-2] >= 4)
    site.upstream.twists.clear()
    assert times[-2] - times[-3] >= 2
    site.upstream.add_python("afterwards")
    site.becomes("pkg:pypi/afterwards@1.0", "allowed")


@pytest.mark.parametrize("exempt", ["127.0.0.0/8", "a.test *.0.0.1", "127.0.0.1:{}", "10.0.0.0/8"])
async def test_no_proxy_counts_as_users_write_it(team, tmp_path, monkeypatch, exempt):
    monkeypatch.setenv("no_proxy", exempt.format(team.server.server_port))
    with upstreams.running_upstream(tmp_path / "proxy") as proxy:
        requests = web.Web([team.url], {}, proxy=proxy.url)
        try:
            await requests.page(f"{team.url}/simple/")
        finally:
            await requests.close()
    assert (bool(proxy.hits), bool(team.hits)) == (exempt == "10.0.0.0/8", exempt != "10.0.0.0/8")


async def test_a_proxys_password_is_sent_as_utf8():
    async def proxy(reader, writer):
        heads.append(await reader.readuntil(b"\r\n\r\n"))
        writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
        writer.close()

    heads, url = [], "http://127.0.0.1:9/simple/"
    async with await asyncio.start_server(proxy, "127.0.0.1") as server:
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("no_proxy", "a.test")
            port = server.sockets[0].getsockname()[1]
            requests = web.Web([url], {}, proxy=f"http://me:p%C3%A4%E2%82%AC@127.0.0.1:{port}")
        try:
            await requests.page(url)
        finally:
            await requests.close()
    assert base64.b64encode("me:pä€".encode()) in heads[0]
