"""Killing the leader in the middle of each pass of a migration."""

import os
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from keelmirror.authority.migration import OWNING, SPREADING
from keelmirror.verify.leaves import OpenAuditEvent
from tests.migration.history import hold
from tests.migration.upgrading import events, stage_of
from tests.support.authority import leader
from tests.support.packages import npm_tarball
from tests.support.upstream import advisory

ADVISED, HELD = 12_000, 1500  # each pass takes several versions


def kill_leader_in(site, stage):
    name = leader(site.new)
    pid, deadline = site.new.pid(name), time.monotonic() + 120
    with site.catalog(name) as catalog:
        while stage_of(catalog.view()) != stage:
            assert stage_of(catalog.view()) != b"", "the migration has ended already"
            assert time.monotonic() < deadline
            time.sleep(0.002)
    os.kill(pid, signal.SIGKILL)
    site.new.kill(name)
    assert site.stage(name) == stage
    site.new.start(name, wait=False)


def refusals(cluster, targets):
    (listed := cluster.base / "targets").write_text("\n".join(targets))
    said = cluster.keel("fetch", "--json", "--from", listed, "--to", "out", code=3).json
    return Counter((it["state"], it["reason"].partition("-")[0]) for it in said["refusals"])


@pytest.mark.parametrize("replicas", [1, 3])
def test_the_next_leader_finishes_it_and_a_revocation_meanwhile_is_saved(make_old, replicas):
    site = make_old(intake=True, authorities=replicas)
    old, new = site.old, site.new
    ours = [f"pkg:npm/ours-{number}@1.0.0" for number in range(HELD)]
    theirs = [f"pkg:npm/theirs-{number}@1.0.0" for number in range(ADVISED)]
    for number in range(HELD):
        npm_tarball(site.dist, f"ours-{number}")
    old.publish(site.dist)
    hold(old, *ours, reason="ours")
    site.tell(advisory(f"MAL-{n}", "npm", f"theirs-{n}", ["1.0.0"]) for n in range(ADVISED))
    log = events(old)
    site.upstream.twists["/feed.json"] = lambda said: said._replace(status=503)
    old.down()

    new.start(*new.names("mirror"), *new.names("authority"), wait=False)
    with ThreadPoolExecutor(1) as pool:
        kill_leader_in(site, OWNING)
        revoking = pool.submit(new.revoke, ours[0], "--timeout", "120", reason="meanwhile")
        kill_leader_in(site, SPREADING)
        revoking.result()
    new.up()
    site.wait_migrated()

    revocation, *earlier = events(new)
    assert revocation["detail"] == "meanwhile" and earlier == log
    stopped = {("revoked", "meanwhile"): 1, ("held", "MAL"): ADVISED}
    assert refusals(new, ours + theirs) == stopped | {("held", "ours"): HELD - 1}
    new.keel("release", *(it.partition("@")[0] for it in ours + theirs), code=None)
    assert refusals(new, ours + theirs) == stopped
    with site.catalog("mirror-0") as catalog:
        assert OpenAuditEvent not in {type(leaf) for _, leaf in catalog.view().leaves()}
