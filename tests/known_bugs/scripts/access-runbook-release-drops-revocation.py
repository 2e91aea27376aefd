"""Holds if the runbook's steps leave a malicious version stopped, when its revocation awaits a
second person.

The steps are: hold the project, revoke the version, release the project ("What is revoked stays
revoked"). Today, once the token is past its daily limit, all three exit 0, the release ends the
waiting revocation too without naming it, and the version installs again. The release may leave
it, or refuse.
Control: within the limit, the same steps leave the version stopped, and free the good one.
"""

import time

from lib.access_kit import holder
from lib.product import REVOKED, Cluster, Lab, require, run_check, tarball


def check(lab: Lab) -> str:
    with Cluster(lab, mirrors=1, arguments=["--signers", 0]) as cluster:
        folder = lab.folder()
        good = tarball(folder, "first", "1.3.0")
        bad = {name: tarball(folder, name, "1.3.1") for name in ("first", "second")}
        cluster.publish(good, *bad.values(), tarball(folder, "second", "1.3.0"))
        cluster.admin.keel("admin", "second-person", 1, "--dir", cluster.dir).ok("cannot judge: the limit")
        ana = holder(cluster, "ana", "--scope", "revoke")
        for name, package in bad.items():
            ana.keel("hold", f"pkg:npm/{name}", "--reason", "looks odd").ok("cannot judge: keel hold")
            revoked = ana.keel("revoke", package.purl, "--reason", "steals tokens", "--yes")
            print(revoked.ok("cannot judge: keel revoke").text.strip())
            print(ana.keel("release", f"pkg:npm/{name}", "--reason", "the others are fine").text.strip())
        time.sleep(cluster.max_age)
        cluster.client().fetch(bad["first"]).refused("cannot judge: within the limit", REVOKED)
        cluster.client().fetch(good).delivered("cannot judge: the good version")
        code = cluster.client().fetch(bad["second"]).code
    figure = f"after the runbook's hold, revoke and release, a fetch of the malicious version exits {code}"
    require(code == REVOKED, figure)
    return figure


run_check(check)
