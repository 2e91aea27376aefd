"""P2: a saved file must survive the loss of one region, also if a store was down when it was
published.

Three replicas in three regions, and stores in the first two. The second store is down, so the
replicas are to keep the file. Two replicas get a new disk, one at a time, each until it calls
itself whole. Then the first region is lost, and the second store returns. Today an empty replica
does not fetch what any ONE store has, so the file was only in the first region, and is gone. A
replica that does not call itself whole is a fix too.
Control: a file that reached both stores earlier installs at the end.
"""

import os

from lib.product import Cluster, Lab, require, run_check, wait_for, wheel
from lib.store_kit import Store, empty, leader_of, on_disk, status_of, stores_file, within


def check(lab: Lab) -> str:
    near, far = Store(lab, "near", "region-0"), Store(lab, "far", "region-1")
    early, late = (wheel(lab.folder(), name, "1.0", padding=50_000) for name in ("early", "late"))
    options = ["--stores", stores_file(lab, near, far), "--signers", 0]
    with Cluster(lab, authorities=3, mirrors=1, regions=3, max_age=18, arguments=options) as cluster:
        first, *others = cluster.authorities
        cluster.publish(early)
        wait_for(lambda: near.has(early) and far.has(early), 30, "cannot judge: the stores got nothing")
        far.down = True
        version = cluster.publish(late)
        wait_for(lambda: near.has(late), 30, "cannot judge: the working store got nothing")
        for node in others:
            empty(node)
            node.start()
            if not within(45, lambda: status_of(node).get("whole", 0) >= version):
                require(node.healthy(), f"cannot judge: {node.name} did not return")
                return f"{node.name} does not call itself whole while a store is down"
            within(8, lambda: on_disk(node, late))
            print(node.name, "is whole. Its warnings:", status_of(node).get("warnings"))
        holders = [node.name for node in cluster.authorities if on_disk(node, late)]
        empty(first)
        near.lose()
        far.down = False
        leader_of(cluster)
        require(within(30, lambda: cluster.client().fetch(early).right), "cannot judge: the earlier file")
        within(15, lambda: cluster.client().fetch(late, patience=5).right)
        fetched = cluster.client().fetch(late, patience=5)
        print(fetched.result.text.strip())
    figure = f"all replicas were whole, and {holders} had the file; without region-0 its fetch exits {fetched.code}"
    require(fetched.right, figure)
    return figure


run_check(check, setup=not os.path.exists(".venv/bin/keel"))
