"""With KEEL_SHARED_CACHE, a full disk should cost only time (SHARE-4, P5).

Jobs on one host share a cache, and each has a KEEL_HOME of its own on the same disk, which goes when the job ends, as
docs/sharing.md advises. The disk has less room than the default budget of 20 GiB, so in plain use the shared cache grows
until only the disk's reserve is free (a tenth, at most 256 MiB). From then on every fetch of a file that is larger than the
reserve exits 1 with "No space left on device", even if the shared cache has that very file, and nothing ever makes room.
Cause: `Download.__init__` reserves its spool before `SharedCache.sharing` can prune, and `Cache.spool` evicts only its own home's files.
Control: the same jobs work on the same disk without a shared cache, also with one home for all, whose cache gives way.
"""

import os
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from product import Cluster, Lab, require, run_check, wheel

DISK_MIB, LARGE_MIB, USUAL_MIB, JOBS = 300, 110, 5, 20


def check(lab: Lab) -> str:
    usual = [
        [wheel(lab.folder(), f"lib{job}x{n}", "1.0", padding=USUAL_MIB << 20) for n in range(3)]
        for job in range(JOBS)
    ]
    large = wheel(lab.folder(), "large", "1.0", padding=LARGE_MIB << 20)
    with Cluster(lab, mirrors=1, max_age=90) as cluster:
        cluster.publish(large, *(it for job in usual for it in job))

        def host(shared: bool) -> tuple[list, int]:
            lab.sh(
                "mount",
                "-t",
                "tmpfs",
                "-o",
                f"size={DISK_MIB}m",
                "tmpfs",
                disk := lab.folder("disk"),
            ).ok("cannot judge: mount")
            (disk / "tmp").mkdir()
            env = {"KEEL_HOME": str(disk / "home"), "TMPDIR": str(disk / "tmp")}
            client = cluster.client(
                env=env | ({"KEEL_SHARED_CACHE": str(disk / "shared")} if shared else {})
            )

            def job(*packages):
                fetched = client.fetch(*packages)
                if shared:
                    shutil.rmtree(disk / "home")
                return fetched

            try:
                for packages in usual:
                    job(*packages).delivered("cannot judge: a job with files of the usual size")
                return [job(large) for _ in range(3)], shutil.disk_usage(disk).used >> 20
            finally:
                lab.sh("umount", "-l", disk)

        for fetched in host(shared=False)[0]:
            fetched.delivered("cannot judge: without a shared cache")
        tries, used = host(shared=True)
    failed = [it for it in tries if not it.right]
    for fetched in failed[:1]:
        print(fetched.result.text)
    require(
        not failed,
        f"{len(failed)} of 3 fetches of a valid file of {len(large.data) >> 20} MiB exited {failed and failed[0].code}, on a disk of {DISK_MIB} MiB that holds nothing but {used} MiB of shared cache",
    )
    return "the shared cache gave way"


if "OWN_MOUNTS" not in os.environ:
    user = [] if os.getuid() == 0 else ["--map-root-user"]
    os.execvpe(
        "unshare",
        ["unshare", "--mount", *user, sys.executable, __file__],
        os.environ | {"OWN_MOUNTS": "1"},
    )
run_check(check, setup=False)
