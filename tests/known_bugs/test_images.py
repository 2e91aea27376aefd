"""Open bugs of container images."""

import pytest

from tests.containers.test_derived import built, publish
from tests.containers.test_runtimes import build, node, pulled, site
from tests.images.conftest import agent, new_repository, repository, token
from tests.images.test_pull_through import hub, theirs
from tests.support.images import docker_registry, image, index
from tests.support.known_bugs import expect_fixed

__all__ = ["agent", "hub", "new_repository", "node", "repository", "site", "theirs", "token"]


@pytest.mark.known_bug("image-unread-index-spares-platforms")
def test_an_index_that_is_revoked_unread_stops_a_platforms_copy(agent, repository):
    whole = index(platform := repository.push(image()))
    agent.revoke(whole.digest, reason="a backdoor")
    expect_fixed(not repository.served(platform), f"{platform} is served")


@pytest.mark.known_bug("image-local-copy-starts")
@pytest.mark.mounts
@pytest.mark.parametrize("node", ["podman"], indirect=True)
@pytest.mark.parametrize("when", ["before the stop", "past the wrapper"])
def test_what_a_build_copies_from_a_revoked_image_does_not_start(node, when):
    node.set_up()
    (bad, text, digest), (good, *_) = pulled(node), pulled(node, "good")
    steps, node.host.wraps = (
        f"FROM {good}\nCOPY --from={bad} /text /text",
        when == "before the stop",
    )
    if node.host.wraps:
        build(node, "copy", steps)
    node.agent.revoke(digest, reason="mines coins")
    assert "mines coins" in node.refusal(bad)
    if not node.host.wraps:
        build(node, "copy", steps)
    done = node.host.podman("run", "--rm", "--pull=never", "copy", code=None)
    expect_fixed(done.stdout != text, done.output)


@pytest.mark.known_bug("image-revoked-child-stops-its-base")
@pytest.mark.mounts
@pytest.mark.parametrize("node", ["podman"], indirect=True)
def test_a_revoked_image_that_adds_no_layer_spares_its_unlisted_base(node, tmp_path):
    node.set_up("--strict")
    with docker_registry(tmp_path) as vendor:
        text, *_ = node.push(base := f"127.0.0.1:{vendor.port}/db:1")
        node.pull(base, any_http=True)
    child = publish(node, built(node, "child", base, "ENV PASSWORD=1"))
    node.agent.revoke(child, reason="has a password")
    assert "has a password" in node.refusal("child")
    done = node.host.podman("run", "--rm", base, code=None)
    expect_fixed(done.stdout == text, done.output)
