"""Holds if a publish of over 2,000 files is all or nothing, also when another write comes in
between (CMD-4).

`keel publish --help`: "If any file is rejected, none is published." While a publish of 6,001
files is uploading, someone else publishes other bytes under the name of its last file. The first
command is paused meanwhile, as by a slow link. Today it exits 1 and leaves thousands of its
files published, under names that can never take other bytes. Either publish may lose, but the
loser must leave nothing. Control: if the name was taken beforehand, none is published.
"""

import json
import os
import signal
import subprocess
from pathlib import Path

from lib.product import Cluster, Lab, require, run_check, tarball, wait_for

FILES = 6001


def check(lab: Lab) -> str:
    dist = lab.folder("dist")
    ours = [tarball(dist, f"part-{n:05}", "1.0.0") for n in range(FILES)]
    rival = tarball(lab.folder(), ours[-1].name, "1.0.0", padding=100)
    taken, clash = (tarball(lab.folder(), "zz-taken", "1.0.0", padding=n) for n in (100, 200))
    with Cluster(lab, mirrors=1, max_age=30, arguments=["--signers", 0]) as cluster:

        def published() -> int:
            """Of every thousandth file."""
            return sum(cluster.client().fetch(it).right for it in ours[:-1:1000])

        def stored() -> int:
            return sum(it.stat().st_size for it in (cluster.authorities[0].dir / "blobs").glob("*.pack"))

        cluster.publish(taken)
        require(cluster.try_publish(dist, clash).code == 1 and not published(), "cannot judge: a name that was taken before")
        before, admin = stored(), cluster.admin
        command = subprocess.Popen([lab.keel, "publish", dist, "--json", "--timeout", "100"], env=admin.env, cwd=admin.home,
                                   stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True)  # fmt: skip
        wait_for(lambda: stored() > before, 90, "cannot judge: no upload began", every=0.005)
        os.kill(command.pid, signal.SIGSTOP)
        other = cluster.try_publish(rival, patience=15)
        os.kill(command.pid, signal.SIGCONT)
        said = json.loads(command.communicate(timeout=120)[0])
        print(said.get("message", "published"))
        require(other.code == 0 or said["ok"], "cannot judge: both publishes failed")
        count = published()
    figure = f"the publish exits {command.returncode}, and {count} of 6 sampled files of it install"
    require(count == (6 if said["ok"] else 0), figure)
    return figure


run_check(check, setup=not Path(".venv/bin/keel").exists())
