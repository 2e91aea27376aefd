"""Holds if a malware record whose version is no version raises an alert, or else stops what it
means.

spec/intake.md: a record with "a version ... that is not valid" gives "an alert". Today "*", ">=
0" and "1.0.0, 1.0.1", as hand-written feeds have them, are saved as holds on versions of those
very names. `keel review` counts them as held, no alert is raised, and the malware installs.
Controls: a plain version is held, and an invalid bound raises an alert.
"""

from pathlib import Path

from lib.intake_kit import Upstream, becomes, fetch_code
from lib.product import REVOKED, Cluster, Lab, Package, require, run_check, tarball, wheel

STATED = {"star": "*", "from-zero": ">= 0", "two": "1.0.0, 1.0.1"}


def check(lab: Lab) -> str:
    folder = lab.folder()
    odd = {kind(folder, f"{kind.__name__}-{name}", "1.0.0"): text for kind in (tarball, wheel) for name, text in STATED.items()}
    upstream = Upstream(lab, *odd, plain := wheel(folder, "plain", "1.0"))
    for package, text in odd.items():
        upstream.advise(Package(package.ecosystem, package.name, text, Path()))
    upstream.advise(plain)
    upstream.advise(Package("npm", "bound", "1.0.0", Path()))
    upstream.records[-1]["affected"][0]["ranges"] = [{"type": "SEMVER", "events": [{"introduced": "soon"}]}]
    with Cluster(lab, mirrors=1, arguments=[*upstream.options(), "--feed", upstream.feed]) as cluster:
        require(becomes(lambda: fetch_code(cluster, plain) == REVOKED, 30), "cannot judge: the feed holds nothing")
        installing = [fetch_code(cluster, it) == 0 for it in odd]
        alerts = " ".join(cluster.admin.keel("review", "--json").json["alerts"])
    require(upstream.records[-1]["id"] in alerts, "cannot judge: nothing raises an alert")
    silent = [
        it.name
        for it, record, installs in zip(odd, upstream.records, installing, strict=False)
        if installs and record["id"] not in alerts
    ]
    figure = f"{len(silent)} of 6 packages that a malware record names install, with no alert: {silent}"
    require(not silent, figure)
    return figure


run_check(check)
