"""Open bugs of advisories, imports and what is pulled from an upstream."""

import json
import time

import pytest

from tests.containers.test_runtimes import node, site
from tests.images.test_pull_through import hub, pulls, theirs
from tests.support.agent import RunningAgent
from tests.support.cluster import eventually
from tests.support.images import Repository, image, layer
from tests.support.known_bugs import expect_fixed
from tests.support.upstream import running_upstream

__all__ = ["hub", "node", "site", "theirs"]


@pytest.mark.known_bug("image-advisory-misses-pulled-image")
def test_an_advisory_reaches_a_pulled_image_whose_tag_has_moved(
    make_cluster, hub, theirs, tmp_path
):
    with running_upstream(tmp_path) as feed:
        upstream = f"oci:docker.io={hub.registry.url}"
        cluster = make_cluster(upstream=upstream, feed=f"{feed.url}/feed.json", refresh=1)
        ours = Repository(RunningAgent(cluster), f"docker.io/{theirs.name}")
        bad = {tag: theirs.push(image(), tag) for tag in ("moved", "kept")}
        for tag, pulled in bad.items():
            assert ours.get(f"manifests/{tag}").status == 200 and pulls(ours, pulled)
        fix = theirs.push(image(), "moved")
        eventually(lambda: ours.get("manifests/moved").body == fix.data, 120)
        affected = {"package": {"purl": f"pkg:docker/{theirs.name}"}, "versions": [*bad]}
        feed.advisories = [
            {"id": "MAL-1", "modified": "2025-01-01T00:00:00Z", "affected": [affected]}
        ]
        eventually(lambda: not ours.served(bad["kept"]), 120)
        time.sleep(5)
        said = cluster.keel("review").stdout
        expect_fixed(not ours.served(bad["moved"]) or bad["moved"].digest in said, said)


@pytest.mark.known_bug("image-podman-wrapper-pulls-against-the-builds-options")
@pytest.mark.mounts
@pytest.mark.parametrize("node", ["podman"], indirect=True)
def test_a_build_takes_no_image_that_its_signature_policy_rejects(node):
    node.set_up()
    node.push(name := f"{node.own}/{node.repository}:1")
    (folder := node.host.folder / "context").mkdir()
    (folder / "Containerfile").write_text(f"FROM scratch\nCOPY --from={name} /text /text\n")
    rules = {"default": [{"type": "insecureAcceptAnything"}]}
    rules["transports"] = {"docker": {"": [{"type": "reject"}]}}
    (policy := node.host.folder / "rejecting.json").write_text(json.dumps(rules))
    words = "build", f"--signature-policy={policy}", folder
    node.host.wraps = False
    assert node.host.podman(*words, code=None).returncode
    node.host.wraps = True
    done = node.host.podman(*words, code=None)
    expect_fixed(done.returncode, done.output)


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
