"""Holds if `keel status` shows a machine or a mirror that the last replica's upgrade from 666948e4 will shut out.

Promises: ROLL-4, UPG-1, P5. Trigger: one machine and one mirror are forgotten in the upgrade to format 5.
Cause: both programs call themselves 0.5.0.dev0, and the status shows nothing else of a machine's or a node's software.
Control: the machine fetches before the last step. Afterwards it is refused.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import operator2_kit
from product import Cluster, require, run_check, wheel

operator2_kit.PREVIOUS = "666948e47293f816f20afd184dbdf80c25e3f8fb"


def check(lab):
    cluster = Cluster(lab, mirrors=2, arguments=["--signers", 0])
    cluster.admin.env |= (old := operator2_kit.previous_release(lab))
    with cluster:
        del cluster.admin.env["PYTHONPATH"]
        cluster.publish(package := wheel(lab.folder(), "lib", "1.0"))
        (mirror, _), (replica,) = cluster.mirrors, cluster.authorities
        mirror.kill(), mirror.start(), mirror.wait_healthy()
        forgotten = cluster.client(env=old | {"KEEL_MACHINE": "forgotten"})
        for machine in (forgotten, cluster.client(env={"KEEL_MACHINE": "upgraded"})):
            machine.fetch(package).delivered("cannot judge: a fetch before the last step")
        time.sleep(5)
        said = operator2_kit.status(cluster)
        print(cluster.admin.keel("status").text)
        replica.kill(), replica.start(), replica.wait_healthy()
        time.sleep(12)
        code = forgotten.fetch(package, patience=5).code
    is_shown = len(said["machines"]) > 1 or said["warnings"]
    require(
        is_shown or not code,
        f"the status has {said['machines']} and no warning, and after the last step a machine exits {code}",
    )
    return "the status tells them apart"


run_check(check, setup=not Path(".venv/bin/keel").exists())
