"""Holds if a machine that has seen a revocation never installs the file after the cluster's machine
went back to a snapshot.

The default cluster, with one replica, returns on an older copy of its data, mirrors included.
The client notices that the beats contradict each other, and refuses. Today that lasts only until
two publishes have taken the version past the one that it knows: it then takes the other history,
whose records do not lead from its own, and installs the revoked file. Nobody is told, and `keel
status --strict` exits 0. An alarm that stops the signing would do, and so would a lasting
refusal.
Control: before the rollback, the same machine refuses the file as revoked.
"""

import shutil
import time

from lib.authority_kit import Site
from lib.product import Lab, await_refusal, require, run_check, wheel


def check(lab: Lab) -> str:
    folder, snapshot = lab.folder(), lab.folder() / "data"
    bad, good = wheel(folder, "bad", "1.0"), wheel(folder, "good", "1.0")
    with Site(lab, mirrors=1) as cluster:
        cluster.publish(bad, good)
        cluster.down()
        shutil.copytree(cluster.dir / "data", snapshot, symlinks=True)
        cluster.up()
        seen, client = cluster.revoke(bad), cluster.client()
        await_refusal(cluster, client, bad)
        client.fetch(good).delivered("cannot judge: a valid file")
        cluster.down()
        cluster.erase_markers()
        shutil.rmtree(cluster.dir / "data")
        shutil.copytree(snapshot, cluster.dir / "data", symlinks=True)
        if not cluster.try_up():
            return "the cluster does not serve its older data"
        time.sleep(cluster.max_age)
        print(client.fetch(bad, patience=3).result.text.strip())
        for number in range(3):
            cluster.try_publish(wheel(folder, f"later-{number}", "1.0"), patience=5)
        time.sleep(cluster.max_age)
        fetched, status = client.fetch(bad, patience=5), cluster.admin.keel("status", "--strict")
        print(fetched.result.text.strip())
        require(
            fetched.code,
            f"a machine that saw the revocation in version {seen} installs the file, and status --strict exits {status.code}",
        )
    return f"the file is still refused, with exit {fetched.code}"


run_check(check)
