"""Charts below the minimum age, layers that upstream is slow to send, and tags that move."""

import json
import os
import tempfile
import threading
from contextlib import nullcontext
from http.client import IncompleteRead
from pathlib import Path

import pytest

from tests.images.test_copies import manifest
from tests.images.test_pull_through import Hub, hub, theirs
from tests.support.agent import RunningAgent
from tests.support.cluster import clean_environment, eventually, run
from tests.support.images import INDEX, Content, Repository, image, layer
from tests.support.packages import tar_bytes
from tests.support.tools import CRANE, HELM

__all__ = ["hub", "theirs"]


@pytest.fixture
def cluster(make_cluster, hub):
    upstream = f"oci:docker.io=http://me:secret@127.0.0.1:{hub.server_port}"
    return make_cluster(mirrors=1, max_age=60, upstream=upstream)


@pytest.fixture
def address(cluster, theirs):
    return f"127.0.0.1:{RunningAgent(cluster).port}/docker.io/{theirs.name}"


@pytest.fixture
def tool(tmp_path):
    env = clean_environment() | dict.fromkeys(("HOME", "DOCKER_CONFIG"), str(tmp_path))
    return lambda *words: run(words, env=env, cwd=tmp_path, code=None)


def release_chart(repository, version):
    about = json.dumps({"apiVersion": "v2", "name": "web", "version": version}).encode()
    kind = "application/vnd.cncf.helm"
    chart = Content(f"{kind}.chart.content.v1.tar+gzip", tar_bytes({"web/Chart.yaml": about}))
    repository.push(manifest(Content(f"{kind}.config.v1+json", about), chart), version)


def test_a_range_passes_over_a_chart_below_the_minimum_age(
    cluster, theirs, address, tool, tmp_path
):
    said = []

    def gets_the_old_one():
        to = Path(tempfile.mkdtemp(dir=tmp_path))
        options = "--plain-http", "--version", "^1.0.0", "-d", to
        said.append(tool(HELM, "pull", f"oci://{address}", *options).output)
        return any(to.glob("*-1.0.0.tgz"))

    release_chart(theirs, "1.0.0")
    eventually(gets_the_old_one, 90)
    cluster.keel("up", "--dir", cluster.folder, "--min-age", 86400)
    eventually(gets_the_old_one, 90)
    release_chart(theirs, "1.1.0")
    assert gets_the_old_one(), said[-1]
    (mark,) = (cluster.data(*cluster.names("intake")) / "first-seen").iterdir()
    os.utime(mark, (0, 0))  # the list has started its time
    eventually(lambda: not gets_the_old_one() and any(tmp_path.rglob("*-1.1.0.tgz")))


@pytest.mark.parametrize("is_revoked", [False, True])
def test_a_slow_layer_is_answered_before_it_has_come(cluster, hub, theirs, monkeypatch, is_revoked):
    ours, part = Repository(RunningAgent(cluster), f"docker.io/{theirs.name}"), layer(3_000_000)
    assert ours.served(theirs.push(image(part)))
    answered = threading.Event()

    def slowly(request):
        request.answer(200, {"Content-Length": len(part.data)})
        for at in range(0, len(part.data), 50_000):
            request.wfile.write(part.data[at : at + 50_000])
            answered.wait(0.7)

    monkeypatch.setattr(Hub, "pass_on", slowly)
    with ours.server.connect() as connection:
        connection.request("GET", f"/v2/{ours.name}/{part.path}")
        answer = connection.getresponse()
        assert answer.status == 200 and "Content-Length" not in answer.headers
        if is_revoked:
            cluster.revoke(part.digest)
        answered.set()
        with pytest.raises((IncompleteRead, ConnectionError)) if is_revoked else nullcontext():
            assert answer.read() == part.data


def for_platforms(**images):
    listed = [
        it.descriptor | {"platform": {"os": "linux", "architecture": name}}
        for name, it in images.items()
    ]
    document = {"schemaVersion": 2, "mediaType": INDEX, "manifests": listed}
    return Content(INDEX, json.dumps(document).encode(), tuple(images.values()))


def test_a_pulled_tag_that_has_moved_and_was_looked_at_outlasts_an_outage(
    cluster, hub, theirs, address, tool, monkeypatch
):
    def pull():
        return tool(CRANE, "pull", "--platform=linux/arm64", f"{address}:v1", "image.tar")

    def is_admitted(part):
        target = f"pkg:oci/docker.io/{theirs.name}@{part.digest}"
        return cluster.keel("log", "--json", target, code=None).json.get("events")

    for tag in ("v1", "unused"):
        theirs.push(for_platforms(amd64=image(), arm64=image()), tag)
    eventually(lambda: not pull().returncode)
    eventually(lambda: not tool(CRANE, "digest", f"{address}:unused").returncode)
    unused, wanted, other = image(), image(), image()
    for tag, new in (
        ("unused", for_platforms(arm64=unused)),
        ("v1", for_platforms(arm64=wanted, amd64=other)),
    ):
        theirs.push(new, tag)
        eventually(lambda t=tag, n=new: n.digest in tool(CRANE, "digest", f"{address}:{t}").stdout)
    eventually(lambda: all(map(is_admitted, wanted.within)))
    assert not [it for it in (unused, other) if any(it.digest in asked for asked in hub.asked)]
    monkeypatch.setattr(hub, "instead", lambda _: (503, {}, b"down"))
    assert not pull().returncode
