"""Open bugs of container images."""

import time

import pytest

from tests.containers.test_derived import built, publish
from tests.containers.test_runtimes import node, site
from tests.images.conftest import agent, new_repository, repository, token
from tests.images.test_copies import CHART, manifest
from tests.images.test_pull_through import Hub, hub, theirs
from tests.support.agent import RunningAgent
from tests.support.cluster import eventually
from tests.support.images import Content, Repository, docker_registry, image, index, layer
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
    node.host.podman("rmi", "--force", name)
    done = node.host.podman("run", "--rm", *words, code=None)
    expect_fixed(done.stdout != text, done.output)


@pytest.mark.known_bug("image-docker-falls-back-upstream")
@pytest.mark.mounts
@pytest.mark.parametrize("node", ["podman"], indirect=True)
def test_a_runtime_that_has_keel_as_a_mirror_gets_no_revoked_image(node):
    """Podman stands in for Docker and BuildKit, which offer no other setting."""
    (node.host.settings / "registries.conf").write_text(
        f'[[registry]]\nlocation = "{node.upstream}"\ninsecure = true\n[[registry.mirror]]\n'
        f'location = "{node.own}/{node.upstream.replace(":", "_")}"\ninsecure = true\n'
    )
    _, digest, _ = node.push(name := f"{node.upstream}/{node.repository}:1")
    node.agent.revoke(digest, reason="mines coins")
    ours = Repository(node.agent, f"{node.upstream}/{node.repository}")
    assert "mines coins" in ours.refusal("manifests/1")
    expect_fixed(node.pull(name, code=None).returncode, "it came from upstream")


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


@pytest.mark.known_bug("image-some-copies-outlive-a-stop")
def test_a_copy_of_an_artifact_of_several_files_is_revoked_with_it(agent, new_repository):
    parts = Content(CHART, b"{}"), layer(), layer()
    first, second = new_repository(), new_repository()
    original, copy = first.push(manifest(*parts)), second.push(manifest(*parts))
    agent.revoke(original.digest)
    expect_fixed(not second.served(copy), f"{copy} is served")


@pytest.mark.known_bug("image-slow-first-layer-sends-no-header")
def test_a_slow_layer_is_answered_before_containerd_gives_up(
    make_cluster, hub, theirs, monkeypatch
):
    cluster = make_cluster(upstream=f"oci:docker.io=http://me:secret@127.0.0.1:{hub.server_port}")
    ours, part = Repository(RunningAgent(cluster), f"docker.io/{theirs.name}"), layer(10_000_000)
    assert ours.served(theirs.push(image(part)))

    def slowly(request):
        request.answer(200, {"Content-Length": len(part.data)})
        for at in range(0, len(part.data), 200_000):
            request.wfile.write(part.data[at : at + 200_000])
            time.sleep(0.7)

    monkeypatch.setattr(Hub, "pass_on", slowly)
    start = time.monotonic()
    with ours.server.connect() as connection:
        connection.request("GET", f"/v2/{ours.name}/{part.path}")
        answer = connection.getresponse()
        assert answer.status < 400, answer.read()
    expect_fixed(time.monotonic() - start < 30, "no header came within containerd 2.3's 30 s")
