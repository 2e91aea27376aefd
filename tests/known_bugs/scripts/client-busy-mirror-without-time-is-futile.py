"""A fresh machine should keep trying for its --timeout while a busy mirror has a fresh beat, and only the time is late (P5).

The mirror is saturated, and the replica and the signer stall for 14 s, as on a crowded host. The beat is good for 85 s.
`keel fetch --timeout 30` is refused as stale after a few seconds, though it would have worked well within its timeout.
Cause: after one late answer the mirror's hint says that it has no time. `Survey.sort` then counts it as futile and not as busy,
so `Race._hopeless` ends the search after HOPELESS (3 s), and `Link.fresh_head` does not look again.
Control: a fresh machine installs from the mirror under the same load, before the stall and after it.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from mirror2_kit import Crowd, crowded_core
from product import Cluster, Lab, paused, require, run_check, wheel

STALL, TIMEOUT, INSTALLS = 14, 30, 3


def check(lab: Lab) -> str:
    package, popular = (
        wheel(lab.folder(), "valid", "1.0"),
        wheel(lab.folder(), "popular", "1.0", padding=1_000_000),
    )
    with Cluster(lab, mirrors=1, max_age=90, arguments=["--tls"]) as cluster:
        cluster.publish(package, popular)
        cluster.client().fetch(package, popular).delivered("cannot judge: a first fetch")
        with (
            crowded_core(cluster.mirrors, rivals=2),
            Crowd(cluster.mirrors[0], popular, 1),
            ThreadPoolExecutor(INSTALLS) as pool,
        ):
            time.sleep(2)
            cluster.client().fetch(package).delivered("cannot judge: before the stall")
            with paused(*cluster.authorities, *cluster.having("signer")):
                running = [
                    pool.submit(cluster.client().fetch, package, patience=TIMEOUT)
                    for _ in range(INSTALLS)
                ]
                time.sleep(STALL)
            time.sleep(3)
            cluster.client().fetch(package).delivered("cannot judge: after the stall")
            refused = [it.result() for it in running if not it.result().right]
    for fetched in refused[:1]:
        print(fetched.result.text[:300])
    ends = ", ".join(f"exit {it.code} after {it.result.seconds:.0f} s" for it in refused)
    require(
        not refused,
        f"{len(refused)} of {INSTALLS} valid installs gave up early ({ends}), with a timeout of {TIMEOUT} s and a stall of {STALL} s",
    )
    return "all waited, and were served"


run_check(check, setup=False)
