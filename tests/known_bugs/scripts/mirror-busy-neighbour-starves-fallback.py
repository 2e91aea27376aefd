"""When a machine's usual mirror is frozen, it should install from another one that serves everybody else within a second (P5).

The other mirror is fully used but not overloaded: it has a short queue that does not grow. Machines that fall back to it get no
answer in their 30 s, and exit 4. So do agents, and machines with the default order of mirrors. 0.4.0 served them after 17 s.
Cause: `Race._start` marks every attempt that begins 0.25 s into a call as late, and `CallerQueue.take_next` serves late callers only
when no other waits. So a fallback is never let in by a mirror that always has a queue.
Control: at the same time, machines whose usual mirror is the busy one all install.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from mirror2_kit import Crowd, crowded_core
from product import Cluster, Lab, paused, require, run_check, wheel

INSTALLS, CALLERS = 5, 16


def check(lab: Lab) -> str:
    package, popular = (
        wheel(lab.folder(), "valid", "1.0"),
        wheel(lab.folder(), "popular", "1.0", padding=1_000_000),
    )
    with Cluster(lab, mirrors=2, max_age=90, arguments=["--tls"]) as cluster:
        cluster.publish(package, popular)
        frozen, busy = cluster.mirrors
        cluster.client(busy).fetch(package, popular).delivered("cannot judge: a first fetch")

        def install(number: int, *mirrors):
            time.sleep(2 + number)
            return cluster.client(*mirrors).fetch(package)

        with paused(frozen):
            cluster.client(frozen, busy).fetch(package).delivered(
                "cannot judge: a fallback to an idle mirror"
            )
            with (
                crowded_core([busy], rivals=4),
                Crowd(busy, popular, 1, CALLERS) as crowd,
                ThreadPoolExecutor(2 * INSTALLS) as pool,
            ):
                running = [
                    [pool.submit(install, n, *order) for n in range(INSTALLS)]
                    for order in ((busy, frozen), (frozen, busy))
                ]
                direct, fallen = ([it.result() for it in each] for each in running)
    for name, results in ("direct", direct), ("fallback", fallen):
        print(
            f"{name}, seconds and exit codes:",
            [(round(it.result.seconds), it.code) for it in results],
        )
    print(f"the mirror served {crowd.rate:.0f} others a second")
    require(
        any(it.right for it in direct), "cannot judge: the busy mirror served no install at all"
    )
    refused = [it for it in fallen if not it.right]
    require(
        not refused,
        f"{len(refused)} of {INSTALLS} machines whose usual mirror was frozen were refused, by one whose queue took {CALLERS / crowd.rate:.1f} s",
    )
    return "all fell back"


run_check(check, setup=False)
