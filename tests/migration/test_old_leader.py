"""A leader of 0.5.0 takes every stop as it is meant, and one before 0.4.0 is refused."""

from functools import partial

import pytest

from keelmirror.errors import TOO_OLD
from keelmirror.wire.writes import PROMPT_SECONDS, Stop
from tests.migration.upgrading import answer, assert_states, events, old_cluster
from tests.support.authority import publish, upload, write
from tests.support.cluster import eventually
from tests.support.operating import admin
from tests.support.packages import npm_tarball, wheel
from tests.support.released import FORMAT_2, RELEASE_0_3_0, RELEASED, released_keel
from tests.support.upstream import advisory
from tests.support.waiting import waiting

MALWARE, OURS = "pkg:pypi/malware@1.0", "pkg:pypi/ours@1.0"
WHY = "--reason", "malware", "--yes"


@pytest.mark.parametrize("release", [RELEASED, FORMAT_2, RELEASE_0_3_0])
def test_an_earlier_leader_is_sent_no_write(tmp_path_factory, releases, release):
    with old_cluster(tmp_path_factory, released_keel(releases, release), mirrors=1) as site:
        new = site.new
        site.old.publish(wheel(site.dist, "ours"))
        log = events(site.old)
        for said in (
            new.keel("revoke", OURS, *WHY, code=1),
            new.keel("hold", OURS, *WHY, code=1),
            new.keel("release", OURS, code=1),
            new.keel("review", "--revoke", "--yes", code=1),
            new.keel("publish", wheel(site.dist, "more"), code=1),
            admin(new, "second-person", "1", code=1),
        ):
            assert TOO_OLD in said.stderr
        assert events(site.old) == log


def test_under_0_5_0_an_advisory_is_not_released_and_spares_what_is_ours(make_previous):
    site = make_previous(intake=True, mirrors=1)
    new = site.new
    new.publish(ours := wheel(site.dist, "ours"))
    site.upstream.add_file("malware", "malware-1.0.tar.gz", ours.read_bytes())
    new.keel("fetch", MALWARE, "--to", "out")
    site.upstream.advisories = [advisory("MAL-1", "PyPI", "malware", ["1.0"])]
    eventually(lambda: new.keel("review", MALWARE, "--json").json["holds"])
    new.keel("release", MALWARE, code=3)
    new.keel("revoke", "pkg:pypi/oursx@1.0", *WHY, code=5)
    assert "MAL-1" in new.keel("review").stdout
    new.keel("review", "--revoke", "--yes")
    new.keel("hold", OURS, *WHY)
    new.keel("release", OURS)
    site.old.down()
    new.up()
    assert_states(new, {MALWARE: "revoked", OURS: "allowed"})
    new.revoke(MALWARE)
    eventually(lambda: answer(new, OURS).state == "revoked")


def test_a_revocation_in_the_middle_of_an_upgrade_stops_the_copy(make_previous, tmp_path):
    site, copy = make_previous(intake=True, mirrors=1), "pkg:npm/copy@1.0.0"
    new, data = site.new, npm_tarball(tmp_path, "copy").read_bytes()
    for name in ("bad", "copy"):
        site.upstream.add_npm(name, data=data)
    site.upstream.add_npm("bad", "2.0.0")
    site.old.keel("fetch", "pkg:npm/bad@2.0.0", copy, "--to", "out")
    new.restart("intake-0", "mirror-0")
    new.revoke("pkg:npm/bad@1.0.0")
    eventually(lambda: new.keel("fetch", copy, "--to", "out", code=None).returncode == 3)
    new.restart("authority-0")
    new.keel("fetch", copy, "--to", "out", code=3)


def test_a_command_of_0_5_0_that_waits_undoes_nothing_under_this_leader(make_previous):
    (site := make_previous(mirrors=1)).new.restart("mirror-0", "authority-0")
    old, cluster, project = site.old, site.new, "pkg:pypi/ours"
    publish(cluster, [upload("ours")])
    write(cluster, Stop("hold", project, "odd"))
    late = partial(waiting, old, after=PROMPT_SECONDS)  # it takes a sooner write for earlier
    said = late(["release", project], lambda: write(cluster, Stop("hold", project, "bad")))
    assert said.returncode == 4 and "nothing was changed" in said.stderr
    words = "revoke", project, "--all-versions", *WHY
    said = late(words, lambda: publish(cluster, [upload("ours", "2.0")]))
    assert said.returncode == 4 and "run this again" in said.stderr
    assert_states(cluster, {OURS: "held", f"{project}@2.0": "held"})
