"""Holds if the holder of an issued token can revoke after a replica has moved to another address.

The manual asks for nothing after `replace-replica` but to stop the old machine and set up the
new one. Today the file from `keel token issue` keeps the old address, and a writer asks only the
addresses in its file. While the new replica leads, that holder cannot revoke or publish,
although the cluster is well.
Control: the holder revokes before the move, and admin.toml does while the new replica leads.
"""

import json

from lib.access_kit import holder
from lib.product import Cluster, Lab, free_port, paused, require, run_check, wait_for, wheel


def leader(cluster: Cluster, without=None):
    for node in cluster.authorities:
        if node is not without and (said := node.get("/v1/status", 1))[0] == 200:
            if json.loads(said[1]).get("state") == "leader":
                return node
    return None


def check(lab: Lab) -> str:
    with Cluster(lab, authorities=3, mirrors=1, arguments=["--signers", 0]) as cluster:
        before, control, after = (wheel(lab.folder(), "bad", f"1.{n}") for n in range(3))
        cluster.publish(before, control, after)
        ana = holder(cluster, "ana", "--scope", "revoke")
        revoke = "revoke", "--reason", "test", "--yes", "--timeout", 15
        ana.keel(*revoke, before.purl).ok("cannot judge: a revocation")
        url = f"http://127.0.0.1:{free_port()}"
        replace = "admin", "replace-replica", "authority-2", "--url", url, "--dir", cluster.dir
        cluster.admin.keel(*replace).ok("cannot judge: replace-replica")
        cluster.up()
        for _ in range(30):
            if (now := wait_for(lambda: leader(cluster), 30, "cannot judge: no leader")).url == url:
                break
            with paused(now):
                wait_for(lambda: leader(cluster, now), 30, "cannot judge: no other leader")
            wait_for(lambda: b'"follower"' in now.get("/v1/status")[1], 30, "cannot judge: it still leads")
        cluster.try_revoke(control).ok("cannot judge: a revocation with admin.toml")
        require(leader(cluster).url == url, "cannot judge: the new replica does not lead")
        said = ana.keel(*revoke, after.purl)
        print(said.text.strip())
    figure = f"while the moved replica leads, a revocation with an issued token exits {said.code}"
    require(said.code == 0, figure)
    return figure


run_check(check)
