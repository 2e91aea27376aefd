"""Holds if a public feed's record about a stranger's package neither stops nor revokes the team's
own of that name.

The team's packages come from its private index, a named upstream, as docs/intake.md advises. A
stranger uploads 99.0.0 under the same names to the public registry, and the feed names those
projects whole, as it does for dependency confusion. Today the team's own versions are held (P5),
and `keel review --revoke` then revokes and erases them for good. The first half is under
"Limits" in docs/intake.md. Control: malware that has no private namesake is held and revoked.
"""

from lib.intake_kit import Upstream, becomes, fetch_code
from lib.product import REVOKED, Cluster, Lab, require, run_check, tarball, wheel


def check(lab: Lab) -> str:
    folder = lab.folder()
    ours = [tarball(folder, "billing", "1.0.0"), wheel(folder, "billing", "1.0")]
    theirs = [tarball(folder, "billing", "99.0.0"), wheel(folder, "billing", "99.0.0")]
    malware = tarball(folder, "stealer", "1.0.0")
    team, public = Upstream(lab, *ours), Upstream(lab, *theirs, malware)
    options = [*team.options("team"), *public.options(), "--feed", public.feed]
    with Cluster(lab, mirrors=1, arguments=options) as cluster:
        cluster.client().fetch(*ours, malware).delivered("cannot judge: the first fetch")
        for package in (*theirs, malware):
            public.advise(package, whole=True)
        require(becomes(lambda: fetch_code(cluster, malware) == REVOKED, 30), "cannot judge: the feed holds nothing")
        held = [it.purl for it in ours if fetch_code(cluster, it)]
        print(cluster.admin.keel("review", "--revoke", "--yes").ok("cannot judge: keel review --revoke").text)
        for package in ours:
            cluster.admin.keel("review", package.purl.rpartition("@")[0], "--release", "--yes")
        answers = {it.purl: cluster.client().fetch(it) for it in ours}
        lost = [purl for purl, it in answers.items() if not it.right]
        print(*(it.result.text for it in answers.values()))
        require(not any(fetch_code(cluster, it) == 0 for it in (*theirs, malware)), "the stranger's package installs")
    figure = f"{len(held)} of the team's 2 packages are held for a stranger's namesake, and {len(lost)} are revoked for good"
    require(not (held or lost), figure)
    return figure


run_check(check)
