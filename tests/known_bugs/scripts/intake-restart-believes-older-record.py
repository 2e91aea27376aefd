"""Holds if an older copy of a malware record ends no hold, also just after intake has restarted.

A record is widened from 1.0 to 1.0 and 2.0. Then the feed's host serves its earlier state again, as a lagging cache or replica does.
Right: 2.0 stays held, since nobody has withdrawn or narrowed the record. Promises: IN-8, STOP-4, IN-9.
Trigger: intake is killed and started again, with its folder intact, while that lasts.
Cause: intake/feeds.py, `Feed._not_superseded`, keeps each record's newest `modified` in memory only, and a hold does not say
which state of its record it came from.
Control: the same older feed without the restart.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from intake2_kit import marked_wheel, public_index, record
from intake_kit import becomes, fetch_code
from product import REVOKED, Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public = public_index(lab, bad := marked_wheel(lab, "lib", "2.0", "malware"))
    public.records = earlier = [record(1, "lib", "1.0")]
    with Cluster(
        lab, mirrors=1, arguments=["--upstream", f"pypi={public.url}/simple", "--feed", public.feed]
    ) as cluster:
        require(fetch_code(cluster, bad) == 0, "cannot judge: the first fetch failed")
        public.records = [record(1, "lib", "1.0", "2.0", day=2)]
        require(
            becomes(lambda: fetch_code(cluster, bad) == REVOKED, 30),
            "cannot judge: the wider record holds nothing",
        )
        public.records = earlier
        time.sleep(12)
        require(
            fetch_code(cluster, bad) == REVOKED, "cannot judge: the hold ends without a restart too"
        )
        (intake,) = cluster.having("intake")
        intake.kill(), intake.start(), intake.wait_healthy()
        is_free = becomes(lambda: fetch_code(cluster, bad) == 0, 15)
    require(
        not is_free,
        "after a restart of intake, an older copy of the record ends the hold, and the malware is fetched",
    )
    return "the hold stays"


run_check(check)
