"""Revoking an image whose files only the stores have."""

from tests.images.test_copies import recompressed
from tests.support.agent import RunningAgent
from tests.support.authority import stored
from tests.support.cluster import eventually
from tests.support.images import Repository, image
from tests.support.origin import buckets_on


def test_a_copy_is_revoked_once_the_configuration_has_left_the_replica(server, cluster_with):
    agent = RunningAgent(cluster := cluster_with(buckets_on([server] * 2), max_age=90))
    app, other = (Repository(agent, it, cluster.admin_config.token) for it in ("app", "other"))
    copy = other.push(recompressed(original := app.push(image())))

    def is_offloaded():
        with stored(cluster, "authority-0") as store:
            return store.missing([bytes.fromhex(original.within[0].digest[7:])])

    eventually(is_offloaded, 180)
    agent.revoke(original.digest, reason="mines coins")
    assert "mines coins" in other.refusal(copy.path)
