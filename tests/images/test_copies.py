"""A revocation reaches the copies of an image that have another manifest."""

import asyncio
import gzip
import json
import os
import time
from types import SimpleNamespace

import pytest

from keelmirror.authority.rules.plan import DeltaPlan
from keelmirror.authority.rules.steps import step_of
from keelmirror.authority.serving import image_copies
from keelmirror.wire.writes import Stop
from tests.cluster.test_restores import A, M, on_replica, restore_without_mirrors
from tests.images.test_rules import push
from tests.support.agent import RunningAgent
from tests.support.authority import healthy, status
from tests.support.cluster import eventually
from tests.support.images import CONFIG, IMAGE, LAYER, Content, Repository, image, index, layer
from tests.support.plans import ADMIN, NOW, ROOT, Offline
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


def test_a_late_merge_brings_back_a_layers_revocation(make_cluster, tmp_path):
    agent = RunningAgent(cluster := make_cluster(mirrors=1))
    app = Repository(agent, "app", cluster.admin_config.token)
    bad, good = app.push(image(part := layer())), app.push(image())
    on_replica(cluster, "backup", tmp_path / "backup")
    agent.revoke(part.digest, reason="mines coins")
    restore_without_mirrors(cluster, tmp_path / "backup")
    healthy(cluster, A)
    restored = status(cluster, A)["version"]
    cluster.start(M, wait=False)
    eventually(lambda: status(cluster, M).get("version", 0) > restored, 180)
    app = Repository(RunningAgent(cluster, "fresh"), "app")
    assert "mines coins" in app.refusal(bad.path) and app.has_whole(good)


def test_many_quick_reads_use_up_a_revocations_time_too(tmp_path, monkeypatch):
    catalog, asked = Offline(tmp_path), []
    for it in (images := [image() for _ in range(300)]):
        push(catalog, "a", it)
    monkeypatch.setattr(image_copies, "WAIT_SECONDS", 0.2)
    store = SimpleNamespace(read=lambda digest: asked.append(digest) or time.sleep(0.1) or b"{}")
    identities = image_copies.Identities(SimpleNamespace(store=store), lambda: None)
    steps = [step_of(Stop("revoke", it.digest, "why"), ADMIN, ()) for it in images]
    asyncio.run(identities.added_to(DeltaPlan(catalog.catalog.view(), ROOT, NOW), steps))
    assert len(asked) < len(images)
