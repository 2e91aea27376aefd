"""Holds if, after the upgrade to format 5, an older copy of a malware record ends no hold that was placed before it.

Promises: IN-8, STOP-4, IN-9, UPG-1.
Trigger: the cluster is upgraded from 666948e4 in the manual's order, so intake first. Later intake starts with an empty folder
while the feed's host serves an earlier state. The feed is an index, as OSV's, so unchanged records are not read again.
Cause: intake/advisories.py, `_dates`, gives none while the catalog is at format 4, and nothing compares the records again when it
goes to 5. All holds stay without dates until intake restarts or their records change.
Control: a record that was widened after the upgrade keeps its hold.
"""

import io
import json
import shutil
import sys
import time
import zipfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import operator2_kit
from intake2_kit import marked_wheel, public_index, record
from intake_kit import becomes, fetch_code
from product import REVOKED, Cluster, require, run_check
from reportkit import Plain

operator2_kit.PREVIOUS = "666948e47293f816f20afd184dbdf80c25e3f8fb"


def check(lab):
    control, bad = (marked_wheel(lab, it, "2.0", "malware") for it in ("control", "lib"))
    public, feed = public_index(lab, control, bad), Plain(lab)

    def export(*records):
        files = {f"/{it['id']}.json": json.dumps(it).encode() for it in records}
        with zipfile.ZipFile(packed := io.BytesIO(), "w") as archive:
            for path, data in files.items():
                archive.writestr(path[1:], data)
        rows = "".join(f"{it['modified']},{it['id']}\n" for it in records)
        feed.files |= files | {"/all.zip": packed.getvalue(), "/modified_id.csv": rows.encode()}

    export(wider := record(2, "lib", "1.0", "2.0", day=2), record(1, "control", "1.0"))
    cluster = Cluster(
        lab,
        mirrors=1,
        arguments=[
            "--upstream",
            f"pypi={public.url}/simple",
            "--feed",
            f"{feed.url}/modified_id.csv",
        ],
    )
    cluster.admin.env |= operator2_kit.previous_release(lab)
    with cluster:
        del cluster.admin.env["PYTHONPATH"]
        require(
            becomes(lambda: fetch_code(cluster, bad) == REVOKED, 30),
            "cannot judge: the record holds nothing",
        )
        (intake,) = cluster.having("intake")
        for node in (intake, *cluster.mirrors, *cluster.having("signer"), *cluster.authorities):
            node.kill(), node.start(), node.wait_healthy()
            time.sleep(5 * (node is intake))
        time.sleep(5)
        export(record(1, "control", "1.0", "2.0", day=3), wider)
        require(
            becomes(lambda: fetch_code(cluster, control) == REVOKED, 30),
            "cannot judge: the control is not held",
        )
        time.sleep(10)
        intake.kill()
        shutil.rmtree(intake.dir)
        export(record(2, "lib", "1.0"), record(1, "control", "1.0"))
        intake.start(), intake.wait_healthy()
        is_free = becomes(lambda: fetch_code(cluster, bad) == 0, 20)
        time.sleep(3)
        require(
            fetch_code(cluster, control) == REVOKED, "cannot judge: the control's hold ends too"
        )
    require(
        not is_free,
        "at format 5, an older record ends a hold from before the upgrade, and the malware is fetched",
    )
    return "the hold stays"


run_check(check, setup=not Path(".venv/bin/keel").exists())
