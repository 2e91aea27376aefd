"""A lost copy must be repaired also if its store fails for a moment more often than one listing
takes.

The fleet's listing has some 20,000 pages, and any one failed request, a mirror's miss too, makes
the store count as down. Here it has 7 pages of 2 s, and the store answers 503 SlowDown for 4 s
in every 14. Today each such moment starts the audit again at the first key, so the last keys are
never compared, and a new store would never be filled to the end.
Control: a copy that is lost near the start of the listing is repaired meanwhile.
"""

import os
import time

from lib.product import Cluster, Lab, require, run_check, wait_for, wheel
from lib.store_kit import Store, all_clear, refusal, stores_file, within

FILES, PAGE_SECONDS, EVERY, BUSY, PATIENCE = 650, 2, 14, 4, 90


def check(lab: Lab) -> str:
    near, far = Store(lab, "near", "region-0"), Store(lab, "far", "region-1")
    folder = lab.folder()
    files = sorted((wheel(folder, f"saved{n}", "1.0") for n in range(FILES)), key=lambda it: it.sha256)
    with Cluster(lab, mirrors=1, max_age=10, arguments=["--stores", stores_file(lab, near, far)]) as cluster:
        cluster.try_publish(*files, patience=120).ok("cannot judge: the publish")
        wait_for(lambda: all_clear(cluster) and all(map(near.has, files)), 120, "cannot judge: the stores' filling")

        def busy_at_times(method, key, query):
            if time.monotonic() % EVERY < BUSY:
                return refusal(503, "SlowDown")
            time.sleep(PAGE_SECONDS * int(query.get("max-keys", 0)) / 200)
            return None

        near.instead = busy_at_times
        first, last = files[0], files[-1]
        for key, content in list(near.objects.items()):
            if content in (first.data, last.data):
                del near.objects[key]
        repaired = within(PATIENCE, lambda: near.has(last))
        require(within(10, lambda: near.has(first)), "cannot judge: the first copy was not repaired either")
    figure = (
        f"the copy at the start of the listing is repaired, and the one at its end is "
        f"{'too' if repaired else f'not, in {PATIENCE} s'}"
    )
    require(repaired, figure)
    return figure


run_check(check, setup=not os.path.exists(".venv/bin/keel"))
