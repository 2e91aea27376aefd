"""An intake node is upgraded before the machines and the leader."""

from tests.migration.upgrading import answer, old_cluster
from tests.support.cluster import eventually
from tests.support.packages import npm_tarball
from tests.support.released import RELEASE_0_5_0, released_keel
from tests.support.upstream import advisory


def test_it_places_holds_under_a_leader_of_0_5_0(tmp_path_factory, releases):
    program, target = released_keel(releases, RELEASE_0_5_0), "pkg:npm/late@1.0.0"
    with old_cluster(tmp_path_factory, program, intake=True, mirrors=1) as site:
        site.upstream.add_npm("late")
        assert answer(site.old, target).state == "allowed"
        site.old.stop("intake-0")
        site.new.start("intake-0")
        site.upstream.advisories = [advisory("MAL-late", "npm", "late", ["1.0.0"])]
        eventually(lambda: answer(site.old, target).state == "held")


def test_either_command_is_shown_a_copy_once_intake_is_upgraded(tmp_path_factory, releases):
    program = released_keel(releases, RELEASE_0_5_0)
    with old_cluster(tmp_path_factory, program, intake=True, mirrors=1) as site:
        site.old.stop("intake-0")
        site.new.start("intake-0")
        for name, keel in (("first", site.old), ("second", site.new)):
            data = npm_tarball(site.dist, name, "1.0.0").read_bytes()
            site.upstream.add_npm(name, data=data)
            site.upstream.add_npm(name, "2.0.0")
            site.upstream.add_npm(f"{name}-copy", data=data)
            target, copy = f"pkg:npm/{name}@1.0.0", f"pkg:npm/{name}-copy@1.0.0"
            for each in (f"pkg:npm/{name}@2.0.0", copy):
                assert answer(keel, each).state == "allowed"
            assert copy in keel.keel("revoke", target, "--reason=malware", "--dry-run").stdout
            keel.revoke(target)
            eventually(lambda keel=keel, copy=copy: answer(keel, copy).state == "revoked")
