"""Holds if a new malware record takes effect while intake is still reading thousands of others that were only exported again.

Right: feeds are read every 30 s, and a record that has arrived holds. Promises: IN-8, MORE-1.
Trigger: the feed gives 8,000 records a new time, as OSV does after a change of its importer, and a cache still has the earlier
all.zip. Each record takes 0.2 s to arrive.
Cause: intake/feeds.py, `Feed._answers`, goes on waiting for as long as any record arrives, for up to 20,000 of them. Until then
nothing of that reading is saved, and no other reading begins.
Control: the same with a current all.zip.
"""

import io
import json
import sys
import time
import zipfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from intake2_kit import marked_wheel, public_index, record
from intake_kit import becomes, fetch_code
from product import REVOKED, Cluster, Lab, require, run_check
from reportkit import Plain

PATIENCE = 100  # seconds, where the feed is read every 3.3 s and max-age is 10 s


def check(lab: Lab) -> str:
    used = [marked_wheel(lab, it, "1.0", "malware") for it in ("control", "lib")]
    public, feed = public_index(lab, *used), Plain(lab)
    feed.hook = lambda _: time.sleep(0.2)

    def export(day: int, *, with_archive: bool) -> None:
        records = [record(at, it.name, "1.0", day=day) for at, it in enumerate(used[: day - 1])]
        records += [
            {"id": f"PYSEC-2026-{it}", "modified": f"2026-01-{day:02}T00:00:00Z"}
            for it in range(8000)
        ]
        files = {f"/{it['id']}.json": json.dumps(it).encode() for it in records}
        if with_archive:
            with zipfile.ZipFile(packed := io.BytesIO(), "w") as archive:
                for path, data in files.items():
                    archive.writestr(path[1:], data)
            files["/all.zip"] = packed.getvalue()
        feed.files |= files | {
            "/modified_id.csv": "".join(f"{it['modified']},{it['id']}\n" for it in records).encode()
        }

    export(1, with_archive=True)
    arguments = ["--upstream", f"pypi={public.url}/simple", "--feed", f"{feed.url}/modified_id.csv"]
    with Cluster(lab, mirrors=1, arguments=arguments) as cluster:
        cluster.client().fetch(*used).delivered("cannot judge: the first fetch")
        export(2, with_archive=True)
        require(
            becomes(lambda: fetch_code(cluster, used[0]) == REVOKED, 30),
            "cannot judge: the control is not held",
        )
        export(3, with_archive=False)
        is_held = becomes(lambda: fetch_code(cluster, used[1]) == REVOKED, PATIENCE)
    print("the record was downloaded:", any("MAL-2026-1" in path for _, path in feed.asked))
    require(
        is_held,
        f"malware is still fetched {PATIENCE} s after its record, which came with 8,000 that were exported again",
    )
    return "held"


run_check(check)
