"""Holds if a replica and a mirror go on by themselves once their disk works again, after one failed
write of the catalog.

LMDB ends each commit with a synced write of its meta page. If that fails once, the open
environment answers MDB_PANIC for good. Today nobody opens it again, and the process does not
exit either, so no supervisor restarts it: the only replica signs nothing and all installs stop,
or the mirror goes stale, until a person restarts it. Its audit finds the catalog sound.
Control: both outlast one failed fdatasync of the same file.
"""

import time

from lib.authority_kit import Site
from lib.disk_kit import Disk
from lib.product import Lab, Node, require, run_check, wait_for, wheel


def check(lab: Lab) -> str:
    disk, folder, cluster, stuck = Disk(lab), lab.folder(), Site(lab, mirrors=2), []
    cluster.admin.env |= disk.env

    def outlasts(node: Node, call: str, mirror: Node) -> bool:
        package = wheel(folder, f"{node.name}-{call}", "1.0")
        disk.fail_once(node.dir.resolve() / "catalog/*/data.mdb", call)
        cluster.try_publish(package, patience=5)
        wait_for(disk.has_struck, 10, f"cannot judge: {node.name} made no such call")
        deadline = time.monotonic() + 3 * cluster.max_age
        while time.monotonic() < deadline:
            if not cluster.try_publish(package, patience=5).code and cluster.client(mirror).fetch(package, patience=5).right:
                return True
        print(node.name, cluster.status_of(node).get("warnings"))
        return False

    with cluster:
        replica, (first, second) = cluster.authorities[0], cluster.mirrors
        require(
            outlasts(first, "sync", first) and outlasts(replica, "sync", second), "cannot judge: a failed fdatasync stops it too"
        )
        stuck += [node.name for node, mirror in ((first, first), (replica, second)) if not outlasts(node, "dsync", mirror)]
    figure = f"{len(stuck)} of 2 nodes are still out of service three times max-age after one failed write {stuck}"
    require(not stuck, figure)
    return figure


run_check(check)
