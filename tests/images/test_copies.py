"""A revocation reaches the copies of an image that have another manifest."""

import gzip
import json
import os

import pytest

from tests.support.images import CONFIG, IMAGE, LAYER, Content, image, index, layer
from tests.support.registry_gateway import issue_token

CHART = "application/vnd.cncf.helm.config.v1+json"


def manifest(config, *layers, title="file"):
    """With a date of its own, as Helm and oras write one."""
    fields = {"schemaVersion": 2, "mediaType": IMAGE, "config": config.descriptor}
    named = {"annotations": {"org.opencontainers.image.title": title}}
    fields |= {"layers": [it.descriptor | named for it in layers]}
    fields |= {"annotations": {"created": os.urandom(8).hex()}}
    return Content(IMAGE, json.dumps(fields).encode(), (config, *layers))


def recompressed(original):
    config, *layers = original.within
    packed = (gzip.compress(gzip.decompress(it.data), 9) for it in layers)
    return manifest(config, *(Content(LAYER, it) for it in packed))


def is_rejected(repository, content):
    return any(repository.put(it).status >= 400 for it in content.everything)


@pytest.mark.parametrize("by", ["tag", "digest", "all versions", "tag after a hold"])
def test_a_recompressed_copy_is_revoked_and_an_image_with_its_layers_is_not(
    agent, new_repository, by
):
    app, other, late = new_repository(), new_repository(), new_repository()
    whole = app.push(index(original := image(own := layer())), "v1")
    copy, spared = other.push(recompressed(original)), other.push(image(own, architecture="arm64"))
    if "hold" in by:
        agent.cluster.keel("hold", f"{app}@v1", "--reason", "a suspicion")
    targets = {"digest": [whole.digest], "all versions": [str(app), "--all-versions"]}
    agent.revoke(*targets.get(by, [f"{app}@v1"]), reason="mines coins")
    assert "mines coins" in other.refusal(copy.path) and other.has_whole(spared)
    assert is_rejected(late, again := recompressed(original)) and not late.served(again)


@pytest.mark.parametrize("settings", [b"{}", b'{"name": "web", "version": "1.0.0"}'])
def test_an_artifacts_file_is_revoked_and_a_fix_may_have_its_settings(
    agent, new_repository, settings
):
    staging, prod, config, file = (
        new_repository(),
        new_repository(),
        Content(CHART, settings),
        layer(),
    )
    staging.push(manifest(config, file), "1.0.0")
    prod.push(manifest(config, file), "1.0.0")
    agent.revoke(f"{staging}@1.0.0", reason="leaks secrets")
    assert "leaks secrets" in prod.refusal("manifests/1.0.0") and not prod.served(file)
    assert is_rejected(staging, manifest(config, file)) and not staging.served(file)
    assert staging.has_whole(staging.push(manifest(config, layer()), "1.0.0"))


def test_a_team_cannot_revoke_anothers_image_through_a_copy(agent, new_repository):
    theirs, ours = new_repository(), new_repository()
    ours.push(recompressed(original := theirs.push(image())), "v1")
    issue_token(agent.cluster, "copier", "--scope", "revoke", "--prefix", f"oci/{ours.name}")
    done = agent.cluster.revoke(f"{ours}@v1", config=agent.cluster.base / "copier.toml", code=None)
    agent.catch_up()
    assert theirs.name in done["message"] and theirs.has_whole(original)


def test_a_licence_or_a_signed_statement_takes_no_others_along(agent, new_repository):
    first, second, statement = new_repository(), new_repository(), layer()
    settings = {"os": "", "rootfs": {"diff_ids": [statement.digest]}}
    signature = Content(CONFIG, json.dumps(settings).encode()), statement
    for parts, title in ((Content(CHART, b"{}"), layer()), "docs/LICENSE"), (signature, ""):
        revoked, other = (it.push(manifest(*parts, title=title)) for it in (first, second))
        agent.revoke(revoked.digest)
        assert second.has_whole(other) and not first.served(revoked)
