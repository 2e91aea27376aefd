"""A trial restore beside a running cluster must not be able to destroy that cluster's files.

The backup is restored as the manual says, with the replica's node.toml, but on other addresses.
The copy then has the same root, and so the same prefix in the same buckets. Today nothing warns
of that, and a revocation that is tried out in the copy deletes the only two copies of a file
that the real cluster still allows. The restore or the erasure may be refused.
Control: another file, which the copy left alone, still installs from the real cluster.
"""

import os
import re
import time
from pathlib import Path

from lib.product import Client, Cluster, Lab, Node, free_port, require, run_check, wait_for, wheel
from lib.store_kit import Store, all_clear, on_disk, stores_file, within


def check(lab: Lab) -> str:
    stores = Store(lab, "eu", "region-0"), Store(lab, "us", "region-1")
    tried, other = (wheel(lab.folder(), name, "1.0", padding=20_000) for name in ("tried", "other"))
    options = ["--stores", stores_file(lab, *stores), "--signers", 0]
    with Cluster(lab, mirrors=1, max_age=10, arguments=options) as cluster:
        replica, trial = cluster.authorities[0], lab.folder("trial")
        config = Path(replica.command[replica.command.index("--config") + 1])
        cluster.publish(tried, other)
        wait_for(lambda: all_clear(cluster) and not on_disk(replica, tried), 30, "cannot judge: the move to the stores")
        cluster.admin.keel("backup", trial / "backup", "--config", config).ok("cannot judge: the backup")

        ports = {node.url.rpartition(":")[2]: str(free_port()) for node in cluster.nodes}

        def moved(text: str) -> str:
            return re.sub(r"(?<=127\.0\.0\.1:)\d+", lambda port: ports.get(port[0], port[0]), text)

        text = re.sub(r"(?m)^dir = .*", f'dir = "{trial / "data"}"', moved(config.read_text()))
        (trial / "node.toml").write_text(re.sub(r"(?m)^keys = .*", f'keys = "{config.parent / "keys"}"', text))
        (trial / "admin.toml").write_text(moved((cluster.dir / "admin.toml").read_text()))
        operator = Client(lab, trial / "admin.toml")
        restored = operator.keel("restore", trial / "backup", "--config", trial / "node.toml", "--without", "mirror-0")
        if restored.code:
            require("store" in restored.text.replace("restore", ""), f"cannot judge: {restored.text}")
            return "the restore refuses stores that are in use"
        command = [*replica.command[: replica.command.index("--config") + 1], str(trial / "node.toml")]
        copy = Node(lab, cluster.token, "authority", replica.name, moved(replica.url), 0, trial / "data", command)
        copy.start()
        copy.wait_healthy()
        operator.keel("revoke", tried.purl, "--reason", "a drill", "--yes").ok("cannot judge: the copy's revocation")
        within(20, lambda: not any(it.has(tried) for it in stores))
        copy.kill()
        time.sleep(cluster.max_age)
        cluster.client().fetch(other).delivered("cannot judge: the other file")
        fetched = cluster.client().fetch(tried, patience=10)
    figure = f"after a revocation in the restored copy, the real cluster's fetch of that file exits {fetched.code}"
    require(fetched.right, figure)
    return figure


run_check(check, setup=not os.path.exists(".venv/bin/keel"))
