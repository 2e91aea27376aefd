"""Holds if a page that is cut short removes nothing, also just after intake has restarted (IN-7,
P5).

The index closes its pages with `</html>`, and intake has seen it do so. Then its disk fills, and
it serves a page that ends after the first link. Intake knows that for a broken reply, but only
while it runs: it keeps in memory alone that this upstream closes its pages. So today, after a
restart, it holds the releases that are cut off as "removed upstream", and their admitted files
are refused everywhere. Control: without the restart, the same page holds nothing.
"""

from lib.intake_kit import becomes, fetch_code
from lib.product import REVOKED, Cluster, Lab, StaticRegistry, require, run_check, wheel


def check(lab: Lab) -> str:
    old, new = (wheel(lab.folder(), "sound", version) for version in ("1.0", "2.0"))
    registry = StaticRegistry(lab, [old, new])
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"pypi={registry.pypi}", "--refresh", 2]) as cluster:
        cluster.client().fetch(old, new).delivered("cannot judge: the first fetch")
        kind, page = registry.pages["/simple/sound"]
        registry.pages["/simple/sound"] = kind, page[: page.index(b"</a>\n") + 5]
        require(not becomes(lambda: fetch_code(cluster, new) != 0, 12), "cannot judge: it is refused without a restart")
        (intake,) = cluster.having("intake")
        intake.kill()
        intake.start()
        intake.wait_healthy()
        becomes(lambda: fetch_code(cluster, new) == REVOKED, 20)
        result = cluster.client().fetch(new).result
        print(result.text[:300])
    figure = f"after a restart of intake, a fetch of the release that the cut page lacks exits {result.code}"
    require(result.code == 0, figure)
    return figure


run_check(check, setup=False)
