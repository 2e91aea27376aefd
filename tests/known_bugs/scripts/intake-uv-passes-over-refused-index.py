"""Holds if uv never takes the public namesake because keel has refused the team's index.

The team's index is no upstream, and has `acme-lib` 2.0. The public one has a stranger's 1.0. uv alone takes the team's.
Right: the team's package, or a failure: a refusal "holds for that project at every other index". Promises: IN-16, IN-6.
Trigger: plain use. `--index-strategy unsafe-best-match`, as is usual with PyTorch's index, on a machine that has once
installed the public project. uv passes over the 403, and takes the public file from its cache without a request.
Cause: agent/preparing.py ends only installers that have `skips_indexes`, which uv lacks, and agent/indexes.py, `check`, can refuse
only requests that come after the refusal. uv asks both indexes at once.
Control: a machine with an empty cache.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from intake2_kit import Desk, marked_wheel, public_index
from intake_kit import Upstream
from product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public = public_index(lab, marked_wheel(lab, "acme-lib", "1.0", "stranger"))
    team = Upstream(lab, marked_wheel(lab, "acme-lib", "2.0", "team"))
    team.hook = lambda _: time.sleep(0.2)
    words = "--extra-index-url", team.pypi, "--index-strategy", "unsafe-best-match", "acme-lib"
    with Cluster(
        lab, mirrors=1, max_age=30, arguments=["--upstream", f"pypi={public.url}/simple"]
    ) as cluster:
        desk = Desk(lab, cluster, public)
        require(
            (got := desk.install("acme-lib", *words, tool="uv", keel=False)) == "team 2.0",
            f"cannot judge: uv alone gives {got}",
        )
        require(
            not (got := desk.install("acme-lib", *words, tool="uv")).startswith("stranger"),
            f"cannot judge: the control gives {got}",
        )
        require(
            desk.install("acme-lib", tool="uv") == "stranger 1.0",
            "cannot judge: the public project does not install",
        )
        got = desk.install("acme-lib", *words, tool="uv")
    print(desk.last.text.strip()[-600:])
    require(
        not got.startswith("stranger"),
        f"uv exits {desk.last.code} with the {got}, and by itself takes the team's 2.0",
    )
    return got


run_check(check)
