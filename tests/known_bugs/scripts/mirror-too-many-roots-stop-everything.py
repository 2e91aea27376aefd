"""Holds if installs go on however many roots a cluster has had (OPS-1, P5), or else `keel admin`
refuses the root too many.

Each `rotate-key`, `add-signer`, `remove-signer`, `replace-replica` and `renew-root` makes a
root: rotating the keys of a production cluster once makes 29. A message carries all the roots
after the asker's own, and more than 256 make it malformed. A mirror shows a replica every root
after the first before it may follow it. So from root 258 on, each mirror that has to connect
again gets HTTP 400 from every replica, for good, and its beat expires. Here a replica is
restarted, and the machine has the newest client.toml. Control: the same restart at root 250
refuses nothing.
"""

import time
from pathlib import Path

from lib.product import Cluster, Lab, require, run_check, wheel

MAX_AGE, FEW, MANY = 10, 250, 262


def check(lab: Lab) -> str:
    package = wheel(lab.folder(), "steady", "1.0")
    with Cluster(lab, mirrors=2, max_age=MAX_AGE) as cluster:
        cluster.publish(package)
        replica, roots = cluster.authorities[0], 1

        def restart_and_fetch():
            replica.kill()
            replica.start()
            replica.wait_healthy()
            time.sleep(3 * MAX_AGE)
            return cluster.client().fetch(package, patience=10)

        for roots in range(2, FEW + 1):
            cluster.admin.keel("admin", "renew-root", "--dir", cluster.dir).ok(f"cannot judge: root {roots}")
        restart_and_fetch().delivered(f"cannot judge: a fetch under root {roots}")
        while roots < MANY and not cluster.admin.keel("admin", "renew-root", "--dir", cluster.dir).code:
            roots += 1
        status = cluster.admin.keel("status", "--strict")
        fetched = restart_and_fetch()
        print(fetched.result.text[:600])
        for log in (it for it in cluster.dir.rglob("*log") if it.is_file() and "mirror-0" in str(it)):
            print(*log.read_text().splitlines()[-3:], sep="\n")
    figure = (
        f"under root {roots}, `keel status --strict` exits {status.code}; {3 * MAX_AGE} s after a restart of the replica,"
        f" a fetch with the newest client.toml exits {fetched.code}"
    )
    require(fetched.right, figure)
    return figure


run_check(check, setup=not Path(".venv/bin/keel").exists())
