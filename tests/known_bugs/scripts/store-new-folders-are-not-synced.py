"""Holds if each folder that keel makes is synced in its parent before anything in it is confirmed.

fsync(2) says that a file's entry is on disk only once its folder has been synced too, and so on
upwards. Today the folders from `mkdir(parents=True)` never are: the deployment with its keys, a
replica's data, a backup, and a client's home with its trusted state. A power cut may take each
away whole. Journalling file systems usually hide this, as they keep changes in order.
Control: the entries inside those folders are seen to be synced.
"""

from lib.authority_kit import Site
from lib.disk_kit import Disk
from lib.product import Lab, require, run_check, wheel


def check(lab: Lab) -> str:
    disk, cluster, backup = Disk(lab), Site(lab, mirrors=1), lab.folder() / "backup"
    cluster.admin.env |= disk.env
    with cluster:
        replica, client = cluster.authorities[0], cluster.client(env=disk.env)
        client.keel_home.rmdir()
        cluster.publish(package := wheel(lab.folder(), "own", "1.0"))
        client.fetch(package).delivered("cannot judge: a fetch")
        cluster.backup(backup).ok("cannot judge: keel backup")
        relied_on = {
            "the replica's key": (next(cluster.config(replica).parent.glob("keys/*")), cluster.dir),
            "the confirmed publish": (next(replica.dir.resolve().glob("blobs/*.pack")), cluster.dir),
            "the backup": (backup / "catalog" / "current", backup),
            "the client's state": (next(client.keel_home.glob("*/trusted")), client.keel_home),
        }
        at_risk = []
        for what, (path, top) in relied_on.items():
            require(disk.has_entry(path), f"cannot judge: no sync of {what} was seen")
            if loose := [it for it in path.parents if it.is_relative_to(top) and not disk.has_entry(it)]:
                print(f"{what}: no sync has covered", *(it.relative_to(top.parent) for it in loose))
                at_risk.append(what)
    figure = f"{len(at_risk)} of 4 confirmed things lie in a folder whose own entry was never synced {at_risk}"
    require(not at_risk, figure)
    return figure


run_check(check)
