"""A leader must answer `keel status` while it merges after a restore (INC-7).

Two of three replicas lose their disks, and the backup is restored on one. That one is restarted before the merge has
ended, and the survivor takes the lead. Until it has merged its own earlier catalog, /v1/status answers 500.
Cause: `_waiting` in authority/main.py passes each of `epochs.unmerged`, which then has the leader itself, to
`Links.describe`, which has an outbox only for peers (KeyError).
Control: while another replica leads the same merge, its status says what it is waiting for.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import Parted, many_wheels, run
from authority_kit import empty
from product import Short, require, wait_for

MERGING = b"nothing is signed until"


def answers(lab, wheels):
    """The survivor's HTTP statuses while it leads a merge."""
    with Parted(lab, authorities=3) as site:
        first, second, survivor = site.authorities
        site.back_up()
        site.await_version(site.publish(wheels), [survivor])
        for node in site.nodes:
            node.kill()
        for node in first, second, *site.mirrors:
            empty(node)
        site.restore(site.saved, second, survivor, *site.mirrors).ok("cannot judge: the restore")
        for node in site.nodes:
            node.start()
        wait_for(
            lambda: any(MERGING in it.get("/v1/status")[1] for it in site.authorities),
            30,
            "cannot judge: no merge",
            every=0.02,
        )
        seen, end = set(), time.monotonic() + 25
        while not site.near.healthy() and time.monotonic() < end:
            if (answer := survivor.get("/v1/status"))[0] == 500 or MERGING in answer[1]:
                seen.add(answer[0])
            states = [site.status_of(it).get("state") for it in site.authorities]
            if not seen and "leader" in states[:2] and states.count("follower") == 2:
                (leader := site.authorities[states.index("leader")]).kill()
                leader.start()
            time.sleep(0.02)
        return seen


def check(lab):
    wheels = many_wheels(lab, 5000)
    for _ in range(4):
        if seen := answers(lab, wheels):
            require(
                500 not in seen,
                "a survivor that leads the merge after a restore answers /v1/status with 500",
            )
            return "the survivor gives its status while it leads the merge"
    raise Short("cannot judge: the survivor never led the merge")


run(check)
