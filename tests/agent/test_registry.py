"""What the agent answers over HTTP, on a real cluster."""

import asyncio
import http.client
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from aiohttp import web

from keelmirror.client.writer import Upload
from keelmirror.ecosystems.pypi.simple import JSON
from keelmirror.verify.leaves import Blob, Entry
from keelmirror.wire.messages import FETCH, WATCH
from tests.support.agent import RunningAgent
from tests.support.authority import publish
from tests.support.cluster import eventually
from tests.support.liar import lying_mirror
from tests.support.packages import npm_tarball, sdist, wheel

pytestmark = pytest.mark.xdist_group("agent-registry")


def path_of(archive):
    name, version = archive.name.removesuffix(".tar.gz").split("-")[:2]
    return f"/pypi/files/{name}/{version}/{archive.name}"


def sized_wheel(folder, name, size):
    return wheel(folder, name, files={f"{name}/noise": random.Random(name).randbytes(size)})


def publish_stated(agent, project, files):
    """`files` maps versions to file names. Each file holds its own name."""
    uploads = [
        Upload(Entry("npm", project, version, name, blob.digest, blob.size), name.encode())
        for version, name in files.items()
        for blob in [Blob.of(name.encode())]
    ]
    publish(agent.cluster, uploads)
    agent.catch_up()


def test_every_spelling_of_a_project_gives_one_listing(agent, tmp_path):
    agent.publish(wheel(tmp_path, "Acme.Data_Tools"))
    names = ("acme-data-tools", "acme.data_tools", "ACME_DATA.tools")
    (body,) = {agent.get(f"/pypi/simple/{name}/").body for name in names}
    assert b"acme_data_tools-1.0-py3-none-any.whl" in body
    moved = agent.get("/pypi/simple/Acme.Data_Tools")
    assert (moved.status, moved.headers["Location"]) == (301, "/pypi/simple/acme-data-tools/")


def test_every_spelling_of_a_scope_gives_one_package(agent, tmp_path):
    agent.publish(tarball := npm_tarball(tmp_path, "@acme/util"))
    for name in ("@acme%2futil", "@acme%2Futil", "@acme/util", "%40acme%2Futil", "%40acme/util"):
        dist = agent.get(f"/npm/{name}").json["versions"]["1.0.0"]["dist"]
        assert dist["tarball"] == f"{agent.url}/npm/@acme/util/-/util-1.0.0.tgz"
        assert agent.get(f"/npm/{name}/latest").json["dist"] == dist
        for filename in ("util-1.0.0.tgz", "@acme/util-1.0.0.tgz"):
            assert agent.get(f"/npm/{name}/-/{filename}").body == tarball.read_bytes()


@pytest.mark.parametrize(
    "path",
    [
        "/pypi/simple/nobody/",
        "/pypi/simple/-bad-/",
        "/pypi/files/nobody/1/nobody-1.tar.gz",
        "/pypi/files/nobody/1/..%2F..%2Fstate.json",
        "/pypi/files/nobody/%FF/%0D%0A",
        "/npm/nobody",
        "/npm/@no/body",
        "/npm/nobody/-/nobody-1.0.0.tgz",
    ],
)
def test_what_does_not_exist_is_not_found(agent, path):
    assert agent.get(path).status == 404


def test_a_listing_is_revalidated_and_changes_with_a_revocation(agent, tmp_path):
    agent.publish(wheel(tmp_path, "lists", "1"), wheel(tmp_path, "lists", "2"))
    first = agent.get("/pypi/simple/lists/", Accept=JSON)
    again = {"Accept": JSON, "If_None_Match": first.headers["ETag"]}
    assert first.headers["Cache-Control"] == "max-age=0, must-revalidate"
    assert first.json["versions"] == ["1", "2"]
    assert agent.get("/pypi/simple/lists/", **again).status == 304
    agent.revoke("pkg:pypi/lists@2")
    assert agent.get("/pypi/simple/lists/", **again).json["versions"] == ["1"]
    agent.revoke("pkg:pypi/lists@1")
    assert agent.get("/pypi/simple/lists/", **again).json["files"] == []


@pytest.mark.parametrize("size", [100, 3_000_000])
def test_a_cached_file_is_refused_once_revoked_with_the_reason_everywhere(agent, tmp_path, size):
    agent.publish(archive := sized_wheel(tmp_path, f"gone{size}", size))
    served = agent.get(path := path_of(archive))
    assert (served.body, served.headers["Cache-Control"]) == (archive.read_bytes(), "no-store")
    assert agent.get(f"{path}.metadata").body.startswith(b"Metadata-Version")
    agent.revoke(f"pkg:pypi/gone{size}@1.0", reason="steals keys é\r\nX-Made-Up: 1")
    refused = agent.get(path)
    assert (refused.status, refused.headers["X-Made-Up"]) == (403, None)
    assert refused.headers["Content-Type"] == "application/problem+json"
    assert refused.reason.isascii()
    for text in (refused.reason, *(refused.json[key] for key in ("title", "detail", "error"))):
        assert f"pkg:pypi/gone{size}@1.0" in text
        assert "steals keys" in text
    assert agent.get(path, Range="bytes=0-9").status == 403
    assert agent.get(f"{path}.metadata").status == 403
    assert agent.request("HEAD", path).status == 403


def test_a_hold_stops_a_file_until_it_is_released(agent, tmp_path):
    agent.publish(archive := sdist(tmp_path, "paused"))
    agent.cluster.keel("hold", "pkg:pypi/paused", "--reason", "under review")
    agent.catch_up()
    assert "held (under review)" in agent.get(path_of(archive)).reason
    agent.cluster.keel("release", "pkg:pypi/paused")
    agent.catch_up()
    assert agent.get(path_of(archive)).body == archive.read_bytes()


def test_a_tarball_that_bundles_a_revoked_package_is_refused(agent, tmp_path):
    outer = npm_tarball(tmp_path, "outer", bundled={"inner": "1.0.0", "private": "1.0.0"})
    agent.publish(outer, npm_tarball(tmp_path, "inner"))
    assert agent.get("/npm/outer/-/outer-1.0.0.tgz").body == outer.read_bytes()
    agent.revoke("pkg:npm/inner@1.0.0")
    refused = agent.get("/npm/outer/-/outer-1.0.0.tgz")
    assert refused.status == 403
    assert "pkg:npm/inner@1.0.0" in refused.reason
    assert "bundled in pkg:npm/outer@1.0.0" in refused.reason


@pytest.mark.parametrize("size", [5000, 700_000, 3_000_000])
def test_a_range_gives_exactly_those_bytes(agent, tmp_path, size):
    agent.publish(archive := sized_wheel(tmp_path, f"ranges{size}", size))
    path, data = path_of(archive), archive.read_bytes()
    for asked, start, stop in [
        ("-1000", len(data) - 1000, len(data)),
        ("0-0", 0, 1),
        (f"{size // 4}-{size // 2}", size // 4, size // 2 + 1),
        ("10-", 10, len(data)),
        ("10-99999999", 10, len(data)),
        ("-99999999", 0, len(data)),
    ]:
        answer = agent.get(path, Range=f"bytes={asked}")
        assert (answer.status, answer.body) == (206, data[start:stop])
        assert answer.headers["Content-Range"] == f"bytes {start}-{stop - 1}/{len(data)}"
    assert agent.get(path, Range=f"bytes={len(data)}-").status == 416
    assert agent.get(path, Range="bytes=0-1,5-6").body == data
    assert agent.get(path, Range="bytes=0-1", If_Range='"other"').body == data
    assert agent.request("HEAD", path).headers["Content-Length"] == str(len(data))


@pytest.mark.parametrize("size", [5000, 5_000_000])
def test_fifty_first_requests_at_once_all_get_the_whole_file(agent, tmp_path, size):
    agent.publish(archive := sized_wheel(tmp_path, f"crowd{size}", size))
    with ThreadPoolExecutor(50) as pool:
        got = pool.map(lambda path: Blob.of(agent.get(path).body), [path_of(archive)] * 50)
        assert set(got) == {Blob.of(archive.read_bytes())}


@contextmanager
def a_download_that_must_be_cut(agent, tmp_path):
    agent.publish(archive := sized_wheel(tmp_path, "inflight", 60_000_000))
    assert agent.get(path_of(archive)).status == 200
    with agent.connect() as connection:
        connection.request("GET", path_of(archive))
        response = connection.getresponse()
        assert response.read(1000) == archive.read_bytes()[:1000]
        yield
        with pytest.raises((http.client.IncompleteRead, ConnectionError)):
            response.read()


def test_a_download_in_flight_is_cut_by_a_revocation(agent, tmp_path):
    with a_download_that_must_be_cut(agent, tmp_path):
        agent.revoke("pkg:pypi/inflight@1.0")


def test_a_package_with_ten_thousand_versions_is_listed_whole(agent):
    publish_stated(agent, "many", {f"1.0.{n}": f"many-1.0.{n}.tgz" for n in range(10_000)})
    page = agent.get("/npm/many").json
    assert (len(page["versions"]), page["dist-tags"]) == (10_000, {"latest": "1.0.9999"})


def test_a_tarball_with_an_unusual_name_is_served_where_it_is_listed(agent):
    publish_stated(agent, "odd", {"1.0.0": "built for x+y.tgz"})
    url = agent.get("/npm/odd").json["versions"]["1.0.0"]["dist"]["tarball"]
    assert agent.get(url.removeprefix(agent.url)).body == b"built for x+y.tgz"


def test_without_fresh_metadata_even_cached_answers_are_refused(make_cluster, tmp_path):
    agent = RunningAgent(cluster := make_cluster(mirrors=1, signers=1, max_age=10))
    agent.publish(archive := wheel(tmp_path))
    paths = [path_of(archive), "/pypi/simple/demo/", f"{path_of(archive)}.metadata"]
    assert [agent.get(path).status for path in paths] == [200] * 3
    cluster.kill("authority-0")
    eventually(lambda: agent.get(paths[0]).status == 412)
    assert [agent.get(path).status for path in paths] == [412] * 3
    cluster.keel("run", "--no-gate", "--", "touch", tmp_path / "ran", code=4)
    assert not (tmp_path / "ran").exists()
    cluster.start("authority-0")
    eventually(lambda: [agent.get(path).status for path in paths] == [200] * 3)


def test_a_download_in_flight_is_cut_when_the_beat_expires(make_cluster, tmp_path):
    agent = RunningAgent(cluster := make_cluster(mirrors=1, signers=1, max_age=10))
    with a_download_that_must_be_cut(agent, tmp_path):
        cluster.kill("authority-0")
        eventually(lambda: agent.get("/pypi/simple/inflight/").status == 412)


def test_metadata_that_was_served_is_withheld_once_its_digest_is_revoked(agent, tmp_path):
    agent.publish(archive := wheel(tmp_path, "described"))
    metadata = agent.get(path := f"{path_of(archive)}.metadata").body
    agent.revoke(f"sha256:{Blob.of(metadata).digest.hex()}")
    assert (agent.get(path).status, agent.get(path_of(archive)).status) == (404, 200)


@pytest.mark.parametrize(("build", "page"), [(wheel, "/pypi/simple/{}/"), (npm_tarball, "/npm/{}")])
def test_a_stop_while_a_listing_is_built_costs_only_that_version(cluster, tmp_path, build, page):
    name, kind = f"raced-{build.__name__[0]}", page.split("/")[1]
    noise = {"noise": random.Random(name).randbytes(2 << 20)}  # so each has a manifest of its own
    cluster.publish(
        *(build(tmp_path, name, version, files=noise) for version in ("1.0.0", "2.0.0"))
    )

    async def revokes_first(liar, request, body):
        if request.path == FETCH and liar.asks[-1].blobs:
            liar.lie = None
            await asyncio.to_thread(cluster.revoke, f"pkg:{kind}/{name}@1.0.0")

    with lying_mirror(cluster) as liar:
        agent = RunningAgent(cluster, name)
        cluster.keel("run", "--", "true", home=name, env={"KEEL_MIRRORS": liar.url})
        liar.lie = revokes_first
        answer = agent.get(page.format(name))
        assert liar.lie is None
        assert (answer.status, b"2.0.0" in answer.body, b"1.0.0" in answer.body) == (
            200,
            True,
            False,
        )


def test_a_listing_has_what_was_just_published_though_no_beat_was_pushed(cluster, tmp_path):
    pushed, held = threading.Event(), threading.Event()

    async def holds_pushes_back(liar, request, body):
        if request.path != WATCH:
            return None
        headers = {"Authorization": f"Bearer {liar.token}"}
        async with liar.session.post(liar.upstream + WATCH, data=body, headers=headers) as reply:
            await (response := web.StreamResponse()).prepare(request)
            async for chunk in reply.content.iter_any():
                while held.is_set():
                    await asyncio.sleep(0.02)
                await response.write(chunk)
                pushed.set()
        return response

    def lists(archive):
        return archive.name.encode() in agent.get("/pypi/simple/unpushed/").body

    def lists_at_once(major):
        held.clear()
        cluster.publish(first := wheel(tmp_path, "unpushed", f"{major}.0"))
        eventually(lambda: pushed.is_set() and lists(first))
        held.set()
        lists(first)
        cluster.publish(second := wheel(tmp_path, "unpushed", f"{major}.1"))
        return lists(second)

    with lying_mirror(cluster) as slow:
        slow.lie = holds_pushes_back
        agent = RunningAgent(cluster, tmp_path / "home", {"KEEL_MIRRORS": slow.url})
        # The agent tries for only 2 s, which a busy machine may miss.
        assert any(map(lists_at_once, range(1, 9)))
