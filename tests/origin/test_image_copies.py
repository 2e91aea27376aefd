"""Revoking an image whose files only the stores have."""

import time

from keelmirror.authority.serving.image_copies import WAIT_SECONDS
from tests.images.test_copies import recompressed
from tests.support.agent import RunningAgent
from tests.support.authority import stored
from tests.support.cluster import eventually
from tests.support.images import Repository, image
from tests.support.origin import buckets_on


def test_a_copy_is_revoked_once_the_configuration_has_left_the_replica(server, cluster_with):
    agent = RunningAgent(cluster := cluster_with(buckets_on([server] * 2), max_age=90))
    app, other = (Repository(agent, it, cluster.admin_config.token) for it in ("app", "other"))

    def is_offloaded(original):
        with stored(cluster, "authority-0") as store:
            return store.missing([bytes.fromhex(original.within[0].digest[7:])])

    def revokes_a_copy():
        """False only if the store may have stalled for longer than a revocation waits."""
        copy = other.push(recompressed(original := app.push(image())))
        eventually(lambda: is_offloaded(original), 180)
        start = time.monotonic()
        agent.revoke(original.digest, reason="mines coins")
        if time.monotonic() - start > WAIT_SECONDS and other.served(copy):
            return False
        assert "mines coins" in other.refusal(copy.path)
        return True

    assert revokes_a_copy() or revokes_a_copy()
