"""A store that takes every write must get its copies, also if it answers 501 when asked for its
unfinished uploads.

That request only serves tidying up, and keel forgives the same answer about versions. Today its
failure counts as a refused write. The store is left alone for a while, its return starts an
audit, and the audit ends with that request again. So files reach it only in the moments between,
most have no copy in a second store, and the warning says that it "refuses writes".
Control: the other store, which is the same but for that answer, gets all the files.
"""

import os
import time

from lib.ecosystems_kit import show
from lib.product import Cluster, Lab, require, run_check, wait_for, wheel
from lib.store_kit import Store, refusal, stores_file, within

FILES, LATENCY, PATIENCE = 600, 0.05, 60


def check(lab: Lab) -> str:
    simple, other = Store(lab, "simple", "region-0"), Store(lab, "other", "region-1")

    def far_away(*_: object) -> None:
        time.sleep(LATENCY)

    other.instead = far_away
    simple.instead = lambda _, key, query: (
        far_away() or (refusal(501, "NotImplemented") if not key and "uploads" in query else None)
    )
    folder = lab.folder()
    files = [wheel(folder, f"saved{n}", "1.0") for n in range(FILES)]
    with Cluster(lab, mirrors=1, max_age=10, arguments=["--stores", stores_file(lab, simple, other)]) as cluster:
        cluster.try_publish(*files, patience=120).ok("cannot judge: the publish")
        wait_for(lambda: all(map(other.has, files)), 180, "cannot judge: the other store's filling")
        within(PATIENCE, lambda: all(map(simple.has, files)))
        copies = sum(map(simple.has, files))
        blamed = "refuses writes" in show(cluster.admin.keel("status"), 2).text
    figure = f"{PATIENCE} s after the other store had all {FILES} files, this one has {copies}; said to refuse writes: {blamed}"
    require(copies == FILES and not blamed, figure)
    return figure


run_check(check, setup=not os.path.exists(".venv/bin/keel"))
