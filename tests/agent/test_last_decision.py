"""What is stopped while its answer waits for something else is not sent."""

import asyncio
import os

import pytest

from keelmirror.wire.gateways import SERVED
from keelmirror.wire.messages import FETCH, Ask, decode
from tests.support.agent import RunningAgent
from tests.support.cluster import eventually
from tests.support.liar import lying_mirror
from tests.support.packages import npm_tarball
from tests.support.registry_gateway import running_gateway


def path_of(name):
    return f"/npm/{name}/-/{name}-1.0.0.tgz"


def revoking_meanwhile(cluster, server, name, is_awaited):
    """Holds back some true answers until the server has refused a package as revoked."""
    revoking = []

    def revoke():
        cluster.revoke(f"pkg:npm/{name}@1.0.0", reason="steals keys")
        eventually(lambda: server.request("HEAD", path_of(name)).status == 403)

    async def lie(liar, request, body):
        if not is_awaited(request.path, body):
            return None
        answer = await liar.honest(request, body)
        if not revoking:
            revoking.append(asyncio.create_task(asyncio.to_thread(revoke)))
        await asyncio.shield(revoking[0])
        return answer

    return lie


def test_a_file_that_is_revoked_while_its_manifest_waits(shared_cluster, tmp_path):
    shared_cluster.publish(npm_tarball(tmp_path, "carrier", bundled={"inside": "1.0.0"}))
    with lying_mirror(shared_cluster) as mirror:
        agent = RunningAgent(shared_cluster, "waiting", {"KEEL_MIRRORS": mirror.url})
        mirror.lie = revoking_meanwhile(
            shared_cluster,
            agent,
            "carrier",
            lambda path, body: path == FETCH and decode(body, Ask).blobs,
        )
        assert agent.get(path_of("carrier")).status == 403


@pytest.mark.parametrize("name", ["new", "repeated", "large", "bundled"])
def test_a_file_that_is_revoked_while_a_gateway_reports_it(shared_cluster, tmp_path, name):
    noise = {"noise": os.urandom(2_000_000).hex()}
    shared_cluster.publish(npm_tarball(tmp_path, name, files=noise if name == "large" else None))
    if (asked := "outer" if name == "bundled" else name) != name:
        shared_cluster.publish(npm_tarball(tmp_path, asked, files=noise, bundled={name: "1.0.0"}))
    with lying_mirror(shared_cluster) as mirror:
        own = {"home": name, "env": {"KEEL_MIRRORS": mirror.url}}
        with running_gateway(shared_cluster, "--workers", 1, **own) as gateway:
            if name == "repeated":
                assert {gateway.get(path_of(name)).status for _ in range(2)} == {200}
            mirror.lie = revoking_meanwhile(
                shared_cluster, gateway, name, lambda path, _: path == SERVED
            )
            answer = gateway.get(path_of(asked))
            assert (answer.status, "steals keys" in answer.reason) == (403, True)
