"""Holds if a short outage of the public upstream never makes pip take a stranger's package for the team's.

pip's first index is the team's, which is healthy and no upstream, and has `acme-lib` 2.0. Its extra index is the public one,
where a stranger has 1.0. pip alone takes the team's.
Right: the team's package, or a failure. Promises: IN-6, IN-16, MORE-3 ("a fault may cost time, but never a right answer").
Trigger: the public index answers 503 for some seconds, and recovers while pip is still trying.
Cause: agent/indexes.py, `_offered`, proves the catalog's listing before it enters `_lasting`. So keel's own 503, given in the name
of the team's index, is not kept for the command. pip passes over that index, which is then never compared.
Control: no outage.
"""

import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from intake2_kit import Desk, marked_wheel, public_index
from intake_kit import Upstream, becomes
from product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    names = "acme-control", "acme-lib"
    public = public_index(lab, *(marked_wheel(lab, it, "1.0", "stranger") for it in names))
    team = Upstream(lab, *(marked_wheel(lab, it, "2.0", "team") for it in names))
    with Cluster(
        lab, mirrors=1, max_age=90, arguments=["--upstream", f"pypi={public.url}/simple"]
    ) as cluster:
        desk, log = Desk(lab, cluster, team), lab.folder() / "pip.log"
        options = "--retries=5", "--extra-index-url", public.pypi  # which is pip's default number
        require(
            (got := desk.install(names[0], *options, names[0], keel=False)) == "team 2.0",
            f"cannot judge: pip alone gives {got}",
        )
        require(
            not (got := desk.install(names[0], *options, names[0])).startswith("stranger"),
            f"cannot judge: the control gives {got}",
        )

        def recover() -> None:
            becomes(
                lambda: (
                    log.exists()
                    and f"{public.pypi}{names[1]}/"
                    in log.read_text().partition("Could not fetch")[2]
                ),
                60,
            )
            public.outage = None
            print(f"the outage has lasted {time.monotonic() - began:.0f} s")

        public.outage, began = (503, {}, b""), time.monotonic()
        threading.Thread(target=recover, daemon=True).start()
        got = desk.install(names[1], *options, "--log", str(log), names[1])
    print(desk.last.text.strip()[-600:])
    require(
        not got.startswith("stranger"),
        f"after a short outage of the public index, pip exits {desk.last.code} with the {got} for the team's 2.0",
    )
    return got


run_check(check)
