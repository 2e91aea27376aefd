"""`keel status` must not call the stores up to date while a store that it names is empty.

A store is replaced as the manual says, and the replicas restart one at a time. The leader is
last, as it must be unless it was among the first. Only a leader fills a store, and only its own
list counts. So today `keel status --strict` names the new store, says "They are up to date" and
exits 0, which is the word to give up the old one.
Control: once the leader has the new list too, the new store fills, and the same line is true.
"""

import os
from pathlib import Path

from lib.product import Cluster, Lab, require, run_check, wait_for, wheel
from lib.store_kit import Store, all_clear, leader_of, on_disk, stores_file, within


def check(lab: Lab) -> str:
    kept, old, new = Store(lab, "eu", "region-0"), Store(lab, "us", "region-1"), Store(lab, "ap", "region-2")
    files = [wheel(lab.folder(), f"saved{n}", "1.0", padding=20_000) for n in range(10)]
    options = ["--stores", stores_file(lab, kept, old), "--signers", 0]
    with Cluster(lab, authorities=3, mirrors=1, regions=3, max_age=18, arguments=options) as cluster:
        cluster.publish(*files)
        wait_for(lambda: all(map(old.has, files)) and all_clear(cluster), 60, "cannot judge: the first stores")
        wait_for(lambda: not any(on_disk(n, f) for n in cluster.authorities for f in files), 30,
                 "cannot judge: the replicas kept their copies")  # fmt: skip
        leader = leader_of(cluster)

        def restart(node) -> None:
            """With the node.toml that `keel admin set-stores` writes, which restarts a local cluster itself."""
            config = Path(node.command[node.command.index("--config") + 1])
            text = config.read_text()
            for was, now in ((old.url, new.url), (old.bucket, new.bucket), ('"us"', '"ap"')):
                text = text.replace(was, now)
            config.write_text(text)
            node.kill()
            node.start()
            node.wait_healthy()

        for node in cluster.authorities:
            if node is not leader:
                restart(node)
        said = within(25, lambda: not all(map(new.has, files)) and all_clear(cluster))
        had = sum(map(new.has, files))
        restart(leader)
        wait_for(lambda: all(map(new.has, files)) and all_clear(cluster), 60, "cannot judge: the new store's filling")
    figure = f"with {had} of {len(files)} files in the new store, status --strict " + (
        f"exits 0 and says: {said}" if said else "gave no all-clear"
    )
    require(not said or had == len(files), figure)
    return figure


run_check(check, setup=not os.path.exists(".venv/bin/keel"))
