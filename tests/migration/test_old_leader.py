"""While an older release leads, no command means something else to it."""

from tests.migration.upgrading import assert_states, old_cluster
from tests.support.cluster import eventually
from tests.support.operating import admin
from tests.support.packages import wheel
from tests.support.released import FORMAT_2, released_keel
from tests.support.upstream import advisory

MALWARE, OURS = "pkg:pypi/malware@1.0", "pkg:pypi/ours@1.0"


def test_what_it_would_misread_is_refused_and_stops_still_work(tmp_path_factory, releases):
    with old_cluster(tmp_path_factory, released_keel(releases, FORMAT_2), intake=True) as site:
        new = site.new
        site.old.publish(wheel(site.dist, "ours"))
        site.upstream.add_python("malware", "1.0")
        new.keel("fetch", MALWARE, "--to", "out")
        site.tell([advisory("MAL-1", "PyPI", "malware", ["1.0"])])
        eventually(lambda: new.keel("review", MALWARE, "--json").json["holds"])

        for said in (
            new.keel("release", MALWARE, code=1),
            new.keel("review", "--revoke", "--yes", code=1),
            admin(new, "second-person", "1", code=1),
        ):
            assert "upgrade the replicas" in said.stderr
        new.keel("hold", OURS, "--reason", "unsure")
        site.settle()
        assert_states(new, {MALWARE: "held", OURS: "held"})
        new.revoke(MALWARE)
        site.settle()
        assert_states(new, {MALWARE: "revoked"})


def test_the_first_release_revokes_no_misspelt_name(tmp_path_factory, releases):
    with old_cluster(tmp_path_factory, released_keel(releases), intake=True) as site:
        site.old.publish(wheel(site.dist, "ours"))
        site.new.keel("revoke", "pkg:pypi/oursx@1.0", "--reason", "x", "--yes", code=5)
        assert "too old" in site.new.keel("review", code=1).stderr
        site.new.revoke(OURS)
