"""P5: a mirror must go on serving when one of its three processes is frozen, as it does when one is
killed.

The kernel keeps giving that process its share of the connections, and the main one keeps sending
it misses. Today nothing notices: long after the 20 s that a stuck node is allowed, it has not
been replaced, and machines that have only this mirror are refused as stale while its beat is
fresh. Control: after a worker is killed, every fetch works.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lib.product import Cluster, Lab, require, run_check, wheel

FETCHES = 24


def check(lab: Lab) -> str:
    files = [wheel(lab.folder(), f"valid{n}", "1.0") for n in range(FETCHES)]
    with Cluster(lab, mirrors=1, max_age=90, arguments=["--workers", 3]) as cluster, ThreadPoolExecutor(4) as pool:
        mirror = cluster.mirrors[0]

        def harm(number: int, seconds: int) -> list:
            workers = [it for it in mirror.processes()[1:] if "worker" in Path(f"/proc/{it}/cmdline").read_text()]
            require(len(workers) == 2, "cannot judge: the mirror has not two workers")
            os.kill(workers[0], number)
            time.sleep(seconds)
            fetches = pool.map(lambda client, file: client.fetch(file), [cluster.client() for _ in files], files)
            return [it for it in fetches if not it.right]

        cluster.publish(*files)
        require(not harm(signal.SIGKILL, 5), "cannot judge: fetches fail after a worker was killed")
        failed = harm(signal.SIGSTOP, 40)
        print(*(it.result.text.strip()[:250] for it in failed[:1]))
    figure = (
        f"40 s after one process froze, {len(failed)} of {FETCHES} fetches fail, with exit codes "
        f"{sorted({it.code for it in failed})}"
    )
    require(not failed, figure)
    return figure


run_check(check, setup=not os.path.exists(".venv/bin/keel"))
