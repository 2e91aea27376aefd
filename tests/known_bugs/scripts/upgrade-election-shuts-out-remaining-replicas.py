"""During the upgrade from 0.4.0, the authority should go on while any one of three replicas is down.

Promises: UPG-1, P2, REC-1. Trigger: in step 5 both followers are upgraded, and the leader stalls for a few seconds and
returns. It then never takes part again; with five replicas, both that are left end so. When one other replica crashes
before the operator gets to it, nothing can be revoked, and all installs stop after `max-age`.
Cause: `_may_write` in authority/replication/member.py lets a new leader go to format 4 as soon as a bare majority reads it, and a
replica of 0.4.0 stops at the first such entry. So an election, and not the operator, ends the upgrade.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from operator2_kit import previous_release, status
from product import Cluster, paused, require, run_check, wheel


def revokes_with_one_down(lab, old, stall):
    cluster = Cluster(lab, authorities=3, mirrors=1, arguments=["--signers", 0])
    cluster.admin.env |= old
    with cluster:
        del cluster.admin.env["PYTHONPATH"]
        cluster.publish(package := wheel(lab.folder(), "lib", "1.0"))
        name = status(cluster)["leader"]
        *followers, leader = sorted(cluster.authorities, key=lambda it: it.name == name)
        for node in (*cluster.mirrors, *followers):
            node.kill()
            node.start()
            node.wait_healthy()
        if stall:
            with paused(leader):
                cluster.publish(wheel(lab.folder(), "other", "1.0"))  # which waits for the election
        time.sleep(5)
        if not leader.processes():  # as its unit would
            leader.start(old)
        time.sleep(5)
        print(status(cluster)["warnings"])
        followers[0].kill()
        return cluster.try_revoke(package, patience=20).code == 0


def check(lab):
    old = previous_release(lab)
    require(revokes_with_one_down(lab, old, False), "cannot judge: it fails without the stall too")
    require(
        revokes_with_one_down(lab, old, True),
        "after a leader's brief stall in step 5, one crash of three stops all revocations",
    )
    return "two replicas of three saved the revocation"


run_check(check)
