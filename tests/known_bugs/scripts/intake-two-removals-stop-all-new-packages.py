"""Holds if a private index that deletes the two projects that were taken from it is still believed.

spec/intake.md: a 404 counts if the upstream's first page then answers. Here it does, and lists a
third project. Today intake takes the two 404s for an outage without end. The removed files go on
installing, and since that index is asked first, every new public package is unavailable (P5).
Control: a new public package is delivered before the removal.
"""

from lib.intake_kit import Upstream, becomes, fetch_code
from lib.product import REVOKED, Cluster, Lab, require, run_check, wheel


def check(lab: Lab) -> str:
    *removed, staying, before, after = (
        wheel(lab.folder(), it, "1.0") for it in ("billing", "ledger", "other", "before", "after")
    )
    team, public = Upstream(lab, *removed, staying), Upstream(lab, before, after)
    with Cluster(lab, mirrors=1, arguments=[*team.options("team"), *public.options(), "--refresh", 2]) as cluster:
        cluster.client().fetch(*removed, before).delivered("cannot judge: the first fetch")
        team.projects = {staying.name: team.projects[staying.name]}
        becomes(lambda: all(fetch_code(cluster, it) == REVOKED for it in removed), 30)
        left = [it.name for it in removed if fetch_code(cluster, it) == 0]
        becomes(lambda: fetch_code(cluster, after) == 0, 10)
        print((fetched := cluster.client().fetch(after, patience=10)).result.text)
    figure = f"{len(left)} of 2 removed projects still install, and a fetch of a new public package exits {fetched.code}"
    require(fetched.right and not left, figure)
    return figure


run_check(check)
