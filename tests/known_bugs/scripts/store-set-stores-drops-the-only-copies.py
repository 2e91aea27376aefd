"""`keel admin set-stores` must not drop the last store that has the files, nor refuse the way back
to it.

Two stores are replaced one at a time, but the first new one has taken nothing yet: it refuses
writes. The guard only asks whether one ADDRESS of the last list is kept. So today the second
change exits 0, no listed store has any file, and nothing installs. Naming the old stores again
is then refused, because "the files are only in the present stores".
Control: the file installs after the first change.
"""

import os

from lib.product import Cluster, Lab, require, run_check, wait_for, wheel
from lib.store_kit import Store, all_clear, on_disk, refusal, stores_file, within


def check(lab: Lab) -> str:
    a, b, c, d = (Store(lab, name, f"region-{at % 2}") for at, name in enumerate("abcd"))
    early, *files = (wheel(lab.folder(), f"saved{n}", "1.0", padding=50_000) for n in range(41))
    with Cluster(lab, mirrors=1, max_age=30) as cluster:

        def set_stores(*stores: Store):
            result = cluster.admin.keel("admin", "set-stores", stores_file(lab, *stores), "--dir", cluster.dir)
            cluster.up()  # for the restarted replica's pid
            return result

        set_stores(a, b).ok("cannot judge: the first stores")
        cluster.publish(early, *files)
        wait_for(lambda: all_clear(cluster) and not any(on_disk(cluster.authorities[0], it) for it in files), 60,
                 "cannot judge: the files did not move to the stores")  # fmt: skip
        c.instead = lambda method, *_: refusal(403, "AccessDenied") if method in ("PUT", "POST") else None
        if (first := set_stores(b, c)).code > 0:
            return f"a store that refuses writes is not accepted: {first.text.strip()[:100]}"
        require(within(20, lambda: cluster.client().fetch(early).right), "cannot judge: after the first change")
        c.instead = lambda *_: refusal(403, "AccessDenied")
        second = set_stores(c, d)
        c.instead = lambda *_: None
        within(20, lambda: cluster.client().fetch(*files, patience=5).right)
        lost = sum(cluster.mirrors[0].blob(it, 15) != (200, it.data) for it in files)
        back = set_stores(a, b) if lost else second
        print(back.text.strip())
    figure = f"the second change exits {second.code}, {lost} of {len(files)} files are then unavailable" + (
        f", and the way back exits {back.code}" * bool(lost)
    )
    require(not lost, figure)
    return figure


run_check(check, setup=not os.path.exists(".venv/bin/keel"))
