"""Before it asks, `keel token withdraw` should not say that nobody uses a token with which machines fetch through a gateway.

Promises: its help ("It says who has used it lately"), GW-5. Trigger: a caller with a token of its own, as docs/rollout.md
advises, downloads through a gateway. `keel who` names it, but the operator is told that 0 machines fetched with it. That
is so also for a stolen token that has read everything. Cause: `served` in mirror/access/gateways.py writes the access
log, and not the census of tokens that incident/token_use.py reads.
"""

import re
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from access_kit import token_in
from operator2_kit import Gateway, issue, operate
from product import Cluster, get, require, run_check, wheel


def check(lab):
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(package := wheel(lab.folder(), "lib", "1.0"))
        cluster.client(env={"KEEL_CONFIG": str(issue(cluster, "linux"))}).fetch(package).delivered(
            "cannot judge: a fetch"
        )
        token = token_in(issue(cluster, "mac"))
        require(
            get(Gateway(cluster).link(package, token), token, 30)[1] == package.data,
            "cannot judge: no download",
        )
        time.sleep(3)

        def is_called_unused(name):
            said = (
                operate(cluster, "token", "withdraw", name)
                .ok("cannot judge: keel token withdraw")
                .text
            )
            print(said)
            return re.search(r"(?i)\b(0|no) machines?\b", said) and "gateway" not in said

        require(not is_called_unused("linux"), "cannot judge: it misses a fetch from a mirror too")
        wrong = is_called_unused("mac")
    require(
        not wrong,
        "it says that 0 machines fetched with a token that has just downloaded through the gateway",
    )
    return "the gateway's caller is counted"


run_check(check)
