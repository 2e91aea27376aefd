"""Open bugs of images and charts that come from another registry."""

from contextlib import suppress

import pytest

from tests.images.test_pull_through import hub, theirs
from tests.support.agent import RunningAgent
from tests.support.cluster import clean_environment, eventually, run
from tests.support.images import image, index
from tests.support.known_bugs import expect_fixed
from tests.support.tools import CRANE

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


@pytest.mark.known_bug("image-look-at-tag-loses-pulled-image")
def test_a_pulled_tag_that_has_moved_and_was_looked_at_outlasts_an_outage(
    hub, theirs, address, tool, monkeypatch
):
    """Intake's `_follow` moves the tag once the top manifest is admitted.

    Nothing fetches the platforms that were in use. Either image would be right.
    """

    def pull(tag):
        return tool(CRANE, "pull", f"{address}:{tag}", "image.tar")

    for tag in (tags := ("v1", "control")):
        theirs.push(index(image()), tag)
        eventually(lambda tag=tag: not pull(tag).returncode)
    new, _ = (theirs.push(index(image()), tag) for tag in tags)
    eventually(lambda: new.digest in tool(CRANE, "digest", f"{address}:v1").stdout)
    blobs = {f"GET /v2/{theirs.name}/{it.path}" for it in new.within[0].within}
    with suppress(AssertionError):  # a fix may fetch them now
        eventually(lambda: blobs <= {*hub.asked}, 30)
    monkeypatch.setattr(hub, "instead", lambda _: (503, {}, b"down"))
    eventually(lambda: not pull("control").returncode)
    if (result := pull("v1")).returncode:
        result = pull("v1")
    expect_fixed(not result.returncode, result.output)
