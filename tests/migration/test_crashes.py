"""Killing the leader in the middle of each pass of a migration."""

import os
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from keelmirror.authority.rules.migration import OWNING, SPREADING
from keelmirror.verify.leaves import OpenAuditEvent
from keelmirror.wire.writes import ENTRY_FILES
from tests.migration.history import hold
from tests.migration.upgrading import events, stage_of
from tests.support.authority import leader
from tests.support.packages import npm_tarball
from tests.support.upstream import advisory

ADVISED, HELD = 12_000, 1500  # each pass takes several versions
HUGE = ENTRY_FILES + 100  # and so does one project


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
def test_the_next_leader_finishes_it_and_writes_meanwhile_take_effect(make_old, replicas):
    site = make_old(intake=True, authorities=replicas)
    old, new = site.old, site.new
    ours = [f"pkg:npm/ours-{number}@1.0.0" for number in range(HELD)]
    theirs = [f"pkg:npm/theirs-{number}@1.0.0" for number in range(ADVISED)]
    for number in range(HELD):
        npm_tarball(site.dist, f"ours-{number}")
    huge = [f"pkg:npm/huge@1.0.{number}" for number in range(HUGE)]
    for number in range(HUGE):
        npm_tarball(site.dist, "huge", f"1.0.{number}")
    old.keel("publish", site.dist)  # the released keel can cut a long JSON report short
    hold(old, *ours, reason="ours")
    hold(old, "pkg:npm/huge", reason="whole")
    old.keel("release", huge[7])
    site.tell(advisory(f"MAL-{n}", "npm", f"theirs-{n}", ["1.0.0"]) for n in range(ADVISED))
    log = events(old)
    site.upstream.twists["/feed.json"] = lambda said: said._replace(status=503)
    old.down()

    with ThreadPoolExecutor(2) as pool:
        meanwhile = "--reason", "meanwhile", "--timeout", "120"
        writes = [
            pool.submit(new.keel, "revoke", "--yes", ours[0], *meanwhile),
            pool.submit(new.keel, "release", *ours[1:50], *meanwhile),
        ]
        new.start(*new.names("mirror"), *new.names("authority"), wait=False)
        kill_leader_in(site, OWNING)
        kill_leader_in(site, SPREADING)
        for write in writes:
            write.result()
    new.up()
    site.wait_migrated()

    now = events(new)
    assert [it["detail"] for it in now[:2]] == ["meanwhile"] * 2 and now[2:] == log
    targets = ours + theirs + huge
    stopped = {("revoked", "meanwhile"): 1, ("held", "MAL"): ADVISED}
    peoples = {("held", "ours"): HELD - 50, ("held", "whole"): HUGE - 1}
    assert refusals(new, targets) == stopped | peoples
    new.keel("release", *{it.partition("@")[0] for it in targets}, code=None)
    assert refusals(new, targets) == stopped
    with site.catalog("mirror-0") as catalog:
        assert OpenAuditEvent not in {type(leaf) for _, leaf in catalog.view().leaves()}
