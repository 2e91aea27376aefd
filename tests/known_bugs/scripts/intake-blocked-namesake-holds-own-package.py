"""Holds if the team's admitted package stays installable when the default upstream blocks its public namesake.

A record with an open range names a stranger's public package. The team's has that name, on a named upstream whose
`--upstream-names` cover it. Right: the team's files are spared. Promises: IN-13, IN-2, P5.
Trigger: plain use. The default upstream is healthy, but answers 403 for that name, as a company's proxy does with a rule against
internal names, or 451, as a registry does after a takedown.
Cause: intake/namesakes.py, `_is_own`, lets `Blocked` through as a failure. So the comparison never ends, and the range holds the
team's files for good. The operator's `--upstream-names` count only where there is no default upstream.
Control: the default upstream answers 404.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import verdict
from intake2_kit import marked_wheel, public_index, record
from intake_kit import Upstream, becomes, fetch_code
from product import REVOKED, Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    ours = {
        status: marked_wheel(lab, f"acme-x{status}", "1.0", "team") for status in (404, 403, 451)
    }
    public, team = (
        public_index(lab, bad := marked_wheel(lab, "bad", "1.0", "malware")),
        Upstream(lab, *ours.values()),
    )
    answers = {f"/simple/{it.name}/": (status, {}, b"") for status, it in ours.items()}
    public.hook = lambda request: answers.get(request.path)
    arguments = [
        "--upstream",
        f"pypi={public.url}/simple",
        "--upstream",
        f"pypi:team={team.url}/simple",
    ]
    arguments += ["--upstream-names", "pypi:team=acme-*", "--feed", public.feed]
    with Cluster(lab, mirrors=1, max_age=10, arguments=arguments) as cluster:
        require(
            not any(fetch_code(cluster, it) for it in (bad, *ours.values())),
            "cannot judge: a first fetch fails",
        )
        public.records += [
            record(number, it.name, since="0") for number, it in enumerate((bad, *ours.values()))
        ]
        require(
            becomes(lambda: fetch_code(cluster, bad) == REVOKED, 70),
            "cannot judge: the feed is not read",
        )
        time.sleep(4 * cluster.max_age)
        codes = {status: fetch_code(cluster, it) for status, it in ours.items()}
        require(codes[404] == 0, f"cannot judge: the control exits {codes[404]}")
    faults = [f"after a {status} the fetch exits {code}" for status, code in codes.items() if code]
    return verdict(faults, 2, "of the team's admitted packages are refused")


run_check(check)
