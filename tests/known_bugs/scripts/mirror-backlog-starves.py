"""No valid install should be refused by a mirror whose whole backlog is a fraction of the clients' timeout (P5).

For 45 s a mirror gets a quarter more callers than it can serve. In order of arrival nobody would wait much over 12 s. But some
`keel fetch` commands get no answer at all in their 30 s and are refused, while callers that came later are served within a second.
Cause: `CallerQueue.take_next` serves the backlog only when no caller under a second old waits, which in any overload is never.
Whoever has waited a second, and every retry and fallback, starves for as long as the overload lasts.
Control: the same commands all work while the mirror is just as saturated, with as many callers as it can serve.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from mirror2_kit import Crowd, crowded_core
from product import Cluster, Lab, require, run_check, wheel

TIMES, SECONDS, INSTALLS = 1.25, 45, 30


def check(lab: Lab) -> str:
    package, popular = (
        wheel(lab.folder(), "valid", "1.0"),
        wheel(lab.folder(), "popular", "1.0", padding=1_000_000),
    )
    with Cluster(lab, mirrors=1, max_age=90, arguments=["--tls"]) as cluster:
        cluster.publish(package, popular)
        cluster.client().fetch(package, popular).delivered("cannot judge: a first fetch")

        def install(number: int):
            time.sleep(4 + number / 5)
            return cluster.client().fetch(package)

        def under(times: float):
            with (
                ThreadPoolExecutor(INSTALLS) as pool,
                Crowd(cluster.mirrors[0], popular, times) as crowd,
            ):
                end, installs = (
                    time.monotonic() + SECONDS,
                    [pool.submit(install, n) for n in range(INSTALLS)],
                )
                while time.monotonic() < end and not all(it.done() for it in installs):
                    time.sleep(0.2)
            require(crowd.rate > 2, "cannot judge: the crowd was not served")
            results, backlog = (
                [it.result() for it in installs],
                (crowd.most_waiting + INSTALLS) / crowd.rate,
            )
            print(
                f"{times} times {crowd.rate:.0f} a second, backlog {backlog:.0f} s:",
                sorted((round(it.result.seconds), it.code) for it in results),
            )
            return [it for it in results if not it.right], backlog

        with crowded_core(cluster.mirrors, rivals=4):
            require(not under(1)[0], "cannot judge: installs failed without an overload")
            refused, backlog = under(TIMES)
    for fetched in refused[:1]:
        print(fetched.result.text[:300])
    require(not refused or backlog < 20, f"cannot judge: the backlog reached {backlog:.0f} s")
    figure = f"{len(refused)} of {INSTALLS} valid installs were refused, with a backlog of at most {backlog:.0f} s and a timeout of 30 s"
    require(not refused, figure)
    return figure


run_check(check, setup=False)
