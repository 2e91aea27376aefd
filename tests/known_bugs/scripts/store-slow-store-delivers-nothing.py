"""P5: a file must install, and be backed up, from a store that sends it steadily at 600 kB a
second.

That is over twice the slowest pace that the replicas accept when they write. Today a replica
sends nothing, not even headers, until it has read 8 MiB. The mirror gives up after 10 s and
starts again from the first byte, and a backup after 5 s, so neither ever gets a file of 9 MiB.
Control: a file of 2 MiB installs at the same pace.
"""

import os

from lib.product import Cluster, Lab, require, run_check, wait_for, wheel
from lib.store_kit import Store, all_clear, on_disk, stores_file, within

PACE = 600_000


def check(lab: Lab) -> str:
    stores = Store(lab, "eu", "region-0"), Store(lab, "us", "region-1")
    small, large = (wheel(lab.folder(), f"mib{size}", "1.0", padding=size << 20) for size in (2, 9))
    with Cluster(lab, mirrors=1, max_age=90, arguments=["--stores", stores_file(lab, *stores)]) as cluster:
        replica = cluster.authorities[0]
        cluster.publish(small, large)
        wait_for(lambda: not (on_disk(replica, small) or on_disk(replica, large)) and all_clear(cluster), 40,
                 "cannot judge: the files did not move to the stores")  # fmt: skip
        for store in stores:
            store.pace = PACE
        cluster.client().fetch(small).delivered("cannot judge: the smaller file")
        tries = []
        within(60, lambda: tries.append(cluster.client().fetch(large, patience=60)) or tries[-1].right)
        config = replica.command[replica.command.index("--config") + 1]
        made = cluster.admin.keel("backup", lab.folder() / "backup", "--config", config)
        print(made.text.strip())
    seconds = sum(it.result.seconds for it in tries)
    figure = (f"9 MiB, which take {len(large.data) / PACE:.0f} s from the store: the fetch exits {tries[-1].code}"
              f" after {seconds:.0f} s of trying, and a backup exits {made.code}")  # fmt: skip
    require(tries[-1].right and made.code == 0, figure)
    return figure


run_check(check, setup=not os.path.exists(".venv/bin/keel"))
