"""Holds if revoked bytes are gone from a mirror's disk after a power cut that came just after their
erasure (STOP-2, P4).

A mirror erases a small file by writing zeros into its pack and deleting its row from the index,
and syncs neither. The kernel writes files back one by one, so a power cut can keep the deletion
and lose the zeros. Here that is done to each pack that no sync has covered. Today the erasure at
the next start and the scrub both go by rows, so the bytes stay until their pack is evicted,
where the manual says "until the scrub reaches them". They are not served.
Control: if the power cut loses both writes, the next start erases the bytes.
"""

import time
from pathlib import Path

from lib.disk_kit import Disk
from lib.product import Cluster, Lab, require, run_check, wait_for, wheel

MAX_AGE = 10  # the scrub makes a pass this often


def check(lab: Lab) -> str:
    disk = Disk(lab)
    with Cluster(lab, mirrors=1, max_age=MAX_AGE) as cluster:
        mirror = cluster.mirrors[0]
        mirror.kill()
        mirror.start(disk.env)
        mirror.wait_healthy()

        def stays(name: str, lost: str) -> bool:
            bad, good = (wheel(lab.folder(), f"{name}-{it}", "1.0", padding=20_000) for it in ("bad", "good"))
            cluster.publish(bad, good)
            for package in (bad, good):
                cluster.client().fetch(package).delivered("cannot judge: a first fetch")

            def on_disk() -> bool:
                return any(bad.data in path.read_bytes() for path in mirror.dir.glob("blobs/*.pack"))

            time.sleep(3)
            disk.settle()
            before = {path: path.read_bytes() for path in mirror.dir.glob(f"blobs/{lost}") if path.is_file()}
            require(on_disk(), "cannot judge: the mirror did not keep the file")
            cluster.revoke(bad)
            wait_for(lambda: not on_disk(), 10, "cannot judge: the bytes were not erased")
            time.sleep(2)
            mirror.kill()
            for path in before.keys() & set(disk.unsynced(mirror.dir / "blobs")):
                path.write_bytes(before[path])
            mirror.start(disk.env)
            mirror.wait_healthy()
            time.sleep(4 * MAX_AGE)
            require(mirror.blob(bad)[0] == 410, "the revoked file is served")
            return on_disk()

        require(not stays("both", "*"), "cannot judge: the bytes stay also if both writes are lost")
        kept = stays("zeros", "*.pack")
    figure = (
        f"{4 * MAX_AGE} s and three passes of the scrub after the start, the revoked file is "
        f"{'whole on' if kept else 'off'} the disk"
    )
    require(not kept, figure)
    return figure


run_check(check, setup=not Path(".venv/bin/keel").exists())
