"""An intake node may be upgraded before the leader."""

from tests.migration.upgrading import answer, old_cluster
from tests.support.cluster import eventually
from tests.support.released import RELEASE_0_3_0, released_keel
from tests.support.upstream import advisory


def test_it_places_holds_under_a_leader_of_0_3_0(tmp_path_factory, releases):
    program, target = released_keel(releases, RELEASE_0_3_0), "pkg:npm/late@1.0.0"
    with old_cluster(tmp_path_factory, program, intake=True, mirrors=1) as site:
        site.upstream.add_npm("late")
        assert answer(site.old, target).state == "allowed"
        site.old.stop("intake-0")
        site.new.start("intake-0")
        site.upstream.advisories = [advisory("MAL-late", "npm", "late", ["1.0.0"])]
        eventually(lambda: answer(site.old, target).state == "held")
