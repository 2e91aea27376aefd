"""With full disks, replicas must go on signing beats and saving revocations (FLT-7, P5).

Trigger: the replicas' disks get full. Publishes do that to all at once, since each keeps every file;
here a plain file does, which is quicker. Time passes, with some revocations or with no write at all.

Cause: each beat is an entry of the log, and adds two pages to log.sqlite-wal. The room that is set
aside for that file is 2 MiB at first, while SQLite reuses it only from 4 MB on, and only if
log.sqlite can grow, for which nothing is set aside. So 250 beats use the room up: 140 s at a
max-age of 10, and 21 minutes at 90. All replicas then stay "recovering".

Control: the same cluster and commands, with disks that have room.
"""

import contextlib
import os
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from product import Cluster, Lab, require, run_check, wheel

SECONDS = 140
REVOCATIONS = 120  # of one small wheel each. They only shorten the wait


def play(lab: Lab, full: bool) -> str:
    """What went wrong."""
    with Cluster(
        lab, authorities=3, mirrors=1, max_age=10, arguments=["--signers", "0"]
    ) as cluster:
        for replica in cluster.authorities:
            replica.kill()
            shutil.copytree(replica.dir, copy := lab.folder() / "data", symlinks=True)
            mount = "mount", "-t", "tmpfs", "-o", "size=96m", "small", replica.dir
            lab.sh(*mount).ok("cannot judge: mount")
            shutil.copytree(copy, replica.dir, symlinks=True, dirs_exist_ok=True)
            replica.start()
            replica.wait_healthy()
        good, last, *bad = packages = [
            wheel(lab.folder(), f"p{n}", "1.0") for n in range(REVOCATIONS + 2)
        ]
        cluster.publish(*packages)
        machine = cluster.client()
        machine.fetch(good).delivered("cannot judge: a first fetch")
        for replica in cluster.authorities * full:
            with (
                contextlib.suppress(OSError),
                open(replica.dir / "filling", "wb", buffering=0) as file,
            ):
                for _ in range(100):
                    file.write(bytes(1 << 20))
            require(
                shutil.disk_usage(replica.dir).free < 1 << 20, "cannot judge: a disk is not full"
            )
        began = time.monotonic()
        cluster.try_revoke(bad.pop()).ok("cannot judge: the first revocation")
        while time.monotonic() - began < SECONDS and any(
            it.healthy() for it in cluster.authorities
        ):
            cluster.try_revoke(bad.pop(), patience=5) if bad else time.sleep(1)
        waited = time.monotonic() - began
        revoked, fetched = cluster.try_revoke(last, patience=10), machine.fetch(good)
        if fetched.right and revoked.code == 0:
            return ""
        print(cluster.admin.keel("status").text)
        return f"after {waited:.0f} s a valid fetch exits {fetched.code}, and `keel revoke` {revoked.code}"


def check(lab: Lab) -> str:
    _ = lab.nowhere  # made once, ahead of the threads
    try:
        with ThreadPoolExecutor() as pool:
            wrong, control = pool.map(lambda full: play(lab, full), (True, False))
    finally:
        for folder in lab.tmp.glob("cluster-*/keel/data/authority-*"):
            lab.sh("umount", "--lazy", folder)
    require(not control, f"cannot judge: with room, {control}")
    require(not wrong, f"the replicas' disks are full, and {wrong}")
    return f"installs and revocations go on {SECONDS} s after the replicas' disks got full"


if not os.environ.get("IN_OWN_NAMESPACE"):  # so that the small disks are seen by this script alone
    os.environ["IN_OWN_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv])
run_check(check, setup=not os.path.exists(".venv/bin/keel"))
