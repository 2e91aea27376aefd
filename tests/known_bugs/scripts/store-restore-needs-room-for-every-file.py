"""The documented restore must work on a replica whose disk is smaller than all files, if the
cluster has stores.

Sparing the replicas such disks is what stores are for. The replica has run on this disk, both
stores are well, and only its data folder is lost. Today `keel restore` copies every file of the
backup onto it, fails with the disk full, and leaves a folder that the next attempt refuses.
Control: all the files were published through that same disk.
"""

import os
import shutil
import sys

from lib.product import Cluster, Lab, require, run_check, wait_for, wheel
from lib.store_kit import Store, stores_file, within

DISK_MB, FILES, FILE_MB = 128, 24, 7


def check(lab: Lab) -> str:
    stores = Store(lab, "eu", "region-0"), Store(lab, "us", "region-1")
    with Cluster(lab, mirrors=1, max_age=30, arguments=["--stores", stores_file(lab, *stores)]) as cluster:
        replica, copy, backup = cluster.authorities[0], lab.folder() / "data", lab.folder() / "backup"
        config = "--config", replica.command[replica.command.index("--config") + 1]
        replica.kill()
        shutil.copytree(replica.dir, copy, symlinks=True)
        lab.sh("mount", "-t", "tmpfs", "-o", f"size={DISK_MB}m", "small", replica.dir).ok("cannot judge: mount")
        try:
            shutil.copytree(copy, replica.dir, symlinks=True, dirs_exist_ok=True)
            replica.start()
            replica.wait_healthy()
            files = [wheel(lab.folder(), f"saved{n}", "1.0", padding=FILE_MB << 20) for n in range(FILES)]
            for file in files:
                wait_for(lambda: cluster.try_publish(file).code == 0, 30, "cannot judge: a publish")
            wait_for(lambda: all(it.has(files[-1]) for it in stores), 30, "cannot judge: the stores' copies")
            cluster.admin.keel("backup", backup, *config).ok("cannot judge: the backup")
            replica.kill()
            for path in replica.dir.iterdir():
                shutil.rmtree(path) if path.is_dir() else path.unlink()
            restored = cluster.admin.keel("restore", backup, *config)
            said = restored.text.replace(str(lab.tmp), "").strip().splitlines()[-1]
            figure = f"{FILES * FILE_MB} MB in the stores, a disk of {DISK_MB} MB: the restore exits {restored.code}"
            require(restored.code == 0, f"{figure}: {said[:60]} ... {said[-100:]}")
            replica.start()
            replica.wait_healthy()
            require(within(30, lambda: cluster.client().fetch(*files).right), f"{figure}, but files do not install")
        finally:
            lab.sh("umount", "--lazy", replica.dir)
    return figure


if not os.environ.get("IN_OWN_NAMESPACE"):  # so that the small disk is seen by this script alone
    os.environ["IN_OWN_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv])
run_check(check, setup=not os.path.exists(".venv/bin/keel"))
