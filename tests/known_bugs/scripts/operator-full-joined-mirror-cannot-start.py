"""A joined mirror must start on a full disk, as a fixed one does (JOIN-5, FLT-7, P5).

Trigger: something fills a joined mirror's disk, and the mirror is killed and started again.

Cause: `JoiningMirror._load` writes the file `joined` anew at every start, even if nothing in it has
changed, and does not catch the error. With TLS, `_ask` then does the same for tls.pem. So the
mirror exits before it can shrink its cache, at every start.

Controls: the same restart with room on the disk, and a fixed mirror's on a full one.
"""

import contextlib
import os
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from operator2_kit import Joined, join_file
from product import Cluster, Lab, get, require, run_check, wait_for, wheel


def fill(folder: Path) -> None:
    with (
        contextlib.suppress(OSError),
        open(folder / "other-programs-log", "wb", buffering=0) as file,
    ):
        for _ in range(100):
            file.write(bytes(1 << 20))


def serves(mirror: Joined) -> bool:
    def is_settled() -> bool:
        return mirror.process.poll() is not None or get(mirror.url + "/healthz")[0] == 200

    wait_for(is_settled, 40, "the joined mirror neither served nor ended")
    return mirror.process.poll() is None


def check(lab: Lab) -> str:
    with contextlib.ExitStack() as stack, Cluster(lab, mirrors=1, max_age=30) as cluster:
        cluster.publish(package := wheel(lab.folder(), "valid", "1.0"))
        fixed, data, file = cluster.mirrors[0], lab.folder("joined"), join_file(cluster)
        fixed.kill()
        shutil.copytree(fixed.dir, copy := lab.folder() / "data", symlinks=True)
        for folder in (fixed.dir, data):
            lab.sh("mount", "-t", "tmpfs", "-o", "size=64m", "small", folder).ok(
                "cannot judge: mount"
            )
            stack.callback(lab.sh, "umount", "--lazy", folder)
        shutil.copytree(copy, fixed.dir, symlinks=True, dirs_exist_ok=True)
        fixed.start()
        fixed.wait_healthy()
        require(
            serves(joined := Joined(lab, file, data=data)), "cannot judge: the mirror did not join"
        )
        joined.kill()
        require(
            serves(joined := Joined(lab, file, joined.port, data)),
            "cannot judge: no restart with room",
        )
        cluster.client(joined.url).fetch(package).delivered(
            "cannot judge: a fetch from the joined mirror"
        )

        fixed.kill()
        fill(fixed.dir)
        fixed.start()
        wait_for(fixed.healthy, 40, "cannot judge: the fixed mirror did not start on a full disk")
        cluster.client(fixed).fetch(package).delivered(
            "cannot judge: a fetch from the full fixed mirror"
        )

        joined.kill()
        fill(data)
        started = serves(joined := Joined(lab, file, joined.port, data))
        said = joined.log.read_text().replace(str(lab.tmp), "").strip()[-200:]
        require(
            started,
            f"on a full disk a fixed mirror serves, and a joined one exits {joined.process.poll()}: {said}",
        )
        cluster.client(joined.url).fetch(package).delivered("a fetch from the full joined mirror")
    return "a joined mirror starts and serves on a full disk"


if not os.environ.get("IN_OWN_NAMESPACE"):  # so that the small disks are seen by this script alone
    os.environ["IN_OWN_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv])
run_check(check, setup=not os.path.exists(".venv/bin/keel"))
