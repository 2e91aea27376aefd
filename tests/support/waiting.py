"""A command whose network is away when it starts."""

import time
from concurrent.futures import ThreadPoolExecutor

from tests.support.cluster import eventually
from tests.support.faults import valve_to


def waiting(cluster, words, meanwhile, after=0):
    """Run it so that it reaches the only replica once something else has happened."""
    (peer,), remote = cluster.admin_config.authorities, cluster.base / "remote.toml"
    with valve_to(peer.url) as valve, ThreadPoolExecutor() as pool:
        remote.write_text(cluster.admin_file.read_text().replace(peer.url, valve.url))
        valve.holds = "all"
        result = pool.submit(cluster.keel, *words, "--timeout", "120", config=remote, code=None)
        eventually(lambda: valve.has_held)
        time.sleep(after)
        meanwhile()
        valve.holds = None
        return result.result()
