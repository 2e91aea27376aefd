"""Holds if the company's own feed of advisories makes no private name known to the public registry.

A security team keeps a feed behind a login, and puts a record about one version of an internal package in it.
Right: the public upstream never hears of a name that is published here, reserved, or in `--upstream-names`. Promises: IN-5, IN-13.
Trigger: plain use of a private feed.
Cause: intake/unlisted.py, `_stops_of`, holds that "an advisory has made the name public", whichever feed it came from.
Control: before the record, and for a name that no record has, nothing is asked.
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
    public = public_index(lab, bad := marked_wheel(lab, "bad", "1.0", "malware"))
    team = Upstream(lab, listed := marked_wheel(lab, "secret-listed", "1.0", "team"))
    arguments = [
        "--upstream",
        f"pypi={public.url}/simple",
        "--upstream",
        f"pypi:team={team.url}/simple",
    ]
    arguments += [
        "--upstream-names",
        "pypi:team=secret-listed",
        "--reserve",
        "pypi/secret-reserved",
    ]

    def heard() -> list[str]:
        return sorted({path for _, path in public.asked if "secret" in path})

    with Cluster(
        lab, mirrors=1, arguments=[*arguments, "--feed", team.feed.replace("//", "//keel:word@")]
    ) as cluster:
        cluster.publish(
            *(marked_wheel(lab, it, "1.0", "team") for it in ("secret-published", "secret-control"))
        )
        require(
            fetch_code(cluster, listed) == 0 and not heard(),
            f"cannot judge: before any record, {heard()}",
        )
        names = ("bad", "secret-published", "secret-reserved", "secret-listed")
        team.records += [record(number, name, "1.0") for number, name in enumerate(names)]
        require(
            becomes(lambda: fetch_code(cluster, bad) == REVOKED, 70),
            "cannot judge: the feed is not read",
        )
        time.sleep(10)
    require("/simple/secret-control/" not in heard(), "cannot judge: the control's name is sent")
    return verdict(heard(), 3, "private names are sent to the public upstream")


run_check(check)
