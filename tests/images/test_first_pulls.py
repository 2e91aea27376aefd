"""Charts below the minimum age, and layers that upstream is slow to send."""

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
from tests.support.images import Content, Repository, image, layer
from tests.support.packages import tar_bytes
from tests.support.tools import HELM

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
