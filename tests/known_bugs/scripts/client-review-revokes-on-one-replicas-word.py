"""Holds if `keel review --revoke` does not revoke a version whose advisory was overruled before the
command began.

Its help: "Revoke for good the versions that advisories hold." An advisory names a sound version
by mistake, and a person overrules it while one replica of three is away. That one returns, just
as the other two are out of reach for a few seconds. Today the command takes its old list of
holds, waits for the leader, and has the version revoked and erased for good: the leader does not
check that an advisory still holds it. Failing, or revoking nothing, are both right.
Control: while the majority answers, the same command revokes nothing, and the version installs.
"""

import threading
import time
from pathlib import Path

from lib.authority_kit import Site
from lib.intake_kit import Upstream, becomes, fetch_code
from lib.product import REVOKED, Lab, require, run_check, wait_for, wheel


def check(lab: Lab) -> str:
    upstream = Upstream(lab, sound := wheel(lab.folder(), "sound", "1.0"))
    options = [*upstream.options(), "--feed", upstream.feed, "--refresh", 3, "--signers", 0]
    with Site(lab, authorities=3, mirrors=1, max_age=30, arguments=options) as site:
        require(fetch_code(site, sound) == 0, "cannot judge: a first fetch")
        upstream.advise(sound)
        require(becomes(lambda: fetch_code(site, sound) == REVOKED, 40), "cannot judge: the advisory holds nothing")
        leader = site.leader()
        behind = next(it for it in site.authorities if it is not leader)
        others = [it for it in site.authorities if it is not behind]
        site.await_version(site.status_of(leader)["version"], [behind])
        behind.pause()
        time.sleep(1)
        site.admin.keel("review", sound.purl, "--release", "--yes").ok("cannot judge: overruling")
        site.admin.keel("review", "--revoke", "--yes").ok("cannot judge: keel review --revoke")
        require(becomes(lambda: fetch_code(site, sound) == 0, 20), "cannot judge: it is stopped with the majority in reach")
        for node in others:
            node.pause()
        behind.resume()
        wait_for(behind.healthy, 20, "cannot judge: the replica did not answer")
        back = threading.Timer(8, lambda: [node.resume() for node in others])
        back.start()
        said = site.admin.keel("review", "--revoke", "--yes")
        print(f"exit {said.code}: {said.text.strip()}")
        back.join()
        site.await_version(site.publish(wheel(lab.folder(), "later", "1.0")), site.mirrors)
        code = fetch_code(site, sound)
    figure = f"after `keel review --revoke`, a fetch of a version that no advisory held exits {code}"
    require(code == 0, figure)
    return figure


run_check(check, setup=not Path(".venv/bin/keel").exists())
