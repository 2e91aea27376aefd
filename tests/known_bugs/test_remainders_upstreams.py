"""Open bugs of advisories, imports and what is pulled from an upstream."""

import pytest

from tests.containers.test_runtimes import node, site
from tests.images.test_pull_through import hub, theirs
from tests.support.agent import RunningAgent
from tests.support.images import Repository, image, layer
from tests.support.known_bugs import expect_fixed
from tests.support.upstream import running_upstream

__all__ = ["hub", "node", "site", "theirs"]




@pytest.mark.known_bug("image-release-leaves-stated-layer-held")
def test_a_layers_release_ends_or_names_the_hold_of_its_stated_diff_id(
    make_cluster, hub, theirs, monkeypatch
):
    cluster = make_cluster(upstream=f"oci:docker.io=http://me:secret@127.0.0.1:{hub.server_port}")
    ours = Repository(agent := RunningAgent(cluster), f"docker.io/{theirs.name}")
    whole = theirs.push(image(part := layer()))
    assert ours.served(whole)
    with monkeypatch.context() as failing:
        failing.setattr(hub, "instead", lambda it: it.path.endswith(part.digest) and (404,))
        cluster.keel("hold", part.digest, "--reason=a doubt")
    said = cluster.keel("release", part.digest, code=None)
    agent.catch_up()
    expect_fixed(ours.served(whole) or "keel release sha256:" in said.output, said.output)
