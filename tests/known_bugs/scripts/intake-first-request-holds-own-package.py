"""Holds if the team's package is spared by its public namesake's record, also if it is asked for before the feed is read.

Right: the team's 1.0, which shares no file with the stranger's project, installs. Promises: P5, IN-1, IN-9.
Trigger: plain use. A pinned release is asked for just after `keel up`, while the first reading of the feed is under way.
Cause: intake/admission.py, `_admit_or_hand_back`, reads `before` ahead of the wait for the feeds. `_spared` thus sees no open
range, and the project is never compared. A hold that is in place then stays.
Control: the same, for a package that is first asked for after that reading.
"""

import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from intake2_kit import marked_wheel, public_index, record
from intake_kit import Upstream, becomes, fetch_code
from product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    early, control = ours = [
        marked_wheel(lab, it, "1.0", "team") for it in ("acme-lib", "acme-control")
    ]
    public, team = (
        public_index(lab, *(marked_wheel(lab, it.name, "99.0", "malware") for it in ours)),
        Upstream(lab, *ours),
    )
    public.records += [record(number, it.name, since="0") for number, it in enumerate(ours)]
    sent = threading.Event()
    public.hook = lambda request: request.path.endswith("feed.json") and sent.wait(60) and None
    arguments = [
        "--upstream",
        f"pypi={public.url}/simple",
        "--upstream",
        f"pypi:team={team.url}/simple",
    ]
    with Cluster(
        lab, mirrors=1, max_age=10, arguments=[*arguments, "--feed", public.feed]
    ) as cluster:
        threading.Timer(3, sent.set).start()
        first = fetch_code(cluster, early)
        sent.wait()
        require(fetch_code(cluster, control) == 0, "cannot judge: the control is refused")
        figure = f"the first fetch of the team's package exits {first}"
        require(
            becomes(lambda: fetch_code(cluster, early) == 0, 45),
            f"{figure}, and it is still refused 45 s later",
        )
    return figure


run_check(check)
