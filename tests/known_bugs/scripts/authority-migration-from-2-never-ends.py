"""Holds if a catalog of commit dd05e14 with one large project still has an authority after the
upgrade.

Advisories name 30 versions of the public namesake of `nightly`, and 80,000 other versions are
then published here under that name. None of them is held. The three replicas are then upgraded.
(One advisory and 100,000 versions did it too. These numbers leave a margin for a faster
machine.)

Today the migration from format 2 judges all of that project's files in one step. That takes
longer than a leader may be silent, so it is deposed, and the next one begins the same step. No
write is ever saved again, and in one run no node came to serve. Control: a revocation is saved
before the upgrade. It needs the history of the checkout, and about three minutes.
"""

import json
import time

from lib.authority_kit import Site, released
from lib.product import REVOKED, Lab, StaticRegistry, require, run_check, tarball, wait_for

FILES, ADVISORIES = 80_000, 30
SECONDS = 60  # twice the changelog's wait for a catalog of 2 million versions


def check(lab: Lab) -> str:
    folder, dist, feed = lab.folder(), lab.folder("dist"), StaticRegistry(lab)
    first, second = (tarball(folder, name, "1.0.0") for name in ("first", "second"))
    for number in range(FILES):
        last = tarball(dist, "nightly", f"1.{number // 100}.{number % 100}")
    package = {"ecosystem": "npm", "name": "nightly"}
    records = [
        {"id": f"MAL-2026-{n}", "modified": "2026-01-01T00:00:00Z", "affected": [{"package": package, "versions": [f"99.0.{n}"]}]}
        for n in range(ADVISORIES)
    ]  # fmt: skip
    feed.pages["/feed.json"] = "application/json", json.dumps(records).encode()
    options = ["--feed", f"{feed.url}/feed.json"]
    with Site(lab, authorities=3, mirrors=1, max_age=90, arguments=options, keel=released(lab)) as site:
        wait_for(lambda: f"{ADVISORIES} holds" in site.admin.keel("review").text, 60, "cannot judge: the feed was not read")
        site.admin.keel("publish", dist, first.path, second.path, "--timeout", 120, timeout=500).ok("cannot judge: publishing")
        site.try_revoke(first).ok("cannot judge: a revocation before the upgrade")
        site.down().ok("cannot judge: keel down")

        site.program = site.admin.program = lab.keel
        for node in (*site.mirrors, *site.authorities):
            node.command = [str(lab.keel), *node.command[node.command.index(node.role) :]]
            node.start()
        wait_for(lambda: all(map(site.status_of, site.authorities)), 180, "cannot judge: the replicas did not start")
        started = time.monotonic()
        revoked = site.admin.keel("revoke", second.purl, "--reason", "x", "--yes", "--timeout", SECONDS, timeout=SECONDS + 5)
        figure = f"{time.monotonic() - started:.0f} s after the upgrade, a revocation is"
        require(
            revoked.code == 0, f"{figure} still not saved, and the mirror is {'' if site.mirrors[0].healthy() else 'not '}serving"
        )
        site.mirrors[0].wait_healthy()
        site.client().fetch(last).delivered("a file of the large project")
        site.client().fetch(first).refused("a file that was revoked before", REVOKED)
    return f"{figure} saved"


run_check(check)
