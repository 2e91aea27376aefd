"""Replicas with full disks must still save revocations after an orderly restart (FLT-7, REC-1).

Trigger: another program keeps the replicas' disks full, as a runaway log does. The replicas get
SIGTERM and are started again, one at a time.

Cause: the room for the log is set aside behind log.sqlite-wal. SQLite deletes that file, and
log.sqlite-shm, when the log is closed. The other program takes the room, and the replica can no
longer open its log.

Controls: with full disks a revocation is saved before the restarts, and after restarts by SIGKILL.
"""

import contextlib
import os
import shutil
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from product import Cluster, Lab, Node, Short, require, run_check, wait_for, wheel


def fill(folder: Path) -> None:
    with (
        contextlib.suppress(OSError),
        open(folder / "other-programs-log", "ab", buffering=0) as file,
    ):
        for _ in range(100):
            file.write(bytes(1 << 20))


def end(replica: Node, number: int) -> None:
    require(replica.processes(), f"cannot judge: {replica.name} is not running")
    os.kill(replica.pid, number)
    wait_for(lambda: not replica.processes(), 30, f"cannot judge: {replica.name} did not end")
    time.sleep(0.3)


def check(lab: Lab) -> str:
    with (
        contextlib.ExitStack() as stack,
        Cluster(lab, authorities=3, mirrors=1, max_age=90) as cluster,
    ):
        cluster.publish(*(packages := [wheel(lab.folder(), f"p{n}", "1.0") for n in range(3)]))
        for replica in cluster.authorities:
            end(replica, signal.SIGTERM)
            shutil.copytree(replica.dir, copy := lab.folder() / "data", symlinks=True)
            lab.sh("mount", "-t", "tmpfs", "-o", "size=96m", "small", replica.dir).ok(
                "cannot judge: mount"
            )
            stack.callback(lab.sh, "umount", "--lazy", replica.dir)
            shutil.copytree(copy, replica.dir, symlinks=True, dirs_exist_ok=True)
            replica.start()
            replica.wait_healthy()
        cluster.publish(wheel(lab.folder(), "another", "1.0"))
        time.sleep(1)
        for replica in cluster.authorities:
            fill(replica.dir)
        cluster.try_revoke(packages.pop()).ok("cannot judge: a revocation on full disks")
        for number, prefix in ((signal.SIGKILL, "cannot judge: "), (signal.SIGTERM, "")):
            for replica in cluster.authorities:
                end(replica, number)
                fill(replica.dir)
                replica.start()
                with contextlib.suppress(Short):
                    replica.wait_healthy(15)
            revoked = cluster.try_revoke(packages.pop(), patience=15)
            down = [it.name for it in cluster.authorities if not it.healthy()]
            if revoked.code:
                print(cluster.admin.keel("status").text)
            require(
                revoked.code == 0,
                f"{prefix}after restarts by {number.name} on full disks, {len(down)} of 3 replicas"
                f" do not serve, and `keel revoke` exits {revoked.code}",
            )
    return "replicas with full disks save revocations after orderly restarts"


if not os.environ.get("IN_OWN_NAMESPACE"):  # so that the small disks are seen by this script alone
    os.environ["IN_OWN_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv])
run_check(check, setup=not os.path.exists(".venv/bin/keel"))
