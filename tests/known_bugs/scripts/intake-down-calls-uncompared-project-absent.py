"""A refusal under `keel run` names the package, the reason and a way forward (MORE-9).

Trigger: a project was so far installed only from a vendor's index, intake is down, and pip asks for it at the public index.
pip times out six times and ends with "No matching distribution found", exit 1. keel says nothing.
Cause: `objection_at_default` (client/upstream.py) asks intake for the client's whole timeout of 30 s before it refuses. pip hangs up
after 15 s, which cancels that, and each of its tries starts the wait again.
Right: the public version, or keel's refusal "not compared".
Control: while intake runs, another such project is refused with a reason.
"""

import sys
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
    arguments = (
        f"--upstream=pypi={public.url}/simple",
        f"--upstream=pypi:vendor={vendor.url}/simple",
    )
    with Cluster(lab, mirrors=1, max_age=30, arguments=arguments) as cluster:
        theirs, desk = Desk(lab, cluster, vendor), Desk(lab, cluster, public)
        for name in NAMES:
            require(theirs.install(name) == "vendor 2.0+cpu", "cannot judge: the vendor's build")

        def download(name):
            return desk.client.run("pip", "download", "-d", lab.folder(), name, timeout=200)

        said = download("control")
        require("refused pkg:pypi/control" in said.text, f"cannot judge: the control: {said.text}")
        cluster.having("intake")[0].kill()
        said = download("tensors")
    is_right = "refused pkg:pypi/tensors" in said.text or "tensors-3.0" in said.text
    require(is_right, f"exit {said.code} with no reason from keel: {said.text[-500:]}")
    return "keel gives its reason"


run_check(check, setup=not Path(".venv/bin/keel").exists(), limit=290)
