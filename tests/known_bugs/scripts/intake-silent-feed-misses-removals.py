"""Holds if what upstream removes becomes held although its feed of changes has stalled: it answers, and names nothing.

Right: admitted versions that upstream has removed stop installing, as they do within a minute without such a feed, or while
it answers with an error. Promise: IN-7.
Cause: intake/changes.py takes any answer for a working feed, so intake/schedule.py looks at one project every 30 s. A look that
finds a change which the feed never named does not make it doubt the feed. With 20,000 projects a round takes a week.
Control: the feed names the changes.
"""

import json
import re
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import npm_package
from intake_kit import Upstream, becomes, fetch_code
from product import REVOKED, Cluster, Lab, require, run_check

PATIENCE = 100


def check(lab: Lab) -> str:
    packages = [npm_package(lab.folder(), f"lib{it}", "2.0.0") for it in range(30)]
    public = Upstream(lab, *(npm_package(lab.folder(), it.name) for it in packages), *packages)
    changes: list[str] = []

    def feed(request):
        if request.path.startswith("/-/db/"):
            since = int(found[1]) if (found := re.search(r"since=(\d+)", request.path)) else 0
            page = {
                "update_seq": len(changes),
                "last_seq": len(changes),
                "results": [{"id": it} for it in changes[since:]],
            }
            return 200, {}, json.dumps(page).encode()
        return None

    public.hook = feed
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"npm={public.url}"]) as cluster:
        cluster.client().fetch(*packages).delivered("cannot judge: the first fetch")
        (intake,) = cluster.having("intake")
        intake.kill()
        settings = Path(next(it for it in intake.command if it.endswith(".toml")))
        kept = re.sub(r"(?m)^\[intake\.changes\]\n", "", settings.read_text())
        settings.write_text(f'{kept}\n[intake.changes]\nnpm = "{public.url}/-/db"\n')
        intake.start(), intake.wait_healthy()
        time.sleep(5)  # for the looks after a start
        public.remove(control := packages[0])
        changes.append(control.name)
        require(
            becomes(lambda: fetch_code(cluster, control) == REVOKED, 40),
            "cannot judge: a named removal is not held",
        )
        for it in (left := packages[1::5]):
            public.remove(it)
        total, deadline = len(left), time.monotonic() + PATIENCE
        while left and time.monotonic() < deadline:
            time.sleep(8)
            left = [it for it in left if fetch_code(cluster, it) == 0]
    figure = f"{len(left)} of {total} removed versions are still fetched after {PATIENCE} s"
    require(not left, figure)
    return figure


run_check(check)
