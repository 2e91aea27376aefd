"""With a full disk a node still saves revocations (FLT-7).

Another program keeps taking every free inode of the only replica's disk. The replica is restarted in order, by SIGTERM.
Right: it saves a revocation. Today it cannot open its log and stays recovering, so nothing is revoked, and installs end.
Cause: at an orderly close SQLite deletes the log's -wal and -shm files, and cannot make them again.
Control: on the same disk, it saves a revocation after a restart by SIGKILL.
"""

import contextlib
import itertools
import os
import shutil
import signal
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import run, within
from authority_kit import Site
from product import wait_for, wheel


def check(lab):
    with Site(lab, mirrors=1, max_age=30, arguments=["--signers", 0]) as site:
        replica, copy = site.authorities[0], lab.folder() / "data"
        site.publish(*(packages := [wheel(lab.folder(), name, "1.0") for name in ("one", "two")]))
        replica.kill()
        shutil.copytree(replica.dir, copy, symlinks=True)
        lab.sh("mount", "-t", "tmpfs", "-o", "size=400m,nr_inodes=500", "small", replica.dir).ok(
            "cannot judge: mount"
        )

        def fill():
            for number in itertools.count():
                with contextlib.suppress(OSError):
                    (replica.dir / "others" / str(number)).touch()
                time.sleep(0.001)

        def revoked_after(number, package):
            os.kill(replica.pid, number)
            wait_for(lambda: not replica.processes(), 20, "cannot judge: it did not end")
            time.sleep(1)
            replica.start()
            within(20, replica.healthy)
            return site.try_revoke(package, patience=10)

        try:
            shutil.copytree(copy, replica.dir, symlinks=True, dirs_exist_ok=True)
            (replica.dir / "others").mkdir()
            replica.start()
            replica.wait_healthy()
            threading.Thread(target=fill, daemon=True).start()
            wait_for(
                lambda: not os.statvfs(replica.dir).f_ffree,
                30,
                "cannot judge: the disk did not fill",
            )
            revoked_after(signal.SIGKILL, packages[0]).ok("cannot judge: the control")
            revoked_after(signal.SIGTERM, packages[1]).ok(
                "a revocation after an orderly restart without free inodes"
            )
        finally:
            lab.sh("umount", "--lazy", replica.dir)
    return "it is saved"


if not os.environ.get("IN_OWN_NAMESPACE"):  # so that the small disk is seen by this script alone
    os.environ["IN_OWN_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv])
run(check)
