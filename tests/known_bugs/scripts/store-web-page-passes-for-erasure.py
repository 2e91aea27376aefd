"""Holds if a store's web page with status 200 does not count as the erasure of a revoked file
(STO-3).

docs/operations.md: a revocation "erases all the object's versions once the store answers", and
"`keel status` says when the stores are up to date". A proxy before one store answers everything
with a maintenance page for a few seconds, and a file is revoked meanwhile. Today the page passes
for a listing, for "no versions" and for a finished delete. So `keel status --strict` calls the
stores up to date, and the bytes stay until the next audit, which is up to six hours away.
Control: where the store answers 503 for as long, the status warns, and the bytes go as soon as
it is back.
"""

import time
from pathlib import Path

from lib.product import Cluster, Lab, require, run_check, wait_for, wheel
from lib.store_kit import Store, all_clear, on_disk, stores_file, within

PAGE = b"<html><body><h1>Down for maintenance</h1></body></html>"
SECONDS = 25


def check(lab: Lab) -> str:
    near, far = Store(lab, "near", "region-0"), Store(lab, "far", "region-1")
    packages = {status: wheel(lab.folder(), f"bad{status}", "1.0", padding=20_000) for status in (503, 200)}
    options = ["--stores", stores_file(lab, near, far), "--signers", 0]
    with Cluster(lab, mirrors=1, max_age=90, arguments=options) as cluster:
        cluster.publish(*packages.values())
        wait_for(lambda: not any(on_disk(cluster.authorities[0], it) for it in packages.values()), 30,
                 "cannot judge: the files did not move to the stores")  # fmt: skip
        found = {}
        for status, package in packages.items():
            wait_for(lambda: all_clear(cluster), 40, "cannot judge: the stores are not up to date")
            far.instead = lambda *_: (status, {"Content-Type": "text/html"}, PAGE)
            cluster.revoke(package)
            wait_for(lambda: not near.has(package), 15, "cannot judge: the working store erased nothing")
            time.sleep(2)
            said = within(3, lambda: all_clear(cluster))
            far.instead = lambda *_: None
            found[status] = bool(said), not within(SECONDS, lambda: not far.has(package))
            print(f"behind a page with {status}: status says {said!r}; still in the store: {found[status][1]}")
            require(status == 200 or not any(found[status]), "cannot judge: it is the same with a 503")
    said, kept = found[200]
    figure = (
        f"status called the stores up to date with revoked bytes in one: {said}; they are there {SECONDS} s "
        f"after its return: {kept}"
    )
    require(not (said or kept), figure)
    return figure


run_check(check, setup=not Path(".venv/bin/keel").exists())
