"""Holds if a machine that names only the public index never gets a vendor's build in place of the public release.

A named upstream has 2.0+cpu, and the public index has 2.0 and 3.0. Right: the public 3.0, a refusal, or "unavailable".
Promises: IN-1, IN-6, MORE-7.
Trigger: the public index takes 5 s to send its list of all names, which for PyPI is tens of megabytes. Or intake is down.
Cause: intake/copies.py, `for_listing`, answers as if nothing differed when the first comparison fails or takes over 3 s. And the
outcome is only in intake's memory, so the agent lists the vendor's files whenever intake does not answer.
Control: the list comes at once, and intake runs.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import verdict
from intake2_kit import Desk, marked_wheel, public_index
from intake_kit import Upstream
from product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    names, got = ("tensors", "vision"), {}
    public = public_index(
        lab, *(marked_wheel(lab, name, it, "public") for name in names for it in ("2.0", "3.0"))
    )
    vendor = Upstream(lab, *(marked_wheel(lab, name, "2.0+cpu", "vendor") for name in names))
    public.hook = lambda request: time.sleep(5) if request.path == "/simple/" else None
    arguments = [
        "--upstream",
        f"pypi={public.url}/simple",
        "--upstream",
        f"pypi:vendor={vendor.url}/simple",
    ]
    with Cluster(lab, mirrors=1, max_age=30, arguments=arguments) as cluster:
        desk = Desk(lab, cluster, public)
        got["with a slow list"], public.hook = desk.install("tensors"), None
        time.sleep(5)
        require(
            Desk(lab, cluster, vendor).install("vision").startswith("vendor"),
            "cannot judge: the vendor's index fails",
        )
        control = desk.install("vision")
        require(not control.startswith("vendor"), f"cannot judge: the control gives the {control}")
        cluster.having("intake")[0].kill()
        got["with intake down"] = desk.install("vision")
    faults = [f"{when} the {it}" for when, it in got.items() if it.startswith("vendor")]
    return verdict(faults, 2, "installs from the public index give a vendor's build")


run_check(check)
