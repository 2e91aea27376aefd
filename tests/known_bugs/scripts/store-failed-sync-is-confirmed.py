"""Holds if a replica gives its receipt for a large file only once the file's name is on disk, even
after a sync has failed.

One of three replicas is down. The follower renames the file into place, and the sync of its
folder fails once with EIO. Today the leader asks again, the follower finds the file in place and
gives its receipt, and the publish is confirmed, though it is durable on one replica of three.
After a power cut in which only the leader loses its disk, the file is gone. A publish that fails
is made again. Control: a file that met no failure survives the same cut.
"""

from lib.authority_kit import Site, empty
from lib.disk_kit import Disk
from lib.product import Lab, require, run_check, wheel


def check(lab: Lab) -> str:
    disk, folder, cluster = Disk(lab), lab.folder(), Site(lab, authorities=3, mirrors=1)
    plain, unlucky = (wheel(folder, name, "1.0", padding=2 << 20) for name in ("plain", "unlucky"))
    cluster.admin.env |= disk.env
    with cluster:
        leader = cluster.leader()
        follower, absent = (it for it in cluster.authorities if it is not leader)
        absent.kill()
        large = follower.dir.resolve() / "blobs" / "large"
        cluster.publish(plain)
        disk.fail_once(large / "*")
        if (first := cluster.try_publish(unlucky)).code:
            print(first.text.strip())
            cluster.try_publish(unlucky).ok("the second publish, on a disk that works again")
        require(disk.has_struck(), "cannot judge: the follower synced no folder of large files")
        for node in (follower, leader, *cluster.mirrors):
            node.kill()
        for path in list(large.glob("*/*")):
            if not (disk.has_entry(path) and disk.has_entry(path.parent)):
                print(f"no sync has covered the name of {path.name[:12]} on {follower.name}")
                path.unlink()
        cluster.erase_markers()
        empty(leader)
        cluster.up()
        cluster.client().fetch(plain).delivered("cannot judge: the file that met no failure")
        fetched = cluster.client().fetch(unlucky, patience=15)
        print(fetched.result.text.strip())
        require(
            fetched.right,
            f"a confirmed publish is lost after one failed sync and one lost disk of three: fetch exits {fetched.code}",
        )
    return "the confirmed file survives"


run_check(check)
