"""One object store that answers with a redirect must count as down, and no replica may end over it.

A proxy in front of a store sends everyone to a maintenance or sign-in page. Today the S3 library
follows that by asking the bucket for its region again and again, and the RecursionError ends
every replica within seconds, also after each restart. Nothing can be revoked, and all installs
stop once the last beat expires.
Control: while the same store answers 503, the replicas run and a revocation is saved.
"""

import os
import time

from lib.product import Cluster, Lab, require, run_check, wait_for, wheel
from lib.store_kit import Store, stores_file, within


def check(lab: Lab) -> str:
    well, behind_proxy = Store(lab, "eu", "region-0"), Store(lab, "us", "region-1")
    good, *bad = (wheel(lab.folder(), name, "1.0") for name in ("good", "bad1", "bad2"))
    options = ["--stores", stores_file(lab, well, behind_proxy), "--signers", 0]
    with Cluster(lab, authorities=3, mirrors=1, regions=3, max_age=18, arguments=options) as cluster:

        def ended() -> int:
            return sum(not node.processes() for node in cluster.authorities)

        cluster.publish(good, *bad)
        wait_for(lambda: behind_proxy.has(good), 30, "cannot judge: the store got nothing")
        behind_proxy.instead = lambda *_: (503, {}, b"")
        time.sleep(6)
        cluster.try_revoke(bad[0]).ok("cannot judge: a revocation while a store answers 503")
        require(not ended(), "cannot judge: a replica ended over a 503")
        behind_proxy.instead = lambda *_: (302, {"Location": f"{behind_proxy.url}/maintenance.html"}, b"")
        within(cluster.max_age + 2, lambda: False)
        revoked, fetched = cluster.try_revoke(bad[1], patience=5), cluster.client().fetch(good, patience=5)
        figure = (f"one of two stores answers 302: {ended()} of 3 replicas have ended, a revocation exits"
                  f" {revoked.code}, and a fetch of a valid file {fetched.code}")  # fmt: skip
        require(not ended() and revoked.code == 0 and fetched.right, figure)
    return figure


run_check(check, setup=not os.path.exists(".venv/bin/keel"))
