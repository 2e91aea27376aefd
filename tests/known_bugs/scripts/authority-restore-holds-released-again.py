"""Holds if a restore leaves a hold ended that was ended before the disk was lost, where a mirror
knows that.

A package is held, a backup is made, and the hold is released. The replica then loses its disk,
and is restored beside its running mirror. Today the stricter state wins, so the valid package is
refused again. journal/lost-history.md admits it.
Control: it installs after the release.
"""

import shutil

from lib.intake_kit import becomes, fetch_code
from lib.product import Cluster, Lab, require, run_check, wheel


def check(lab: Lab) -> str:
    package = wheel(lab.folder(), "sound", "1.0")
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(package)
        replica, backup = cluster.authorities[0], lab.folder() / "backup"
        config = "--config", cluster.dir / "nodes" / replica.name / "node.toml"
        cluster.admin.keel("hold", package.purl, "--reason", "unsure").ok("cannot judge: keel hold")
        cluster.admin.keel("backup", backup, *config).ok("cannot judge: keel backup")
        cluster.admin.keel("release", package.purl).ok("cannot judge: keel release")
        require(fetch_code(cluster, package) == 0, "cannot judge: it is refused after the release")
        replica.kill()
        shutil.rmtree(replica.dir)
        print(cluster.admin.keel("restore", backup, *config).ok("cannot judge: keel restore").text)
        cluster.up()
        becomes(lambda: fetch_code(cluster, package) in (0, 3), 40)
        cluster.publish(later := wheel(lab.folder(), "later", "1.0"))
        require(fetch_code(cluster, later) == 0, "cannot judge: the restored cluster does not serve")
        code = fetch_code(cluster, package)
    figure = f"after the restore a fetch of the released package exits {code}"
    require(code == 0, figure)
    return figure


run_check(check, setup=False)
