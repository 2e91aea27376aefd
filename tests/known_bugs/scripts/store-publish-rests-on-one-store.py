"""P2, STO-5: a publish that is confirmed must survive the loss of one region, also if its bytes
were saved before.

Three replicas in three regions, and stores in the first two. A wheel has moved to the stores.
The second store is then lost, and the same bytes are published under a new file name, as when a
wheel gets another tag. "Replicas keep a file until stores in two regions have it." Today the
leader finds the bytes in ONE store, takes no upload and copies nothing, and confirms a publish
that no replica has. With the first region it is gone. Refusing the publish is a fix too.
Control: a file with new bytes, published in the same call, survives.
"""

from pathlib import Path

from lib.product import Cluster, Lab, Package, require, run_check, wait_for, wheel
from lib.store_kit import Store, all_clear, empty, leader_of, on_disk, stores_file, within


def check(lab: Lab) -> str:
    near, far = Store(lab, "near", "region-0"), Store(lab, "far", "region-1")
    first, fresh = (wheel(lab.folder(), name, "1.0", padding=50_000) for name in ("tool", "fresh"))
    (path := lab.folder() / first.path.name.replace("-py3-", "-py2.py3-")).write_bytes(first.data)
    again = Package("pypi", "tool", "1.0", path)
    options = ["--stores", stores_file(lab, near, far), "--signers", 0]
    with Cluster(lab, authorities=3, mirrors=1, regions=3, max_age=18, arguments=options) as cluster:
        cluster.publish(first)
        wait_for(lambda: not any(on_disk(it, first) for it in cluster.authorities) and all_clear(cluster), 40,
                 "cannot judge: the file did not move to the stores")  # fmt: skip
        far.lose()
        published = cluster.try_publish(again, fresh)
        if published.code:
            cluster.publish(fresh)
            return "the publish is refused while only one store has its bytes"
        require(published.json["changed"] == 2, "cannot judge: the publish did not add both files")
        within(20, lambda: sum(on_disk(it, again) for it in cluster.authorities) > 1)
        holders = [it.name for it in cluster.authorities if on_disk(it, again)]
        empty(cluster.authorities[0])
        near.lose()
        leader_of(cluster)
        require(within(30, lambda: cluster.client().fetch(fresh).right), "cannot judge: the file with new bytes")
        to = lab.folder()
        fetched = cluster.client().keel("fetch", f"{again.purl}?file_name={path.name}", "--to", to, "--timeout", 10)
        print(fetched.text.strip())
    figure = (
        f"a confirmed publish was on {len(holders)} of 3 replicas and in 1 store; without region-0 its fetch exits {fetched.code}"
    )
    require(fetched.code == 0, figure)
    return figure


run_check(check, setup=not Path(".venv/bin/keel").exists())
