"""Holds if `keel revoke PROJECT --all-versions` stops every version that upstream has, or does not
exit 0.

The malicious release of an incident is the newest one. Today the command takes the catalog's
listing for all that there is. It exits 0 and leaves out a release that intake has yet to look
at, and one that is below `min-age`. Both install afterwards. Control: the older version of each
project is refused.
"""

from lib.intake_kit import Upstream, becomes, fetch_code, now
from lib.product import REASON, REVOKED, Cluster, Lab, require, run_check, tarball, wheel

AGE = 20


def revoked_all(cluster: Cluster, old) -> bool:
    whole = old.purl.rpartition("@")[0]
    result = cluster.admin.keel("revoke", whole, "--all-versions", "--reason", REASON, "--yes")
    print(result.text.strip())
    require(fetch_code(cluster, old) == REVOKED or result.code, "cannot judge: the older version was not revoked")
    return result.code == 0


def check(lab: Lab) -> str:
    folder, missed = lab.folder(), []
    pairs = [
        (tarball(folder, "colours", it) for it in ("1.0.0", "1.0.1")),
        (wheel(folder, "tables", it) for it in ("1.0", "1.1")),
    ]
    pairs = list(map(tuple, pairs))
    for how, options, patience in (("just published", [], 0), ("below min-age", ["--min-age", AGE], AGE + 15)):
        upstream = Upstream(lab, *(old for old, _ in pairs))
        with Cluster(lab, mirrors=1, max_age=90, arguments=[*upstream.options(), *options]) as cluster:
            said_done = []
            for old, new in pairs:
                whole = old.purl.rpartition("@")[0]
                if options:
                    upstream.add(new, now())
                # Whoever asks for a project has it listed, as an install of it does.
                cluster.admin.keel("revoke", whole, "--all-versions", "--reason", REASON, "--dry-run").ok("cannot judge")
                cluster.client().fetch(old).delivered("cannot judge: the older version")
                if not options:
                    upstream.add(new, now())
                said_done += [new] * revoked_all(cluster, old)
            for new in said_done:
                if becomes(lambda: fetch_code(cluster, new) == 0, patience):
                    missed.append(f"{new.purl} ({how})")
    figure = f"{len(missed)} of 4 releases that upstream had install after --all-versions exited 0: {missed}"
    require(not missed, figure)
    return figure


run_check(check)
