"""A push through a gateway should reach the replicas that took its last one, also while its mirror is cut off from them (GW-4).

Trigger: the gateway's only mirror reaches the replicas by addresses of its own, as through a tunnel, and those fail. The beat is
still fresh, and the replicas answer at the addresses which they have signed. A push gets 500, "cannot find the authority".
Cause: `Client.replicas` calls `find_replicas` (client/replicas.py) for each write. That starts only from the addresses which a
mirror gives, and remembers no signed list.
Controls: the same push works before the cut, and `keel publish` works during it.
"""

import itertools
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import write_token
from images2_kit import request, started_gateway
from operator2_kit import behind_wires
from product import Cluster, require, run_check, tarball, wait_for

TRIES = 3
PATIENCE = 180


def check(lab):
    with Cluster(lab, mirrors=1, max_age=90) as cluster:
        wires, versions = behind_wires(cluster, cluster.mirrors[0]), itertools.count(1)
        _, address = started_gateway(lab, cluster.client())
        login = {"Authorization": f"Bearer {write_token(cluster)}"}

        def push():
            path = f"/generic/tool/{next(versions)}/tool.bin"
            return request(address, "PUT", path, path.encode(), login, PATIENCE)

        wait_for(
            lambda: push().status == 200, PATIENCE, "cannot judge: no push worked before the cut", 1
        )
        for wire in wires:
            wire.cut()
        for _ in range(TRIES):
            if (answer := push()).status == 200:
                break
        package = tarball(lab.folder(), "colours", "1.0.0")
        wait_for(
            lambda: cluster.try_publish(package).code == 0,
            PATIENCE,
            "cannot judge: the replicas took no write",
        )
    require(
        answer.status == 200,
        f"the replicas take writes, but a push through a gateway whose mirror is cut off gets {answer}",
    )
    return "the push is saved"


run_check(check, setup=not Path(".venv/bin/keel").exists())
