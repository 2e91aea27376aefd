"""`keel status` should count a machine with an earlier release while 0.4.0 still installs on it.

Promises: ROLL-4, UPG-1. Step 4 of the upgrade waits for that count to reach none, and step 5 cannot be undone.
Trigger: two users or runners of one host, each with a KEEL_HOME. One still has 0.4.0, and the upgraded one fetched last.
Cause: `Census.counts` in wire/census.py knows a machine by its host name, and counts it only for its last release.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from operator2_kit import previous_release
from product import Cluster, require, run_check, wheel


def check(lab):
    cluster, old = Cluster(lab, mirrors=1), previous_release(lab)
    cluster.admin.env |= old
    with cluster:
        del cluster.admin.env["PYTHONPATH"]
        cluster.publish(package := wheel(lab.folder(), "lib", "1.0"))
        for node in (*cluster.mirrors, *cluster.having("signer")):  # step 3
            node.kill()
            node.start()
            node.wait_healthy()

        def counts_old_after_fetch(host, release):
            cluster.client(env={"KEEL_MACHINE": host} | release).fetch(package).delivered(
                "cannot judge: a fetch"
            )
            time.sleep(1)
            print(machines := cluster.admin.keel("status", "--json").json["machines"])
            return "0.4.0" in machines

        counts_old_after_fetch("build-1", old)
        require(
            counts_old_after_fetch("build-2", {}),
            "cannot judge: a machine with only 0.4.0 is not counted",
        )
        counted = counts_old_after_fetch("build-1", {})
    require(
        counted,
        "`keel status` counts no machine with 0.4.0, seconds after a home that was not upgraded has fetched",
    )
    return "0.4.0 is still counted"


run_check(check)
