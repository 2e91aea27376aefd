"""Replicas must not give up their copies because ONE bucket is listed under two spellings of its
address.

The operator means to name a second store, and gives another host name of the first. The list may
be refused, or the replicas may keep the files, or `keel status --strict` may fail. Today only
the text of the URL is compared: the replicas erase their copies, the status is clean, and the
only copy goes with that server.
Control: the same bucket under the same spelling is refused.
"""

import os

from lib.product import Cluster, Lab, require, run_check, wheel
from lib.store_kit import Store, all_clear, on_disk, stores_file, within


def check(lab: Lab) -> str:
    only, saved = Store(lab, "eu", "region-0"), wheel(lab.folder(), "saved", "1.0", padding=50_000)
    with Cluster(lab, authorities=3, mirrors=1, regions=3, max_age=18, arguments=["--signers", 0]) as cluster:
        cluster.publish(saved)

        def set_stores(url: str):
            listed = stores_file(lab, only, only.table(name="us", region="region-1", url=url))
            return cluster.admin.keel("admin", "set-stores", listed, "--dir", cluster.dir)

        require(set_stores(only.url).code > 0, "cannot judge: the very same URL was accepted")
        if (said := set_stores(only.url.replace("127.0.0.1", "localhost"))).code > 0:
            return f"the list is refused: {said.text.strip()[:120]}"
        cluster.up()  # for the restarted replicas' pids
        if not within(30, lambda: not any(on_disk(it, saved) for it in cluster.authorities) and all_clear(cluster)):
            return "the replicas keep their copies, or the status warns"
        only.lose()
        fetched = cluster.client().fetch(saved, patience=10)
    figure = (
        f"one bucket as two stores: no replica kept the file, the status was clean, and without that server a "
        f"fetch exits {fetched.code}"
    )
    require(fetched.right, figure)
    return figure


run_check(check, setup=not os.path.exists(".venv/bin/keel"))
