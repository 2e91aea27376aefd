"""Holds if an older, withdrawn copy of a malware record ends no hold of the record as it was later reinstated.

Promises: IN-8, STOP-4, IN-9.
Trigger: intake starts with an empty folder while the feed's host serves the earlier state, as a lagging cache does.
Its `withdrawn` is a second later than its `modified`.
Cause: intake/advisories.py, `_note`, keeps a withdrawn record as `Advisory(name)`, without its `modified`. So the op has no
dates, and `is_outdated` finds nothing to compare with those of the hold.
Control: another record, whose older copy only lacks the version, keeps its hold.
"""

import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from intake2_kit import marked_wheel, public_index, record
from intake_kit import becomes, fetch_code
from product import REVOKED, Cluster, require, run_check


def check(lab):
    control, bad = (marked_wheel(lab, it, "2.0", "malware") for it in ("control", "lib"))
    public = public_index(lab, control, bad)
    withdrawn = record(2, "lib", "2.0", day=2) | {"withdrawn": "2026-01-02T00:00:01Z"}
    public.records = earlier = [record(1, "control", "1.0", day=2), withdrawn]
    with Cluster(
        lab, mirrors=1, arguments=["--upstream", f"pypi={public.url}/simple", "--feed", public.feed]
    ) as cluster:
        cluster.client().fetch(control, bad).delivered("cannot judge: the first fetch")
        public.records = [record(1, "control", "1.0", "2.0", day=3), record(2, "lib", "2.0", day=3)]
        for it in (control, bad):
            require(
                becomes(lambda: fetch_code(cluster, it) == REVOKED, 30),
                "cannot judge: the newer record holds nothing",
            )
        (intake,) = cluster.having("intake")
        intake.kill()
        shutil.rmtree(intake.dir)
        public.records = earlier
        intake.start(), intake.wait_healthy()
        is_free = becomes(lambda: fetch_code(cluster, bad) == 0, 20)
        time.sleep(3)
        require(
            fetch_code(cluster, control) == REVOKED, "cannot judge: the control's hold ends too"
        )
    require(
        not is_free,
        "a withdrawal of 2 January ends the hold of the record of 3 January, and the malware is fetched",
    )
    return "the hold stays"


run_check(check, setup=not Path(".venv/bin/keel").exists())
