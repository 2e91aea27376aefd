"""Copying an image between repositories, once its layers have left the replicas."""

from tests.support.agent import RunningAgent
from tests.support.authority import stored
from tests.support.cluster import eventually
from tests.support.images import Repository, image, layer
from tests.support.origin import buckets_on


def test_a_layer_is_mounted_while_a_store_is_down(servers, cluster_with):
    agent = RunningAgent(cluster := cluster_with(buckets_on(servers), 3))
    built, copy = (Repository(agent, it, cluster.admin_config.token) for it in ("built", "copy"))
    whole = built.push(image(part := layer(200_000)))

    def is_offloaded(name):
        with stored(cluster, name) as store:
            return store.missing([bytes.fromhex(part.digest[7:])])

    eventually(lambda: all(map(is_offloaded, cluster.names("authority"))), 180)
    servers[1].kill()
    for it in whole.within:
        assert copy.request("POST", f"blobs/uploads/?mount={it.digest}&from=built").status == 201
    assert copy.put(whole).status == 201 and copy.has_whole(whole)
