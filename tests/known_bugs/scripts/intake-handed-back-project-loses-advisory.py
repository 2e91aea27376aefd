"""Holds if a public release that a malware record names stays held when its project goes to the default upstream.

A vendor's index is a named upstream, and has an old copy of a public library. A record names that library from 2.0 on.
Right: the public 2.0 never installs. Promises: IN-8, IN-4, STOP-4.
Trigger: plain use. The first `pip install lib` lists the project from the vendor, whose index counts as private, so the range
without an end is spared. The next request hands the project back to the default upstream, where 2.0 is then allowed.
Cause: intake/copies.py, `Copies._move`, changes the source and tells the Adviser nothing. intake/advisories.py looks at `_spared`
again only when the upstream turns out to be public, so the hold is missing until intake restarts or the record changes.
Control: the same record for a library of which the vendor has no copy.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import verdict
from intake2_kit import Desk, marked_wheel, public_index, record
from intake_kit import Upstream, becomes, fetch_code
from product import REVOKED, Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public, vendor, bad, faults = (
        public_index(lab),
        Upstream(lab, marked_wheel(lab, "tensors", "2.0+cpu", "vendor")),
        {},
        [],
    )
    for name in ("control", "early", "late", "signal"):
        public.add(good := marked_wheel(lab, name, "1.0", "good"))
        bad[name] = marked_wheel(lab, name, "2.0", "malware")
        if name != "late":
            public.add(bad[name])
        if name in ("early", "late"):
            vendor.add(good)
    public.records += [record(1, "control", since="2.0"), record(2, "early", since="2.0")]
    arguments = [
        "--upstream",
        f"pypi={public.url}/simple",
        "--upstream",
        f"pypi:vendor={vendor.url}/simple",
    ]
    with Cluster(
        lab, mirrors=1, max_age=10, arguments=[*arguments, "--feed", public.feed]
    ) as cluster:
        desk = Desk(lab, cluster, public)
        for _ in range(2):
            require(
                (got := desk.install("control")) == "good 1.0",
                f"cannot judge: the control gives {got}",
            )
        require(
            (got := desk.install("late")) == "good 1.0",
            f"cannot judge: before its record, the library gives {got}",
        )
        public.add(bad["late"])
        public.records += [record(3, "late", since="2.0"), record(4, "signal", since="2.0")]
        require(
            becomes(lambda: fetch_code(cluster, bad["signal"]) == REVOKED, 30),
            "cannot judge: the feed is not read",
        )
        cases = {
            "early": "with a record from before the first install",
            "late": "with a later record",
        }
        got = {name: [desk.install(name), desk.install(name)] for name in cases}
        time.sleep(2 * cluster.max_age)  # six readings of the feed
        for name, case in cases.items():
            got[name].append(Desk(lab, cluster, public).install(name))
            print(case, got[name])
            if "malware 2.0" in got[name]:
                faults.append(case + ", also 20 s later" * (got[name][-1] == "malware 2.0"))
    return verdict(faults, 2, "libraries install the public release that a malware record names")


run_check(check)
