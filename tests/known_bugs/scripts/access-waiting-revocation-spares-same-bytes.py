"""Holds if a revocation that awaits a second person stops what its preview says that it will stop.

Two packages have the same bytes, and one is revoked by a token that is past its daily limit.
Today the preview says "This would stop 2 files" and names the other package, but the hold that
is saved stops one name only. The command exits 0, and the same bytes go on installing. Either
may change, as long as they agree.
Control: within the limit, the preview names the other package, and both are refused.
"""

import time

from lib.access_kit import holder
from lib.product import REVOKED, Cluster, Lab, Package, StaticRegistry, require, run_check, tarball


def check(lab: Lab) -> str:
    folder, upstream = lab.folder(), StaticRegistry(lab)
    pairs = []
    for name in ("first", "second"):
        bad = tarball(folder, name, "1.0.0")
        (path := folder / f"{name}-copy-1.0.0.tgz").write_bytes(bad.data)
        pairs.append((bad, Package("npm", f"{name}-copy", "1.0.0", path)))
    for package in (it for pair in pairs for it in pair):
        upstream.add(package)
    with Cluster(lab, mirrors=1, arguments=["--signers", 0, "--upstream", f"npm={upstream.npm}"]) as cluster:
        for package in upstream.packages:
            cluster.client().fetch(package).delivered("cannot judge: a fetch from upstream")
        cluster.admin.keel("admin", "second-person", 1, "--dir", cluster.dir).ok("cannot judge: the limit")
        ana, promised = holder(cluster, "ana", "--scope", "revoke"), []
        for bad, copy in pairs:
            revoke = "revoke", bad.purl, "--reason", "steals tokens"
            print(ana.keel(*revoke, "--dry-run").text.strip())
            files = ana.keel(*revoke, "--dry-run", "--json").ok("cannot judge: the preview").json["files"]
            promised.append(copy.purl in [it["package"] for it in files])
            print(ana.keel(*revoke, "--yes").ok("cannot judge: keel revoke").text.strip())
        time.sleep(cluster.max_age)
        require(promised[0], "cannot judge: the preview does not name the copy")
        for package in (*pairs[0], pairs[1][0]):
            cluster.client().fetch(package).refused(f"cannot judge: {package.name}", REVOKED)
        code = cluster.client().fetch(pairs[1][1]).code
    figure = f"the preview lists the copy as stopped: {promised[1]}; a fetch of it then exits {code}"
    require(code == REVOKED or not promised[1], figure)
    return figure


run_check(check)
