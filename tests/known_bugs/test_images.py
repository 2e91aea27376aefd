"""Open bugs of container images."""

import pytest

from tests.containers.test_runtimes import node, site
from tests.support.agent import RunningAgent
from tests.support.cluster import eventually
from tests.support.images import Repository, docker_registry, image, index
from tests.support.known_bugs import expect_fixed

__all__ = ["node", "site"]


@pytest.mark.known_bug("image-unread-index-spares-platforms")
@pytest.mark.parametrize("name", ["docker.io/library/app", "acme/app"])
def test_an_index_that_is_revoked_unread_stops_its_platforms(make_cluster, tmp_path, name):
    with docker_registry(tmp_path) as upstream:
        agent = RunningAgent(make_cluster(upstream=f"oci:docker.io={upstream.url}"))
        whole = Repository(upstream, "library/app").push(index(platform := image()), "v1")
        agent.revoke(whole.digest, reason="a backdoor")
        ours = Repository(agent, name, agent.cluster.admin_config.token)
        if name == "acme/app":
            ours.push(platform)
            assert ours.put(whole, "v1").status == 403
        served = ours.served(platform)
        assert "a backdoor" in ours.refusal(whole.path)
        expect_fixed(not served, f"{platform} is served")


@pytest.mark.known_bug("image-local-copy-starts")
@pytest.mark.mounts
@pytest.mark.parametrize("node", ["podman"], indirect=True)
def test_what_was_made_here_of_a_revoked_image_does_not_start(node):
    node.set_up()
    text, digest, _ = node.push(name := f"{node.own}/{node.repository}:1")
    node.pull(name)
    (folder := node.host.folder / "copy").mkdir()
    container = node.host.podman("create", name).stdout.strip()
    node.host.podman("export", "--output", archive := folder.with_suffix(".tar"), container)
    node.host.run("tar", "-xf", archive, "-C", folder)
    words = ["--rootfs", folder, "/bin/cat", "/text"]
    node.cluster.revoke(digest, reason="mines coins")
    eventually((node.home / "images/stopped" / digest[7:]).exists, 120)
    assert "mines coins" in node.refusal(name)
    done = node.host.podman("run", "--rm", *words, code=None)
    expect_fixed(done.stdout != text, done.output)
