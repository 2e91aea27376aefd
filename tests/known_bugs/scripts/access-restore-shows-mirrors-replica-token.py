"""Holds if a restore shows a mirror no token that can write.

The threat model trusts mirrors for nothing. Today `keel restore` and `keel repair` send every
mirror the replica's own token, and so does a running replica that asks mirrors for files that it
lacks. That token takes part in consensus and can write, so any mirror could use it.
Control: until the restore, nodes and commands have shown the mirror tokens, and none of them can
write.
"""

import shutil

from lib.access_kit import Tap, may_write, node_file, token_in, writers_among
from lib.product import Cluster, Lab, require, run_check, wait_for, wheel


def check(lab: Lab) -> str:
    with Cluster(lab, mirrors=1, arguments=["--signers", 0]) as cluster:
        cluster.down().ok("cannot judge: keel down")
        tap = Tap(cluster, cluster.mirrors[0])
        cluster.up()
        replica, backup = cluster.authorities[0], lab.folder("backup")
        config = "--config", node_file(cluster, replica)
        old, new = (wheel(lab.folder(), name, "1.0") for name in ("old", "new"))
        cluster.publish(old)
        cluster.admin.keel("backup", backup, *config).ok("cannot judge: keel backup")
        cluster.publish(new)
        cluster.client().fetch(old, new).delivered("cannot judge: a fetch")
        require(may_write(cluster, token_in(cluster.dir / "admin.toml")), "cannot judge: admin cannot write")
        require(tap.tokens, "cannot judge: the mirror was shown no token")
        require(not (early := writers_among(cluster, tap)), f"a mirror was shown the token of {early}")

        replica.kill()
        shutil.rmtree(replica.dir)
        cluster.admin.keel("restore", backup, *config).ok("cannot judge: keel restore")
        replica.start()
        replica.wait_healthy()
        wait_for(lambda: cluster.client().fetch(new).right, 60, "cannot judge: no fetch after the restore")
        wait_for(lambda: may_write(cluster, token_in(cluster.dir / "admin.toml")), 30, "cannot judge: no leader")
        shown = writers_among(cluster, tap)
    figure = f"{len(shown)} tokens that can write were shown to a mirror by a restore {shown}"
    require(not shown, figure)
    return figure


run_check(check)
