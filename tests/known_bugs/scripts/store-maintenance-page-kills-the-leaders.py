"""A store that answers 200 with a web page must count as failed, and no replica may end over it.

A file of 9 MiB is published meanwhile. Today the answer that should start its upload has no
UploadId, the KeyError ends the leader, and the next leader tries the same file, until no
majority is left. A HEAD without Content-Length ends the followers in the same way. Control: a
small file, published behind the same page, harms nobody.
"""

import os
import time

from lib.product import Cluster, Lab, require, run_check, wait_for, wheel
from lib.store_kit import Store, stores_file, within

PAGE = b"<html><head><title>Maintenance</title></head><body><p>We are back soon.</p></body></html>"


def check(lab: Lab) -> str:
    said = []
    for fault in ("a page", "no Content-Length"):
        well, odd = Store(lab, "eu", "region-0"), Store(lab, "us", "region-1")
        first, small = (wheel(lab.folder(), name, "1.0") for name in ("first", "small"))
        large = wheel(lab.folder(), "large", "1.0", padding=9 << 20)
        options = ["--stores", stores_file(lab, well, odd), "--signers", 0]
        with Cluster(lab, authorities=3, mirrors=1, regions=3, max_age=12, arguments=options) as cluster:

            def ended() -> int:
                return sum(not node.processes() for node in cluster.authorities)

            cluster.publish(first)
            wait_for(lambda: odd.has(first), 30, "cannot judge: the store got nothing")
            if fault == "a page":
                odd.instead = lambda *_: (200, {"Content-Type": "text/html"}, PAGE)
                cluster.publish(small)
                time.sleep(6)
                require(not ended(), "cannot judge: a replica ended before the large file came")
            else:
                odd.instead = lambda method, key, _: (
                    (200, {"Content-Length": None}, b"") if method == "HEAD" and key in odd.objects else None
                )
            cluster.try_publish(large, patience=10)
            within(25, lambda: ended() > 1)
            if ended():
                said.append(f"{fault}: {ended()} of 3 replicas ended, and a revocation exits"
                            f" {cluster.try_revoke(first, patience=5).code}")  # fmt: skip
    require(not said, "; ".join(said))
    return "no replica ended over a store's odd answers"


run_check(check, setup=not os.path.exists(".venv/bin/keel"))
