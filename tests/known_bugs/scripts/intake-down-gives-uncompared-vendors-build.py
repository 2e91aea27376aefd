"""Holds if a machine that names only the public index never gets a vendor's build in its name, also while intake is down.

Right: the public 3.0, or a refusal. Promises: IN-6, IN-1.
Trigger: one machine has installed from the vendor's
index. Intake is down when another first asks at the public one.
Cause: intake/copies.py records "not compared" only once somebody asks at the default upstream, and
client/upstream.py, `objection_at_default`, takes no answer and no record for no objection.
Control: another such project is refused while intake runs.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from intake2_kit import Desk, marked_wheel, public_index
from intake_kit import Upstream
from product import Cluster, require, run_check

NAMES = "control", "tensors"


def check(lab):
    public = public_index(
        lab, *(marked_wheel(lab, name, it, "public") for name in NAMES for it in ("2.0", "3.0"))
    )
    vendor = Upstream(lab, *(marked_wheel(lab, name, "2.0+cpu", "vendor") for name in NAMES))
    arguments = [
        "--upstream",
        f"pypi={public.url}/simple",
        "--upstream",
        f"pypi:vendor={vendor.url}/simple",
    ]
    with Cluster(lab, mirrors=1, max_age=30, arguments=arguments) as cluster:
        theirs, desk = Desk(lab, cluster, vendor), Desk(lab, cluster, public)
        for name in NAMES:
            require(
                theirs.install(name) == "vendor 2.0+cpu",
                "cannot judge: the vendor's index does not give its build",
            )
        require(
            (got := desk.install("control")) in ("exit 3", "public 3.0"),
            f"cannot judge: the control gives {got}",
        )
        cluster.having("intake")[0].kill()
        time.sleep(1)
        got = desk.install("tensors")
    require(
        not got.startswith("vendor"),
        f"with intake down, pip gets {got} from the public index, whose newest is 3.0",
    )
    return got


run_check(check, setup=not Path(".venv/bin/keel").exists())
