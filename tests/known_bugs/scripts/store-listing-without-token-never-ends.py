"""A store whose listing says that there is more, and gives no token for it, must not keep the
leader asking for ever.

Stores that know only the first ListObjects ignore `list-type=2`, and answer with a NextMarker.
keel may follow that, or warn that the listing cannot be used. Today it asks for the same first
page again and again, as fast as it is answered. No copy beyond the 200th is ever compared or
repaired, and `keel status --strict` has no warning.
Control: while the store gives tokens, a lost copy at the end of the listing is repaired.
"""

import os
import re
import time

from lib.product import Cluster, Lab, require, run_check, wait_for, wheel
from lib.store_kit import Store, all_clear, stores_file, within

FILES, PATIENCE = 260, 60


def check(lab: Lab) -> str:
    old, other = Store(lab, "old", "region-0"), Store(lab, "other", "region-1")
    folder, listings = lab.folder(), []
    files = sorted((wheel(folder, f"saved{n}", "1.0") for n in range(FILES)), key=lambda it: it.sha256)

    def lose_the_last() -> None:
        del old.objects[next(key for key in list(old.objects) if key.endswith(files[-1].sha256))]

    def first_version(method, key, query):
        if key or "list-type" not in query or query.get("max-keys") == "1":
            return None
        listings.append(time.monotonic())
        asked = {"prefix": query["prefix"], "max-keys": query["max-keys"], "start-after": query.get("marker", "")}
        return 200, {}, re.sub(b"NextContinuationToken", b"NextMarker", old.answer(method, key, asked, {}, b"")[2])

    with Cluster(lab, mirrors=1, max_age=10, arguments=["--stores", stores_file(lab, old, other)]) as cluster:
        cluster.try_publish(*files, patience=120).ok("cannot judge: the publish")
        wait_for(lambda: all_clear(cluster) and all(map(old.has, files)), 120, "cannot judge: the stores' filling")
        lose_the_last()
        wait_for(lambda: old.has(files[-1]) and all_clear(cluster), 120, "cannot judge: no repair while it gives tokens")
        old.instead = first_version
        wait_for(lambda: listings, 120, "cannot judge: there was no audit")
        lose_the_last()
        repaired, asked = within(PATIENCE, lambda: old.has(files[-1])), len(listings)
        print((status := cluster.admin.keel("status", "--strict")).text)
    figure = (f"in {PATIENCE} s the leader asked for {asked} pages of a listing that has 2; the lost copy is repaired:"
              f" {repaired}; `keel status --strict` exits {status.code}")  # fmt: skip
    require(asked < 100 and (repaired or status.code), figure)
    return figure


run_check(check, setup=not os.path.exists(".venv/bin/keel"))
