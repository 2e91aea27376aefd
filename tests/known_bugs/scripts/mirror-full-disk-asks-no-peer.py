"""Holds if a mirror with a full disk relays a large file from its peer while the authority is down
(FLT-7, FLT-4, FLT-2, P5).

"A mirror shrinks its cache and relays the rest", and without the authority it "gets beats, bytes
and the time from its peers". Today a file over 1 MiB that it cannot store is relayed from the
replicas alone. So it answers 502 under a fresh beat, although the mirror beside it has the file.
Controls: with the same full disk a large file arrives while the replica runs, and a small one
from the peer while it does not.
"""

import contextlib
import os
import sys
import time
from pathlib import Path

from lib.product import Cluster, Lab, require, run_check, wheel


def check(lab: Lab) -> str:
    small = wheel(lab.folder(), "small", "1.0", padding=500_000)
    first, large = (wheel(lab.folder(), name, "1.0", padding=5_000_000) for name in ("first", "large"))
    with Cluster(lab, mirrors=2, max_age=90) as cluster:
        mirror, peer = cluster.mirrors
        mirror.kill()
        lab.sh("mount", "-t", "tmpfs", "-o", "size=400m", "small", mirror.dir).ok("cannot judge: mount")
        try:
            mirror.start()
            mirror.wait_healthy()
            with contextlib.suppress(OSError), open(mirror.dir / "filler", "wb", 0) as filler:
                while filler.write(bytes(1 << 16)):
                    pass
            cluster.publish(small, first, large)
            cluster.client(mirror).fetch(first).delivered("cannot judge: a large file while the replica runs")
            cluster.client(peer).fetch(small, large).delivered("cannot judge: from the peer")
            cluster.authorities[0].kill()
            time.sleep(1)
            cluster.client(peer).fetch(small, large).delivered("cannot judge: from the peer, in the outage")
            cluster.client(mirror).fetch(small).delivered("cannot judge: a small file in the outage")
            fetched = cluster.client(mirror).fetch(large)
        finally:
            lab.sh("umount", "--lazy", mirror.dir)
    print(fetched.result.text[:400])
    figure = f"a file of 5 MB that the peer has: exit {fetched.code} after {fetched.result.seconds:.0f} s"
    require(fetched.right, figure)
    return figure


if not os.environ.get("IN_OWN_NAMESPACE"):  # so that the small disk is seen by this script alone
    os.environ["IN_OWN_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv])
run_check(check, setup=not Path(".venv/bin/keel").exists())
