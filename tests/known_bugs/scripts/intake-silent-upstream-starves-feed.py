"""Holds if a malware record takes effect while an upstream, on another host than the feed, accepts requests and answers none.

Right: the feed is read every 30 s at most, so an admitted version that a new record names is refused soon after.
Promises: IN-8, and IN-13 (a named upstream's outage "stops no other package").
Trigger: the team's index hangs, and one build asks for 200 of its packages that are not admitted yet.
Cause: intake/web.py, `Web._page_turns`, is one queue of 32 turns for all upstreams and feeds. Each request to the silent host
keeps a turn for 20 s, four times over, also after its asker has left. The feed's index and then its record wait behind them all.
Control: the same while that index answers 503 at once.
"""

import json
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import verdict
from intake2_kit import marked_wheel, public_index, record
from intake_kit import Upstream, becomes, fetch_code
from product import REVOKED, Cluster, Lab, require, run_check
from reportkit import Plain

PATIENCE = 100  # seconds, where the feed is read every 3.3 s and max-age is 10 s


def check(lab: Lab) -> str:
    used, new = (
        [marked_wheel(lab, f"{name}{at}", "1.0", "public") for at in (0, 1)]
        for name in ("used", "new")
    )
    public, team, feed, rows, faults = (
        public_index(lab, *used, *new),
        Upstream(lab),
        Plain(lab),
        [],
        [],
    )

    def advise(name: str) -> None:
        it = record(len(rows), name, "1.0")
        feed.files[f"/{it['id']}.json"] = json.dumps(it).encode()
        rows.append(f"{it['modified']},{it['id']}\n")
        feed.files["/modified_id.csv"] = "".join(rows).encode()

    advise("unknown")
    arguments = [
        "--upstream",
        f"pypi={public.url}/simple",
        "--upstream",
        f"pypi:team={team.url}/simple",
    ]
    arguments += ["--upstream-names", "pypi:team=acme-*", "--feed", f"{feed.url}/modified_id.csv"]
    with Cluster(lab, mirrors=1, max_age=10, arguments=arguments) as cluster:
        cluster.client().fetch(*used).delivered("cannot judge: the first fetch")
        for at, hook in enumerate(
            (lambda _: (503, {}, b""), lambda _: threading.Event().wait(600))
        ):
            team.hook = hook
            wanted = [f"pkg:pypi/acme-{at}-{number}@1.0" for number in range(200)]
            cluster.client().keel("fetch", *wanted, "--to", lab.folder(), "--timeout", 3)
            advise(used[at].name)
            began = time.monotonic()
            code = cluster.client().fetch(new[at]).code
            is_held = becomes(
                lambda: fetch_code(cluster, used[at]) == REVOKED,
                began + PATIENCE - time.monotonic(),
            )
            print(
                f"a new public package: exit {code}; held: {is_held}, after {time.monotonic() - began:.0f} s"
            )
            require(
                at or (is_held and code == 0),
                "cannot judge: it fails beside an index that answers 503 too",
            )
            faults += [f"malware still installs {PATIENCE} s after its record"] * (not is_held)
            faults += [f"a new package of the healthy upstream exits {code}"] * (code != 0)
    return verdict(faults, 2, "things go wrong while another upstream is silent")


run_check(check)
