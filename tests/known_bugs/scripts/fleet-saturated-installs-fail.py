"""Valid installs should work from a fleet on a saturated machine, in which no node has failed (P5, MORE-3).

Three replicas, six signers and twelve mirrors share one core with 90 busy loops. Forty fresh machines, on other cores, each fetch ten
small files that every mirror has, which is three or four installs for each mirror. Some exit 4 as stale, because "no mirror could ask the time".
Cause: the time has short fixed deadlines, and each miss adds work. After 60 ms `RegionSigners.time` asks the replicas too, after 0.6 s
`Stamper._from_anyone` asks three peers, after 1 s `Answerer._time_frame` drops the answer, and after 3 s `StampCollector.call` closes its
connection, so that the next try needs a handshake. Meanwhile each client dials all twelve mirrors.
Control: the same wave works beside ten busy loops.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from mirror2_kit import crowded_core
from product import Cluster, Lab, require, run_check, wheel

FEW, MANY, MACHINES = 10, 90, 40


def check(lab: Lab) -> str:
    packages = [wheel(lab.folder(), f"lib{n}", "1.0", padding=100_000) for n in range(10)]
    with Cluster(
        lab, authorities=3, mirrors=12, regions=2, max_age=90, arguments=["--tls"]
    ) as cluster:
        cluster.publish(*packages)
        for mirror in cluster.mirrors:
            cluster.client(mirror).fetch(*packages).delivered("cannot judge: filling a mirror")

        def install(number: int):
            time.sleep(number / 4)
            return cluster.client().fetch(*packages)

        def refused_beside(rivals: int) -> list:
            with crowded_core(cluster.nodes, rivals), ThreadPoolExecutor(MACHINES) as pool:
                time.sleep(3)
                results = list(pool.map(install, range(MACHINES)))
            print(
                f"beside {rivals} loops, seconds and exit codes:",
                [(round(it.result.seconds), it.code) for it in results],
            )
            return [it for it in results if not it.right]

        require(not refused_beside(FEW), "cannot judge: installs failed beside a few busy loops")
        refused = refused_beside(MANY)
        require(all(node.processes() for node in cluster.nodes), "a node ended under the load")
        after = cluster.client().fetch(*packages).delivered("a fetch after the load")
        print(f"right after the load, a fetch took {after.result.seconds:.1f} s")
    for fetched in refused[:2]:
        print(fetched.result.text[:300])
    require(
        not refused,
        f"{len(refused)} of {MACHINES} valid installs failed on a saturated fleet, with exit codes { {it.code for it in refused} }",
    )
    return "all were served"


run_check(check, setup=False)
