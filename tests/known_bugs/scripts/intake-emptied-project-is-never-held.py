"""Holds if a release that upstream removes is held, also when it was the project's only one.

spec/intake.md: "Removes a release or a file ... It is held, once two looks agree." When the last
release goes, the project's page stays, valid and empty. Today intake takes that for trouble at
every look, so the removed files go on installing for good. Control: the removed release of a
project that has another is held.
"""

from lib.intake_kit import Upstream, becomes, fetch_code
from lib.product import REVOKED, Cluster, Lab, require, run_check, tarball, wheel


def check(lab: Lab) -> str:
    folder = lab.folder()
    only = [wheel(folder, "lonely", "1.0"), tarball(folder, "lonely", "1.0.0")]
    one_of_two = [wheel(folder, "paired", "1.1"), tarball(folder, "paired", "1.1.0")]
    staying = [wheel(folder, "paired", "1.0"), tarball(folder, "paired", "1.0.0")]
    upstream = Upstream(lab, *only, *staying, *one_of_two)
    with Cluster(lab, mirrors=1, arguments=[*upstream.options(), "--refresh", 2]) as cluster:
        cluster.client().fetch(*only, *one_of_two).delivered("cannot judge: the first fetch")
        for package in (*only, *one_of_two):
            upstream.remove(package)
        for package in one_of_two:
            require(becomes(lambda: fetch_code(cluster, package) == REVOKED, 30), "cannot judge: no removal is held")
        becomes(lambda: all(fetch_code(cluster, it) == REVOKED for it in only), 30)
        left = [it.purl for it in only if fetch_code(cluster, it) == 0]
        print(cluster.admin.keel("status").text)
    figure = f"{len(left)} of 2 releases that upstream removed still install after 15 looks: {left}"
    require(not left, figure)
    return figure


run_check(check)
