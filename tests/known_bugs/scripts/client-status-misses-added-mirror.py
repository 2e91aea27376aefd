"""Holds if `keel status --strict` goes by the cluster's mirrors, and not by an older file's.

A monitor has a file from `keel token issue`, which nothing ever rewrites. A mirror is added and
dies: the monitor must warn. Later that file's first mirror is removed: the monitor must not warn
of it. `keel who` and `--wait` ask the replicas for the list. Today `keel status` does not: it
exits 0 with a mirror dead, and exits 1 for good with every node well.
Control: admin.toml, which the changes rewrite, gives the right answer both times.
"""

import json
import os
import signal
import time

from lib.product import Cluster, Lab, get, require, run_check, wait_for


def check(lab: Lab) -> str:
    with Cluster(lab, mirrors=2) as cluster:
        admin, file, where = cluster.admin, lab.folder() / "monitor.toml", ("--dir", cluster.dir)
        issue = "token", "issue", "monitor", "--scope", "audit", "--out", file
        admin.keel(*issue, *where).ok("cannot judge: a token")
        monitor = cluster.client(env={"KEEL_CONFIG": str(file)})

        def strict(client):
            return client.keel("status", "--strict", "--timeout", 5)

        wait_for(lambda: strict(monitor).code == 0, 30, "cannot judge: a warning at the start")
        admin.keel("admin", "add-mirror", "added", *where).ok("cannot judge: add-mirror")
        nodes = json.loads((cluster.dir / "cluster.json").read_text())["nodes"]
        added = next(node for node in nodes if node["name"] == "added")
        os.killpg(added["pid"], signal.SIGKILL)
        wait_for(lambda: not get(added["url"] + "/healthz")[0], 10, "cannot judge: it lives on")
        time.sleep(cluster.max_age)
        require("added" in strict(admin).expect(1, "cannot judge: admin.toml").text, "cannot judge")
        wrong = []
        if (shown := strict(monitor)).code == 0:
            wrong.append("exit 0 while a mirror is dead")
        print(shown.text)

        admin.keel("up", *where).ok("cannot judge: keel up")
        admin.keel("admin", "remove-mirror", "mirror-0", *where).ok("cannot judge: remove-mirror")
        wait_for(lambda: strict(admin).code == 0, 40, "cannot judge: admin.toml still warns")
        if (shown := strict(monitor)).code != 0:
            wrong.append("exit 1 for a mirror that was removed")
        print(shown.text)
    figure = f"{len(wrong)} of 2 answers of `keel status --strict` are wrong {wrong}"
    require(not wrong, figure)
    return figure


run_check(check)
