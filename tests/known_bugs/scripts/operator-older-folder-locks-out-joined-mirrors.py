"""A key that is rotated from an older copy of the operator's folder should leave mirrors able to join, or be refused.

Promises: OPS-2, JOIN-1, JOIN-5. Trigger: the copy is from before `keel admin join-token`. `rotate-key` exits 0, and
`keel status` has no warning. While that replica leads, no mirror can join, and each admitted one exits when it restarts.
Cause: `Operator._commit` in cluster/operations.py seals the intermediate CA for new keys only if this folder has sent
one, without asking the catalog. `JoiningMirror._get_in` then ends on the refusal, although its last admission would do.
"""

import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from operator2_kit import Joined, join_file, status
from product import Cluster, require, run_check, wait_for, wheel


def serves_after_rotation(lab, from_older_copy):
    with Cluster(lab, mirrors=1, arguments=["--tls"]) as cluster:
        cluster.publish(package := wheel(lab.folder(), "lib", "1.0"))
        folder = lab.folder("operator") / "prod"

        def copy():
            return shutil.copytree(
                cluster.dir, folder, ignore=shutil.ignore_patterns("data", "cluster.json")
            )

        if from_older_copy:
            copy()
        mirror = Joined(lab, file := join_file(cluster))
        if not from_older_copy:
            copy()
        url = mirror.url.replace("http:", "https:")
        wait_for(
            lambda: url in str(status(cluster)["nodes"]),
            30,
            "cannot judge: the mirror did not join",
        )

        name = cluster.authorities[0].name
        ours, on_machine = (it / "nodes" / name / "keys" for it in (folder, cluster.dir))

        def rotate():
            return cluster.admin.keel("admin", "rotate-key", name, "--dir", folder)

        rotate()  # which says to copy the keys, and to run it again
        shutil.copytree(ours, on_machine, dirs_exist_ok=True)
        time.sleep(2)
        if rotate().code == 0:  # which says to delete the old key
            for key in [it for it in on_machine.iterdir() if not (ours / it.name).exists()]:
                key.unlink()
        else:
            require(from_older_copy, "cannot judge: keel admin rotate-key failed")
        time.sleep(3)
        mirror.kill()
        mirror = Joined(lab, file, mirror.port, mirror.data)
        serves = cluster.client(url).fetch(package, patience=15).right
        print(mirror.log.read_text())
        return serves


def check(lab):
    require(serves_after_rotation(lab, False), "cannot judge: it fails from the newest copy too")
    require(
        serves_after_rotation(lab, True),
        "after rotate-key from an older folder, a joined mirror cannot start again",
    )
    return "the joined mirror serves"


run_check(check)
