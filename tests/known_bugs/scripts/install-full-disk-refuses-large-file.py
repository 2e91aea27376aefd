"""Holds if a machine gets a file of over 1 MiB while the disk of its KEEL_HOME is full, and the
target has room (FLT-7).

docs/reliability.md: when "a client's disk is full", it "installs without caching". That is so
for a small file. Today a wheel of 3 MiB is refused even by `keel fetch`, since the client can
receive it only into its cache. The same page admits it among its assumptions. KEEL_HOME is on a
small file system in memory, in a mount namespace of its own.
Controls: a large file arrives while there is room, and a small one does on the full disk.
"""

import os
import sys

from lib.product import Cluster, Lab, require, run_check, wheel
from lib.reportkit import said


def check(lab: Lab) -> str:
    first, large = (wheel(lab.folder(), name, "1.0", padding=3 << 20) for name in ("first", "large"))
    small = wheel(lab.folder(), "small", "1.0")
    with Cluster(lab, mirrors=1, max_age=90) as cluster:
        cluster.publish(first, large, small)
        lab.sh("mount", "-t", "tmpfs", "-o", "size=16m", "none", disk := lab.folder("disk")).ok("cannot judge: mount")
        try:
            client = cluster.client(env={"KEEL_HOME": str(disk / "keel")})
            client.fetch(first).delivered("cannot judge: with room")
            for cached in [it for it in disk.rglob("*") if it.is_file() and it.stat().st_size > 1 << 20]:
                cached.unlink()  # so that pruning cannot make room
            lab.sh("sh", "-c", f"cat /dev/zero > {disk}/filler")
            require(os.statvfs(disk).f_bavail == 0, "cannot judge: the disk is not full")
            client.fetch(small).delivered("cannot judge: a small file on the full disk")
            fetched = client.fetch(large, patience=10)
        finally:
            lab.sh("umount", "-l", disk)
    print(said(fetched.result))
    figure = f"a fetch of 3 MiB to another disk exits {fetched.code} while KEEL_HOME's disk is full"
    require(fetched.right, figure)
    return figure


if "OWN_MOUNTS" not in os.environ:
    user = [] if os.getuid() == 0 else ["--map-root-user"]
    os.execvpe("unshare", ["unshare", "--mount", *user, sys.executable, __file__], os.environ | {"OWN_MOUNTS": "1"})
run_check(check, setup=False)
