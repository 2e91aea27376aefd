"""Holds if a version that a person has freed from an advisory stays free when the record is
narrowed.

docs/incidents.md: `keel review --release` ends what advisories hold now, and "what they come to
name later is held". The record names 1.0.0 up to 2.0.0, and a person overrules it. The feed then
corrects the end to 1.5.0, so it names nothing new. Today a range that is not the very same one
counts as new, and 1.2.0 is refused everywhere again.
Control: a version stays free when a record with a list of versions is narrowed in the same way.
"""

import time

from lib.install_kit import npm_package
from lib.intake_kit import Upstream, becomes, fetch_code
from lib.product import REVOKED, Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    listed, ranged, marker = (npm_package(lab.folder(), name, "1.2.0") for name in ("listed", "ranged", "marker"))
    upstream = Upstream(lab, listed, ranged, marker)

    def advise(day: int, versions: list[str], fixed: str) -> None:
        affected = {
            "listed": {"versions": versions},
            "ranged": {"ranges": [{"type": "SEMVER", "events": [{"introduced": "1.0.0"}, {"fixed": fixed}]}]},
        }
        upstream.records = [
            {"id": f"MAL-{name}", "modified": f"2026-01-0{day}T00:00:00Z",
             "affected": [{"package": {"ecosystem": "npm", "name": name}, **it}]}
            for name, it in affected.items()
        ]  # fmt: skip

    with Cluster(lab, mirrors=1, arguments=[*upstream.options(), "--feed", upstream.feed, "--refresh", 2]) as cluster:
        cluster.client().fetch(listed, ranged, marker).delivered("cannot judge: the first fetch")
        advise(1, ["1.2.0", "1.7.0"], "2.0.0")
        for package in (listed, ranged):
            require(becomes(lambda: fetch_code(cluster, package) == REVOKED, 30), "cannot judge: the record holds nothing")
        cluster.admin.keel("review", "--release", "--yes").ok("cannot judge: keel review --release")
        cluster.client().fetch(listed, ranged).delivered("cannot judge: after the overruling")
        advise(2, ["1.2.0"], "1.5.0")
        upstream.advise(marker)
        require(becomes(lambda: fetch_code(cluster, marker) == REVOKED, 30), "cannot judge: the feed is not read again")
        time.sleep(3)
        cluster.client().fetch(listed).delivered("cannot judge: the record with a list")
        code = fetch_code(cluster, ranged)
    figure = f"a fetch of the freed version exits {code} once its record has been narrowed"
    require(code == 0, figure)
    return figure


run_check(check)
