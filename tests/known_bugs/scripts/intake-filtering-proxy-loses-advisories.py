"""Holds if a malware record holds a public package that comes through a named proxy which lets only approved packages pass.

Right: the public file that the record names is refused, whichever upstream brings it. Promises: IN-8, STOP-5.
Trigger: the proxy does not serve `six`, and the record's range has no end, as most malware records' have not.
Cause: intake/upstreams.py, `Followed.is_private`, goes by that one witness, and intake/advisories.py, `_for_named_upstream`,
then drops the range without comparing the file with the public one.
Control: the proxy serves `six` too.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from intake2_kit import marked_wheel, public_index, record
from intake_kit import Upstream, becomes, fetch_code
from product import REVOKED, Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    def is_held(make_proxy) -> bool:
        public = public_index(lab, bad := marked_wheel(lab, "lib", "1.0", "malware"))
        arguments = [
            "--upstream",
            f"pypi={public.url}/simple",
            "--upstream",
            f"pypi:proxy={make_proxy(lab, bad).url}/simple",
        ]
        with Cluster(lab, mirrors=1, arguments=[*arguments, "--feed", public.feed]) as cluster:
            require(fetch_code(cluster, bad) == 0, "cannot judge: the first fetch failed")
            public.records.append(record(1, "lib", since="0"))
            return becomes(lambda: fetch_code(cluster, bad) == REVOKED, 30)

    require(
        is_held(public_index),
        "cannot judge: behind a proxy of everything, the record holds nothing either",
    )
    require(
        is_held(Upstream),
        "behind a proxy that lacks `six`, public malware is still fetched 30 s after its record",
    )
    return "held"


run_check(check)
