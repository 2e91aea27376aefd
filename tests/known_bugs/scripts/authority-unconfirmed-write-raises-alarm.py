"""Holds if one lost disk of three and a power cut of the other two need no repair.

The followers lose power while the leader has an unconfirmed write in its log. The leader's disk
is replaced without a reboot, and all are started. Control: the same with the leader rebooted
too. Right: the cluster signs again by itself, since nothing confirmed was lost.
"""

import os
import threading
import time

from lib.authority_kit import Site, empty
from lib.product import Lab, require, run_check, wheel


def signs(lab: Lab, leader_reboots: bool) -> bool:
    good = wheel(lab.folder(), "good", "1.0")
    with Site(lab, authorities=3, mirrors=1, arguments=["--signers", 0]) as site:
        site.await_version(site.publish(good), site.nodes)
        replicas, leader = site.authorities, site.leader()
        followers = [node for node in replicas if node is not leader]
        os.mkfifo(listed := lab.folder() / "list")  # so that the write comes right after the cut
        words = "revoke", "--from", listed, "--reason", "x", "--yes", "--timeout", 3
        (writer := threading.Thread(target=site.admin.keel, args=words)).start()
        with open(listed, "w") as pipe:
            for node in followers:
                node.kill()
            pipe.write("sha256:" + "0" * 64)
        writer.join()
        leader.kill()
        nodes, site.nodes = site.nodes, replicas if leader_reboots else followers
        site.erase_markers()
        site.nodes = nodes
        empty(leader)
        for node in replicas:
            node.start()
        time.sleep(15)
        return site.client().fetch(good, patience=5).code == 0


def check(lab: Lab) -> str:
    require(signs(lab, True), "cannot judge: the control does not sign")
    require(signs(lab, False), "nothing confirmed was lost, yet signing has stopped")
    return "it signs again"


run_check(check, setup=not os.path.exists(".venv/bin/keel"))
