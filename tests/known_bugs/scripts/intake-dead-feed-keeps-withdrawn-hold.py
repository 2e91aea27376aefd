"""Holds if an unreadable second feed does not keep a hold that the only feed that ever named it has
withdrawn (P5).

Two feeds are followed, and one has gone away. Intake is restarted. The other then withdraws its
record of a sound package. Today that hold stays for as long as the dead feed is configured.
spec/intake.md admits it. Control: with both feeds readable, a withdrawal frees its package.
"""

from lib.intake_kit import Upstream, becomes, fetch_code
from lib.product import REVOKED, Cluster, Lab, require, run_check, wheel


def check(lab: Lab) -> str:
    first, second = (wheel(lab.folder(), name, "1.0") for name in ("first", "second"))
    upstream, other = Upstream(lab, first, second), Upstream(lab)
    with Cluster(lab, mirrors=1, arguments=[*upstream.options(), "--feed", upstream.feed, "--feed", other.feed]) as cluster:
        for it in (first, second):
            require(fetch_code(cluster, it) == 0, "cannot judge: a first fetch")
            upstream.advise(it)
        require(becomes(lambda: fetch_code(cluster, second) == REVOKED, 30), "cannot judge: the feed holds nothing")
        withdrawn = dict.fromkeys(("withdrawn", "modified"), "2026-02-01T00:00:00Z")
        upstream.records[0] |= withdrawn
        require(becomes(lambda: fetch_code(cluster, first) == 0, 30), "cannot judge: a withdrawal frees nothing")
        other.outage = 404, {}, b""
        (intake := cluster.having("intake")[0]).kill()
        intake.start()
        intake.wait_healthy()
        upstream.records[1] |= withdrawn
        freed = becomes(lambda: fetch_code(cluster, second) == 0, 45)
    figure = f"45 s after its record was withdrawn the package installs: {freed}"
    require(freed, figure)
    return figure


run_check(check, setup=False)
