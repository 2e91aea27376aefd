"""Builds with Docker from an image below an index."""

import hashlib
import json
import os

import pytest

from tests.containers.test_docker import node, site
from tests.support.containers import DOCKER, runnable_image
from tests.support.tools import SKOPEO

__all__ = ["node", "site"]
pytestmark = pytest.mark.xdist_group("docker")
INDEX = "application/vnd.oci.image.index.v1+json"


def push_below_an_index(node):
    """Gives its name at docker.io, and the diff ID of its own layer, which Skopeo compresses."""
    layout = node.host.folder / "layout"
    _, layer = runnable_image(layout, os.urandom(8).hex())
    top = json.loads((layout / "index.json").read_text())
    data = json.dumps(top | {"mediaType": INDEX}).encode()
    (layout / "blobs/sha256" / (digest := hashlib.sha256(data).hexdigest())).write_bytes(data)
    top["manifests"] = [{"mediaType": INDEX, "digest": f"sha256:{digest}", "size": len(data)}]
    (layout / "index.json").write_text(json.dumps(top))
    name, options = (
        f"{node.repository}:1",
        ("--all", "--insecure-policy", "--dest-tls-verify=false"),
    )
    node.host.run(SKOPEO, "copy", *options, f"oci:{layout}", f"docker://{node.upstream}/{name}")
    return name, layer


@pytest.mark.mounts
@pytest.mark.parametrize("node", ["overlay2"], indirect=True)
def test_buildkits_cache_gives_no_revoked_layer_of_an_image_below_an_index(node):
    if DOCKER.exists():
        (node.host.folder / "bin/docker").symlink_to(DOCKER)
    node.set_up()
    node.host.wraps = True
    name, layer = push_below_an_index(node)

    def build(target):
        (folder := node.host.folder / target).mkdir()
        (folder / "Dockerfile").write_text(f"FROM scratch\nCOPY --from={name} /text /{target}\n")
        return node.host.docker("build", folder, env={"DOCKER_BUILDKIT": "1"}, code=None)

    first = build("first")
    assert not first.returncode, first.output
    node.agent.revoke(layer, reason="mines coins")
    later = build("later")
    node.host.docker("pull", name, code=1)
    assert later.returncode and "mines coins" in later.output, later.output
