"""While an older release leads, no command means something else to it."""

from contextlib import suppress
from unittest.mock import Mock

from keelmirror.cluster.operations import operating
from tests.migration.upgrading import assert_states, digest_of, old_cluster
from tests.support.cluster import eventually
from tests.support.operating import admin, token
from tests.support.packages import wheel
from tests.support.released import FORMAT_2, RELEASE_0_3_0, released_keel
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
        site.new.revoke(OURS)


def test_review_shows_the_first_releases_holds_as_the_upgrade_will(tmp_path_factory, releases):
    def reviews():
        asked = [], [OURS], [MALWARE], ["pkg:pypi/gone"], [digest_of(files[2])], ["pkg:pypi/none"]
        shown = [site.new.keel("review", "--json", *it).json for it in asked]
        unsaid = "version", "alerts", "alerts_missing", "bundles_unread"
        return [{k: v for k, v in it.items() if k not in unsaid} for it in shown]

    with old_cluster(tmp_path_factory, released_keel(releases), intake=True) as site:
        site.old.publish(*(files := [wheel(site.dist, it) for it in ("ours", "gone", "freed")]))
        for name in ("ours", "freed"):
            site.old.keel("hold", f"pkg:pypi/{name}@1.0", "--reason", f"unsure of {name}")
        site.old.keel("release", "pkg:pypi/freed@1.0")
        site.old.revoke("pkg:pypi/gone@1.0")
        site.upstream.add_python("malware", "1.0")
        site.old.keel("fetch", MALWARE, "--to", "out")
        site.tell([advisory("MAL-1", "PyPI", "malware", events=[{"introduced": "0"}])])
        said = site.new.keel("review").stdout
        assert "unsure of ours" in said and "MAL-1" in said and "freed" not in said
        before = reviews()
        site.upgrade()
        assert before == reviews()


def test_an_older_folder_undoes_nothing_under_0_3_0(tmp_path_factory, releases, tmp_path):
    with old_cluster(tmp_path_factory, released_keel(releases, RELEASE_0_3_0), mirrors=1) as site:
        new, later = site.new, tmp_path / "later.toml"
        older = (record := new.folder / "deployment.json").read_bytes()
        token(new, "issue", "ci", "--scope", "publish", "--out", later)
        record.write_bytes(older)
        token(new, "withdraw", "ci", "--yes")
        new.keel("publish", wheel(site.dist, "ours"), config=later, code=1)

        with suppress(KeyboardInterrupt), operating(new.folder, None, 120) as operator:
            operator._send = Mock(side_effect=KeyboardInterrupt)
            operator.set_second_person(1000)
        interrupted = record.read_bytes()
        admin(new, "second-person", "1")
        record.write_bytes(interrupted)
        assert "has a later second-person" in admin(new, "resume", code=1).stderr
