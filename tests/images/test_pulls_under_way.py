"""An image that is revoked during a pull is refused as revoked, and never called missing."""

import asyncio
import json

from keelmirror.ecosystems.linked import BLOB, file_by_digest
from keelmirror.ecosystems.targets import parse_target
from keelmirror.wire.messages import FETCH, Ask, decode
from tests.support.agent import RunningAgent
from tests.support.images import CONFIG, IMAGE, Content, Repository, layer
from tests.support.liar import lying_mirror


def test_a_revocation_between_the_manifest_and_its_configuration(agent, repository, tmp_path):
    async def revokes_first(liar, request, body):
        ask = decode(body, Ask) if request.path == FETCH else None
        if ask and config.prefix in (*ask.files, *ask.prove):
            if not revoking:
                revoking.append(asyncio.create_task(asyncio.to_thread(revoke)))
            await asyncio.shield(revoking[0])

    def revoke():
        agent.cluster.revoke(f"{repository}@v1", "--wait", reason="mines coins")

    # It names no layers, so it is dropped with its image, and not revoked as that image's ID.
    settings, part, revoking = Content(CONFIG, b'{"os": "linux"}'), layer(), []
    fields = {"schemaVersion": 2, "config": settings.descriptor, "layers": [part.descriptor]}
    repository.push(Content(IMAGE, json.dumps(fields).encode(), (settings, part)), "v1")
    digest = bytes.fromhex(settings.digest.removeprefix("sha256:"))
    config = file_by_digest(parse_target(str(repository)), digest, BLOB)
    with lying_mirror(agent.cluster) as mirror:
        fresh = RunningAgent(agent.cluster, tmp_path / "home", {"KEEL_MIRRORS": mirror.url})
        mirror.lie = revokes_first
        assert "mines coins" in Repository(fresh, repository.name).refusal("manifests/v1")
    assert revoking
