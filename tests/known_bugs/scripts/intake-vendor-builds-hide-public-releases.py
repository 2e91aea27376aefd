"""Holds if a machine that names only the public index gets that index's releases of a project which a vendor has rebuilt.

Right: `pip install tensors` gets the public 3.0, or a refusal that says why not; and a pin of 3.0 is not called missing.
Promises: IN-1, MORE-7, and IN-6 ("never answers in another index's name with other bytes").
Trigger: plain use. A vendor's index with `tensors` 2.0+cpu is a named upstream, without `--upstream-names`.
Cause: a project has one source (intake/upstreams.py, `candidates`), and agent/indexes.py, `_offered`, answers at the default
upstream's address with the named one's listing.
Control: a cluster without that upstream.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import verdict
from intake2_kit import Desk, marked_wheel, public_index
from intake_kit import Upstream
from product import REVOKED, Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public, faults = (
        public_index(lab, *(marked_wheel(lab, "tensors", it, "public") for it in ("2.0", "3.0"))),
        [],
    )
    vendor = Upstream(lab, marked_wheel(lab, "tensors", "2.0+cpu", "vendor"))
    for more in ([], ["--upstream", f"pypi:vendor={vendor.url}/simple"]):
        with Cluster(
            lab, mirrors=1, max_age=30, arguments=["--upstream", f"pypi={public.url}/simple", *more]
        ) as cluster:
            desk = Desk(lab, cluster, public)
            for requirement in ("tensors", "tensors==3.0"):
                if (got := desk.install("tensors", requirement)) not in (
                    "public 3.0",
                    f"exit {REVOKED}",
                ):
                    require(more, f"cannot judge: the control gives {got}")
                    faults.append(f"`pip install {requirement}` gives {got}")
    return verdict(faults, 2, "installs from the public index miss its release")


run_check(check)
