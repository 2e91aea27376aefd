"""A gateway should go on serving when one of its workers is frozen, as it does when one is killed.

P5, GW-1. The kernel goes on giving that worker its share of the connections, and they hang. Most probes of /healthz reach another worker and
pass, so a supervisor seldom restarts the gateway either.

Trigger: SIGSTOP of one of three workers, which stands for one that is stuck.
Cause: run (gateway/main.py) waits only for a worker to end, and each worker has a listening socket of its own.
"""

import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import write_token
from images2_kit import request, started_gateway
from product import Cluster, _descendants, require, run_check


def check(lab):
    with Cluster(lab, mirrors=1, max_age=60) as cluster:
        process, address = started_gateway(lab, cluster.client(), workers=3)
        path, login = (
            "/generic/tool/1/tool.bin",
            {"Authorization": f"Bearer {write_token(cluster)}"},
        )
        require(
            request(address, "PUT", path, b"tool", login).status == 200,
            "cannot judge: a publish failed",
        )

        def failures(number, seconds):
            os.kill(_descendants(process.pid)[0], number)
            time.sleep(seconds)
            with ThreadPoolExecutor(40) as pool:
                return sum(
                    pool.map(
                        lambda _: request(address, "GET", path, None, login, 15).body != b"tool",
                        range(40),
                    )
                )

        require(
            not failures(signal.SIGKILL, 3), "cannot judge: downloads fail after a worker is killed"
        )
        failed = failures(signal.SIGSTOP, 45)
    require(
        not failed,
        f"45 s after one of three workers froze, {failed} of 40 downloads got no answer in 15 s",
    )
    return "every download is answered"


run_check(check)
